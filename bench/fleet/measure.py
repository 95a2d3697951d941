"""Measurements of the whole fleet, from the operator's machine."""

import re
import socket
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from common import (
    CARAVAN,
    TEMPLATE_PAGES,
    caravan,
    etcd_members,
    etcd_metrics,
    host_name,
    in_parallel,
    spread,
)

LONE_DRAINS = 5
WAKING_S = 5


def idle(bandwidth):
    """etcd's load, how long commands take, and drains on their own."""
    hosts = caravan("host", "list")
    before, start = _etcd_requests(), time.monotonic()
    time.sleep(30)  # The longest period of an idle agent.
    rate = (_etcd_requests() - before) / (time.monotonic() - start)

    full = [host["name"] for host in hosts if host["vms"] > 0]
    placements, drains = [], []
    for name in full[:: len(full) // LONE_DRAINS][:LONE_DRAINS]:
        seconds, started = _timed("drain", name, "--bandwidth", bandwidth, "--detach")
        placements.append(seconds)
        drains.append(caravan("migration", "watch", started["id"]))
        caravan("host", "uncordon", name)
    return {
        "hosts": len(hosts),
        "vms": sum(host["vms"] for host in hosts),
        "etcd_requests_per_host_s": round(rate / len(hosts), 3),
        "host_list_s": spread(_timed("host", "list")[0] for _ in range(9)),
        "vm_list_s": spread(_timed("vm", "list")[0] for _ in range(3)),
        "placed_and_admitted_s": spread(placements),
    } | _drain_figures(drains)


def counts() -> Counter[str]:
    """The members' counters, summed. Subtract two of these to see what something has cost."""
    totals: Counter[str] = Counter()
    for member in etcd_members():
        page = etcd_metrics(*member)
        for name, count in re.findall(r"^caravan_member_(\w+)_total (\S+)$", page, re.MULTILINE):
            totals[name] += int(float(count))
    return totals


def listings() -> dict[str, dict[str, float]]:
    """How many seconds the common listings take."""
    commands = ["host list", "host list --selector site=s1", "vm list --limit 20", "vm list"]
    commands += ["vm list --selector site=s1", "drain h0005 --dry-run"]
    return {each: spread(_timed(*each.split())[0] for _ in range(3)) for each in commands}


def _wake(names: list[str], until: float) -> list[socket.socket]:
    """A hollow host starts its server when it is called, which a real one has done long before."""
    hosts = caravan("host", "list")
    sites = {host["labels"]["site"] for host in hosts if host["name"] in names}
    addresses = [
        host["address"].rsplit(":", 1) for host in hosts if host["labels"]["site"] in sites
    ]
    time.sleep(max(0, until - WAKING_S - 1 - time.time()))
    calls = []
    for ip, port in addresses:
        calls.append(socket.create_connection((ip, int(port))))
        time.sleep(WAKING_S / len(addresses))
    time.sleep(max(0, until - time.time()))
    return calls


def wave(numbers: range, bandwidth: str, at_unix_s: int) -> dict[str, object]:
    """Drains these hosts at once, and says how long the commands took."""
    names = list(map(host_name, numbers))

    def drain(name: str) -> tuple[float, dict]:
        return _timed("drain", name, "--bandwidth", bandwidth, check=False)

    calls = _wake(names, at_unix_s)
    began = time.time()
    with ThreadPoolExecutor(len(names)) as pool:
        ends = list(pool.map(drain, names))
    for call in calls:
        call.close()
    return {
        "drains": Counter(end.get("state", "failed") for _, end in ends),
        "command_s": spread(seconds for seconds, _ in ends),
        "migration_s": spread(end.get("seconds", 0) for _, end in ends),
        "reasons": Counter(str(end.get("error") or end.get("reason"))[:120] for _, end in ends),
        "began_unix_s": round(began, 1),
        "each_s": [
            {
                "opened": round(end["started_unix_ms"] / 1000 - began, 1),
                "moved": round(end["seconds"], 1),
                "command": round(seconds, 1),
            }
            for seconds, end in ends
            if end.get("state") == "committed"
        ],
    }


def busy_roll(parallel: int, seconds: int, bandwidth: str) -> dict[str, object]:
    """Rolls the fleet for so long, and says how many drains were under way every ten seconds."""
    flags = f"--max-parallel {parallel} --max-unavailable {2 * parallel} --bandwidth {bandwidth}"
    flags += " --max-failures 1000 --no-restart --yes"
    began = time.time()
    command = [str(CARAVAN), "fleet", "roll", *flags.split(), "--exec", "sleep 2"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as runner:
        time.sleep(seconds)
        cancelled = caravan("fleet", "cancel", check=False)
        runner.wait()
    drains = [
        each for each in caravan("migration", "list") if each["started_unix_ms"] > began * 1e3
    ]
    spans = [(d["started_unix_ms"] / 1000 - began, d.get("seconds") or 0) for d in drains]
    return {
        "hosts": Counter(host["step"] for host in cancelled.get("hosts", [])),
        "drains": Counter(drain["state"] for drain in drains),
        "under_way": [
            sum(start <= then < start + length for start, length in spans)
            for then in range(10, seconds, 10)
        ],
    }


def roll(parallel, bandwidth, hook):
    """Rolls the whole fleet, and says how busy its drains were."""
    flags = ["--max-parallel", parallel, "--max-unavailable", 2 * parallel]
    flags += ["--bandwidth", bandwidth, "--return-timeout", "30s", "--max-failures", 100]
    service = hook.removeprefix("sleep ") + "s"
    planning_s, plan = _timed("fleet", "roll", *flags, "--dry-run", "--service-time", service)
    seconds, done = _timed(
        "fleet", "roll", *flags, "--no-restart", "--exec", hook, "--yes", check=False
    )
    listing_s, migrations = _timed("migration", "list")
    drains = [each for each in migrations if each["started_unix_ms"] >= done["started_unix_ms"]]
    # One whose source has died has no figures.
    committed = [each for each in drains if each["state"] == "committed" and "seconds" in each]
    return {
        "state": done["state"],
        "hosts": Counter(host["step"] for host in done["hosts"]),
        "reasons": Counter(host["reason"][:60] for host in done["hosts"] if host["reason"]),
        "seconds": round(seconds, 1),
        "forecast_s": plan["seconds"],
        "forecast_took_s": round(planning_s, 2),
        "migration_list_s": {
            f"all {len(migrations)}": round(listing_s, 2),
            "newest 20": round(_timed("migration", "list", "--limit", 20)[0], 2),
        },
        "drains": Counter(drain["state"] for drain in drains),
        "busy": _busy_shares(committed, parallel, done),
    } | _drain_figures(committed)


def commits(directory):
    """How long commits took in etcd, in ms, by the agents' logs under a directory."""
    logs = (log.read_text() for log in directory.rglob("log"))
    return spread(
        float(ms) for log in logs for ms in re.findall(r"says commit after (\S+) ms", log)
    )


def audit(vms):
    """Checks that each VM runs once, or is unknown on a dead host, and that no frame has leaked."""
    hosts = caravan("host", "list", "--live")
    alive = {host["name"]: host for host in hosts if host["state"] != "unreachable"}
    listed = caravan("vm", "list", "--live")
    owned = Counter(vm["host"] for vm in listed)
    problems = [] if len(listed) == vms else [f"{len(listed)} VMs are listed"]
    problems += [
        f"{vm['name']} is {vm['state']} on {vm['host']}"
        for vm in listed
        if vm["state"] != ("running" if vm["host"] in alive else "unknown")
    ]
    checks = in_parallel(lambda name: caravan("host", "check", name, check=False), alive)
    for (name, host), check in zip(alive.items(), checks):
        problems += [f"{name}: {problem}" for problem in check["problems"]]
        if (copies := host["vms"] + host["vms_arriving"]) != owned[name]:
            problems.append(f"{name} has {copies} copies and owns {owned[name]} VMs")
        if host["frames_reserved"] or (host["vms"] == 0 and host["frames_used"] > TEMPLATE_PAGES):
            problems.append(
                f"{name} uses {host['frames_used']}, reserves {host['frames_reserved']}"
            )
    return {
        "hosts": Counter(host["state"] for host in hosts),
        "vms": Counter(vm["state"] for vm in listed),
        "problems": len(problems),
        "first_problems": problems[:10],
    }


def _timed(*words, **options):
    start = time.monotonic()
    answer = caravan(*words, **options)
    return time.monotonic() - start, answer


def _etcd_requests():
    pages = (etcd_metrics(*member) for member in etcd_members())
    pattern = re.compile(r"^caravan_member_calls_total\S* (\S+)$", re.MULTILINE)
    return sum(float(count) for page in pages for count in pattern.findall(page))


def _drain_figures(drains):
    return {
        "drain_s": spread(drain["seconds"] for drain in drains),
        "drain_s_per_mib": spread(d["seconds"] / d["footprint_bytes"] * 2**20 for d in drains),
        "stall_ms": spread(drain["stall_ms"]["max"] for drain in drains),
        "pages_moved": sum(drain["unshared_bytes"] for drain in drains) // 4096,
        "pages_verified": sum(drain["pages_verified"] for drain in drains),
    }


def _busy_shares(drains, parallel, roll):
    """The share of the allowed drains that were moving VMs."""
    spans = [(d["started_unix_ms"], d["started_unix_ms"] + d["seconds"] * 1000) for d in drains]

    def share(start, end):
        busy = sum(max(0, min(end, stop) - max(start, begin)) for begin, stop in spans)
        return round(busy / (parallel * (end - start)), 3)

    return {
        "while_hosts_waited": share(min(spans)[0], max(spans)[0]),
        "whole_roll": share(roll["started_unix_ms"], roll["ended_unix_ms"]),
    }
