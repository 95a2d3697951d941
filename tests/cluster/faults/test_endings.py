"""Endings that take two faults or more, each at its own moment. None needs an operator."""

import dataclasses
import os
import signal
import time

import pytest
from harness import ABORTED, DONE, FAILED, PAGE, SPLITTER, UNSETTLED, wait_until
from harness.intruder import etcdctl

from .catalogue import DESTINATION, FAULTS, FIRST_LOAN, MOMENTS, NO_RESUMING, OUTAGES, SOURCE
from .drain import CROWD, FEW, STREAMS, Drain
from .guests import RESIDENT
from .trial import FREE_S, PROMPTLY_S, RESUME_S

POSTCOPY = ("--mode", "postcopy")


@pytest.fixture
def drain(rig, request):
    with Drain(rig, POSTCOPY, request.node.name) as drain:
        yield drain


def strike(drain, moment, fault):
    """A source that is to die or be isolated is held until then, or it might recall its guests."""
    fault = FAULTS[fault]
    moment = FIRST_LOAN if moment == "lent" else MOMENTS[moment]
    assert drain.run_to(moment, holds_source=SOURCE in (fault.ends, fault.isolates))
    return drain.strike(fault).at


def kill_destination_and_then_the_sources_agent(drain):
    """That agent has learnt of the commit, and has yet to take its guests back."""
    points = drain.points[SOURCE]
    assert drain.run_to(MOMENTS["won"], holds_source=True)
    drain.strike(FAULTS["kill-destination"])  # That takes long on a machine with many processes.
    armed = points.arm("reclaiming")
    points.release()
    wait_until(lambda: not armed.exists() and points.holding(), "the source to hear of it")
    drain.strike(FAULTS["kill-source-agent"])


def strike_before_the_list(drain, moment, fault):
    """The source is held until then, or it would take its guests back at the end of the lease."""
    assert drain.run_to(MOMENTS[moment], holds_source=True)
    drain.strike(fault)
    drain.points[SOURCE].release()


def assert_taken_back(drain):
    status = drain.wait_for_end()
    assert (status["state"], status["committed_vms"]) == ("aborted", [])
    assert drain.placement() == {(SOURCE, "running")}


def assert_told_unconfirmed(drain):
    assert drain.wait_for_exit() == UNSETTLED
    assert (drain.report()["state"], drain.report()["committed_vms"]) == ("unconfirmed", [])


@pytest.mark.parametrize("fault", ["kill", "power-off", "freeze", "isolate"])
def test_guests_come_back_from_a_destination_that_fails_as_its_commit_wins(drain, fault):
    """One that comes back, with its copies whole or not, must find that it has lost them."""
    struck_at = strike(drain, "won", f"{fault}-destination")
    if fault == "isolate":
        drain.points[DESTINATION].release()
    assert drain.wait_for_exit() in (UNSETTLED, ABORTED)
    assert drain.report()["committed_vms"] == []
    assert drain.longest_silence(struck_at) <= RESUME_S
    assert_taken_back(drain)

    drain.rig.heal()
    if fault in ("freeze", "isolate"):
        drain.hosts[DESTINATION].wait_for_frames(drain.frames_before)
    assert_taken_back(drain)
    drain.finish()


@pytest.mark.parametrize("first", [SOURCE, DESTINATION], ids="{}-back-first".format)
def test_unconfirmed_copies_outlive_the_sources_agent(drain, first):
    """They are the only ones, so the guests are not `lost` at any time."""
    kill_destination_and_then_the_sources_agent(drain)
    drain.hosts[first].start()
    if first == DESTINATION:
        since = time.monotonic()
        time.sleep(RESUME_S)
        assert not any(drain.witnesses.served_since(since, [name]) for name in drain.movers)
        drain.hosts[SOURCE].start()
    drain.witnesses.wait_for_service(drain.movers, RESUME_S)
    drain.rig.heal()
    assert_taken_back(drain)
    drain.finish()


def test_unconfirmed_copies_wait_for_etcd_and_no_longer(drain):
    """Without etcd, the source cannot know that the destination has not confirmed."""
    strike_before_the_list(drain, "won", FAULTS["cut-source-and-etcd"])
    drain.strike(FAULTS["kill-destination"])
    since = time.monotonic()
    time.sleep(RESUME_S)
    assert not any(drain.witnesses.served_since(since, [name]) for name in drain.movers)
    assert drain.command.exit_code() in (None, UNSETTLED)
    drain.rig.heal()
    drain.witnesses.wait_for_service(drain.movers, RESUME_S)
    assert_taken_back(drain)
    drain.finish()


def test_the_vms_of_a_destination_that_reboots_do_not_wait_for_the_sources_etcd(drain):
    """Its new agent has the same port for migrations, so the source need not look that up."""
    strike_before_the_list(drain, "won", FAULTS["cut-source-and-etcd"])
    drain.strike(FAULTS["kill-destination"])
    drain.hosts[DESTINATION].start()
    drain.witnesses.wait_for_service(drain.movers, RESUME_S)
    drain.rig.heal()
    assert_taken_back(drain)
    drain.finish()


def test_unconfirmed_copies_are_freed_if_their_guests_are_deleted(drain):
    kill_destination_and_then_the_sources_agent(drain)
    drain.rig.cli("vm", "delete", "--force", *drain.movers)
    drain.rig.heal()
    drain.hosts[SOURCE].wait_for_frames(drain.frames_before)  # Every host has a like resident.
    assert set(drain.rig.vms()) == set(drain.residents)
    for name in drain.movers:
        drain.witnesses.pop(name).stop()
    drain.finish()


def test_a_destination_that_comes_back_empty_does_not_wait_for_a_deleted_source(drain):
    strike(drain, "confirmed", "kill-destination")
    source, destination = drain.hosts[SOURCE], drain.hosts[DESTINATION]
    source.kill()
    cli = drain.rig.cli
    cli("host", "delete", source.name, "--force")
    destination.start()
    id = cli("migration", "list")[-1]["id"]
    key = f"/caravan/migrations/{id}/final"
    wait_until(lambda: etcdctl(drain.rig, "operator", "get", key).stdout, "its record to close")
    status = cli("migration", "show", id)
    assert (status["state"], status["missing_vms"]) == ("committed", drain.movers)
    assert {drain.rig.vms()[name]["state"] for name in drain.movers} == {"lost"}


def test_a_group_comes_back_whole_if_a_guest_dies_as_its_commit_wins(drain):
    struck_at = strike(drain, "won", "kill-destination-guest")
    drain.points[DESTINATION].release()
    assert drain.wait_for_exit() in (UNSETTLED, ABORTED)
    assert drain.longest_silence(struck_at) <= RESUME_S
    assert_taken_back(drain)
    drain.finish()


def assert_all_but_the_victim_run_on_the_destination(drain):
    others = [name for name in drain.movers if name != drain.victim]
    drain.witnesses.wait_for_service(others)
    status = drain.wait_for_end()
    assert (status["state"], status["committed_vms"]) == ("aborted", others)


def test_a_guest_that_dies_while_it_is_being_listed_runs_at_home(drain):
    strike(drain, "confirming", "kill-destination-guest")
    drain.points[DESTINATION].release()
    assert drain.wait_for_exit() == ABORTED
    assert_taken_back(drain)  # With its whole group, since the list is withdrawn.
    drain.finish()


def test_a_guest_that_is_revived_by_force_does_not_run_on_its_destination_too(drain):
    strike(drain, "confirmed", "kill-destination-agent")
    assert_told_unconfirmed(drain)
    id = drain.report()["id"]
    assert (
        drain.rig.cli("migration", "cancel", id, expect=FAILED)["quarantined_vms"] == drain.movers
    )
    drain.rig.cli("vm", "revive", drain.victim, "--host", drain.hosts[SOURCE].name, "--force")
    drain.rig.heal()
    assert drain.placement() == {(SOURCE, "running"), (DESTINATION, "running")}
    assert drain.hosts[DESTINATION].show()["vms"] == len(drain.movers)  # With its resident.
    wait_until(lambda: not drain.quarantined_on(SOURCE), "the destination's word")
    drain.witnesses.assert_consistent(lambda name: 1)


def test_a_drain_whose_guests_both_hosts_have_lost_does_not_succeed(drain):
    strike(drain, "confirmed", "kill-source")
    drain.strike(FAULTS["kill-destination"])
    drain.rig.heal()
    id = drain.wait_for_end()["id"]
    wait_until(lambda: drain.rig.migration(id)["missing_vms"] == drain.movers, "the source's word")
    drain.rig.cli("migration", "watch", id, expect=FAILED)
    assert drain.command.exit_code() != DONE


def test_a_destination_that_has_lost_a_guest_and_its_source_keeps_the_rest(drain):
    strike_before_the_list(drain, "confirming", OUTAGES["kill"])
    drain.points[DESTINATION].release()
    drain.strike(FAULTS["kill-destination-guest"])
    time.sleep(RESUME_S)
    drain.strike(FAULTS["kill-source"])
    time.sleep(RESUME_S)
    drain.hosts[SOURCE].begin_start()
    drain.rig.heal()
    assert_all_but_the_victim_run_on_the_destination(drain)
    drain.finish()


@pytest.mark.parametrize("moment", ["won", "confirming", "confirmed"])
def test_a_destination_that_stands_still_takes_no_guest_for_dead(drain, moment):
    strike(drain, moment, "kill-source")
    drain.strike(FAULTS["freeze-destination"])
    time.sleep(11)
    drain.rig.heal()
    assert drain.wait_for_end()["state"] == "committed"
    assert drain.placement() == {(DESTINATION, "running")}
    drain.finish()


@pytest.mark.parametrize("held", [False, True], ids=["prompt-word", "late-word"])
@pytest.mark.parametrize("group", [FEW, CROWD], ids=lambda group: f"{group.size}-guests")
def test_a_source_may_lose_power_as_soon_as_it_says_committed(rig, request, group, held):
    with Drain(rig, POSTCOPY, request.node.name, group=group) as drain:
        if held:  # The commit has won and the list is written. Neither is a reason to exit 0.
            assert drain.run_to(MOMENTS["confirmed"])
            assert_told_unconfirmed(drain)
            drain.points[DESTINATION].release()
            assert drain.wait_for_end()["state"] == "committed"
        else:
            drain.command.start()
            assert drain.wait_for_exit() == DONE
        struck_at = drain.strike(FAULTS["power-off-source"]).at
        # A client that has asked nothing since the commit has not been sent on. One look must do.
        listed = {name: (vm["host"], vm["state"]) for name, vm in drain.look().items()}
        assert listed == dict.fromkeys(drain.movers, (drain.hosts[DESTINATION].name, "running"))
        assert drain.longest_silence(struck_at) <= RESUME_S
        assert drain.placement() == {(DESTINATION, "running")}
        drain.rig.heal()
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
    assert drain.placement() == {(SOURCE, "running")}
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
    assert drain.placement() == {(SOURCE, "running")}
    drain.finish()


def test_a_destination_in_doubt_waits_and_says_so(drain):
    strike(drain, "proposing", "isolate-destination")
    drain.points[DESTINATION].release()
    assert drain.wait_for_end()["state"] == "aborted"
    assert drain.hosts[DESTINATION].show()["vms_in_doubt"] == len(drain.movers)
    drain.rig.heal()
    drain.hosts[DESTINATION].wait_for_frames(drain.frames_before, FREE_S)
    drain.finish()


@pytest.mark.parametrize(
    "moment, first, owner",
    [
        ("lent", DESTINATION, SOURCE),
        ("lent", SOURCE, SOURCE),
        ("committing", DESTINATION, SOURCE),
        ("committing", SOURCE, SOURCE),
        ("proposing", DESTINATION, DESTINATION),
        ("proposing", SOURCE, SOURCE),
        ("won", DESTINATION, DESTINATION),
        ("won", SOURCE, SOURCE),
        ("confirmed", DESTINATION, DESTINATION),
        ("confirmed", SOURCE, DESTINATION),
    ],
)
def test_both_agents_die_at_once(drain, moment, first, owner):
    """From leave until the destination confirms, the guests go to the one that is back first."""
    strike(drain, moment, "kill-source-agent")
    drain.strike(FAULTS["kill-destination-agent"])
    drain.hosts[first].start()
    if first == owner:
        drain.witnesses.wait_for_service(drain.movers, RESUME_S)
    drain.rig.heal()
    assert drain.wait_for_end()["state"] == ("committed" if owner == DESTINATION else "aborted")
    assert drain.placement() == {(owner, "running")}
    drain.finish()


@pytest.fixture
def slow_drain(rig, request):
    with Drain(rig, POSTCOPY, request.node.name, bandwidth="10mbit", flags=NO_RESUMING) as drain:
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
    drain.strike(FAULTS["cut-hosts"])

    assert drain.wait_for_end()["state"] == "aborted"
    assert drain.longest_silence(stalled_at) <= RESUME_S
    left_s = stalled_at + FREE_S - time.monotonic()
    drain.hosts[DESTINATION].wait_for_frames(drain.frames_before, left_s)
    drain.rig.heal()
    drain.finish()


class HungryResident:
    """A guest on the destination that grows to a size that fits only without the movers."""

    def __init__(self, drain):
        self._cli, self._host = drain.rig.cli, drain.hosts[DESTINATION]
        pages = (self._host.show()["memory_cap_bytes"] // PAGE - drain.frames_before) // 2
        self._steps = pages - 100
        where = ("--host", self._host.name)
        self._cli("template", "create", "hungry", *where, "--size", pages * PAGE)
        workload = (*SPLITTER, "--writes-per-s", 20_000, "--max-steps", self._steps, "--paused")
        self._cli("vm", "create", "hungry", *where, "--template", "hungry", *workload)

    def grow(self):
        """Until it can go no further."""
        self._cli("vm", "resume", "hungry")
        wait_until(lambda: self.has_grown() or self.waits(), "the resident to fill its host")

    def has_grown(self):
        return self._cli("vm", "show", "hungry")["steps"] == self._steps

    def waits(self):
        waiting = self._cli("vm", "show", "hungry")["waiting_for_memory"]
        return waiting and self._host.show()["vms_waiting_for_memory"] > 0

    def delete(self):
        self._cli("vm", "delete", "hungry")


def fill_a_destination_in_doubt(drain, *faults):
    """Returns the resident that has filled it."""
    resident = HungryResident(drain)
    assert drain.run_to(MOMENTS["proposing"])
    for fault in faults:
        drain.strike(FAULTS[fault])
    drain.points[DESTINATION].release()
    resident.grow()
    return resident


WINS_UNHEARD = "cut-etcd-to-destination"  # Its commit wins, and it does not hear of that.


@pytest.mark.parametrize(
    "faults",
    [("cut-destination-and-etcd",), (WINS_UNHEARD,), (WINS_UNHEARD, "cut-source-and-etcd")],
    ids="+".join,
)
def test_a_full_destination_with_leave_keeps_its_guests_and_the_resident_waits(drain, faults):
    resident = fill_a_destination_in_doubt(drain, *faults)
    time.sleep(RESUME_S)
    assert resident.waits()
    drain.rig.heal()
    assert drain.wait_for_end()["state"] == "committed"
    assert drain.placement() == {(DESTINATION, "running")}
    assert resident.waits()
    resident.delete()
    drain.finish()


def test_a_commit_that_won_unheard_outlives_a_full_destination_and_then_the_source(drain):
    resident = fill_a_destination_in_doubt(drain, WINS_UNHEARD, "cut-source-and-etcd")
    time.sleep(1)
    drain.strike(FAULTS["kill-source"])
    drain.hosts[SOURCE].begin_start()
    drain.rig.heal()
    assert drain.placement() == {(DESTINATION, "running")}
    assert drain.wait_for_end()["state"] == "committed"
    assert resident.waits()
    resident.delete()
    drain.finish()


@pytest.mark.parametrize("source_has_etcd", [True, False], ids=["with-etcd", "without-etcd"])
def test_a_commit_that_won_unheard_outlives_a_full_destination_and_then_a_cut(
    drain, source_has_etcd
):
    """Without etcd the two race for the guests once they are healed, and either may win."""
    faults = [WINS_UNHEARD] if source_has_etcd else [WINS_UNHEARD, "cut-source-and-etcd"]
    resident = fill_a_destination_in_doubt(drain, *faults)
    drain.strike(FAULTS["cut-hosts"])
    time.sleep(4)
    if source_has_etcd:
        drain.witnesses.wait_for_service(drain.movers, RESUME_S - 4)
    assert resident.waits()  # For all that the destination knows, its copies are the only ones.

    drain.rig.heal()
    if drain.wait_for_end()["state"] == "committed":
        assert not source_has_etcd and drain.placement() == {(DESTINATION, "running")}
    else:
        assert_taken_back(drain)
        wait_until(resident.has_grown, "the resident to get its frames", FREE_S)
    resident.delete()
    drain.finish()


def lose_etcd_before_leave(drain, moment=FIRST_LOAN):
    """Returns the time of that, once the drain has come as far as it can. It must be slow."""
    assert drain.run_to(moment)
    lost_at = time.monotonic()
    # A source that is held until all three have died may lose its link.
    for member in drain.rig.etcd.members:
        os.killpg(member.pid, signal.SIGSTOP)
    drain.points[SOURCE].release()
    drain.strike(OUTAGES["kill"])
    time.sleep(6)
    return lost_at


def assert_aborted_without_etcd(drain, since):
    """No guest has been silent for long, and the operator is told so while etcd is still away."""
    drain.witnesses.wait_for_service(drain.movers, RESUME_S)
    wait_until(lambda: not drain.command.running(), "the command to end", RESUME_S)
    assert drain.command.exit_code() == ABORTED
    assert drain.longest_silence(since) <= RESUME_S
    assert "proposing" not in drain.points[DESTINATION].passed(), "leave was given"
    drain.rig.heal()
    assert_taken_back(drain)


UNHURRIED = "30mbit"  # The copy takes seconds: long enough to lose etcd, and over within 6 s.


@pytest.mark.parametrize(
    "fault, group",
    [("cut-hosts", CROWD), ("kill-destination", FEW), ("power-off-destination", FEW)],
    ids=["cut", "kill", "power-off"],
)
def test_a_destination_that_fails_while_etcd_is_away_leaves_no_doubt(rig, request, fault, group):
    with Drain(rig, POSTCOPY, request.node.name, UNHURRIED, group, NO_RESUMING) as drain:
        since = lose_etcd_before_leave(drain)
        wait_until(lambda: "auditing" in drain.points[SOURCE].passed(), "the end of the copy")
        drain.strike(FAULTS[fault])
        assert_aborted_without_etcd(drain, since)
        drain.finish()


def test_a_timeout_does_not_wait_for_etcd(rig, request):
    with Drain(rig, POSTCOPY, request.node.name, UNHURRIED, flags=("--timeout", "6s")) as drain:
        since = lose_etcd_before_leave(drain)
        assert_aborted_without_etcd(drain, since)
        assert "timed out" in drain.report()["reason"]
        drain.finish()


def test_a_full_source_does_not_keep_its_guests_stopped_for_etcd(rig, request):
    """It has no frames for a loan, so its guests run nowhere between handover and commit."""
    group = dataclasses.replace(FEW, workload=RESIDENT)  # They need no frames of their own.
    with Drain(rig, POSTCOPY, request.node.name, UNHURRIED, group) as drain:
        drain.fill_source()
        since = lose_etcd_before_leave(drain, MOMENTS["copying"])
        time.sleep(RESUME_S)
        drain.witnesses.wait_for_service(drain.movers, RESUME_S)
        assert drain.longest_silence(since) <= RESUME_S
        assert {"lent", "committing"}.isdisjoint(drain.points[SOURCE].passed())
        rig.heal()
        owner = {DONE: DESTINATION, ABORTED: SOURCE}[drain.wait_for_exit()]
        assert drain.placement() == {(owner, "running")}
        drain.finish()


def test_guests_wait_at_home_until_etcd_is_back_and_then_commit(rig, request):
    with Drain(rig, POSTCOPY, request.node.name, UNHURRIED) as drain:
        since = lose_etcd_before_leave(drain)
        wait_until(lambda: "auditing" in drain.points[SOURCE].passed(), "the end of the copy")
        time.sleep(RESUME_S)
        assert drain.servers_since(time.monotonic() - 2) == {SOURCE}
        assert "proposing" not in drain.points[DESTINATION].passed(), "leave was given"
        rig.heal()
        assert drain.wait_for_exit() == DONE
        assert drain.longest_silence(since) <= PROMPTLY_S
        assert drain.report()["shared_frames_resent"] == 0
        drain.finish()


@pytest.mark.parametrize(
    "moment, owner", [("proposing", DESTINATION), ("won", DESTINATION), ("won", SOURCE)]
)
def test_a_guest_that_is_deleted_by_force_on_the_way_stays_deleted(drain, moment, owner):
    strike(drain, moment, "kill-source-agent")
    if moment == "won":
        drain.hosts[DESTINATION].kill_agent()  # It is the owner now, and must be silent too.
    drain.rig.cli("vm", "delete", "--force", drain.victim)
    others = [name for name in drain.movers if name != drain.victim]
    if moment == "won":  # The others go to the host that is back first.
        drain.hosts[owner].start()
        drain.witnesses.wait_for_service(others, RESUME_S)
    drain.rig.heal()
    assert drain.wait_for_end()["state"] == ("committed" if owner == DESTINATION else "aborted")
    assert list(drain.wait_until_settled()) == others
    assert drain.placement() == {(owner, "running")}
    (emptied,) = (host for role, host in drain.hosts.items() if role != owner)
    emptied.wait_for_frames(drain.frames_before)
    assert drain.hosts[owner].copies() == 1 + len(others)
    drain.witnesses.pop(drain.victim).stop()
    drain.finish()
