"""Real guests that are saved to their host's disk."""

import signal

from harness import snapshot, wait_until

from .rig import FAMILY, Scribes


def shut_down_and_boot(cluster, state):
    host = cluster.hosts["a"]
    host.kill_agent(signal.SIGPWR)
    host.kill()
    host.start()
    wait_until(lambda: cluster.placement() == {("a", state)}, "the VMs to resume")


def test_a_family_keeps_its_bytes_its_sharing_and_its_connections_over_a_reboot(qemu):
    qemu.raise_family()
    with Scribes(qemu, FAMILY) as scribes:
        shut_down_and_boot(qemu, "running")
        scribes.wait_for_answers()
    qemu.cli("vm", "pause", *FAMILY)
    before = snapshot(qemu, FAMILY)
    shut_down_and_boot(qemu, "paused")
    snapshot(qemu, FAMILY).assert_equals(before)
    qemu.cli("vm", "resume", *FAMILY)
    qemu.move(FAMILY, "b")
    assert qemu.ask("child", "EXISTS", "heirloom:1999") == 1
    qemu.assert_no_leaks()
