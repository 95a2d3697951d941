"""Saves, deadlines, splits and rolls take real guests as they take any other."""

import signal

import pytest
from harness import wait_until

from .rig import FAMILY, HEIRLOOM, QemuCluster, Scribes


def test_guests_are_saved_as_their_host_shuts_down_and_resume_with_their_connections(qemu):
    qemu.raise_family()
    with Scribes(qemu, FAMILY) as scribes:
        qemu.hosts["a"].kill_agent(signal.SIGPWR)
        qemu.hosts["a"].kill()
        qemu.hosts["a"].start()
        wait_until(lambda: qemu.placement() == {("a", "running")}, "the guests to resume")
        scribes.wait_for_answers()
        assert qemu.inherited_bytes() > HEIRLOOM
        qemu.cli("host", "check", "a")
        qemu.move(FAMILY, "b")
    qemu.assert_no_leaks()


@pytest.mark.thorough
def test_a_drain_with_a_deadline_keeps_connections_and_sharing(qemu):
    qemu.raise_family()
    with Scribes(qemu, FAMILY):
        qemu.cli("drain", "a", "--deadline", "30s")
        assert qemu.placement() == {("b", "running")}
        assert qemu.inherited_bytes() > HEIRLOOM
    qemu.assert_no_leaks()


@pytest.mark.thorough
@pytest.mark.parametrize("flags", [(), ("--split",)])
def test_a_drain_passes_over_a_neighbour_that_cannot_run_its_guests(qemu_image, tmp_path, flags):
    with QemuCluster.running(tmp_path / "cluster", "abc") as cluster:
        cluster.add_hosts("a", "c")
        cluster.add_host("b", "8GiB", flags=())
        cluster.add_template(qemu_image)
        cluster.create("web")
        with Scribes(cluster, ["web"]):
            cluster.cli("drain", "a", *flags)
        assert cluster.placement() == {("c", "running")}


@pytest.mark.thorough
def test_a_roll_keeps_every_connection(qemu):
    qemu.raise_family()
    with Scribes(qemu, FAMILY):
        assert qemu.cli("fleet", "roll")["state"] == "done"
    qemu.assert_no_leaks()
