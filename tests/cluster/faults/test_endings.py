"""Endings that take two faults, or an operator's decision."""

import signal
import time

import pytest
from harness import FAILED, PAGE, SPLITTER, wait_until

from .catalogue import DESTINATION, FAULTS, MOMENTS, SOURCE
from .drain import Drain
from .trial import FREE_S, RESUME_S

STREAMS = 4  # Control and bulk, each way.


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


@pytest.fixture
def slow_drain(rig, request):
    with Drain(rig, ("--mode", "postcopy"), request.node.name, bandwidth="10mbit") as drain:
        yield drain


@pytest.mark.parametrize("stream", range(STREAMS))
def test_one_stream_stalls_and_then_a_cut_hides_it(slow_drain, stream):
    """The deadline counts from the stall, which only one of the hosts may have seen."""
    drain = slow_drain
    network = drain.rig.network
    source, destination = (drain.hosts[role].name for role in (SOURCE, DESTINATION))
    assert drain.run_to(MOMENTS["lent"])
    ports = network.connections(source, destination)
    assert len(ports) == STREAMS
    stalled_at = time.monotonic()
    network.stall(source, ports[stream])
    drain.points[SOURCE].release()
    time.sleep(RESUME_S / 2)
    FAULTS["cut-hosts"].inject(drain)

    assert drain.wait_for_end()["state"] == "aborted"
    assert drain.longest_silence(stalled_at) <= RESUME_S
    left_s = stalled_at + FREE_S - time.monotonic()
    drain.hosts[DESTINATION].wait_for_frames(drain.frames_before, left_s)
    drain.rig.heal()
    drain.finish()


def add_hungry_resident(drain):
    """Returns a function that makes it grow, to a size that fits only without the movers, and one
    that says whether it has."""
    cli, host = drain.rig.cli, drain.hosts[DESTINATION]
    pages = (host.show()["memory_cap_bytes"] // PAGE - drain.frames_before) // 2
    cli("template", "create", "hungry", "--host", host.name, "--size", pages * PAGE)
    steps = pages - 100
    workload = (*SPLITTER, "--writes-per-s", 20_000, "--max-steps", steps, "--paused")
    cli("vm", "create", "hungry", "--host", host.name, "--template", "hungry", *workload)
    return (
        lambda: cli("vm", "resume", "hungry"),
        lambda: cli("vm", "show", "hungry")["steps"] == steps,
    )


@pytest.mark.parametrize(
    "fault, source_has_etcd",
    [
        ("cut-destination-and-etcd", True),
        ("cut-etcd-to-destination", True),  # Its commit wins, and it does not hear of that.
        ("cut-etcd-to-destination", False),
    ],
)
def test_a_full_destination_in_doubt_hands_its_guests_back(drain, fault, source_has_etcd):
    grow, has_grown = add_hungry_resident(drain)
    strike(drain, "proposing", fault)
    if not source_has_etcd:
        FAULTS["cut-source-and-etcd"].inject(drain)
    drain.points[DESTINATION].release()
    grow()
    wait_until(has_grown, "the resident to get its frames")
    if source_has_etcd:
        drain.witnesses.wait_for_service(drain.movers, RESUME_S)
    else:
        assert drain.rig.migration(drain.status()["id"])["in_doubt"]

    drain.rig.heal()
    status = drain.wait_for_end()
    assert (status["state"], status["committed_vms"]) == ("aborted", [])
    assert "gave way" in status["reason"]
    assert placement(drain) == {(SOURCE, "running")}
    drain.rig.cli("vm", "delete", "hungry")
    drain.finish()


@pytest.mark.parametrize("moment", ["proposing", "won"])
def test_a_guest_that_is_deleted_by_force_on_the_way_stays_deleted(drain, moment):
    strike(drain, moment, "kill-source-agent")
    if moment == "won":
        drain.hosts[DESTINATION].kill_agent()  # It is the owner now, and must be silent too.
    drain.rig.cli("vm", "delete", "--force", drain.victim)
    drain.rig.heal()
    assert drain.wait_for_end()["state"] == "committed"
    movers = drain.wait_until_settled()
    assert set(movers) == set(drain.movers) - {drain.victim}
    assert {vm["state"] for vm in movers.values()} == {"running"}
    drain.hosts[SOURCE].wait_for_frames(drain.frames_before)
    assert drain.hosts[DESTINATION].show()["vms"] == 1 + len(movers)
    drain.witnesses.pop(drain.victim).stop()
    drain.finish()
