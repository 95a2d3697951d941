"""Real guests whose QEMU dies, or cannot load their state, during a move."""

import os
import signal

from harness import wait_until
from harness.qemu import Scribes

BOTH = ("light", "heavy")


def create_both(qemu):
    """Returns their processes."""
    for name in BOTH:
        qemu.create(name)
    qemu.ask("heavy", "DEBUG", "POPULATE", 6000, "ballast", 4000)
    return {name: vm["pid"] for name, vm in qemu.vms().items()}


def lend_both(qemu, *flags):
    return qemu.begin("migrate", *BOTH, "--to", "b", "--mode", "postcopy", *flags)


def wait_for_phase(qemu, id, name, phase):
    def there(status):
        return status["guests"] and status["guests"][status["vms"].index(name)]["phase"] == phase

    qemu.wait_for_migration(id, there)


def test_a_whole_copy_outlives_the_sources_qemu_and_can_be_revived(qemu, qemu_image):
    qemu.add_template(qemu_image(), host="b")
    pids = create_both(qemu)
    os.kill(pids["heavy"], signal.SIGSTOP)  # It cannot be handed over, so no leave is given.
    with Scribes(qemu, ["light"]) as scribes:
        id = lend_both(qemu)
        wait_for_phase(qemu, id, "light", "verified")
        scribes.wait_for_answers()
        os.kill(pids["light"], signal.SIGKILL)
        status = qemu.outcome(id)
        os.kill(pids["heavy"], signal.SIGCONT)
        assert status["state"] == "aborted"
        assert "b has the only copy" in status["reason"]
        wait_until(lambda: qemu.hosts["a"].copies() == 1, "the dead copy to go")
        qemu.cli("vm", "revive", "light", "--host", "b")
    assert qemu.placement() == {("a", "running"), ("b", "running")}
    assert qemu.ask("heavy", "DBSIZE") == 6000
    qemu.assert_no_leaks()


def test_a_copy_that_lacks_pages_is_reported_as_lost(qemu, qemu_image):
    qemu.add_template(qemu_image(), host="b")
    pids = create_both(qemu)
    id = lend_both(qemu, "--bandwidth", "40mbit", "--compress", "off")
    wait_for_phase(qemu, id, "heavy", "handed_over")
    os.kill(pids["heavy"], signal.SIGKILL)
    assert "VM heavy is lost" in qemu.outcome(id)["reason"]
    wait_until(lambda: qemu.vms()["heavy"]["state"] == "lost", "the VM to be listed as lost")
    assert qemu.ask("light", "PING") == b"PONG"
    qemu.assert_no_leaks()


def test_a_paused_guest_has_its_state_loaded_and_does_not_run(qemu):
    qemu.create("sleeper")
    qemu.ask("sleeper", "SET", "kept", "yes")
    qemu.cli("vm", "pause", "sleeper")
    steps = qemu.vms()["sleeper"]["steps"]
    for host in "ba":
        assert qemu.cli("migrate", "sleeper", "--to", host)["state"] == "committed"
        assert qemu.placement() == {(host, "paused")}
        assert qemu.vms()["sleeper"]["steps"] == steps
    qemu.cli("vm", "resume", "sleeper")
    assert qemu.ask("sleeper", "GET", "kept") == b"yes"
    qemu.assert_no_leaks()
