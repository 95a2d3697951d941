"""Real guests that are saved to their host's disk."""

from pathlib import Path

import pytest
from harness import FAILED, snapshot, wait_until

from .cloud import Debian, add_stocked_host
from .rig import FAMILY, Scribes
from .test_real_disks import on_disk, write

BOOT_ID = "cat /proc/sys/kernel/random/boot_id"


def save_and_reboot(cluster, state):
    cluster.cli("drain", "a", "--to-disk")
    assert cluster.placement() == {("a", "saved")}
    cluster.hosts["a"].kill()
    cluster.hosts["a"].start()
    wait_until(lambda: cluster.placement() == {("a", state)}, "the VMs to resume")


def test_a_family_keeps_its_bytes_its_sharing_and_its_connections_over_a_reboot(qemu):
    qemu.raise_family()
    with Scribes(qemu, FAMILY) as scribes:
        save_and_reboot(qemu, "running")
        scribes.wait_for_answers()
    qemu.cli("vm", "pause", *FAMILY)
    before = snapshot(qemu, FAMILY)
    save_and_reboot(qemu, "paused")
    snapshot(qemu, FAMILY).assert_equals(before)
    qemu.cli("vm", "resume", *FAMILY)
    qemu.move(FAMILY, "b")
    assert qemu.ask("child", "EXISTS", "heirloom:1999") == 1
    qemu.assert_no_leaks()


@pytest.mark.timeout(600)  # Without `./dev`, it also makes the template.
def test_a_guest_resumes_with_its_disk_unless_that_has_been_used_since(cloud):
    a, vm = cloud.hosts["a"], Debian(cloud, "vm")
    add_stocked_host(cloud, "b")
    written, boot = write(vm, "/file"), vm(f"sync; {BOOT_ID}")
    save_and_reboot(cloud, "running")
    assert (on_disk(vm, "/file"), vm(BOOT_ID)) == (written, boot)
    cloud.cli("host", "uncordon", "a")
    for host in "ba":
        cloud.move(["vm"], host)
    assert on_disk(vm, "/file") == written

    file = Path(cloud.cli("drain", "a", "--to-disk")["save_file"])
    assert "vm resume" in cloud.cli.error("vm", "start", "vm", expect=FAILED)
    a.kill()
    aside = file.rename(a.directory / file.name)
    a.start()
    cloud.cli("vm", "start", "vm")
    a.kill()
    aside.rename(file)
    a.start()
    wait_until(lambda: not file.exists(), "the save to be given up")
    assert cloud.placement() == {("a", "stopped")}
