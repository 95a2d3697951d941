"""VMs that move with their disks. A Ledger is the judge of what was lost."""

import os
import shutil

import pytest
from faults.catalogue import MODES
from faults.rig import FaultPoints
from harness.cli import FAILED
from harness.daemon import wait_until
from harness.memory import MIB

from .disks import BOOT_S, Machine
from .ledger import Ledger
from .rig import thorough

pytestmark = pytest.mark.timeout(900)  # The first also makes the template.


def wait_for_one_disk(cloud, host):
    other = "b" if host == "a" else "a"
    wait_until(lambda: cloud.folders(other) == [], f"the disk on {other} to go")
    assert len(cloud.folders(host)) == 1


def assert_starts_whole(cloud, ledger, host):
    def settled():
        vm = cloud.vms()["db"]
        return (vm["host"], vm["state"]) == (host, "stopped") and not vm["migration"]

    wait_until(settled, f"db to be stopped on {host}")
    wait_for_one_disk(cloud, host)
    ledger.assert_kept()
    assert cloud.cli("vm", "start", "db")[0]["state"] == "running"


def test_a_disk_moves_while_it_is_written_or_stopped_and_its_base_crosses_once(cloud):
    host = cloud.add_host("b")
    with Ledger(Machine(cloud, "db")) as ledger:
        assert cloud.cli("migrate", "db", "--to", "b", "--dry-run")["state"] == "fits"
        assert not list(host.state_dir.glob("disks/*"))
        assert MIB <= cloud.move(["db"], "b")["disk_bytes"] < 16 * MIB
        ledger.wait_for_answers(2)
        wait_for_one_disk(cloud, "b")
        (base,) = host.state_dir.glob("disks/*")
        received = base.stat()
        cloud.cli("vm", "create", "other", "--host", "a", "--template", "busybox")
        cloud.move(["other"], "b")
        cloud.move(["db"], "a", *MODES["postcopy"])
        ledger.wait_for_answers(2)
        cloud.move(["db"], "b", *MODES["each"])
        assert base.stat().st_mtime_ns == received.st_mtime_ns
    cloud.cli("vm", "delete", "other")
    host.kill()
    host.start()
    assert cloud.cli("drain", "b", "--to", "a", "--dry-run")["state"] == "fits"
    cloud.cli("drain", "b")
    assert_starts_whole(cloud, ledger, "a")
    wait_until(lambda: not base.exists(), "the base to go")
    cloud.assert_no_leaks()


@pytest.mark.thorough
def test_a_base_may_take_longer_than_a_guest_has_to_boot(cloud):
    host = cloud.add_host("b")
    with Ledger(Machine(cloud, "db")):
        id = cloud.begin("migrate", "db", "--to", "b", "--bandwidth=4mbit")
        status = cloud.wait_for_migration(id, lambda status: status["seconds"] > 15)
        assert status["state"] == "copying" and not list(host.state_dir.glob("b.vms/*/base"))
        cloud.cli("migration", "set", id, "--bandwidth=10gbit")
        assert cloud.outcome(id)["state"] == "committed"


@pytest.mark.thorough
@pytest.mark.parametrize("keeper_dies", [False, True])
def test_a_lent_guests_writes_are_on_its_sources_disk(cloud, keeper_dies):
    cloud.add_stocked_host("b")
    cloud.cli("template", "create", "sand", "--host", "a", "--size", "1GiB")
    idle = ("--private-fraction", 0.5, "--writes-per-s", 0, "--reads-per-s", 0)
    cloud.cli("vm", "create", "ballast", "--host", "a", "--template", "sand", *idle)
    cloud.cli("template", "copy", "sand", "--to", "b")

    def lend():
        """The ballast would take well over a minute."""
        id = cloud.begin("drain", "a", "--to", "b", *MODES["postcopy"], "--bandwidth=50mbit")
        write_on_loan(id)
        return id

    def write_on_loan(id):
        def answered():
            before = cloud.wait_for_migration(id, lambda status: status["vms_lent"] == 2)
            ledger.wait_for_answers(2)
            after = cloud.migration(id)
            return after["vms_lent"] == 2 and after["checkpoints"] >= before["checkpoints"] + 2

        wait_until(answered, "answers that have waited for checkpoints", BOOT_S)

    with Ledger(Machine(cloud, "db")) as ledger:
        id = lend()
        a, b = (cloud.network.ip[host] for host in "ab")
        cloud.network.cut([(a, b), (b, a)])
        ledger.wait_for_answers(2)
        cloud.network.heal()
        write_on_loan(id)
        if keeper_dies:
            cloud.kill_while_lent("db", "keeper")
            write_on_loan(id)
        cloud.hosts["b"].kill()
        ledger.wait_for_answers(2)
        cloud.hosts["b"].start()
        assert cloud.outcome(id)["state"] == "aborted"
        wait_for_one_disk(cloud, "a")
        lend()
        cloud.hosts["a"].kill()
        ledger.hang_up()
    cloud.hosts["a"].start()
    assert_starts_whole(cloud, ledger, "a")


@pytest.mark.parametrize(
    "victim, point, owner",
    [("b", "confirming", "a"), thorough("a", "confirmed", "b"), thorough("b", "confirmed", None)],
)
def test_a_power_cut_in_the_commit_leaves_one_disk_with_every_write(cloud, victim, point, owner):
    points = FaultPoints(cloud.add_stocked_host("b"))
    with Ledger(Machine(cloud, "db")) as ledger:
        points.arm(point)
        migration = cloud.begin("migrate", "db", "--to", "b")
        wait_until(points.holding, point, BOOT_S)
        cloud.hosts[victim].kill()
        if victim == "a":
            points.release()
        if owner is None:
            ledger.hang_up()
        else:
            ledger.wait_for_answers(2)
        cloud.hosts[victim].start()
        if owner is None:  # It may have run on `b`, so both hosts keep their disks.
            wait_until(lambda: cloud.migration(migration)["quarantined_vms"], "the quarantine")
            assert cloud.folders("a") and cloud.folders("b")
            cloud.cli("vm", "revive", "db", "--host", "b")
            assert_starts_whole(cloud, ledger, "b")
        else:
            wait_for_one_disk(cloud, owner)


@pytest.mark.thorough
def test_a_disk_whose_file_was_not_settled_is_claimed_by_the_sources_record(cloud):
    host = cloud.add_stocked_host("b")
    points = FaultPoints(host)
    with Ledger(Machine(cloud, "db")) as ledger:
        points.arm("vouching")
        migration = cloud.begin("migrate", "db", "--to", "b")
        wait_until(points.holding, "the takeover", BOOT_S)
        (folder,) = cloud.folders("b")
        unsettled = (folder / "vm").read_bytes()
        points.release()
        assert cloud.outcome(migration)["state"] == "committed"
    host.kill()
    (folder / "vm").write_bytes(unsettled)
    host.start()
    assert_starts_whole(cloud, ledger, "b")


@pytest.mark.thorough
def test_a_destination_without_room_for_the_disk_refuses_or_aborts(cloud):
    state = cloud.add_small_host("b")
    ballast = state / "ballast"

    with Ledger(Machine(cloud, "db")):
        with open(ballast, "wb") as file:  # That leaves enough for the overlay alone.
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(state).free - 75 * MIB)
        for flags in (["--dry-run"], []):
            status = cloud.cli("migrate", "db", "--to", "b", *flags, expect=None)
            assert status["state"] == "refused" and "disks need" in status["reason"]
        ballast.unlink()
        cloud.cli("template", "copy", "busybox", "--to", "b")
        migration = cloud.begin("migrate", "db", "--to", "b", "--bandwidth=1mbit")
        cloud.cli("migration", "pause", migration)
        wait_until(lambda: list(state.glob("b.vms/*/overlay")), "its folder")
        with open(ballast, "wb", buffering=0) as file, pytest.raises(OSError):
            while True:
                file.write(bytes(MIB))
        cloud.cli("migration", "set", migration, "--bandwidth=10gbit", expect=None)
        cloud.cli("migration", "resume", migration, expect=None)
        status = cloud.outcome(migration)
        assert status["state"] == "aborted" and "disk of VM db" in status["reason"]
        wait_until(lambda: not list(state.glob("b.vms/*")), "its folder to go")


@pytest.mark.thorough
@pytest.mark.parametrize(
    "words",
    [
        ("fleet", "roll"),
        ("fleet", "roll", "--to-disk"),
        ("drain", "a", "--deadline", "60s"),
        ("drain", "a", "--split"),
    ],
    ids=" ".join,
)
def test_every_kind_of_drain_takes_running_and_stopped_disks(cloud, words):
    cloud.add_host("b")
    with Ledger(Machine(cloud, "off")) as stopped:
        stopped.hang_up()
        cloud.cli("vm", "stop", "--force", "off")
    with Ledger(Machine(cloud, "db")):
        cloud.cli(*words)
    vms = cloud.vms()
    assert {name: vm["state"] for name, vm in vms.items()} == {"db": "running", "off": "stopped"}
    assert words[0] == "fleet" or {vm["host"] for vm in vms.values()} == {"b"}
    stopped.assert_kept()


@pytest.mark.thorough
def test_a_host_that_lacks_the_folder_of_a_disk_that_moved_there_is_not_empty(cloud, tmp_path):
    host = cloud.add_stocked_host("b")
    Machine(cloud, "db")
    cloud.move(["db"], "b")
    host.kill()
    host.state_dir.rename(tmp_path / "away")
    host.start()
    assert cloud.placement() == {("b", "unknown")}
    report = cloud.cli("drain", "b", expect=FAILED)
    assert not report["source_empty"] and report["remaining_vms"] == ["db"]
