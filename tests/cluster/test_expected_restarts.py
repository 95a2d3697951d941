"""What a roll with --expect-restart takes for the reboot of a host."""

import os
import signal

import pytest
from harness import wait_until

UNDER_SYSTEMD = ("sh", "-c", 'SYSTEMD_EXEC_PID=$$ exec "$@"', "sh")


def restart_agent(host, number):
    host.kill_agent(number)
    host.start()


def step_after_a_restart(cluster, fleet, host, number, *flags, patience="1s"):
    """The agent restarts after the hook's end. A new runner then gives the host a last chance."""
    roll = ("roll", "--expect-restart", *flags)
    first = fleet.start(*roll)
    wait_until(lambda: "a: returning" in first.log(), "the hook to end")
    first.interrupt()
    restart_agent(host, number)
    ended = cluster.cli("fleet", *roll, "--return-timeout", patience, expect=None)
    return ended["hosts"][0]["step"]


@pytest.mark.parametrize("flags", [("--exec", "true"), ()], ids=["hook", "no-hook"])
def test_an_agent_that_is_stopped_and_started_is_not_taken_for_the_reboot(cluster, fleet, flags):
    host = cluster.add_host("a")
    assert step_after_a_restart(cluster, fleet, host, signal.SIGTERM, *flags) == "failed"
    assert fleet.hosts_that_are("cordoned") == {"a"}


def test_under_systemd_not_even_a_crash_is_taken_for_the_reboot(cluster, fleet):
    host = cluster.add_host("a", prefix=UNDER_SYSTEMD)
    assert step_after_a_restart(cluster, fleet, host, signal.SIGKILL, "--exec", "true") == "failed"


@pytest.mark.parametrize("flags", [("--exec", ":"), ()], ids=["hook", "no-hook"])
def test_without_systemd_a_crash_is_not_taken_for_the_reboot(cluster, fleet, flags):
    host = cluster.add_host("a")
    step = step_after_a_restart(cluster, fleet, host, signal.SIGKILL, *flags, patience="12s")
    assert step == "failed"


def test_nor_are_crashes_during_the_hook(cluster, fleet):
    """A death during the hook would count ten seconds after the hook's end."""
    host = cluster.add_host("a")
    held = fleet.hold("a")
    fleet.roll("--expect-restart", "--return-timeout", "12s")
    wait_until(fleet.hooked, "the hook")
    for number in (signal.SIGKILL, signal.SIGTERM, signal.SIGKILL):
        restart_agent(host, number)
    held.unlink()
    wait_until(lambda: fleet.steps()["a"] in ("done", "failed"), "the roll to decide")
    assert fleet.steps()["a"] == "failed"
    wait_until(lambda: not host.followers(), "the sentinel to be ended")


def test_a_loss_of_power_after_a_crash_is_the_reboot(cluster, fleet):
    """Only the latest agent's process group is killed."""
    host = cluster.add_host("a")
    fleet.roll("--expect-restart")
    wait_until(lambda: fleet.steps()["a"] == "returning", "the hook to end")
    restart_agent(host, signal.SIGKILL)
    os.killpg(host.pid, signal.SIGKILL)
    wait_until(lambda: not host.running(), "the agent to end")
    host.start()
    fleet.wait_for("done")
    assert not host.followers()


def test_a_host_that_loses_power_during_its_hook_is_back_once_no_reboot_has_followed(
    cluster, fleet
):
    host = cluster.add_host("a")
    held = fleet.hold("a")
    fleet.roll("--expect-restart")
    wait_until(fleet.hooked, "the hook")
    host.kill()
    host.start()
    restart_agent(host, signal.SIGTERM)  # That does not undo it.
    held.unlink()
    fleet.wait_for("done")
    (member,) = fleet.status()["hosts"]
    assert member["ended_unix_ms"] - member["hook_ended_unix_ms"] >= 10_000
