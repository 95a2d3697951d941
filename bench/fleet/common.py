"""What the parts of the fleet benchmark share."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import urlopen

BIN = Path(os.environ.get("CARAVAN_BIN", Path(__file__).resolve().parents[2] / "build/bin"))
CARAVAN = BIN / "caravan"
TEMPLATE_PAGES = 256
SPARE_EVERY = 5


def caravan(*words, check=True):
    """The JSON value that the command prints."""
    done = subprocess.run([CARAVAN, *map(str, words), "-o", "json"], capture_output=True, text=True)
    if check and done.returncode != 0:
        raise RuntimeError(f"caravan {words} exited with {done.returncode}: {done.stderr[-500:]}")
    return json.loads(done.stdout)


def in_parallel(function, items):
    with ThreadPoolExecutor(os.cpu_count()) as pool:
        return list(pool.map(function, items))


def host_name(number):
    return f"h{number:04}"


def etcd_members():
    """Each member's IP and client port. Its peers use the next port, and its metrics the third."""
    return [
        (url.hostname, url.port) for url in map(urlsplit, os.environ["CARAVAN_ETCD"].split(","))
    ]


def etcd_metrics(ip, port):
    return urlopen(f"http://{ip}:{port + 2}/metrics").read().decode()


def spread(values):
    ordered = sorted(values)
    shares = {"median": 0.5, "p99": 0.99, "max": 1}
    places = {
        name: min(int(len(ordered) * share), len(ordered) - 1) for name, share in shares.items()
    }
    return {"count": len(ordered)} | {name: round(ordered[i], 3) for name, i in places.items()}
