"""Real guests with a disk, which has a file system that they keep writing to."""

import hashlib
import os
import shutil
import signal
import socket

import pytest
from harness import BIN, FAILED, MIB, MODES, REFUSED, output_of, wait_until
from harness.daemon import PATIENCE_S, process_state
from harness.qemu import Scribes
from test_amnesia import restore, start_agents

HEIRLOOM = hashlib.shake_128(b"heirloom").digest(2 * MIB)

# Without this capability, a userfaultfd catches only the faults of user mode.
UNPRIVILEGED = ("setpriv", "--bounding-set=-sys_ptrace", "--inh-caps=-all") * (os.getuid() == 0)

# It replaces one of eight files, and reads them all back past the guest's cache, for ever.
CHURN = """
cd /disk
(while [ ! -e /tmp/stop ]; do
  for i in 1 2 3 4 5 6 7 8; do
    dd if=/dev/urandom bs=$((1000 + RANDOM)) count=9 2>/dev/null | tee $i | md5sum |
      sed s/-/$i/ >$i.md5
    sync; echo 3 >/proc/sys/vm/drop_caches
    md5sum -c -s *.md5 || echo damage >>/tmp/rounds
    echo sound >>/tmp/rounds
  done
done; touch /tmp/stopped) </dev/null >/dev/null 2>&1 &
"""


def file_system(folder):
    (files := folder / "disk-files").mkdir(exist_ok=True)
    (files / "heirloom").write_bytes(HEIRLOOM)
    (files / "heirloom.md5").write_text(f"{hashlib.md5(HEIRLOOM).hexdigest()}  heirloom\n")
    output_of("/sbin/mke2fs", "-Fqt", "ext4", "-d", files, folder / "disk.raw", "64M")
    return folder / "disk.raw"


class Rig:
    """Host `a`, with a template that has a disk, and the folder for overlays."""

    def __init__(self, cluster, image):
        self.cluster, self.image = cluster, image
        self.folder = cluster.directory / "disks"
        self.folder.mkdir()
        self.add_host("a")
        cluster.add_template(image)

    def add_host(self, name, prefix=(), folder=None):
        prefix = ("env", "CARAVAN_FAULT_POINTS=.", *prefix)
        return self.cluster.add_host(name, flags=("--disks", folder or self.folder), prefix=prefix)

    def create(self, name):
        """Its Redis answers a write only once that is on the disk."""
        self.cluster.create(name, then="(nc -ll -p 23 -e /bin/sh &)")
        for setting in (("appendfsync", "always"), ("appendonly", "yes")):
            self.cluster.ask(name, "CONFIG", "SET", *setting)

    def shell(self, name, script):
        with socket.create_connection((self.cluster.ip[name], 23), PATIENCE_S) as connection:
            connection.sendall(f"{script}\nexit\n".encode())
            return connection.makefile().read().strip()

    def churn(self, name):
        self.shell(name, CHURN)
        self.wait_for_churn(name)

    def wait_for_churn(self, name):
        """Until it has read all of its files back once more, and found them sound."""
        rounds = len(self.shell(name, "cat /tmp/rounds").split())
        wait_until(lambda: len(self.shell(name, "cat /tmp/rounds").split()) > rounds + 1, "files")
        assert set(self.shell(name, "cat /tmp/rounds").split()) == {"sound"}

    def overlays(self):
        return set(self.folder.iterdir())

    def export(self, overlay):
        """The raw image."""
        raw = self.cluster.directory / "exported"
        raw.unlink(missing_ok=True)
        output_of(BIN / "caravan-keeper", "--export", self.image, overlay, raw)
        return raw

    def assert_sound(self, name, overlay):
        """Ends the guest's work, and checks its disk from outside."""
        self.wait_for_churn(name)
        self.shell(name, "touch /tmp/stop; until [ -e /tmp/stopped ]; do sleep 0.1; done")
        self.cluster.ask(name, "CONFIG", "SET", "appendonly", "no")
        unmount = "until mount -o remount,ro /disk; do sleep 0.1; done; md5sum /dev/vda"
        seen_inside = self.shell(name, unmount).split()[0]
        self.cluster.cli("vm", "pause", name)
        raw = self.export(overlay)
        assert hashlib.md5(raw.read_bytes()).hexdigest() == seen_inside
        output_of("/sbin/e2fsck", "-fn", raw)
        files = self.files_in(raw)
        assert (files / "heirloom").read_bytes() == HEIRLOOM
        assert output_of("sh", "-c", "md5sum -c *.md5", cwd=files).count("OK") == 9

    def files_in(self, raw):
        files = self.cluster.directory / "files"
        shutil.rmtree(files, ignore_errors=True)
        files.mkdir()
        output_of("/sbin/debugfs", "-R", f"rdump / {files}", raw)
        return files


@pytest.fixture
def disks(qemu_image, bridged):
    return Rig(bridged, qemu_image(disk=file_system))


def stop_at(host, point, *command):
    """Starts a migration, and returns its id once the destination's agent has stopped there."""
    (host.directory / point).touch()
    id = host._cli(*command, "--detach")["id"]
    wait_until(lambda: process_state(host.pid) == "T", f"{host.name} to reach {point}")
    return id


def test_a_file_system_is_written_through_moves_to_and_fro(disks, bridged):
    disks.add_host("b", UNPRIVILEGED)
    disks.create("db")
    (overlay,) = disks.overlays()
    disks.churn("db")
    with Scribes(bridged, ["db"]):
        for mode in MODES.values():
            for host in "ba":
                assert bridged.cli("migrate", "db", "--to", host, *mode)["state"] == "committed"
                disks.wait_for_churn("db")
    disks.assert_sound("db", overlay)
    bridged.assert_no_leaks()
    assert disks.overlays() == set()


def test_a_file_system_is_written_through_aborts_and_deaths(disks, bridged):
    a, b = bridged.hosts["a"], disks.add_host("b")
    disks.create("db")
    (overlay,) = disks.overlays()
    disks.churn("db")
    move = ("migrate", "db", "--to", "b")
    with Scribes(bridged, ["db"]):
        for point in ("proposing", "won"):
            for death in (b.kill, b.kill_agent):
                id = stop_at(b, point, *move)
                death()
                disks.wait_for_churn("db")
                b.start()
                assert bridged.outcome(id)["state"] == "aborted"
                wait_until(lambda: b.copies() == 0, "b to end its copy")

        # The source's copy outlives its agent, and must leave the disk to the destination.
        stop_at(b, "proposing", *move)
        a.kill_agent()
        os.kill(b.pid, signal.SIGCONT)
        disks.wait_for_churn("db")
        a.start()
        wait_until(lambda: a.copies() == 0, "a to end its copy")
        assert bridged.placement() == {("b", "running")}
    disks.assert_sound("db", overlay)


def test_a_copy_is_revived_only_while_the_disk_is_as_it_left_it(disks, bridged):
    b = disks.add_host("b")
    disks.create("db")
    (overlay,) = disks.overlays()
    disks.churn("db")
    stop_at(b, "proposing", "migrate", "db", "--to", "b")
    restore(bridged)
    start_agents(bridged)
    bridged.cli("vm", "revive", "db", "--host", "b")
    disks.wait_for_churn("db")

    revive = ("vm", "revive", "db", "--host", "a", "--force")
    b.kill_agent()
    assert "holds its disk" in bridged.cli.error(*revive, expect=FAILED)
    disks.shell("db", "echo acknowledged >/disk/last; sync")
    b.kill()
    assert "has written to its disk" in bridged.cli.error(*revive, expect=FAILED)

    bridged.cli("vm", "discard", "db", "--host", "a")
    raw = disks.export(overlay)
    output_of("/sbin/e2fsck", "-p", "-E", "journal_only", raw)
    output_of("/sbin/e2fsck", "-fn", raw)
    assert (disks.files_in(raw) / "last").read_text() == "acknowledged\n"
    b.start()
    bridged.cli("vm", "delete", "db")
    assert disks.overlays() == set()


def test_a_clone_has_its_own_disk_as_of_the_fork(disks, bridged):
    disks.create("parent")
    (parents,) = disks.overlays()
    disks.churn("parent")
    bridged.clone("parent", "child")
    (childs,) = disks.overlays() - {parents}
    for name in ("parent", "child"):
        disks.shell(name, f"echo {name} >>/disk/name")
    for name, overlay in (("parent", parents), ("child", childs)):
        assert overlay.read_bytes()[8:].split()[0] == name.encode()
        disks.assert_sound(name, overlay)
        assert (disks.files_in(disks.export(overlay)) / "name").read_text() == f"{name}\n"
    bridged.cli("vm", "delete", "parent")
    assert disks.overlays() == {childs}


def test_a_guest_that_lacks_its_disk_stands_still_until_that_is_back(disks, bridged):
    disks.create("db")
    (overlay,) = disks.overlays()
    disks.churn("db")
    bridged.cli("vm", "pause", "db")
    away = disks.folder.rename(bridged.directory / "away")
    bridged.cli("vm", "resume", "db")
    log = bridged.hosts["a"].state_dir / "guests.log"
    wait_until(lambda: "stands still" in log.read_text(), "the keeper to complain")
    away.rename(disks.folder)
    disks.assert_sound("db", overlay)


def test_a_destination_that_lacks_the_disk_or_a_fit_qemu_refuses(disks, bridged, tmp_path):
    def refusal(host):
        reasons = [
            bridged.cli("migrate", "db", "--to", host, *flags, expect=REFUSED)["reason"]
            for flags in (["--dry-run"], [])
        ]
        assert reasons[0] == reasons[1] and bridged.hosts[host].show()["frames_used"] == 0
        return reasons[0]

    disks.create("db")
    bridged.add_host("c")
    assert "without --disks" in refusal("c")
    bridged.cli("template", "copy", "linux", "--to", "c")
    create = ("vm", "create", "other", "--host", "c", "--template", "linux")
    assert "without --disks" in bridged.cli.error(*create, expect=FAILED)

    (elsewhere := tmp_path / "elsewhere").mkdir()
    (programs := tmp_path / "programs").mkdir()
    disks.add_host("b", [f"PATH={programs}:{os.environ['PATH']}"], elsewhere)
    assert "only the source has its disk" in refusal("b")
    bridged.cli("vm", "pause", "db")
    shutil.copytree(disks.folder, elsewhere, dirs_exist_ok=True)
    assert "only a copy" in refusal("b")

    (old := programs / "qemu-system-x86_64").write_text("#!/bin/sh\necho pc-i440fx-5.2\n")
    old.chmod(0o755)
    assert "lacks the machine type" in refusal("b")
