"""A move, a loan and a rollback under KVM. It is not part of CI: see `./dev kvm`."""

import os
import random

import pytest
from harness import MIB

from .rig import RAM, QemuCluster, Scribes, boot_flags

pytestmark = [
    pytest.mark.skipif("CARAVAN_KVM" not in os.environ, reason="it needs CARAVAN_KVM=1"),
    pytest.mark.timeout(3600),
]


@pytest.fixture
def qemu(tmp_path):
    with QemuCluster.running(tmp_path / "cluster") as cluster:
        cluster.add_hosts("a", "b")
        flags = [flag.replace("--accel=tcg", "--accel=kvm") for flag in boot_flags()]
        assert "--accel=kvm" in flags
        cluster.cli("template", "create", "linux", "--host", "a", "--qemu", "--size", RAM, *flags)
        yield cluster


def test_a_guest_is_moved_lent_and_rolled_back(qemu):
    def answers_on_loan(destination):
        words = ("migrate", "vm", "--to", destination, "--mode", "postcopy")
        id = qemu.begin(*words, "--bandwidth", "2mbit")
        qemu.wait_for_migration(id, lambda status: status["vms_lent"] == 1)
        scribes.wait_for_answers()
        qemu.wait_for_migration(id, lambda status: status["checkpoints"] >= 10)
        return id

    qemu.cli("template", "copy", "linux", "--to", "b")
    qemu.create("vm")
    for key in range(24):
        qemu.ask("vm", "SET", key, random.randbytes(MIB))
    with Scribes(qemu, ["vm"]) as scribes:
        qemu.move(["vm"], "b", "--mode", "precopy")
        scribes.wait_for_answers()

        id = answers_on_loan("a")
        qemu.cli("migration", "set", id, "--bandwidth", "1gbit")
        assert qemu.outcome(id)["state"] == "committed"
        scribes.wait_for_answers()

        id = answers_on_loan("b")
        qemu.hosts["b"].kill()
        scribes.wait_for_answers()
        assert qemu.outcome(id)["state"] == "aborted"
    assert qemu.placement() == {("a", "running")}
    qemu.cli("host", "check", "a")
