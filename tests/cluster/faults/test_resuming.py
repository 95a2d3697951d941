"""Guests come home from a loan that is not working, and a migration outlives its connections."""

import dataclasses
import time

import pytest
from harness import ABORTED, DONE, wait_until
from test_known_defects import known_defect, promise

from .catalogue import DESTINATION, FAULTS, FIRST_LOAN, MODES, MOMENTS, SOURCE
from .drain import FEW, STREAMS, Drain
from .guests import MOVER, RESIDENT
from .trial import FREE_S, PROMPTLY_S

SLOW = "10mbit"  # The copy takes about five seconds.
CUT_S = 5
# They write so little that a page which crosses twice was lost, or should not have been sent.
CALM = dataclasses.replace(FEW, workload=MOVER | {"writes_per_s": 5})
# They have twice as much to copy, so that their drain outlasts a test that strikes again and again.
BULKY = dataclasses.replace(FEW, workload=MOVER | {"private_fraction": 0.95})


@pytest.fixture
def mode():
    return "postcopy"


@pytest.fixture
def flags():
    return ()


@pytest.fixture
def drain(rig, request, mode, flags):
    with Drain(rig, MODES[mode], request.node.name, SLOW, CALM, flags) as drain:
        yield drain


def run_until(drain, share):
    """Starts the drain, and returns once this share of its footprint has been sent."""
    assert drain.run_to(MOMENTS["copying"])
    drain.points[SOURCE].release()
    wait_for(
        drain,
        lambda status: status["state"] != "admitting"
        and status["wire_bytes"] > share * status["footprint_bytes"],
    )


def wait_for(drain, condition):
    return drain.rig.wait_for_migration(drain.id, condition)


def wait_until_suspended(drain):
    return wait_for(drain, lambda status: status["state"] == "suspended")


def has_freed(drain):
    figures = drain.hosts[DESTINATION].show()
    return (figures["frames_used"], figures["frames_reserved"]) == (drain.frames_before, 0)


def sleep_until(instant):
    time.sleep(max(0, instant - time.monotonic()))


def assert_commits(drain, since):
    """Returns the report. No guest has been silent for long since then."""
    assert drain.wait_for_exit() == DONE, drain.report()
    assert drain.longest_silence(since) <= PROMPTLY_S
    assert drain.placement() == {(DESTINATION, "running")}
    assert drain.report()["shared_frames_resent"] == 0
    return drain.report()


@pytest.mark.parametrize(
    "mode, faults",
    [
        ("postcopy", ["cut-hosts"]),
        ("auto", ["cut-hosts"]),
        ("precopy", ["cut-hosts"]),
        ("postcopy", ["isolate-source"]),
        ("relay", ["isolate-destination"]),
        ("auto", ["isolate-source", "isolate-destination"]),
    ],
    ids=lambda value: value if isinstance(value, str) else "+".join(value),
)
def test_a_late_cut_suspends_the_drain_and_what_has_landed_stays(drain, faults):
    run_until(drain, 0.6)
    cut_at, *_ = [drain.strike(FAULTS[fault]).at for fault in faults]
    status = wait_until_suspended(drain)
    assert "lost the link" in status["reason"] and status["vms_lent"] == 0
    assert status["shared_frames_sent"] > 0
    sleep_until(cut_at + CUT_S)
    assert drain.servers_since(cut_at + PROMPTLY_S) == {SOURCE}
    drain.rig.heal()

    report = assert_commits(drain, cut_at)
    assert report["wire_bytes"] < 1.3 * report["footprint_bytes"]  # To start again takes 1.6.
    drain.finish()


@pytest.mark.parametrize("mode", ["postcopy", "auto"])
def test_a_drain_outlives_one_cut_or_reset_after_another(rig, request, mode):
    """A cut of 1 s ends the loans. One of 3.5 s suspends the drain as well."""
    cuts = [("cut-hosts", 1), ("cut-destination-to-source", 3.5), ("cut-source-to-destination", 1)]
    with Drain(rig, MODES[mode], request.node.name, SLOW, BULKY) as drain:
        source, destination = (drain.hosts[role].name for role in (SOURCE, DESTINATION))
        run_until(drain, 0)

        def go_on():
            """It asks the kernel, since on a busy machine a dozen commands outlast the drain."""
            before = rig.network.delivered(source, destination)
            wait_until(
                lambda: (rig.network.delivered(source, destination) - before).total() > 300_000,
                "the copy to go on",
            )

        since = time.monotonic()
        for fault, seconds in cuts:
            old = set(rig.network.connections(source, destination))
            rig.network.reset(source, destination)
            wait_until(lambda: set(rig.network.connections(source, destination)) - old, "a link")
            go_on()
            sleep_until(drain.strike(FAULTS[fault]).at + seconds)
            rig.network.heal()
            go_on()
        assert_commits(drain, since)
        drain.finish()


@pytest.mark.parametrize("flags", [(), ("--resume-within", "0")], ids=["default", "0"])
def test_a_short_cut_ends_with_new_connections_unless_the_drain_may_not_resume(drain, flags):
    """The old ones would sleep on for up to a second, since TCP has backed off."""
    ends = [drain.hosts[role].name for role in (SOURCE, DESTINATION)]
    run_until(drain, 0.2)
    old = set(drain.rig.network.connections(*ends))
    cut_at = drain.strike(FAULTS["cut-hosts"]).at
    sleep_until(cut_at + 1)
    drain.rig.network.heal()
    links = []

    def has_ended():
        if len(ports := drain.rig.network.connections(*ends)) >= STREAMS:
            links.append(set(ports))
        return not drain.command.running()

    wait_until(has_ended, "the drain to end")
    assert old & links[-1] == (old if flags else set())
    assert_commits(drain, cut_at)
    drain.finish()


@pytest.mark.parametrize("stream", range(STREAMS))
def test_a_drain_outlives_one_stream_that_stalls_for_good(drain, stream):
    source, destination = (drain.hosts[role].name for role in (SOURCE, DESTINATION))
    run_until(drain, 0.3)
    since = time.monotonic()
    drain.rig.network.stall(source, drain.rig.network.connections(source, destination)[stream])
    assert_commits(drain, since)
    drain.rig.heal()
    drain.finish()


PATIENCE_S = 3


@pytest.mark.parametrize("flags", [("--resume-within", f"{PATIENCE_S}s")], ids=["3s"])
@pytest.mark.parametrize("fault", ["cut-hosts", "isolate-destination", "power-off-source"])
def test_a_silence_that_outlasts_its_patience_aborts_the_drain(drain, fault):
    run_until(drain, 0.3)
    struck_at = drain.strike(FAULTS[fault]).at
    wait_until(lambda: has_freed(drain), "the destination to free its frames")
    assert PATIENCE_S < time.monotonic() - struck_at <= PATIENCE_S + FREE_S
    if fault != "power-off-source":
        assert drain.wait_for_exit() == ABORTED
        assert drain.longest_silence(struck_at) <= PROMPTLY_S
        assert drain.placement() == {(SOURCE, "running")}
    drain.rig.heal()
    assert drain.wait_for_end()["state"] == "aborted"
    drain.finish()


@pytest.mark.parametrize("role", [SOURCE, DESTINATION])
def test_a_suspended_drain_ends_as_soon_as_either_agent_is_known_to_be_dead(drain, role):
    """The cut stays, so it is from etcd that the other learns of the new agent."""
    run_until(drain, 0.3)
    cut_at = drain.strike(FAULTS["cut-hosts"]).at
    wait_until_suspended(drain)
    killed_at = drain.strike(FAULTS[f"kill-{role}-agent"]).at
    drain.hosts[role].start()
    assert drain.wait_for_end()["state"] == "aborted"
    wait_until(lambda: has_freed(drain), "the destination to free its frames")
    assert time.monotonic() - killed_at <= FREE_S
    assert drain.longest_silence(cut_at) <= PROMPTLY_S
    assert drain.placement() == {(SOURCE, "running")}
    drain.rig.heal()
    drain.finish()


@pytest.mark.parametrize("mode", ["postcopy", "relay", "auto"])
@pytest.mark.parametrize("rate", ["200kbit", "2mbit"])
def test_no_guest_waits_for_a_way_back_that_falls_to_a_trickle(rig, request, mode, rate):
    """They write 20 Mbit/s between them, all of which a loan must send back."""
    with Drain(rig, MODES[mode], request.node.name, SLOW) as drain:
        # On so slow a link the default lends nothing before the end, and a relay may do the same.
        assert drain.run_to(MOMENTS["copying"] if mode == "auto" else FIRST_LOAN)
        drain.points[SOURCE].release()
        since = time.monotonic()
        rig.network.narrow(drain.hosts[DESTINATION].name, drain.hosts[SOURCE].name, rate)
        while drain.command.running() and time.monotonic() < since + 8:
            time.sleep(0.1)
        rig.heal()
        assert_commits(drain, since)
        drain.finish()


@known_defect("handshakes, padding and new calls each fill it for seconds")
@pytest.mark.parametrize("mode", ["precopy"])
def test_a_way_back_of_twenty_kilobits_does_not_lose_the_link(drain):
    """It is lost within some 5 s."""
    drain.rig.network.narrow(drain.hosts[DESTINATION].name, drain.hosts[SOURCE].name, "20kbit")
    drain.command.start()
    lost, until = False, time.monotonic() + 60
    while not lost and drain.command.running() and time.monotonic() < until:
        lost = (drain.status(expect=None) or {}).get("state") == "suspended"
    drain.rig.heal()
    drain.wait_for_exit()
    drain.finish()
    promise(not lost, "the link was lost with no fault")


@pytest.mark.parametrize("mode", ["postcopy", "auto"])
@pytest.mark.parametrize("free_pages", [16, 400])
def test_no_guest_waits_for_a_source_that_is_almost_full(rig, request, mode, free_pages):
    group = dataclasses.replace(FEW, workload=RESIDENT if free_pages < 100 else MOVER)
    with Drain(rig, MODES[mode], request.node.name, "30mbit", group) as drain:
        drain.fill_source(but_for_pages=free_pages)
        since = time.monotonic()
        drain.command.start()
        assert_commits(drain, since)
        drain.finish()
