"""Hollow hosts (tests/hollow), and what a fleet of them does to the members."""

import json
import re
import signal
import subprocess
import time
from pathlib import Path

from common import BIN, host_name
from processes import children, cpu_s, field, leaders, send, start

HOSTS_OF_A_PROCESS = 500  # With their drains, they stay within 20,000 descriptors.


def hollow(
    numbers: range, ip: str, directory: Path, guests: int, site_size: int, pages: int
) -> dict[str, float]:
    """Starts these hosts as hollow ones, and waits until all are well."""
    for first in numbers[::HOSTS_OF_A_PROCESS]:
        count = min(HOSTS_OF_A_PROCESS, numbers.stop - first)
        flags = ["--first", first, "--hosts", count, "--ip", ip]
        flags += ["--vms", guests, "--site-size", site_size, "--pages", pages]
        start([BIN.parent / "test/hollow", *flags], directory / f"many-{first}-{count}")
    return recovery(directory)


def load(directory: Path, seconds: int) -> dict[str, object]:
    """What this machine's members take, and how often etcd is written."""
    pids = [each for pid in leaders(directory, "e*") for each in (pid, *children(pid))]
    before = [cpu_s(pid) for pid in pids]
    revision = _revision(directory)
    time.sleep(seconds)
    cores = [round((cpu_s(pid) - then) / seconds, 2) for pid, then in zip(pids, before)]
    memory = [field(f"/proc/{pid}/status", "VmRSS:") // 1024 for pid in pids]
    return {
        "writes_per_s": round((_revision(directory) - revision) / seconds, 1),
        "registry": {"cores": cores[::2], "mib": memory[::2]},
        "etcd": {"cores": cores[1::2], "mib": memory[1::2]},
    }


def freeze(directory: Path, seconds: int) -> dict[str, float]:
    """Stops this machine's members for a while."""
    send(directory, "e*", signal.SIGSTOP)
    time.sleep(seconds)
    send(directory, "e*", signal.SIGCONT)
    return {"ended_unix_s": round(time.time(), 1)}


def given_up(directory: Path) -> dict[str, int]:
    """On a member's machine: the hosts that were given up since the last call, and are back."""
    mark = directory / "revision"
    keys = _etcd(directory, "/caravan/hosts/", "--prefix", "--keys-only", "-w", "fields")
    since = re.findall(r'/alive"\n"CreateRevision" : (\d+)', keys)
    last = int(mark.read_text()) if mark.exists() else 0
    mark.write_text(str(_revision(directory)))
    return {"alive": len(since), "back": sum(int(each) > last for each in since)}


def noticed(numbers: range, directory: Path) -> dict[str, float]:
    """On a member's machine: waits until the first and the last of these hosts are given up."""
    ends = [f"/caravan/hosts/{host_name(number)}/" for number in (numbers[0], numbers[-1])]
    times: dict[str, float] = {}
    while "last_unix_s" not in times:
        time.sleep(0.2)
        keys = _etcd(directory, ends[0], ends[1] + "~", "--keys-only", "--consistency", "s")
        if keys.count("/alive") < len(numbers):
            times.setdefault("first_unix_s", round(time.time(), 1))
        if "/alive" not in keys:
            times["last_unix_s"] = round(time.time(), 1)
    return times


def restart(directory: Path) -> dict[str, float]:
    """Restarts the agents of all of this machine's hollow hosts at once."""
    send(directory, "many-*", signal.SIGHUP)
    return recovery(directory)


def recovery(directory: Path) -> dict[str, float]:
    """How long it is until this machine's hollow hosts are all well, and stay so for 10 s."""
    began = ill_at = time.time()
    while time.time() < ill_at + 10:
        time.sleep(0.5)
        for folder in directory.glob("many-*"):
            assert leaders(directory, folder.name), f"see {folder}/log"
            counts = re.findall(r"(\d+) hosts are well", (folder / "log").read_text())
            if counts[-1:] != folder.name.split("-")[-1:]:
                ill_at = time.time()
    return {"well_after_s": round(ill_at - began, 1), "well_unix_s": round(ill_at, 1)}


def _etcd(directory: Path, *words: str) -> str:
    folder = f"/proc/{leaders(directory, 'e*')[0]}/cwd/data/run"
    command = ["etcdctl", "--endpoints", "unix://etcd:0", "--command-timeout", "1m", "get", *words]
    return subprocess.check_output(command, cwd=folder, text=True)


def _revision(directory: Path) -> int:
    return json.loads(_etcd(directory, "/", "-w", "json"))["header"]["revision"]
