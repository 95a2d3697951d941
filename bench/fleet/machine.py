"""One machine's share of the fleet: etcd members, agents and their guests."""

import itertools
import os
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
from processes import children, cpu_s, field, leaders, send, start

SCENARIO = """
seed = {seed}

[[template]]
name = "app"
size = "{size}"
on_destination = true

[[guests]]
name = "{host}"
template = "app"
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
    caravan("certs", "issue", folder, "--host", *map(host_name, range(hosts)))


def etcd(member, directory):
    """Starts one of the members in $CARAVAN_ETCD, counted from 0. The last waits for a quorum."""
    ip, port = etcd_members()[member]
    peers = [f"e{i}={ip}:{port + 1}" for i, (ip, port) in enumerate(etcd_members())]
    flags = ["--name", f"e{member}", "--listen", f"{ip}:{port}", "--members", ",".join(peers)]
    flags += ["--data-dir", "data", "--http", f"{ip}:{port + 2}"]
    flags += ["--certs", Path(os.environ["CARAVAN_CERTS"]).resolve()]
    start([CARAVAN, "etcd", "serve", *flags], directory / f"e{member}")
    if member < len(peers) - 1:
        return None
    deadline = time.monotonic() + 60
    while "error" in caravan("host", "list", check=False):
        assert time.monotonic() < deadline, f"see {directory}/e{member}/log"
        time.sleep(0.2)
    return {"members": len(peers)}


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
        start([CARAVAN, "agent", *flags], directory / host_name(number))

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
    agents = leaders(directory, "h*")
    guests = [pid for agent in agents for pid in children(agent)]
    before = {pid: cpu_s(pid) for pid in agents + guests}
    time.sleep(10)
    after = {pid: cpu_s(pid) for pid in before}

    def average(pids):
        totals = {
            "cpu_percent": sum(after[pid] - before[pid] for pid in pids) * 10,
            "pss_kib": sum(field(f"/proc/{pid}/smaps_rollup", "Pss:") for pid in pids),
            "threads": sum(field(f"/proc/{pid}/status", "Threads:") for pid in pids),
            "descriptors": sum(len(os.listdir(f"/proc/{pid}/fd")) for pid in pids),
        }
        return {name: round(total / len(pids), 3) for name, total in totals.items()}

    return {"agent": average(agents), "guest": average(guests)}


def kill(role, directory):
    """Kills a host here, with its guests, while it is the source or the destination of a drain."""
    while True:
        for drain in caravan("migration", "list", "--limit", 200):
            if drain["state"] in ("copying", "lent") and leaders(directory, drain[role]):
                send(directory, drain[role])
                return {"host": drain[role], "migration": drain["id"], "state": drain["state"]}


def kill_leader(member, directory):
    """Kills this member of etcd if it is the leader, and says whether it was."""
    leads = "caravan_member_is_leader 1" in etcd_metrics(*etcd_members()[member])
    if leads:
        send(directory, f"e{member}")
    return leads


def stop(directory):
    """Kills all that was started in a directory."""
    send(directory, "*")
