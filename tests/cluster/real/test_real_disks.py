"""VMs of a disk image: who they are, what their disks keep, and their power."""

import os
import re
import shutil
import signal

import pytest
from harness.cli import BAD_INPUT, FAILED
from harness.daemon import output_of, wait_until
from harness.memory import MIB

from .disks import Machine, copy
from .ledger import Ledger
from .rig import thorough

pytestmark = pytest.mark.timeout(900)  # The first also makes the template.


def test_each_vm_is_a_machine_of_its_own_with_a_disk_of_its_own(cloud):
    parent, cousin = Machine(cloud, "parent"), Machine(cloud, "cousin")
    heirloom = parent.write("/heirloom")
    before = parent.identity()
    child = Machine(cloud, "child", parent=parent)

    family = (parent, child, cousin)
    identities = [vm.identity() for vm in family]
    assert identities[0] == before
    assert [each[0] for each in identities] == [vm.name for vm in family]
    assert all(len(set(values)) == 3 for values in zip(*identities))
    assert [vm.show()["address"] for vm in family] == [f"{vm.ip}:0" for vm in family]

    rewritten = parent("head -c 1048576 /dev/urandom 1<>/heirloom; md5sum </heirloom")
    assert parent.on_disk("/heirloom") == rewritten != heirloom
    assert child.on_disk("/heirloom") == heirloom
    cousin("test ! -e /heirloom")

    assert cloud.cli("vm", "stop", "--force", "child")[0]["state"] == "stopped"
    assert cloud.cli("vm", "reboot", "--force", "cousin")[0]["state"] == "running"
    cloud.cli("vm", "delete", *(vm.name for vm in family))
    assert cloud.folders() == []
    cloud.assert_no_leaks()


def test_a_stopped_vm_takes_no_memory_and_starts_without_its_template(cloud, tmp_path):
    (base,) = cloud.hosts["a"].state_dir.glob("disks/*")
    vm = Machine(cloud, "db")
    identity, unflushed = vm.identity(), vm.write("/data")
    raw, qcow2 = tmp_path / "db.img", tmp_path / "db.qcow2"
    assert "vm stop db" in cloud.cli.error("vm", "export", "db", raw, expect=FAILED)
    cloud.cli("vm", "pause", "db")
    assert "--force" in cloud.cli.error("vm", "stop", "db", expect=FAILED)
    cloud.cli("vm", "resume", "db")
    for _ in range(2):
        assert cloud.cli("vm", "stop", "db")[0]["state"] == "stopped"
    for command in (("pause", "db"), ("dump", "db"), ("console", "db"), ("clone", "db", "new")):
        assert "is stopped" in cloud.cli.error("vm", *command, expect=FAILED)
    cloud.cli("template", "delete", "busybox", "--host", "a", "--force")
    cloud.hosts["a"].wait_for_frames(0)

    for image in (raw, qcow2):
        assert cloud.cli("vm", "export", "db", image)["disk_bytes"] == 1024 * MIB
    assert "exists" in cloud.cli.error("vm", "export", "db", raw)
    assert sorted(tmp_path.glob("db.*")) == [raw, qcow2]
    output_of("qemu-img", "compare", "-fraw", "-Fqcow2", raw, qcow2)
    read = f"/usr/sbin/debugfs -R 'cat /data' '{raw}?offset={32 * MIB}' 2>/dev/null | md5sum"
    assert output_of("sh", "-c", read).strip() == unflushed

    assert cloud.cli("vm", "start", "db")[0]["state"] == "running"
    vm.wait_for_boot()
    assert (vm.identity(), vm.on_disk("/data")) == (identity, unflushed)
    cloud.cli("vm", "clone", "db", "child", "--init", f"md5sum </data | grep '{unflushed}'")
    cloud.cli("vm", "delete", "db", "child")
    wait_until(lambda: not base.exists(), "the base to go")


def test_a_saved_vm_resumes_only_on_the_disk_that_it_left(cloud):
    host = cloud.hosts["a"]
    vm = Machine(cloud, "db")
    Machine(cloud, "off")
    cloud.cli("vm", "stop", "--force", "off")
    with Ledger(vm) as ledger:
        host.kill_agent(signal.SIGPWR)
        host.kill()
        host.start()
        ledger.wait_for_answers()
        assert sorted(cloud.cli("drain", "a", "--to-disk")["saved_vms"]) == ["db", "off"]
        ledger.hang_up()
    host.kill()
    (stamp,) = host.state_dir.glob("a.vms/*/stamp")
    stamp.unlink()  # As a guest does before it writes.
    host.start()
    vm.wait_for("stopped")
    assert cloud.placement() == {("a", "stopped")}
    ledger.assert_kept()


def test_a_full_disk_pauses_the_guest_until_there_is_room(cloud):
    ballast = cloud.add_small_host("b") / "ballast"
    vm = Machine(cloud, "db", host="b")  # Its disk comes from `a`.
    with open(ballast, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(ballast).free - MIB)

    with vm.shell() as shell:
        shell.begin(f"head -c {2 * MIB} /dev/urandom | tee /data | md5sum; sync")
        vm.wait_for("paused")
        assert "disk is full" in vm.show()["note"]
        assert "disk" in cloud.cli.error("vm", "clone", "db", "new", expect=FAILED)
        ballast.unlink()
        vm.wait_for("running")
        assert shell.finish() == vm.on_disk("/data")


def test_a_disk_that_is_not_listed_keeps_its_host_from_being_empty(cloud, tmp_path):
    host = cloud.hosts["a"]
    cloud.add_host("b")
    with Ledger(Machine(cloud, "db")) as ledger:
        host.kill()
        ledger.hang_up()
    (folder,) = cloud.folders()
    (folder / "vm").rename(tmp_path / "vm")
    host.start()
    said = cloud.cli.run("drain", "a", "--to", "b", expect=FAILED).stdout.decode()
    assert f"the disk in {folder}" in said
    host.kill()
    (tmp_path / "vm").rename(folder / "vm")
    host.start()
    assert cloud.placement() == {("a", "stopped")}
    ledger.assert_kept()


@pytest.mark.parametrize("by", ["an old one", thorough("none")])
def test_a_guest_writes_its_disk_back_into_a_state_folder_that_was_replaced(cloud, tmp_path, by):
    host = cloud.hosts["a"]
    cloud.add_host("b")
    vm = Machine(cloud, "db")
    copy(host.state_dir, tmp_path / "old")
    with Ledger(vm) as ledger:
        host.kill_agent()
        shutil.rmtree(host.state_dir)
        if by == "an old one":
            (tmp_path / "old").rename(host.state_dir)
        host.start()
        ledger.wait_for_answers(2)
        cloud.cli("vm", "stop", "--force", "db")
        ledger.hang_up()
    cloud.cli("migrate", "db", "--to", "b")
    ledger.assert_kept()


@pytest.mark.thorough
def test_an_old_disk_neither_boots_nor_moves_while_a_host_is_awaited(cloud, tmp_path):
    a, (b, _) = cloud.hosts["a"], cloud.add_hosts("b", "c")
    Machine(cloud, "db")
    cloud.cli("vm", "stop", "--force", "db")
    snapshot = cloud.snapshot()
    copy(a.state_dir, tmp_path / "old")
    cloud.cli("vm", "start", "db")
    cloud.move(["db"], "b")
    a.kill()
    shutil.rmtree(a.state_dir)
    (tmp_path / "old").rename(a.state_dir)
    b.kill_agent()
    cloud.restore(snapshot)
    a.start()
    cloud.await_recovery(but=["b"])
    for words in (("vm", "start", "db"), ("migrate", "db", "--to", "c")):
        assert "recovering" in cloud.cli.error(*words, expect=FAILED)
    b.start()
    wait_until(lambda: cloud.placement() == {("b", "running")}, "the registry to hear of it")


def test_a_vm_whose_state_folder_is_not_mounted_is_not_called_lost(cloud, tmp_path):
    host = cloud.hosts["a"]
    for name in ("db", "junk"):
        cloud.cli("vm", "create", name, "--host", "a", "--template", "busybox")
    host.kill()
    host.state_dir.rename(tmp_path / "away")
    host.start()
    assert cloud.placement() == {("a", "unknown")}
    assert "not mounted" in cloud.vms()["db"]["note"]
    assert host.show()["vms_lost"] == 0
    assert "mount its state folder" in cloud.cli.error("vm", "delete", "db", expect=FAILED)
    cloud.cli("vm", "delete", "--force", "junk")
    host.kill()
    shutil.rmtree(host.state_dir)
    (tmp_path / "away").rename(host.state_dir)
    host.start()
    wait_until(lambda: len(cloud.folders()) == 1, "the disk that was given up to go")
    assert {name: vm["state"] for name, vm in cloud.vms().items()} == {"db": "stopped"}


@pytest.mark.thorough
def test_a_failed_init_leaves_nothing(cloud):
    create = ("vm", "create", "db", "--host", "a", "--template", "busybox")
    said = cloud.cli.error(*create, "--init", "echo no luck; exit 7", expect=FAILED)
    assert "--init ended with code 7: no luck" in said
    assert cloud.vms() == {}
    wait_until(lambda: cloud.folders() == [], "its disk to go")
    cloud.cli(*create, "--init", "sleep 1000 &")


@pytest.mark.thorough
def test_a_deleted_vm_does_not_come_back_from_its_disk(cloud, tmp_path):
    host = cloud.hosts["a"]
    Machine(cloud, "db")
    host.kill()
    copy(host.state_dir / "a.vms", tmp_path / "backup")
    cloud.cli("vm", "delete", "--force", "db")
    host.start()
    wait_until(lambda: cloud.folders() == [], "its disk to go")
    assert cloud.vms() == {}

    host.kill()
    (tmp_path / "backup").replace(host.state_dir / "a.vms")
    host.start()
    assert not [vm for vm in cloud.vms().values() if vm["state"] == "stopped"]
    cloud.cli.error("vm", "start", "db", expect=(BAD_INPUT, FAILED))


@pytest.mark.thorough
def test_a_copy_whose_disk_is_damaged_does_not_count_and_is_fetched_again(cloud):
    host = cloud.add_host("b")
    cloud.cli("template", "copy", "busybox", "--to", "b")
    (base,) = host.state_dir.glob("disks/*")
    base.chmod(0o600)
    with open(base, "r+b") as file:
        file.write(b"damage")
    delete = ("template", "delete", "busybox", "--host", "a")
    assert "last copy" in cloud.cli.error(*delete, expect=FAILED)

    cloud.cli("template", "copy", "busybox", "--to", "b")
    output_of("cmp", base, cloud.hosts["a"].state_dir / "disks" / base.name)
    cloud.cli(*delete)


@pytest.mark.thorough
@pytest.mark.timeout(3600)
def test_debian_is_seeded_by_nocloud_and_moves_reboots_and_powers_off(debian):
    def key_of(vm):
        return output_of("ssh-keyscan", "-T300", "-ted25519", vm.ip).split()[-1]

    debian.add_host("b")
    vm, other = Machine(debian, "db"), Machine(debian, "other")
    assert vm("cat /sources") == "datasource_list: [ NoCloud, None ]"
    identity = (*vm.identity(), key_of(vm))
    assert not set(identity) & {*other.identity(), key_of(other)}
    assert debian.cli("vm", "stop", "other")[0]["state"] == "stopped"
    with Ledger(vm):
        assert debian.cli("drain", "a", "--to", "b")["state"] == "committed"

    debian.hosts["b"].kill_agent()
    debian.hosts["b"].start()
    vm("touch /run/first")
    vm.by_itself("reboot")
    vm.wait_for_boot()
    vm("test ! -e /run/first")
    assert (*vm.identity(), key_of(vm)) == identity
    vm.by_itself("poweroff")
    assert debian.placement() == {("b", "stopped")}
    assert debian.hosts["b"].show()["vms_lost"] == 0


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
