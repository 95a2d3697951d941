"""A roll without a spare parts the VMs that it has put together, or names them."""

import os
import signal

import pytest
from harness import FAILED, REFUSED, wait_until

ROOMY = "16MiB"


def hold_the_first_hook(fleet, *flags):
    """Of two hosts, whose VMs are then together. Gives the runner, and what lets the hooks end."""
    fleet.add_site("oslo", full=2, spares=0, memory=ROOMY)
    held = [fleet.hold(name) for name in ("oslo0", "oslo1")]
    runner = fleet.roll("--selector", "site=oslo", *flags)
    wait_until(fleet.hooked, "the first hook")
    return runner, lambda: [path.unlink() for path in held]


def lose(cluster, name):
    os.kill(cluster.vms()[name]["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.vms()[name]["state"] == "lost", "the VM to be lost")


def group(host, *numbers):
    return frozenset(f"{host}-{number}" for number in numbers)


@pytest.mark.parametrize("fate", ["deleted", "lost", "made again elsewhere"])
def test_a_refill_takes_the_vms_that_are_left(cluster, fleet, fate):
    cluster.add_host("far", flags=("--label", "site=lima"))
    cluster.cli("template", "create", "other", "--host", "far", "--size", "1MiB")
    runner, release = hold_the_first_hook(fleet, "--retries", 0)
    cluster.cli("fleet", "pause")
    release()
    wait_until(lambda: "done" in fleet.steps().values(), "the first host")
    runner.interrupt()
    gone = ["oslo0-0", "oslo0-1", "oslo1-0"]
    if fate == "lost":
        for name in gone:
            lose(cluster, name)
    else:
        cluster.cli("vm", "delete", *gone)
    strangers = gone if fate == "made again elsewhere" else []
    for name in strangers:
        cluster.cli("vm", "create", name, "--host", "far", "--template", "other")

    roll = cluster.cli("fleet", "resume")
    hosts = {name: vm["host"] for name, vm in cluster.vms().items()}
    assert hosts["oslo0-2"] != hosts["oslo1-1"] == hosts["oslo1-2"]
    assert [name for name in sorted(hosts) if hosts[name] == "far"] == strangers
    assert roll["state"] == "done" and roll["together"] == []


def test_a_vm_that_was_lost_before_the_roll_does_not_hold_its_refill_up(cluster, fleet):
    fleet.add_site("oslo", full=3, spares=0, memory=ROOMY)
    for host in cluster.hosts:
        lose(cluster, f"{host}-0")
    cluster.cli("fleet", "roll", "--retries", 0)
    hosts = {vm["host"] for vm in cluster.vms().values() if vm["state"] == "running"}
    assert hosts == set(cluster.hosts)


def test_a_roll_that_has_ended_does_not_answer_for_a_later_drain(cluster, fleet):
    fleet.add_site("oslo", full=2, spares=0, memory=ROOMY)
    cluster.cli("fleet", "roll")
    cluster.cli("drain", "oslo0", "--to", "oslo1")
    assert fleet.status()["together"] == []


def test_a_cancelled_roll_names_the_vms_for_as_long_as_they_are_together(cluster, fleet):
    _, release = hold_the_first_hook(fleet)
    (first,) = fleet.hooked()
    cancel = fleet.start("cancel")
    fleet.wait_for("cancelling")
    release()
    wait_until(lambda: not cancel.running(), "the cancel to end")
    brought = sorted(group(first, 0, 1, 2))
    (other,) = {"oslo0", "oslo1"} - {first}
    assert f"another host's VMs: {' '.join(brought)}." in cancel.log()
    assert fleet.status()["together"] == [{"host": other, "vms": brought}]
    cluster.cli("migrate", *brought, "--to", first)
    assert fleet.status()["together"] == []


def test_two_doublings_on_one_host_are_both_undone(cluster, fleet):
    fleet.add_site("oslo", full=3, spares=0, memory=ROOMY)
    groups = fleet.groups()
    only_the_first_fails = f"! mkdir {cluster.directory}/failed 2>/dev/null"
    flags = ("--no-restart", "--exec", only_the_first_fails, "--max-failures", 1)
    first_end = cluster.cli("fleet", "roll", *flags, expect=FAILED)
    cluster.cli("fleet", "retry")
    assert cluster.cli("fleet", "resume")["state"] == "done"
    assert fleet.groups() == groups and first_end["together"]


def test_a_roll_says_that_vms_fit_nowhere_and_owes_them_no_refill(cluster, fleet):
    fleet.add_site("oslo", full=2, spares=0)
    roll = ("fleet", "roll", "--no-restart", "--exec", fleet.hook, "--retries", 0)
    plan = cluster.cli(*roll, "--dry-run", expect=REFUSED)
    assert plan["stranded"] == sorted(cluster.hosts) and not plan["waves"]

    ended = cluster.cli(*roll, "--max-failures", 3, expect=FAILED)
    for host in ended["hosts"]:
        assert host["step"] == "skipped" and "no single neighbour" in host["reason"]
        assert f"`caravan drain {host['name']} --to HOST`" in host["reason"]
    assert not fleet.hooked() and not fleet.hosts_that_are("cordoned")
    cluster.cli("fleet", "accept", *cluster.hosts)
    ended = cluster.cli("fleet", "resume")
    assert (ended["state"], ended["together"]) == ("done", []) and not fleet.moves()


def test_a_drain_that_takes_two_attempts_doubles_nothing_up(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1, memory=ROOMY, vms=6)
    groups = fleet.groups()
    flags = ("--commit", "each", "--mode", "precopy", "--bandwidth", "1mbit", "--backoff", "100ms")
    fleet.roll(*flags)
    id = fleet.wait_for_drain()["id"]
    wait_until(lambda: cluster.migration(id)["committed_vms"], "a VM to move")
    cluster.cli("migration", "cancel", id, expect=None)
    assert len(cluster.outcome(id)["committed_vms"]) < 6
    id = fleet.wait_for_drain(other_than=[id])["id"]
    cluster.cli("migration", "set", id, "--bandwidth", "100mbit", expect=None)
    fleet.wait_for("done")
    assert fleet.groups() == groups and fleet.moves() == {1: 6}


def test_a_refill_that_leaves_vms_in_quarantine_fails_its_host(cluster, fleet):
    for name in "ab":
        cluster.add_host(name, prefix=("env", "CARAVAN_FAULT_POINTS=."))
        cluster.cli("template", "create", "web", "--host", name, "--size", "1MiB")
        cluster.cli("vm", "create", f"of-{name}", "--host", name, "--template", "web")
    held = {name: fleet.hold(name) for name in "ab"}
    runner = fleet.roll("--backoff", "100ms")
    held.pop(wait_until(fleet.hooked, "the first hook")[0]).unlink()
    (name,) = wait_until(lambda: fleet.hooked()[1:], "the second hook")
    last = cluster.hosts[name]
    reached = last.stop_at("confirmed")
    held[name].unlink()
    reached()
    last.kill()
    last.start()
    wait_until(lambda: not runner.running(), "the roll to end")
    assert (runner.exit_code(), fleet.steps()[name]) == (FAILED, "failed")
    assert f"migration {cluster.cli('migration', 'list')[-1]['id']}" in runner.log()


def kill_the_source_of_a_refill(cluster, fleet, *flags):
    """Gives the runner, the source, and the name of the host that was being refilled."""
    for name in "ab":
        cluster.add_host(name, prefix=("env", "CARAVAN_FAULT_POINTS=."))
        cluster.cli("template", "create", "web", "--host", name, "--size", "1MiB")
        cluster.cli("vm", "create", f"of-{name}", "--host", name, "--template", "web")
    held = {name: fleet.hold(name) for name in "ab"}
    runner = fleet.roll(*flags)
    (first,) = wait_until(fleet.hooked, "the first hook")
    held.pop(first).unlink()
    (last,) = wait_until(lambda: fleet.hooked()[1:], "the second hook")
    source = cluster.hosts[first]
    reached = source.stop_at("copying")
    held[last].unlink()
    reached()
    source.kill()
    return runner, source, last


def test_a_refill_whose_source_reboots_names_the_vms_that_it_loses(cluster, fleet):
    runner, source, last = kill_the_source_of_a_refill(cluster, fleet, "--retries", 10)
    source.start()
    wait_until(lambda: not runner.running(), "the roll to end")
    assert (runner.exit_code(), fleet.steps()[last]) == (FAILED, "failed")
    assert f"were lost on {source.name}: of-" in runner.log()


def test_and_its_host_fails_if_the_source_stays_away_for_all_retries(cluster, fleet):
    flags = ("--retries", 2, "--backoff", "1s", "--resume-within", "1s")
    runner, source, last = kill_the_source_of_a_refill(cluster, fleet, *flags)
    wait_until(lambda: not runner.running(), "the roll to end")
    source.start()
    cluster.cli("fleet", "resume", expect=FAILED)
    assert fleet.steps()[last] == "failed"


def test_a_refill_that_is_half_done_is_finished(cluster, fleet):
    """As one with `--commit each` is left by a failure. Here an operator has begun it."""
    fleet.add_site("oslo", full=2, spares=0, memory=ROOMY)
    groups = fleet.groups()
    held = {name: fleet.hold(name) for name in cluster.hosts}
    runner = fleet.roll()
    held.pop(wait_until(fleet.hooked, "the first hook")[0]).unlink()
    (last,) = wait_until(lambda: fleet.hooked()[1:], "the second hook")
    cluster.cli("fleet", "pause")
    held[last].unlink()
    wait_until(lambda: fleet.steps()[last] == "done", "the second host")
    runner.interrupt()  # Or its figures might still show that host as empty.
    cluster.cli("migrate", f"{last}-0", "--to", last)
    wait_until(lambda: cluster.hosts[last].show()["vms"] == 1, "the VM")
    assert cluster.cli("fleet", "resume")["state"] == "done"
    assert fleet.groups() == groups


def test_vms_that_an_operator_has_parted_after_an_aborted_drain_are_two_groups(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1, memory=ROOMY)
    id = cluster.begin("drain", "oslo0", "--to", "oslo1", "--bandwidth", "1mbit")
    cluster.cli("migration", "cancel", id)
    assert cluster.outcome(id)["state"] == "aborted"
    cluster.cli("host", "uncordon", "oslo0")
    cluster.cli("migrate", "oslo0-1", "oslo0-2", "--to", "oslo1")
    wait_until(lambda: [h["vms"] for h in cluster.cli("host", "list")] == [1, 2], "the figures")
    cluster.cli("fleet", "roll")
    assert fleet.groups() == {group("oslo0", 0), group("oslo0", 1, 2)}


def test_a_group_whose_drain_aborts_half_done_ends_together(cluster, fleet):
    fleet.add_site("oslo", full=3, spares=0, memory="64MiB", vms=2)
    groups = fleet.groups()
    fleet.roll("--commit", "each", "--bandwidth", "1mbit", "--backoff", "500ms")
    id = fleet.wait_for_drain()["id"]
    cluster.wait_for_migration(id, lambda drain: drain["committed_vms"])
    cluster.cli.run("migration", "cancel", id, expect=None)
    again = ("--exec", fleet.hook, "--no-restart", "--bandwidth", "unlimited")
    assert cluster.cli("fleet", "roll", *again)["state"] == "done"
    assert fleet.groups() == groups
