"""One machine's share of the fleet: etcd members, agents and their guests."""

import contextlib
import itertools
import os
import signal
import subprocess
import time
from pathlib import Path

from common import (
    CARAVAN,
    SPARE_EVERY,
    TEMPLATE_PAGES,
    caravan,
    etcd_members,
    etcd_metrics,
    host_name,
    in_parallel,
)

SCENARIO = """
seed = {seed}

[[template]]
name = "web"
size = "{size}"
on_destination = true

[[guests]]
name = "{host}"
template = "web"
count = {guests}
writes_per_s = 1
reads_per_s = 1
cow_fraction = 0.01
"""


def certs(hosts, etcd_addresses):
    """Makes $CARAVAN_CERTS, for copying to every machine."""
    folder = os.environ["CARAVAN_CERTS"]
    caravan("certs", "init", folder)
    caravan("certs", "issue", folder, "--etcd-address", etcd_addresses)
    in_parallel(lambda n: caravan("certs", "issue", folder, "--host", host_name(n)), range(hosts))


def etcd(member, directory):
    """Starts one of the members in $CARAVAN_ETCD, counted from 0.

    The last one waits for a quorum, and turns on access control as docs/etcd.md says.
    """
    ip, port = etcd_members()[member]
    peers = [f"https://{ip}:{port + 1}" for ip, port in etcd_members()]
    flags = {
        "name": f"e{member}",
        "data-dir": "data",
        "auto-compaction-retention": "1h",
        "initial-cluster": ",".join(f"e{i}={url}" for i, url in enumerate(peers)),
        "initial-advertise-peer-urls": peers[member],
        "listen-peer-urls": peers[member],
        "listen-client-urls": f"https://{ip}:{port}",
        "advertise-client-urls": f"https://{ip}:{port}",
        "listen-metrics-urls": f"http://{ip}:{port + 2}",
    }
    folder = Path(os.environ["CARAVAN_CERTS"]).resolve()
    for side in ("", "peer-"):
        flags[f"{side}client-cert-auth"] = "true"
        flags[f"{side}trusted-ca-file"] = folder / "ca.crt"
        flags[f"{side}cert-file"] = folder / "etcd.crt"
        flags[f"{side}key-file"] = folder / "etcd.key"
    _start(
        ["etcd", *(f"--{flag}={value}" for flag, value in flags.items())], directory / f"e{member}"
    )
    if member < len(peers) - 1:
        return None
    deadline = time.monotonic() + 60
    while "error" in caravan("host", "list", check=False):
        assert time.monotonic() < deadline, f"see {directory}/e{member}/log"
        time.sleep(0.2)
    return {"hosts_admitted": len(caravan("etcd", "secure")["hosts"])}


def hosts(numbers, ip, directory, guests, site_size, seed):
    """Starts these hosts. Every fifth is a spare, and none has room for two hosts' guests."""
    size = TEMPLATE_PAGES * 4096
    for number in numbers:
        flags = ["--name", host_name(number), "--listen", f"{ip}:0", "--state-dir", "state"]
        flags += [
            "--memory",
            size * (guests * 3 // 4 + 1),
            "--label",
            f"site=s{number // site_size}",
        ]
        _start([CARAVAN, "agent", *flags], directory / host_name(number))

    deadline = time.monotonic() + 30
    for number in numbers:
        while not caravan("host", "show", host_name(number), check=False).get("pid"):
            assert time.monotonic() < deadline, f"see {directory / host_name(number)}/log"
            time.sleep(0.2)

    def populate(number, spare):
        name = host_name(number)
        scenario = directory / name / "scenario.toml"
        scenario.write_text(SCENARIO.format(seed=seed, size=size, host=name, guests=guests))
        caravan("scenario", "apply", scenario, "--source", name, "--destination", host_name(spare))

    spares = itertools.cycle(number for number in numbers if number % SPARE_EVERY == 0)
    full = (number for number in numbers if number % SPARE_EVERY != 0)
    in_parallel(lambda pair: populate(*pair), zip(full, spares))


def usage(directory):
    """What this machine's agents and guests take, on average, over ten seconds."""
    agents = _leaders(directory, "h*")
    guests = [
        int(pid)
        for agent in agents
        for file in Path(f"/proc/{agent}/task").glob("*/children")
        for pid in file.read_text().split()
    ]
    before = {pid: _cpu_s(pid) for pid in agents + guests}
    time.sleep(10)
    after = {pid: _cpu_s(pid) for pid in before}

    def average(pids):
        totals = {
            "cpu_percent": sum(after[pid] - before[pid] for pid in pids) * 10,
            "pss_kib": sum(_field(f"/proc/{pid}/smaps_rollup", "Pss:") for pid in pids),
            "threads": sum(_field(f"/proc/{pid}/status", "Threads:") for pid in pids),
            "descriptors": sum(len(os.listdir(f"/proc/{pid}/fd")) for pid in pids),
        }
        return {name: round(total / len(pids), 3) for name, total in totals.items()}

    return {"agent": average(agents), "guest": average(guests)}


def kill(role, directory):
    """Kills a host here, with its guests, while it is the source or the destination of a drain."""
    while True:
        for drain in caravan("migration", "list", "--limit", 200):
            if drain["state"] in ("copying", "lent") and _leaders(directory, drain[role]):
                _kill(directory, drain[role])
                return {"host": drain[role], "migration": drain["id"], "state": drain["state"]}


def kill_leader(member, directory):
    """Kills this member of etcd if it is the leader, and says whether it was."""
    leads = "etcd_server_is_leader 1" in etcd_metrics(*etcd_members()[member])
    if leads:
        _kill(directory, f"e{member}")
    return leads


def stop(directory):
    """Kills all that was started in a directory."""
    _kill(directory, "*")


def _start(command, directory):
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "log").open("ab") as log:
        process = subprocess.Popen(
            list(map(str, command)),
            cwd=directory,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    (directory / "pid").write_text(str(process.pid))


def _leaders(directory, pattern):
    """A pid from a file is believed only while that process works in the file's folder."""
    pids = {int(file.read_text()): file.parent for file in directory.glob(f"{pattern}/pid")}
    found = []
    for pid, folder in pids.items():
        with contextlib.suppress(OSError):
            found += [pid] if folder.samefile(f"/proc/{pid}/cwd") else []
    return found


def _kill(directory, pattern):
    for pid in _leaders(directory, pattern):
        os.killpg(pid, signal.SIGKILL)


def _cpu_s(pid):
    files = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(file.read_text().split()[0]) for file in files) / 1e9


def _field(path, name):
    words = Path(path).read_text().split()
    return int(words[words.index(name) + 1])
