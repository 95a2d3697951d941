"""Real guests, while nothing goes wrong. faults/test_qemu_faults.py has the rest."""

import json
import time

from harness import PAGE, frames_of, output_of, snapshot
from harness.qemu import APPEND, FAMILY, GUEST, HEIRLOOM, RAM, READY, Scribes


def macs(qemu):
    """As the clients' machine has learnt them."""
    neighbours = json.loads(output_of("ip", "-json", "neighbour", "show", "dev", "switch"))
    return {each["dst"]: each["lladdr"] for each in neighbours}


def assert_on_time(qemu, name, set_after):
    """Its clock was set to the second after that time, and cannot have run faster than ours."""
    assert set_after - 1 <= int(qemu.ask(name, "TIME")[0]) <= time.time() + 1


def move(qemu, names, host, *flags):
    status = qemu.cli("migrate", *names, "--to", host, *flags)
    assert status["state"] == "committed"
    assert status["pages_verified"] >= len(names) * RAM // PAGE
    assert status["shared_frames_resent"] == 0
    assert {qemu.vms()[name]["host"] for name in names} == {host}
    return status


def test_a_template_is_made_by_booting_and_may_have_two_processors(qemu):
    boot = ("--kernel", GUEST / "vmlinuz", "--initrd", GUEST / "initrd", "--append", APPEND)
    machine = ("--qemu", "--size", RAM, "--cpus", 2, *boot, "--ready-on", READY)
    qemu.cli("template", "create", "twin", "--host", "a", *machine)
    qemu.create("vm", template="twin", then="[ $(nproc) = 2 ] || reboot -f")
    with Scribes(qemu, ["vm"]) as scribes:
        for host, mode in zip("bab", ("precopy", "postcopy", "relay")):
            move(qemu, ["vm"], host, "--mode", mode)
            scribes.wait_for_answers()
    qemu.assert_no_leaks()


def test_clones_and_forks_have_their_own_address_time_and_data(qemu):
    began = time.time()
    qemu.create("parent")
    qemu.create("cousin")
    qemu.ask("parent", "SET", "before", "the fork")
    with Scribes(qemu, ["parent"]):
        forked = time.time()
        qemu.clone("parent", "child")
    qemu.ask("parent", "SET", "after", "parent")
    qemu.ask("child", "SET", "after", "child")

    answers = [qemu.ask(name, "MGET", "before", "after") for name in FAMILY]
    assert answers == [[b"the fork", b"parent"], [b"the fork", b"child"], [None, None]]
    assert len({macs(qemu)[qemu.ip[name]] for name in FAMILY}) == 3
    assert_on_time(qemu, "cousin", began)
    assert_on_time(qemu, "child", forked)
    qemu.assert_no_leaks()


def test_guests_keep_connections_writes_and_sharing_there_and_back(qemu, mode):
    qemu.raise_family()
    with Scribes(qemu, FAMILY) as scribes:
        known_as = macs(qemu)
        for host in "bab":
            used = len(frames_of(qemu, FAMILY))
            move(qemu, FAMILY, host, *mode)
            scribes.wait_for_answers()
            # They go on splitting pages, but those that hold the heirloom nobody writes.
            assert qemu.inherited_bytes() > HEIRLOOM
            assert len(frames_of(qemu, FAMILY)) < 1.5 * used
            qemu.cli("host", "check", host)
    assert macs(qemu) == known_as
    qemu.assert_no_leaks()


def test_paused_guests_arrive_paused_with_the_same_bytes_and_sharing(qemu):
    qemu.raise_family()
    connections = [qemu.connect(name) for name in FAMILY]
    assert [connection("INCR", "count") for connection in connections] == [1, 1, 1]
    qemu.cli("vm", "pause", *FAMILY)
    before = snapshot(qemu, FAMILY)
    for host, mode in zip("ba", ("precopy", "postcopy")):
        move(qemu, FAMILY, host, "--mode", mode)
        assert qemu.placement() == {(host, "paused")}
        snapshot(qemu, FAMILY).assert_equals(before)
    qemu.cli("vm", "resume", *FAMILY)
    assert [connection("INCR", "count") for connection in connections] == [2, 2, 2]
    qemu.assert_no_leaks()


def test_guests_outlive_their_agent_and_the_next_one_adopts_them(qemu):
    qemu.raise_family()
    pids = {name: vm["pid"] for name, vm in qemu.vms().items()}
    with Scribes(qemu, FAMILY) as scribes:
        qemu.hosts["a"].kill_agent()
        scribes.wait_for_answers()
        qemu.hosts["a"].start()
        assert {name: vm["pid"] for name, vm in qemu.vms().items()} == pids
        qemu.cli("host", "check", "a")
        qemu.clone("child", "grandchild")
        move(qemu, [*FAMILY, "grandchild"], "b")
        assert qemu.ask("grandchild", "EXISTS", "heirloom:1999") == 1
    qemu.assert_no_leaks()
