"""For a VM's clients, the API, the metrics and the page."""

import socket
import subprocess
import urllib.error
import urllib.request

from lab import BIN, Lab, resp, wait

TWO = {"a": "256MiB", "b": "256MiB"}
QUIET = ("--private-fraction", 0.25, "--writes-per-s", 1, "--reads-per-s", 1)


def with_http(memory):
    return Lab(
        memory, flags={host: ["--http", f"10.241.0.{i + 2}:7480"] for i, host in enumerate(memory)}
    )


def make_vms(lab, *names, size="64MiB", host="a"):
    """Returns the address of the first."""
    lab.cli("template", "create", "t", "--host", host, "--size", size)
    for name in names:
        lab.cli("vm", "create", name, "--host", host, "--template", "t", *QUIET)
    return lab.vms()[names[0]]["address"]


def lend(lab):
    """Begins a slow post-copy from a to b, and returns its id once a VM is on loan."""
    id = lab.begin("drain", "a", "--to", "b", "--mode", "postcopy", "--bandwidth", "10mbit")
    assert wait(lambda: lab.show(id).get("vms_lent"), 20, 0.05), "no VM was lent"
    return id


def split(address):
    return address.split(":")[0], int(address.split(":")[1])


def dial(address, timeout=5):
    return socket.create_connection(split(address), timeout=timeout)


def follow(address, *words):
    for _ in range(8):
        if not (reply := resp(address, *words, timeout=10)).startswith(b"-MOVED"):
            return reply.rstrip(b"\0").decode("latin-1")
        address = reply.split()[2].decode()
    raise AssertionError("too many redirections")


def http(ip, path, timeout=10):
    """Returns the status and the text."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{ip}:7480{path}", timeout=timeout
        ) as reply:
            return reply.status, reply.read().decode(errors="surrogateescape")
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode(errors="replace")
    except OSError as error:
        return 0, repr(error)


def metrics(ip):
    status, text = http(ip, "/metrics")
    return (
        {
            line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1])
            for line in text.split("\n")
            if line.startswith("caravan_")
        }
        if status == 200
        else {}
    )


def start_web(lab, *flags):
    subprocess.Popen(
        [BIN, *map(str, flags), "web", "--listen", f"{lab.ip['ctl']}:7480"],
        stdout=open(lab.dir / "web.log", "a"),
        stderr=subprocess.STDOUT,
    )
    assert wait(lambda: http(lab.ip["ctl"], "/")[0] == 200, 15), "caravan web did not start"
    return lab.ip["ctl"]
