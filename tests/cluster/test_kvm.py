"""The move, the loan and a rollback under KVM. It is not part of CI: see `./dev kvm`."""

import random

import pytest
from harness import MIB
from harness.qemu import ACCELERATOR, Scribes

pytestmark = [
    pytest.mark.skipif(ACCELERATOR != "kvm", reason="it needs CARAVAN_ACCEL=kvm"),
    pytest.mark.timeout(3600),
]


def test_a_guest_is_moved_lent_and_rolled_back(qemu):
    def answers_on_loan(destination):
        words = ("migrate", "vm", "--to", destination, "--mode", "postcopy")
        id = qemu.begin(*words, "--bandwidth", "8mbit")
        qemu.wait_for_migration(id, lambda status: status["vms_lent"] == 1)
        scribes.wait_for_answers()
        qemu.wait_for_migration(id, lambda status: status["checkpoints"] >= 10)
        return id

    qemu.cli("template", "copy", "linux", "--to", "b")
    qemu.create("vm")
    qemu.ask("vm", "SET", "ballast", random.randbytes(16 * MIB))
    with Scribes(qemu, ["vm"]) as scribes:
        qemu.cli("migrate", "vm", "--to", "b", "--mode", "precopy")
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
