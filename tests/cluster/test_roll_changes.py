"""What operators do while a roll has a host in hand."""

import signal

import pytest
from harness import FAILED, apply_herd, wait_until


def amend(fleet, option, value, *flags):
    fleet.start("roll", "--exec", fleet.hook, *flags)
    wait_until(lambda: fleet.status()["options"][option] == value, f"the roll to have {flags}")


def await_an_absent_host(cluster, fleet, *flags):
    host = cluster.add_host("a")
    held = fleet.hold("a")
    fleet.roll(*flags)
    wait_until(fleet.hooked, "the hook")
    host.kill_agent(signal.SIGTERM)
    held.unlink()
    wait_until(lambda: fleet.steps()["a"] == "returning", "the hook to end")
    return host


def last_word_on_the_host(fleet):
    wait_until(lambda: fleet.status()["ended_unix_ms"], "the roll to end")
    return fleet.status()["hosts"][0]["reason"]


def test_a_restart_that_is_expected_late_holds_for_the_host_that_is_awaited(cluster, fleet):
    host = await_an_absent_host(cluster, fleet)
    amend(fleet, "expect_restart", True, "--expect-restart")
    host.start()
    wait_until(lambda: host.followers() or fleet.steps()["a"] == "done", "the roll to see it")
    amend(fleet, "return_timeout_ms", 1, "--return-timeout", "1ms")
    assert "has not restarted" in last_word_on_the_host(fleet)
    assert fleet.hosts_that_are("cordoned") == {"a"}


def test_a_new_return_timeout_holds_for_the_host_that_is_awaited(cluster, fleet):
    await_an_absent_host(cluster, fleet)
    amend(fleet, "return_timeout_ms", 1, "--return-timeout", "1ms")
    assert "has not returned" in last_word_on_the_host(fleet)


def test_a_new_hook_timeout_holds_for_the_hook_that_runs(cluster, fleet):
    cluster.add_host("a")
    fleet.hold("a")
    fleet.roll()
    wait_until(fleet.hooked, "the hook")
    amend(fleet, "hook_timeout_ms", 1, "--hook-timeout", "1ms")
    assert "--hook-timeout" in last_word_on_the_host(fleet)


@pytest.mark.parametrize("runner_dies", [False, True])
def test_a_cancel_that_puts_vms_in_quarantine_fails_and_says_so(cluster, fleet, runner_dies):
    cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    apply_herd(cluster)
    reached = b.stop_at("confirmed")
    runner = fleet.roll()
    reached()
    if runner_dies:
        runner.kill()
    b.kill()
    roll = cluster.cli("fleet", "cancel", expect=FAILED)
    assert (roll["state"], roll["hosts"][0]["step"]) == ("cancelled", "failed")
    assert "quarantine" in roll["hosts"][0]["reason"] and "web-0" in roll["hosts"][0]["reason"]


def test_no_roll_starts_with_a_flag_that_no_drain_takes(cluster):
    cluster.add_host("a")
    for flags in (("--bandwidth", "500kbit"), ("--max-stall", "2h", "--dry-run")):
        cluster.cli.error("fleet", "roll", *flags)
    assert cluster.cli("fleet", "list") == []


def test_a_host_takes_no_new_template_while_its_hook_runs(cluster, fleet):
    cluster.add_hosts("a", "b")
    cluster.cli("template", "create", "old", "--host", "b", "--size", "1MiB")
    held = fleet.hold("a")
    fleet.roll()
    wait_until(lambda: "a" in fleet.hooked(), "the hook")
    create = ("template", "create", "new", "--host", "a", "--size", "1MiB")
    assert "in hand" in cluster.cli.error(*create, expect=FAILED)
    assert "in hand" in cluster.cli.error("template", "copy", "old", "--to", "a", expect=FAILED)
    assert cluster.hosts["a"].show()["templates"] == []
    held.unlink()
    fleet.wait_for("done")
    cluster.cli(*create)


def test_the_copy_of_a_host_whose_hook_runs_stands_in_for_no_other(cluster, fleet):
    for host in cluster.add_hosts("a", "b"):
        cluster.cli("template", "create", "web", "--host", host.name, "--size", "1MiB")
    held = fleet.hold("a")
    fleet.roll()
    wait_until(lambda: "a" in fleet.hooked(), "the hook")
    delete = ("template", "delete", "web", "--host", "b")
    assert "last copy" in cluster.cli.error(*delete, expect=FAILED)
    held.unlink()
    fleet.wait_for("done")
    cluster.cli(*delete)


def test_a_restore_does_not_offer_a_host_whose_reboot_is_still_to_come(cluster, fleet):
    host = cluster.add_host("a")
    snapshot = cluster.snapshot()
    runner = fleet.roll("--expect-restart")
    wait_until(lambda: fleet.steps()["a"] == "returning", "the hook to end")
    runner.kill()
    cluster.restore(snapshot)
    cluster.await_recovery()
    assert host.show()["state"] == "cordoned"
