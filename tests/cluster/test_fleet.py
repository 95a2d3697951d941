"""Rolling maintenance."""

import pty
import re
import subprocess
from datetime import datetime, timedelta, timezone

import pytest
from harness import BAD_INPUT, DONE, FAILED, Writers, wait_until

ROOMY = "16MiB"  # For the VMs of several hosts.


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


def test_a_spare_that_an_earlier_roll_left_cordoned_is_a_spare_once_serviced(cluster, fleet):
    fleet.add_site("oslo", full=3, spares=1, memory=ROOMY)
    vms = sorted(cluster.vms())
    cluster.cli("fleet", "roll", "--no-restart", "--exec", "false", expect=FAILED)
    cluster.cli("fleet", "cancel")
    assert len(fleet.hosts_that_are("cordoned")) == 1
    assert cluster.cli("fleet", "roll", "--dry-run")["vms_moved_again"] == 0
    assert cluster.cli("fleet", "roll", "--no-restart", "--exec", "true")["state"] == "done"
    assert sorted(vm for move in cluster.cli("migration", "list") for vm in move["vms"]) == vms
    assert not fleet.hosts_that_are("cordoned")


@pytest.mark.sanitize
def test_a_hook_that_was_cut_short_is_reported_and_not_run_again(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=2)
    held = fleet.hold("oslo1")
    runner = fleet.roll()
    wait_until(fleet.hooked, "the first hook")
    runner.kill()

    # Its hook may still run, so it is the one host that may be out of service.
    assert cluster.cli("fleet", "resume", expect=FAILED)["state"] == "halted"
    assert fleet.hooked() == ["oslo1"]
    cluster.cli(
        "fleet", "roll", "--no-restart", "--exec", fleet.hook, "--max-unavailable", 2, expect=FAILED
    )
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
    wait_until(fleet.hooked, "the spare's hook")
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
    flags = ("--selector", "site=oslo", "--max-failures", 1, "--max-unavailable", 2)
    roll = cluster.cli(
        "fleet", "roll", "--no-restart", "--exec", "echo noise; exit 3", *flags, expect=FAILED
    )
    assert roll["state"] == "halted" and "--max-failures" in roll["reason"]
    assert list(fleet.steps().values()) == ["failed", "failed", "pending", "pending"]
    assert fleet.hosts_that_are("cordoned") == {"oslo0", "oslo1"}
    assert "has not ended" in cluster.cli.error("fleet", "roll", expect=FAILED)


@pytest.mark.parametrize("spares, moves", [(0, {1: 32, 2: 8}), (1, {1: 40}), (3, {1: 40})])
def test_ten_hosts_of_four_vms_are_that_again_afterwards(cluster, fleet, spares, moves):
    fleet.add_site("oslo", full=10, spares=spares, memory=ROOMY, vms=4)
    before = fleet.groups()
    roll = ("fleet", "roll", "--max-parallel", 3)
    plan = cluster.cli(*roll, "--dry-run")
    assert (plan["vms_moved"], plan["vms_moved_again"]) == (40, moves.get(2, 0))
    assert plan["most_vms_before"] == plan["most_vms_after"] == 4

    with Writers(cluster, [name for name in cluster.vms() if name.endswith("-0")]) as writers:
        cluster.cli(*roll, "--no-restart", "--exec", fleet.hook)
    writers.assert_nothing_lost()
    assert fleet.groups() == before and fleet.moves() == moves
    assert sorted(fleet.hooked()) == sorted(cluster.hosts)


@pytest.mark.sanitize
def test_doubled_up_vms_are_parted_though_every_runner_dies_in_a_move(cluster, fleet):
    fleet.add_site("oslo", full=2, spares=0, memory=ROOMY)
    before = fleet.groups()
    runner = fleet.roll("--bandwidth", "1mbit")  # So that no move ends before its runner.
    seen = set()
    for _ in range(3):  # Two drains, and the refill.
        seen.add(id := fleet.wait_for_drain(other_than=seen)["id"])
        runner.kill()
        cluster.cli("migration", "set", id, "--bandwidth", "3mbit")
        runner = fleet.start("resume")
    fleet.wait_for("done")
    assert fleet.groups() == before and fleet.moves() == {2: 6}


@pytest.mark.sanitize
def test_sites_roll_at_once_and_are_steered_and_listed_apart(cluster, fleet):
    held = {}
    for site in ("oslo", "lima"):
        fleet.add_site(site, full=1, spares=1)
        held[site] = fleet.hold(f"{site}1")
        fleet.roll("--selector", f"site={site}")
        wait_until(lambda: f"{site}1" in fleet.hooked(), f"a hook in {site}")
    oslo, lima = (roll["id"] for roll in cluster.cli("fleet", "list"))
    assert (fleet.status()["id"], fleet.status()["other_open_rolls"]) == (lima, [oslo])
    assert oslo in cluster.cli.error("fleet", "roll", expect=FAILED)
    assert f"{oslo} (oslo), {lima} (lima)" in cluster.cli.error("fleet", "pause")

    cluster.cli("fleet", "pause", oslo)
    for path in held.values():
        path.unlink()
    wait_until(lambda: fleet.status(lima)["state"] == "done", "lima to be done")
    assert fleet.status()["state"] == "paused" and "oslo0" not in fleet.hooked()
    cluster.cli("fleet", "resume")
    cluster.cli("fleet", "roll")
    listed = [(roll["sites"], roll["state"]) for roll in cluster.cli("fleet", "list")]
    assert listed == [(["oslo"], "done"), (["lima"], "done"), (["lima", "oslo"], "done")]
    assert len(cluster.cli("fleet", "list", "--limit", 2)) == 2
    assert "no roll 'r-x'" in cluster.cli.error("fleet", "status", "r-x")


def window_from_now(first_hour, last_hour):
    now = datetime.now(timezone.utc)
    return "-".join(f"{now + timedelta(hours=h):%H:%M}" for h in (first_hour, last_hour))


@pytest.mark.sanitize
def test_a_roll_waits_for_its_window_and_its_runner_follows_new_flags(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=3)
    later = ("--window", window_from_now(2, 3))
    assert cluster.cli("fleet", "roll", "--dry-run", *later)["seconds"] > 7000
    first = fleet.roll(*later, "--retries", 7, "--mode", "precopy", "--bandwidth", "1gbit")
    wait_until(lambda: "waits for its window" in first.log(), "the runner to say so")
    assert set(fleet.steps().values()) == {"pending"} and fleet.status()["opens_unix_ms"]

    held = [fleet.hold(host) for host in cluster.hosts]
    second = fleet.roll("--window", window_from_now(-1, 1), "--max-parallel", 3, "--mode", "auto")
    wait_until(lambda: len(fleet.hooked()) == 3, "three hooks at once")
    roll = fleet.status()
    assert f":{first.pid}:" in roll["runner"]
    second.wait_for_log("max_parallel was 1, and is now 3")
    migration = roll["options"]["migration"]
    assert (migration["mode"], migration["bandwidth_bits_per_s"]) == ("auto", 10**9)
    assert roll["options"]["retries"] == 7
    for path in held:
        path.unlink()
    wait_until(lambda: first.exit_code() == second.exit_code() == DONE, "both to succeed")


def on_a_terminal(cluster, answer, *flags):
    keyboard, terminal = pty.openpty()
    with open(keyboard, "wb", 0) as keys, open(terminal) as stdin:
        keys.write(answer)
        command = cluster.cli.command("fleet", "roll", *flags)
        return subprocess.run(
            command, env=cluster.cli.environment, stdin=stdin, capture_output=True, text=True
        )


def test_on_a_terminal_a_roll_shows_its_plan_and_asks(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1)
    for answer in (b"\n", b"no\n", b"\x04"):
        asked = on_a_terminal(cluster, answer)
        assert "oslo0 to oslo1" in asked.stderr and "whole fleet of 2 hosts" in asked.stderr
        assert asked.returncode == FAILED and fleet.status()["state"] == "none"
    assert on_a_terminal(cluster, b"y\n").returncode == DONE
    assert on_a_terminal(cluster, b"no\n", "--yes").returncode == DONE
    assert [roll["state"] for roll in cluster.cli("fleet", "list")] == ["done", "done"]
    cluster.cli("fleet", "roll", "--window", "", expect=BAD_INPUT)


def test_each_line_names_its_host_and_a_failed_hooks_last_lines_are_kept(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1)
    hook = 'seq 30; test "$1" = oslo1 || { echo disk full >&2; exit 3; }'
    lines = cluster.cli.run(
        "fleet", "roll", "--no-restart", "--exec", hook, expect=FAILED
    ).stderr.splitlines()
    roll = fleet.status()
    shape = rf"\d{{4}}-\d\d-\d\dT\d\d:\d\d:\d\dZ (\[\d/2\] (oslo\d|{roll['id']})[:|] .+)"
    said = [re.fullmatch(shape, line)[1] for line in lines]
    assert {"[0/2] oslo1| 30", "[1/2] oslo0: draining to oslo1"} <= set(said)
    assert said[-2:] == ["[1/2] oslo0| disk full", "[1/2] oslo0: failed (its hook exited with 3)"]

    kept = [host["hook_output"] for host in roll["hosts"]]
    assert kept == [[*map(str, range(22, 31)), "disk full"], []]
    assert b"    30\n    disk full\n" in cluster.cli.run("fleet", "status").stdout


def test_a_hook_that_prints_outlives_its_runner(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1)
    held, ended = fleet.hold("oslo0"), cluster.directory / "ended"
    runner = fleet.start(
        "roll", "--no-restart", "--exec", f"{fleet.hook}; echo still here && touch {ended}"
    )
    wait_until(fleet.hooked, "the hook")
    runner.kill()
    held.unlink()
    wait_until(ended.exists, "the hook to end")
