"""Real guests whose processes and agents are killed or frozen.

One client of each guest keeps a single connection from first to last, and its Scribe is the judge
of what was lost.
"""

import contextlib
import os
import signal
import subprocess

import pytest
from harness import MIB, wait_until

from .rig import Scribes, thorough

PAIR = ("parent", "child")


@pytest.fixture
def pair(qemu):
    qemu.create("parent")
    qemu.ask("parent", "DEBUG", "POPULATE", 500, "heirloom", 4000)
    qemu.clone("parent", "child")
    return qemu


@contextlib.contextmanager
def held_at(qemu, host, point, both=False):
    """Moves the pair to `b`. The block runs while that host's agent stands at the point.

    With `both` the other agent stands too, so it calls no guest home, however slow the block is.
    """
    others = [each for name, each in qemu.hosts.items() if both and name != host]
    reached = qemu.hosts[host].stop_at(point, also=others)
    command = qemu.cli.daemon(qemu.directory / "migrate", "migrate", *PAIR, "--to", "b")
    with command:
        reached()
        for each in others:
            each.freeze_agent()  # For its wait.
        yield
        for each in (qemu.hosts[host], *others):
            if each.running():
                os.kill(each.pid, signal.SIGCONT)
        for each in qemu.hosts.values():
            if not each.running():
                each.start()
        wait_until(lambda: not command.running(), "the command to end")


def owner_once_settled(qemu, names):
    """Waits until they all run on one host, and the other has let go of them."""

    def places():
        vms = qemu.vms()
        return {(vms[name]["host"], vms[name]["state"]) for name in names}

    wait_until(lambda: {state for _, state in places()} == {"running"}, "the guests to run")
    ((owner, _),) = places()
    other = "b" if owner == "a" else "a"
    wait_until(lambda: qemu.hosts[other].copies() == 0, f"{other} to drop its copies")
    return owner, other


def assert_fit_to_move(qemu, names):
    """What a fault has left must pass the audit, and leak nothing."""
    owner, other = owner_once_settled(qemu, names)
    qemu.cli("host", "check", owner)
    qemu.move(names, other)


def assert_all_ends(qemu):
    qemu.assert_no_leaks()
    for name, host in qemu.hosts.items():
        wait_until(lambda: not host.followers(), f"the processes of {name} to end")


@pytest.mark.parametrize(
    "victim, on, holder, point",
    [
        ("qemu", "b", "a", "auditing"),
        thorough("qemu", "b", "b", "won"),
        thorough("keeper", "b", "b", "proposing"),
        thorough("agent", "a", "a", "auditing"),
        thorough("agent", "a", "a", "committing"),
        thorough("agent", "b", "b", "won"),
    ],
)
def test_a_kill_during_a_move_costs_no_connection_and_no_write(pair, victim, on, holder, point):
    with Scribes(pair, PAIR) as scribes:
        with held_at(pair, holder, point, both=victim != "agent"):
            if victim == "agent":
                pair.hosts[on].kill_agent()
            else:
                pids = pair.processes_of("child", on)
                os.kill(pids[victim], signal.SIGKILL)
                wait_until(lambda: pids["keeper"] not in pair.hosts[on].followers(), "its end")
        owner, _ = owner_once_settled(pair, PAIR)
        assert victim == "agent" or owner == "a"
        scribes.wait_for_answers()
        assert_fit_to_move(pair, PAIR)
    assert_all_ends(pair)


@pytest.mark.parametrize("victim", ["qemu", thorough("keeper")])
def test_a_guest_that_has_leave_outlives_its_process_on_the_source(pair, victim):
    """The source sees the death, and is then kept from taking back what `b` is slow to confirm."""
    a, b = pair.hosts["a"], pair.hosts["b"]
    pid = pair.processes_of("child", "a")[victim]
    with Scribes(pair, PAIR):
        with held_at(pair, "b", "won", both=True):
            os.kill(pid, signal.SIGKILL)
            for host, point in ((a, "reclaiming"), (b, "confirmed")):
                reached = host.stop_at(point)
                os.kill(host.pid, signal.SIGCONT)
                reached()
        assert owner_once_settled(pair, PAIR) == ("b", "a")
    assert_all_ends(pair)


def test_a_paused_guest_outlives_its_qemu(pair):
    with Scribes(pair, PAIR) as scribes:
        for number in (signal.SIGKILL, signal.SIGTERM):
            dead = pair.cli("vm", "pause", "child")[0]["pid"]
            os.kill(dead, number)
            pair.cli("vm", "resume", "child")
            scribes.wait_for_answers()
            assert pair.vms()["child"]["pid"] != dead
        assert_fit_to_move(pair, PAIR)
    assert_all_ends(pair)


def test_a_guest_that_dies_at_home_is_lost_alone_and_never_runs_damaged(pair):
    with Scribes(pair, ["parent"]):
        with held_at(pair, "a", "copying"):
            os.kill(pair.processes_of("child", "a")["qemu"], signal.SIGKILL)
        (status,) = pair.cli("migration", "list")
        assert status["state"] == "aborted" and "child died on a" in status["reason"]
        wait_until(lambda: pair.vms()["child"]["state"] == "lost", "the child to be lost")
        assert_fit_to_move(pair, ["parent"])
    assert_all_ends(pair)


@pytest.mark.thorough
def test_a_frozen_qemu_on_the_destination_takes_no_guest_over(pair):
    """Its keeper still runs, and must not answer for it."""
    with Scribes(pair, PAIR):
        with held_at(pair, "b", "proposing"):
            os.kill(pair.processes_of("child", "b")["qemu"], signal.SIGSTOP)
        assert owner_once_settled(pair, PAIR) == ("a", "b")
    assert_all_ends(pair)


@pytest.mark.thorough
def test_a_state_that_the_destination_cannot_load_is_never_committed(pair):
    with Scribes(pair, PAIR):
        with pair.other_qemu("b", 'exec $qemu "${@/virtio-net-pci/virtio-net-pci,addr=9}"'):
            status = pair.cli("migrate", *PAIR, "--to", "b", expect=None)
        assert status["state"] == "aborted" and "died on b" in status["reason"]
        assert owner_once_settled(pair, PAIR) == ("a", "b")


@pytest.mark.thorough
def test_guests_that_were_handed_over_come_home_and_move_later(pair):
    """The destination's first QEMUs have loaded states that the guests then run on from."""
    with Scribes(pair, PAIR) as scribes:
        with held_at(pair, "b", "proposing"):
            first = pair.processes_of("child", "b")["qemu"]
            scribes.wait_for_answers()
        assert owner_once_settled(pair, PAIR) == ("b", "a")
        assert pair.vms()["child"]["pid"] != first
    assert_all_ends(pair)


@pytest.mark.thorough
def test_a_guest_runs_on_when_its_agent_freezes_with_it_stopped(qemu):
    qemu.create("web")
    with Scribes(qemu, ["web"]) as scribes:
        with subprocess.Popen(
            qemu.cli.command("vm", "dump", "web"), env=qemu.cli.environment, stdout=subprocess.PIPE
        ) as dump:
            assert len(dump.stdout.read(MIB)) == MIB
            qemu.hosts["a"].freeze_agent()
            scribes.wait_for_answers()
            qemu.hosts["a"].thaw()
            dump.kill()
        qemu.move(["web"], "b")


@pytest.mark.thorough
def test_a_paused_guest_that_has_lost_its_keeper_while_away_can_move_again(pair):
    with Scribes(pair, PAIR):
        pair.cli("vm", "pause", "child")
        keeper = pair.processes_of("child", "a")["keeper"]
        with held_at(pair, "b", "proposing"):
            os.kill(keeper, signal.SIGKILL)
            pair.hosts["b"].kill()
            pair.hosts["b"].start()
        wait_until(lambda: pair.vms()["child"]["state"] == "paused", "the child to be at home")
        assert pair.vms()["child"]["host"] == "a"
        pair.move(PAIR, "b")
        pair.cli("vm", "resume", "child")
    assert_all_ends(pair)
