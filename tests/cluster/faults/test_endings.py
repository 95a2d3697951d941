"""Endings that take two faults, or an operator's decision."""

import signal
import time

import pytest
from harness import FAILED, wait_until

from .catalogue import DESTINATION, FAULTS, MOMENTS, SOURCE
from .drain import Drain
from .trial import FREE_S, RESUME_S


@pytest.fixture
def drain(rig, request):
    with Drain(rig, ("--mode", "postcopy"), request.node.name) as drain:
        yield drain


def strike(drain, moment, fault):
    assert drain.run_to(MOMENTS[moment])
    FAULTS[fault].inject(drain)


def placement(drain):
    roles = {host.name: role for role, host in drain.hosts.items()}
    return {(roles[vm["host"]], vm["state"]) for vm in drain.wait_until_settled().values()}


def wait_for_kept_copies(drain):
    """Returns the migration's id. Until an operator decides, the guests must run nowhere."""
    status = drain.wait_for_end()
    assert status["state"] == "committed"
    assert "reclaim" in status["reason"] and "discard" in status["reason"]
    since = time.monotonic()
    assert placement(drain) == {(DESTINATION, "lost")}
    assert not any(drain.witnesses.served_since(since, [name]) for name in drain.movers)
    return status["id"]


@pytest.mark.parametrize("fault", ["kill", "power-off", "freeze", "isolate"])
def test_copies_are_reclaimed_from_a_destination_that_fails_as_its_commit_wins(drain, fault):
    """One that comes back, with its copies whole or not, must find that it has lost them."""
    strike(drain, "won", f"{fault}-destination")
    if fault == "isolate":
        drain.points[DESTINATION].release()
    id = drain.wait_for_end()["id"]
    assert drain.rig.cli("migration", "reclaim", id)["names"] == drain.movers
    drain.witnesses.wait_for_service(drain.movers, RESUME_S)

    drain.rig.heal()
    if fault in ("freeze", "isolate"):
        drain.hosts[DESTINATION].wait_for_frames(drain.frames_before)
    assert placement(drain) == {(SOURCE, "running")}
    drain.finish()


def test_kept_copies_outlive_the_sources_agent(drain):
    strike(drain, "won", "kill-destination")
    id = wait_for_kept_copies(drain)
    drain.hosts[SOURCE].kill_agent()
    drain.rig.heal()
    reclaim = ("migration", "reclaim", id)
    wait_until(lambda: "names" in drain.rig.cli(*reclaim, expect=None), "the last lease to end")
    assert placement(drain) == {(SOURCE, "running")}
    drain.finish()


def test_kept_copies_are_discarded(drain):
    strike(drain, "won", "kill-destination")
    id = wait_for_kept_copies(drain)
    assert drain.rig.cli("migration", "discard", id)["names"] == drain.movers
    drain.hosts[SOURCE].wait_for_frames(drain.frames_before)  # Every host has a like resident.
    drain.rig.cli("migration", "reclaim", id, expect=FAILED)
    drain.rig.heal()
    assert placement(drain) == {(DESTINATION, "lost")}
    drain.finish()


@pytest.mark.parametrize("restart", [False, True], ids=["same-agent", "next-agent"])
def test_a_lent_copy_that_loses_its_process_is_there_to_go_back_to(drain, restart):
    address = drain.look()[drain.victim]["address"]
    assert drain.run_to(MOMENTS["proposing"])
    drain.signal_victim(SOURCE, signal.SIGKILL)
    wait_until(drain.victim_has_new_process_on_source, "a new process")
    if restart:
        drain.hosts[SOURCE].kill_agent()
    drain.hosts[DESTINATION].kill()
    drain.rig.heal()
    assert drain.wait_for_end()["state"] == "aborted"
    assert placement(drain) == {(SOURCE, "running")}
    assert drain.look()[drain.victim]["address"] == address
    drain.finish()


@pytest.mark.parametrize("moment", ["committing", "proposing"])
def test_a_source_in_doubt_waits_and_says_so(drain, moment):
    strike(drain, moment, "isolate-source")
    drain.hosts[DESTINATION].kill()
    drain.points[SOURCE].release()
    since = time.monotonic()
    drain.hosts[DESTINATION].start()  # It aborts the migration, and closes its record.
    time.sleep(RESUME_S)
    status = drain.rig.migration(drain.status()["id"])
    assert status["in_doubt"] and "in doubt" in status["reason"]
    assert not any(drain.witnesses.served_since(since, [name]) for name in drain.movers)

    drain.rig.heal()
    assert placement(drain) == {(SOURCE, "running")}
    drain.finish()


def test_a_destination_in_doubt_waits_and_says_so(drain):
    strike(drain, "proposing", "isolate-destination")
    drain.points[DESTINATION].release()
    assert drain.wait_for_end()["state"] == "aborted"
    assert drain.hosts[DESTINATION].show()["vms_in_doubt"] == len(drain.movers)
    drain.rig.heal()
    drain.hosts[DESTINATION].wait_for_frames(drain.frames_before, FREE_S)
    drain.finish()


@pytest.mark.parametrize("moment", ["lent", "committing", "proposing", "won", "confirmed"])
def test_both_agents_die_at_once(drain, moment):
    strike(drain, moment, "kill-source-agent")
    drain.hosts[DESTINATION].kill_agent()
    drain.rig.heal()
    committed = moment in ("won", "confirmed")
    assert drain.wait_for_end()["state"] == ("committed" if committed else "aborted")
    assert placement(drain) == {(DESTINATION if committed else SOURCE, "running")}
    drain.finish()
