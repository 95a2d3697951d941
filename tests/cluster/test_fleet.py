"""Rolling maintenance."""

import contextlib
import itertools

import pytest
from harness import FAILED, Writers, wait_until, write_scenario


class Fleet:
    """Sites of full hosts and spares, and rolls whose hook the test can watch and hold up."""

    def __init__(self, cluster, closing):
        self.cluster = cluster
        self._closing = closing
        self._numbers = itertools.count()
        self._hook_log = cluster.directory / "hooks"
        self._hook_log.touch()
        self.hook = (
            f'echo "$1" >>{self._hook_log}; '
            f'while test -e "{cluster.directory}/$1/hold"; do sleep 0.05; done'
        )

    def add_site(self, site, full, spares):
        """Hosts SITE0, SITE1 and so on, the spares last. None has room for two hosts' guests."""
        names = [f"{site}{i}" for i in range(full + spares)]
        for name in names:
            self.cluster.add_host(name, "3MiB", flags=("--label", f"site={site}"))
        for name in names[:full]:
            guests = {"name": name, "template": "web", "count": 3, "writes_per_s": 2}
            path = write_scenario(
                self.cluster.directory / f"{name}.toml",
                [{"name": "web", "size": "1MiB"}],
                [guests | {"reads_per_s": 2, "cow_fraction": 0}],
            )
            self.cluster.cli(
                "scenario", "apply", path, "--source", name, "--destination", names[-1]
            )

    def start(self, *words):
        """Runs `caravan fleet WORDS` in the background."""
        directory = self.cluster.directory / f"runner-{next(self._numbers)}"
        runner = self._closing.enter_context(self.cluster.cli.daemon(directory, "fleet", *words))
        self._closing.callback(lambda: print(runner.log()))  # Shown if the test has failed.
        return runner

    def roll(self, *flags):
        runner = self.start("roll", "--exec", self.hook, *flags)
        wait_until(lambda: self.status().get("runner"), "the roll to begin")
        return runner

    def hold(self, host):
        """Its hook does not end until the returned file is removed."""
        path = self.cluster.directory / host / "hold"
        path.touch()
        self._closing.callback(path.unlink, missing_ok=True)
        return path

    def hooked(self):
        return self._hook_log.read_text().split()

    def status(self):
        return self.cluster.cli("fleet", "status")

    def steps(self):
        return {host["name"]: host["step"] for host in self.status()["hosts"]}

    def wait_for(self, state):
        wait_until(lambda: self.status()["state"] == state, f"the roll to be {state}")

    def wait_for_drain(self, site=""):
        def copying():
            drains = self.cluster.cli("migration", "list")
            return [d for d in drains if d["state"] == "copying" and d["source"].startswith(site)]

        return wait_until(copying, "a drain")[0]

    def hosts_that_are(self, state):
        return {h["name"] for h in self.cluster.cli("host", "list") if h["state"] == state}


@pytest.fixture
def fleet(cluster):
    with contextlib.ExitStack() as closing:
        yield Fleet(cluster, closing)


def test_twenty_hosts_are_rolled_though_a_host_and_the_runner_die(cluster, fleet):
    fleet.add_site("oslo", full=7, spares=3)
    fleet.add_site("lima", full=7, spares=3)
    flags = ("--max-parallel", 4, "--bandwidth", "8mbit", "--backoff", "200ms")
    plan = cluster.cli("fleet", "roll", "--dry-run", *flags)
    assert sorted(m["host"] for w in plan["waves"] for m in w["moves"]) == sorted(cluster.hosts)
    assert fleet.status()["state"] == "none"
    before = cluster.vms()

    with Writers(cluster, [name for name in before if name.endswith("-0")]) as writers:
        first = fleet.roll(*flags)
        fleet.roll(*flags)
        victim = fleet.wait_for_drain("oslo")["destination"]
        cluster.hosts[victim].kill()
        fleet.wait_for_drain("lima")
        first.kill()
        wait_until(lambda: fleet.status()["ended_unix_ms"], "the standby to finish the roll")

    # The runner may have died during a hook, and the victim just after a commit.
    steps = fleet.steps()
    interrupted = {name for name, step in steps.items() if step == "interrupted"}
    assert {steps[name] for name in cluster.hosts.keys() - interrupted} == {"done"}
    assert fleet.hosts_that_are("cordoned") == interrupted
    assert sorted(set(fleet.hooked()) | interrupted) == sorted(cluster.hosts)
    assert len(fleet.hooked()) == len(set(fleet.hooked()))

    after = cluster.vms()
    assert after.keys() == before.keys()
    for name, vm in after.items():
        assert vm["state"] == ("unknown" if vm["host"] == victim else "running")
        assert vm["host"] != before[name]["host"]
        if vm["host"] == victim:
            writers.pop(name, None)
    writers.assert_nothing_lost()
    cluster.hosts[victim].start()
    cluster.assert_no_leaks()


@pytest.mark.sanitize
def test_a_hook_that_was_cut_short_is_reported_and_not_run_again(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=2)
    held = fleet.hold("oslo1")
    runner = fleet.roll()
    wait_until(fleet.hooked, "the first hook")
    runner.kill()

    roll = cluster.cli("fleet", "resume", expect=FAILED)
    assert roll["state"] == "incomplete" and "cut short" in roll["hosts"][1]["reason"]
    assert fleet.steps() == {"oslo0": "done", "oslo1": "interrupted", "oslo2": "done"}
    assert fleet.hosts_that_are("cordoned") == {"oslo1"}

    held.unlink()
    cluster.cli("fleet", "accept", "oslo1")
    assert cluster.cli("fleet", "resume")["state"] == "done"
    assert fleet.hooked() == ["oslo1", "oslo2", "oslo0"]
    assert not fleet.hosts_that_are("cordoned")


def test_a_frozen_runner_is_replaced_and_its_drain_is_not_repeated(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1)
    first = fleet.roll("--bandwidth", "2mbit")
    drain = fleet.wait_for_drain()
    first.freeze()
    fleet.start("resume")
    wait_until(lambda: f":{first.pid}:" not in fleet.status()["runner"], "a takeover")
    first.thaw()
    fleet.wait_for("done")
    wait_until(lambda: not first.running(), "the first runner to see the end")
    assert [migration["id"] for migration in cluster.cli("migration", "list")] == [drain["id"]]
    assert fleet.hooked() == ["oslo1", "oslo0"]


def test_a_host_is_back_only_with_a_new_agent_if_one_is_expected(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1)
    fleet.roll("--expect-restart")
    for name in ("oslo1", "oslo0"):
        wait_until(lambda: fleet.steps()[name] == "returning", f"the hook of {name}")
        assert fleet.hosts_that_are("cordoned") == {name}
        cluster.hosts[name].kill()
        cluster.hosts[name].start()
    fleet.wait_for("done")
    assert cluster.placement() == {("oslo1", "running")}


@pytest.mark.sanitize
def test_a_roll_is_paused_resumed_and_cancelled(cluster, fleet):
    fleet.add_site("oslo", full=2, spares=1)
    before = cluster.placement()
    held = fleet.hold("oslo2")
    fleet.roll("--bandwidth", "1mbit")
    cluster.cli("fleet", "pause")
    held.unlink()
    wait_until(lambda: fleet.steps()["oslo2"] == "done", "the spare to be serviced")
    assert list(fleet.steps().values()) == ["pending", "pending", "done"]

    cluster.cli("fleet", "resume", "--detach")
    drain = fleet.wait_for_drain()
    assert cluster.cli("host", "show", drain["source"])["cordoned_by"].startswith("operator, for")
    roll = cluster.cli("fleet", "cancel")
    assert (roll["state"], roll["started_by"]) == ("cancelled", "operator")
    assert cluster.migration(drain["id"])["state"] == "aborted"
    assert cluster.placement() == before and not fleet.hosts_that_are("cordoned")
    cluster.hosts["oslo2"].wait_for_frames(0)


def test_a_roll_halts_when_too_many_hooks_fail(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=4)
    fleet.add_site("lima", full=0, spares=1)
    flags = ("--selector", "site=oslo", "--max-failures", 1)
    roll = cluster.cli("fleet", "roll", "--exec", "echo noise; exit 3", *flags, expect=FAILED)
    assert roll["state"] == "halted"
    assert list(fleet.steps().values()) == ["failed", "failed", "pending", "pending"]
    assert fleet.hosts_that_are("cordoned") == {"oslo0", "oslo1"}
    assert "has not ended" in cluster.cli.error("fleet", "roll", expect=FAILED)
