"""Moves under power cuts that really lose whatever has not been synced.

Each state folder is an ext4 of its own, which is shut down without a flush. That needs root.
"""

import collections
import contextlib
import fcntl
import os
import random
import struct
import subprocess
import time

import pytest
from faults.catalogue import MODES, MOMENTS, SOURCE
from faults.network import HUB
from faults.rig import FaultPoints
from faults.test_faulted_drains import SEED, SOAK
from harness.daemon import output_of, wait_until

from .disks import DiskCluster, Machine, stock
from .ledger import Ledger
from .postgres import Database, Teller

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
STRIKES = ("midway", "lent", "auditing", "committing", "proposing", "won", "confirming")
STRIKES += ("confirmed", "releasing")


class Drive:
    def __init__(self, cluster, name):
        self.folder = cluster.directory / name / "state"
        self.folder.mkdir(parents=True)
        self._image = self.folder.with_name("ext4")
        output_of("/usr/sbin/mke2fs", "-q", "-text4", self._image, "4G")

    def mount(self):
        output_of("mount", "-oloop", self._image, self.folder)

    def remount(self):
        """A copy, since another process's namespace may keep the old file system alive."""
        self.unmount()
        output_of("cp", "--sparse=always", self._image, self._image.with_suffix(".new"))
        self._image.with_suffix(".new").replace(self._image)
        self.mount()

    def cut(self):
        folder = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(folder)

    def unmount(self):
        command = ["umount", self.folder]
        wait_until(lambda: not subprocess.run(command, capture_output=True).returncode, "umount")

    def close(self):
        if self.folder.is_mount():
            self.unmount()
        self._image.unlink()


@pytest.fixture
def rig(run_folder, tmp_path, system):
    if not os.access("/dev/loop-control", os.W_OK):
        pytest.skip("this user may not mount a file")
    made = stock(run_folder, system)
    with contextlib.ExitStack() as drives, DiskCluster.running(tmp_path / "cluster") as cluster:
        cluster.stock, cluster.drives = made, {}
        for name in "ab":
            drive = cluster.drives[name] = Drive(cluster, name)
            drives.callback(drive.close)
            drive.mount()
            cluster.add_stocked_host(name, "3GiB")
        output_of("sync", "--file-system", *(drive.folder for drive in cluster.drives.values()))
        yield cluster


def cut_power(rig, names):
    for name in names:
        rig.hosts[name].freeze()
    for name in names:
        rig.drives[name].cut()
        rig.hosts[name].kill()
        rig.drives[name].remount()


def kill_agents(rig, names):
    for name in names:
        rig.hosts[name].kill_agent()


def cut_network(rig, names):
    ips = rig.network.ip
    others = [(ips[name], ip) for name in names for ip in (HUB, *ips.values())]
    rig.network.cut({way for pair in others for way in (pair, pair[::-1])})


def settle(rig, destination):
    """Gives the VM's state, once it has one disk. The guide says which copy to revive."""

    def settled():
        vm = rig.vms()["db"]
        if rig.hosts[destination].show()["vms_set_aside"] and vm["state"] == "unknown":
            rig.cli("vm", "revive", "db", "--host", destination, expect=None)
        disks = [name for name in "ab" if rig.folders(name)]
        return disks == [vm["host"]] and vm["state"] in ("running", "stopped") and vm["state"]

    return wait_until(settled, "the VM to have one disk")


def move_and_cut(rig, dice, strike=cut_power):
    source = rig.vms()["db"]["host"]
    destination = "b" if source == "a" else "a"
    moment, mode = MOMENTS[dice.choice(STRIKES)], dice.choice(sorted(MODES))
    victims = dice.choice(([source], [destination], [source, destination]))
    print(f"{mode} from {source}: {strike.__name__} of {victims} at {moment.name}")
    holder = source if moment.role == SOURCE else destination
    points, home = FaultPoints(rig.hosts[holder]), FaultPoints(rig.hosts[source])
    points.arm(moment.point)
    words = ("migrate", "db", "--to", destination, *MODES[mode], "--resume-within=0", "--detach")
    with rig.cli.daemon(rig.directory / "migrate", *words):
        wait_until(lambda: points.holding() or "committed" in home.passed(), moment.name)
        points.disarm(moment.point)
        if moment.name == "midway":
            points.release()
            time.sleep(dice.uniform(*moment.delay_s))
        strike(rig, victims)
        if rig.hosts[holder].running():
            points.release()
    if strike is cut_network:
        time.sleep(dice.uniform(0, 3))
        rig.network.heal()
    for name in victims:
        if not rig.hosts[name].running():
            rig.hosts[name].start()
    wait_until(lambda: all(h["state"] == "ready" for h in rig.cli("host", "list")), "the hosts")
    for status in rig.cli("migration", "list"):
        wait_until(
            lambda: (now := rig.migration(status["id"]))["state"] in ("committed", "aborted")
            or now["quarantined_vms"],
            "its end",
        )
    state = settle(rig, destination)
    return state, "moved" if rig.vms()["db"]["host"] == destination else "stayed"


@pytest.mark.thorough
@pytest.mark.timeout(7200)
@pytest.mark.parametrize("system", ["busybox"])
def test_no_power_cut_during_a_move_loses_a_flushed_write(rig):
    dice = random.Random(f"{SEED} power")
    vm, endings, moves = Machine(rig, "db"), collections.Counter(), SOAK or 12
    while endings.total() < moves:
        with Ledger(vm) as ledger:
            state = "running"
            while state == "running" and endings.total() < moves:
                ledger.wait_for_answers(2)
                state, place = move_and_cut(rig, dice)
                endings[state, place] += 1
            if state == "stopped":
                ledger.hang_up()
        if state == "stopped":
            ledger.assert_kept()
            rig.cli("vm", "start", "db")
            vm.wait_for_boot()
    print(dict(endings))


@pytest.mark.thorough
@pytest.mark.timeout(7200)
@pytest.mark.parametrize("system", ["postgres"])
def test_postgresql_under_pgbench_keeps_every_commit_through_moves_with_kills_and_cuts(rig):
    dice = random.Random(f"{SEED} postgres")
    endings, moves = collections.Counter(), SOAK or 12
    database = Database(Machine(rig, "db").ip)
    database.fill()
    while endings.total() < moves:
        with Teller(database) as teller:
            teller.wait_for_answers(5)
            state = "running"
            while state == "running" and endings.total() < moves:
                strike = dice.choice((cut_power, kill_agents, cut_network))
                state, place = move_and_cut(rig, dice, strike)
                endings[strike.__name__, state, place] += 1
                assert state == "running" or strike is cut_power
                if state == "running":
                    teller.wait_for_answers(5)
        if state == "stopped":
            rig.cli("vm", "start", "db")
            database.wait_until_up()
        teller.assert_kept()
    print(dict(endings), f"{teller.confirmed} commits")
