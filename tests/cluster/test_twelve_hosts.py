"""One command reboots a fleet that has no spare, and it ends with all that it began with."""

import itertools
import threading
import time

import pytest
import redis
from harness import wait_until
from harness.clients import GuestClient
from harness.scenarios import write_scenario

SITES = {"uno": 1, "duo": 2, "tri": 3, "hex": 6}
ROLL = ("--to-disk", "--expect-restart", "--max-parallel", 4, "--backoff", "1s", "--retries", 5)
# The customer's host at 1/1024: three templates of 4 MiB, and 1.5 MiB for each VM.
CUSTOMERS = {"web": 24, "cache": 12, "db": 4}


def add_fleet(cluster, counts):
    """Each host is 56% full."""
    mib = (4 * len(counts) + 1.5 * sum(counts.values())) / 0.56
    for site, size in SITES.items():
        for number in range(size):
            label = ("--label", f"site={site}")
            cluster.add_host(f"{site}{number}", f"{int(mib * 256) * 4}KiB", flags=label)
    for host in cluster.hosts:
        idle = {"writes_per_s": 2, "reads_per_s": 2, "cow_fraction": 0}
        path = write_scenario(
            cluster.directory / f"{host}.toml",
            [{"name": kind, "size": "4MiB"} for kind in counts],
            [{"name": f"{host}-{k}", "template": k, "count": n} | idle for k, n in counts.items()],
        )
        other = next(name for name in cluster.hosts if name != host)
        cluster.cli("scenario", "apply", path, "--source", host, "--destination", other)


class Scribe(threading.Thread):
    """Goes round the VMs, and writes each round's number to those that answer."""

    def __init__(self, cluster):
        super().__init__(daemon=True)
        self.cluster, self.stopping, self.acknowledged = cluster, threading.Event(), set()
        self.write_round(0)

    def write_round(self, number):
        for name, vm in self.cluster.vms().items():
            try:
                if vm["state"] in ("running", "migrating") and vm["address"]:
                    GuestClient(vm["address"], 1)("SETRANGE", 0, number, "x")
                    self.acknowledged.add((name, number))
            except redis.RedisError:
                pass

    def run(self):
        for number in itertools.takewhile(lambda _: not self.stopping.wait(0.5), range(1, 4096)):
            self.write_round(number)

    def lost_writes(self):
        pages = {n: GuestClient(vm["address"])("GET", 0) for n, vm in self.cluster.vms().items()}
        return [(name, at) for name, at in self.acknowledged if pages[name][at] != ord("x")]


class Mishaps:
    """Kills a spare that is taking VMs, and then the runner in the middle of another move."""

    def __init__(self, cluster, fleet):
        self.cluster, self.fleet, self.left = cluster, fleet, [self.kill_spare, self.kill_runner]

    def strike(self, runner):
        copying = [m for m in self.cluster.cli("migration", "list") if m["state"] == "copying"]
        for move in copying if self.left else ():
            if self.cluster.cli.run("migration", "pause", move["id"], expect=None).returncode == 0:
                runner = self.left[0](move, runner)
                self.cluster.cli.run("migration", "resume", move["id"], expect=None)
                break
        return runner

    def kill_spare(self, move, runner):
        spare = self.cluster.hosts[move["destination"]]
        if spare.show()["vms"] == 0:
            spare.kill()
            self.cluster.outcome(move["id"])
            spare.start()
            self.left.pop(0)
        return runner

    def kill_runner(self, _, runner):
        """Not during a hook, whose end nobody would know."""
        runner.freeze()
        if "servicing" in self.fleet.steps().values():
            runner.thaw()
            return runner
        runner.kill()
        self.left.pop(0)
        return self.fleet.start("resume")


def frames_used(cluster):
    return sum(host["frames_used"] for host in cluster.cli("host", "list"))


@pytest.mark.thorough
@pytest.mark.timeout(900)
@pytest.mark.parametrize(
    ("counts", "faults"),
    [
        pytest.param({"web": 7, "db": 3}, True, id="small-faults"),
        pytest.param(CUSTOMERS, False, id="calm"),
        pytest.param(CUSTOMERS, True, id="faults"),
    ],
)
def test_twelve_hosts_are_rebooted(cluster, fleet, counts, faults):
    add_fleet(cluster, counts)
    scribe, mishaps, rebooted = Scribe(cluster), Mishaps(cluster, fleet), set()
    groups, frames, began = fleet.groups(), frames_used(cluster), time.monotonic()
    scribe.start()
    runner = fleet.roll(*ROLL, *(("--bandwidth", "40mbit") if faults else ()))
    while runner.running():
        for name, step in fleet.steps().items():
            if step == "returning" and name not in rebooted:
                rebooted.add(name)
                cluster.hosts[name].kill()
                cluster.hosts[name].start()
        runner = mishaps.strike(runner) if faults else runner
        time.sleep(0.1)
    scribe.stopping.set()
    scribe.join()

    assert runner.exit_code() == 0 and rebooted == set(cluster.hosts)
    assert not faults or not mishaps.left
    wait_until(lambda: {state for _, state in cluster.placement()} == {"running"}, "all to run")
    print(
        f"{time.monotonic() - began:.0f} s; frames {frames} and {frames_used(cluster)};",
        f"{len(scribe.acknowledged)} writes; moves {dict(fleet.moves())}",
    )
    assert fleet.groups() == groups and scribe.lost_writes() == []
    assert abs(frames_used(cluster) - frames) <= 0.02 * frames
