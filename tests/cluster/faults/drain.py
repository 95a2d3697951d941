"""A drain that can be held at any moment, with guests and clients around it."""

import contextlib
import os
import random
import signal
import time
from pathlib import Path

from harness import PAGE, Daemon, wait_until

from .catalogue import DESTINATION, SOURCE
from .guests import RESIDENT, Guests
from .history import longest_silence
from .rig import HOSTS, FaultPoints

FINAL = ("committed", "aborted", "refused")
_BANDWIDTH = "80mbit"  # The copy then takes most of a second.


class Drain:
    """Three guests leave the source, and one resident stays on each of the three hosts.

    The drain is a return trip: the guests were made on its destination. That host still holds one
    of their two templates, so some shared frames are linked there and others cross the wire.
    """

    def __init__(self, rig, mode_flags, seed, bandwidth=_BANDWIDTH):
        self.rig = rig
        self._mode_flags = mode_flags
        self._random = random.Random(seed)
        tag = f"{self._random.getrandbits(32):08x}"
        source, destination, self.bystander = (
            rig.hosts[name] for name in self._random.sample(HOSTS, 3)
        )
        self.hosts = {SOURCE: source, DESTINATION: destination}
        self.movers = [f"mover-{tag}-{number}" for number in range(3)]
        self.residents = {f"resident-{tag}-{host}": host for host in HOSTS}
        self.victim = self._random.choice(self.movers)
        self.guests = Guests(rig, self._random.getrandbits(32))
        self.witnesses = self.guests.witnesses
        words = ("drain", source.name, "--to", destination.name, "--bandwidth", bandwidth)
        words += ("--except", f"resident-{tag}-{source.name}", *mode_flags)
        directory = rig.directory / f"drain-{tag}"
        self.command = Daemon(rig.cli.command(*words), directory, rig.cli.environment)

    def __enter__(self):
        destination = self.hosts[DESTINATION].name
        for name, host in self.residents.items():
            self.guests.hold("base", host)
            self.guests.create(name, host, "base", RESIDENT)
        self.frames_before = self.hosts[DESTINATION].show()["frames_used"]
        self.guests.hold("web", destination)
        for name, template in zip(self.movers, ("web", "web", "base")):
            self.guests.create(name, destination, template)
        self.rig.cli("template", "delete", "web", "--host", destination, "--force")
        self.rig.cli("migrate", *self.movers, "--to", self.hosts[SOURCE].name, *self._mode_flags)
        self.witnesses.wait_for_service(self.movers)
        self.etcd_leader = self.rig.etcd.leader()
        self.points = {role: FaultPoints(host) for role, host in self.hosts.items()}
        self._victim_pid = self.rig.vms()[self.victim]["pid"]
        self._victims_before = _processes_of(self.victim)
        return self

    def __exit__(self, *_):
        self.guests.close()
        self.command.close()

    def run_to(self, moment):
        """Starts the drain, and leaves an agent held there. False if it never came that way."""
        points = self.points[moment.role]
        points.arm(moment.point)
        self.command.start()
        wait_until(lambda: points.holding() or not self.command.running(), moment.name)
        points.disarm(moment.point)
        if moment.delay_s:
            points.release()
            time.sleep(self._random.uniform(*moment.delay_s))
        return moment.point in points.passed()

    def signal_victim(self, role, number):
        pid = self._victim_pid
        if role == DESTINATION:
            (pid,) = wait_until(lambda: _processes_of(self.victim) - self._victims_before, "a copy")
        os.kill(pid, number)
        if number == signal.SIGKILL:
            wait_until(lambda: pid not in _processes_of(self.victim), "the guest to die")

    def victim_has_new_process_on_source(self):
        return len(_processes_of(self.victim) - self._victims_before) == 2

    def longest_silence(self, since):
        """Of any mover, once each has answered again."""
        self.witnesses.wait_for_service(self.movers)
        now = time.monotonic()
        return max(longest_silence(self.witnesses[vm].history(), since, now) for vm in self.movers)

    def look(self):
        """The movers as an operator sees them, if that is possible. The clients are told."""
        vms = self.rig.cli("vm", "list", expect=None)
        vms = [vm for vm in vms if vm["name"] in self.movers] if isinstance(vms, list) else []
        self.witnesses.learn(vms)
        return {vm["name"]: vm for vm in vms}

    def status(self):
        """None if the drain ended before anybody recorded it."""
        ours = (
            each
            for each in self.rig.cli("migration", "list")
            if each["vms"] == self.movers and each["source"] == self.hosts[SOURCE].name
        )
        return next(ours, None)

    def wait_for_end(self):
        def ended():
            status = self.status()
            return [status] if status is None or status["state"] in FINAL else None

        wait_until(lambda: not self.command.running(), "the command to end")
        return wait_until(ended, "the migration to end")[0]

    def wait_until_settled(self):
        """Returns the movers once none is migrating."""

        def settled():
            vms = self.look()
            return all(vm["state"] != "migrating" for vm in vms.values()) and vms

        return wait_until(settled, "the movers to be out of their migration")

    def finish(self):
        """With every fault over: the survivors move once more, and then everything is checked."""
        rig = self.rig
        rig.cli("host", "uncordon", self.hosts[SOURCE].name)
        vms = {name: vm for name, vm in rig.vms().items() if vm["state"] != "lost"}
        survivors = [name for name in self.movers if name in vms]
        for name, vm in vms.items():
            self.witnesses[name].read_everything(vm["address"])
        for host in self.hosts.values():
            rig.cli("host", "check", host.name)
            if group := [name for name in survivors if vms[name]["host"] == host.name]:
                rig.cli("migrate", *group, "--to", self.bystander.name, *self._mode_flags)
        self.look()
        self.witnesses.wait_for_service(list(vms))
        self.witnesses.assert_consistent()
        for host in {vms[name]["host"] for name in survivors}:
            self.guests.assert_like_twins([n for n in survivors if vms[n]["host"] == host])
        if lost := set(self.witnesses) - set(vms):
            rig.cli("vm", "delete", "--force", *lost)
        for host in rig.cli("host", "list"):
            assert host["frames_peak"] * PAGE <= host["memory_cap_bytes"]
        rig.assert_no_leaks()


def _processes_of(name):
    pids = set()
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):  # It may end at any moment.
            if Path(f"/proc/{pid}/cmdline").read_bytes().endswith(f"--vm\0{name}\0".encode()):
                pids.add(int(pid))
    return pids
