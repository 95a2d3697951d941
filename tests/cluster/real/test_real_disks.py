"""VMs of a cloud image: who they are, what their disks keep, and their power."""

import os
import re
import shutil
import subprocess
import time

import pytest
from harness.cli import BAD_INPUT, FAILED
from harness.daemon import output_of, wait_until
from harness.memory import MIB

from .cloud import Debian, add_small_host, copy, folders

pytestmark = pytest.mark.timeout(600)  # Without `./dev`, the first also makes the template.


def on_disk(vm, file):
    """Its checksum, read past the guest's cache."""
    return vm(f"set -o pipefail; dd if={file} iflag=direct bs=1M status=none | md5sum")


def write(vm, file, size="1M"):
    """Gives its checksum."""
    return vm(f"set -o pipefail; head -c {size} /dev/urandom | tee {file} | md5sum")


@pytest.mark.sanitize
def test_each_vm_is_a_machine_of_its_own_with_a_disk_of_its_own(cloud):
    parent, cousin = Debian(cloud, "parent"), Debian(cloud, "cousin")
    assert parent("cat /sources") == "datasource_list: [ NoCloud, None ]"
    heirloom = write(parent, "/heirloom")
    assert on_disk(parent, "/heirloom") == heirloom
    before = parent.identity()
    child = Debian(cloud, "child", parent=parent)

    family = (parent, child, cousin)
    identities = [vm.identity() for vm in family]
    assert identities[0] == before
    assert [each[0] for each in identities] == [vm.name for vm in family]
    assert all(len(set(values)) == 3 for values in zip(*identities))
    for vm in family:
        assert time.time() - 5 < float(vm("date +%s.%N")) < time.time() + 1
        assert vm.show()["address"] == f"{cloud.ip[vm.name]}:0"

    rewritten = parent("head -c 1M /dev/urandom 1<>/heirloom; md5sum </heirloom")
    assert on_disk(parent, "/heirloom") == rewritten != heirloom
    assert on_disk(child, "/heirloom") == heirloom
    cousin("test ! -e /heirloom")

    assert cloud.cli("vm", "stop", "--force", "child")[0]["state"] == "stopped"
    assert cloud.cli("vm", "reboot", "--force", "cousin")[0]["state"] == "running"
    cloud.cli("vm", "delete", *(vm.name for vm in family))
    assert folders(cloud) == []
    cloud.assert_no_leaks()


def test_a_failed_init_leaves_nothing(cloud):
    create = ("vm", "create", "db", "--host", "a", "--template", "debian")
    said = cloud.cli.error(*create, "--init", "echo no luck; exit 7", expect=FAILED)
    assert "--init ended with code 7: no luck" in said
    assert cloud.vms() == {}
    wait_until(lambda: folders(cloud) == [], "its disk to go")
    cloud.cli(*create, "--init", "sleep 1000 &")


def test_a_stopped_vm_takes_no_memory_and_starts_without_its_template(cloud):
    (base,) = cloud.hosts["a"].state_dir.glob("disks/*")
    copy(base.resolve(), base, "--remove-destination")
    vm = Debian(cloud, "db")
    unflushed = write(vm, "/data")
    cloud.cli("vm", "pause", "db")
    assert "--force" in cloud.cli.error("vm", "stop", "db", expect=FAILED)
    cloud.cli("vm", "resume", "db")
    for _ in range(2):
        assert cloud.cli("vm", "stop", "db")[0]["state"] == "stopped"
    for command in (("pause", "db"), ("dump", "db"), ("console", "db"), ("clone", "db", "new")):
        assert "is stopped" in cloud.cli.error("vm", *command, expect=FAILED)
    cloud.cli("template", "delete", "debian", "--host", "a", "--force")
    cloud.hosts["a"].wait_for_frames(0)

    assert cloud.cli("vm", "start", "db")[0]["state"] == "running"
    vm.wait_for_boot()
    assert on_disk(vm, "/data") == unflushed
    cloud.cli("vm", "clone", "db", "child", "--init", f"md5sum </data | grep '{unflushed}'")

    cloud.cli("vm", "delete", "db", "child")
    wait_until(lambda: not base.exists(), "the base to go")


def test_a_guest_reboots_and_powers_off_by_itself_under_a_new_agent(cloud):
    vm = Debian(cloud, "db")
    identity = vm.identity()
    cloud.hosts["a"].kill_agent()
    cloud.hosts["a"].start()
    vm("touch /run/first")
    vm.after_logout("reboot -f")
    wait_until(lambda: b"Restarting system" in vm.printed(), "it to go down")
    vm.wait_for_boot()
    vm("test ! -e /run/first")
    assert vm.identity() == identity
    vm.after_logout("poweroff -f")
    vm.wait_for("stopped")
    assert cloud.hosts["a"].show()["vms_lost"] == 0


def test_what_a_guest_has_flushed_outlives_its_host(cloud):
    vm = Debian(cloud, "db")
    identity = vm.identity()
    script = "for ((n = 0; ; ++n)); do printf '%5000d\\n' $n >>/log && sync /log && echo $n; done"
    with subprocess.Popen(vm.ssh(script), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as ssh:
        try:
            flushed = [int(ssh.stdout.readline()) for _ in range(30)]
            cloud.hosts["a"].kill()
        finally:
            ssh.kill()
        flushed += map(int, ssh.stdout)

    cloud.hosts["a"].start()
    assert vm.show()["state"] == "stopped"
    cloud.cli("vm", "start", "db")
    vm.wait_for_boot()
    assert vm(f"head -n {len(flushed)} /log").split() == list(map(str, flushed))
    assert vm.identity() == identity
    assert not [event for event in cloud.cli("events") if "lost" in event["action"]]


def test_a_deleted_vm_does_not_come_back_from_its_disk(cloud, tmp_path):
    host = cloud.hosts["a"]
    Debian(cloud, "db")
    host.kill()
    copy(host.state_dir / "a.vms", tmp_path / "backup")
    cloud.cli("vm", "delete", "--force", "db")
    host.start()
    wait_until(lambda: folders(cloud) == [], "its disk to go")
    assert cloud.vms() == {}

    host.kill()
    (tmp_path / "backup").replace(host.state_dir / "a.vms")
    host.start()
    assert cloud.vms() == {}
    cloud.cli.error("vm", "start", "db", expect=(BAD_INPUT, FAILED))


def test_a_disk_is_kept_although_the_file_beside_it_is_missing(cloud, tmp_path):
    host = cloud.hosts["a"]
    Debian(cloud, "db")
    host.kill()
    (folder,) = folders(cloud)
    (folder / "vm").rename(tmp_path / "vm")
    host.start()
    assert (folder / "overlay").exists()
    host.kill()
    (tmp_path / "vm").rename(folder / "vm")
    host.start()
    assert cloud.cli("vm", "start", "db")[0]["state"] == "running"


def test_a_slow_flush_fails_no_pause(cloud, tmp_path):
    vm = Debian(cloud, "db")
    vm("(while dd if=/dev/zero of=/data bs=4k count=1 oflag=dsync; do :; done) <&- &>/dev/null &")
    keeper = cloud.processes_of("db", "a")["keeper"]
    calls = tmp_path / "calls"
    delay = ("-etrace=fdatasync", "-einject=fdatasync:delay_enter=6s:when=1", f"-o{calls}")
    with subprocess.Popen(["strace", *delay, f"-fp{keeper}"], stderr=subprocess.PIPE) as strace:
        try:
            if b"attached" not in strace.stderr.readline():
                pytest.skip("this user cannot trace a keeper")
            wait_until(lambda: "fdatasync(" in calls.read_text(), "the guest to flush")
            assert cloud.cli("vm", "pause", "db")[0]["state"] == "paused"
        finally:
            strace.terminate()


def test_a_full_disk_pauses_the_guest_until_there_is_room(cloud):
    ballast = add_small_host(cloud, "b") / "ballast"
    vm = Debian(cloud, "db", host="b")  # Its disk comes from `a`.
    with open(ballast, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(ballast).free - 3 * MIB)

    script = "head -c 8M /dev/urandom | tee /data | md5sum; sync /data"
    with subprocess.Popen(vm.ssh(script), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as ssh:
        try:
            vm.wait_for("paused")
            assert "disk is full" in vm.show()["note"]
            assert "disk" in cloud.cli.error("vm", "clone", "db", "new", expect=FAILED)
            ballast.unlink()
            vm.wait_for("running")
            written = ssh.communicate()[0].decode().strip()
        finally:
            ssh.kill()
    assert ssh.returncode == 0
    assert on_disk(vm, "/data") == written


def test_a_copy_whose_disk_is_damaged_does_not_count_and_is_fetched_again(cloud):
    host = cloud.add_host("b")
    cloud.cli("template", "copy", "debian", "--to", "b")
    (base,) = host.state_dir.glob("disks/*")
    base.chmod(0o600)
    with open(base, "r+b") as file:
        file.write(b"damage")
    delete = ("template", "delete", "debian", "--host", "a")
    assert "last copy" in cloud.cli.error(*delete, expect=FAILED)

    cloud.cli("template", "copy", "debian", "--to", "b")
    output_of("cmp", base, cloud.hosts["a"].state_dir / "disks" / base.name)
    cloud.cli(*delete)


def test_images_and_user_data_that_cannot_serve_are_refused(cluster, tmp_path):
    cluster.add_host("a")
    create = ("template", "create", "new", "--host", "a", "--qemu", "--size", "128MiB", "--disk")
    image, other = tmp_path / "image", tmp_path / "other"
    other.write_bytes(b"\xf4" * 510 + b"\x55\xaa")

    def refusal(*options):
        output_of("qemu-img", "create", *options, image, "1M")
        return cluster.cli.error(*create, image)

    assert "names another file" in refusal("-fqcow2", "-Fraw", f"-b{other}")
    assert "names another file" in refusal("-fqcow2", f"-odata_file={tmp_path}/data")
    assert "not a bootable qcow2 or raw" in refusal("-fvmdk", "-osubformat=monolithicFlat")
    assert "not a bootable qcow2 or raw" in refusal("-fqcow2")
    image.write_bytes(bytes(510) + b"\x55\xaa")
    assert "UEFI" in cluster.cli.error(*create, image)
    image.write_bytes(b"QFI\xfb")
    assert "has not unpacked" in cluster.cli.error(*create, image)
    other.write_bytes(other.read_bytes() * 4096)
    for packing in ([], ["-c"]):
        output_of("qemu-img", "convert", *packing, "-Oqcow2", other, image)
        os.truncate(image, image.stat().st_size * 3 // 4)
        assert re.search("cut short|has not unpacked", cluster.cli.error(*create, image))
    assert "excludes" in cluster.cli.error(*create, other, "--kernel", other)

    for text in (b"users: []", "#cloud-config".encode("utf-16")):
        image.write_bytes(text)
        assert "would ignore" in cluster.cli.error(*create, other, "--user-data", image)
    assert cluster.cli("template", "list") == []
