"""A drain that can be held at any moment, with guests and clients around it."""

import contextlib
import dataclasses
import functools
import itertools
import json
import math
import os
import random
import re
import signal
import time
from pathlib import Path

from harness import DONE, PAGE, Daemon, wait_until
from harness.daemon import watch_end
from harness.traps import stop_on_removal

from .catalogue import DESTINATION, SOURCE, Fault
from .guests import MOVER, RESIDENT, Guests
from .history import longest_silence
from .reports import (
    FINAL,
    Listing,
    Operator,
    assert_exit_true,
    assert_listing_true,
    assert_one_ending,
    assert_status_true,
)
from .rig import HOSTS, FaultPoints
from .witness import PAUSE_S

STREAMS = 4  # Control and bulk, each way.
_BANDWIDTH = "80mbit"  # The copy then takes most of a second.
_LENT_AGAIN = "is handed over again"


@dataclasses.dataclass(frozen=True)
class Group:
    """The guests that move."""

    size: int
    workload: dict
    pause_s: float = PAUSE_S


FEW = Group(3, MOVER)
# Each does less and is asked less often, so that they fit the same hosts and the same clients.
CROWD = Group(40, MOVER | {"private_fraction": 0.05, "writes_per_s": 20, "reads_per_s": 100}, 0.2)


@dataclasses.dataclass(frozen=True)
class Strike:
    """A fault, and how far the drain had come by then."""

    fault: Fault
    at: float
    passed: dict  # Each role's fault points.
    may_have_asked: bool  # The destination, that etcd record a commit.
    may_have_looked: bool  # The destination, for the guests that it would list.
    may_have_listed: bool  # The destination, its arrivals in etcd.
    may_have_taken_over: bool  # The destination, the guests that it listed.
    confirmed: bool  # For certain, of them all, and to the source too.


class Drain:
    """A group leaves the source, and one resident stays on each of the three hosts.

    The drain is a return trip: the guests were made on its destination. That host still holds one
    of their two templates, so some shared frames are linked there and others cross the wire.
    """

    def __init__(self, rig, mode_flags, seed, bandwidth=_BANDWIDTH, group=FEW, flags=()):
        self.rig = rig
        self._mode_flags = mode_flags
        self._group = group
        self.commits_each = "each" in mode_flags
        self.random = random.Random(seed)
        tag = f"{self.random.getrandbits(32):08x}"
        source, destination, self.bystander = (
            rig.hosts[name] for name in self.random.sample(HOSTS, 3)
        )
        self.hosts = {SOURCE: source, DESTINATION: destination}
        self.movers = [f"mover-{tag}-{number:02}" for number in range(group.size)]
        self.residents = {f"resident-{tag}-{host}": host for host in HOSTS}
        self.victim = self.random.choice(self.movers)
        self.guests = Guests(rig, self.random.getrandbits(32))
        self.witnesses = self.guests.witnesses
        self.strikes = []
        self.listings = []  # Of the VMs: every one that anybody has seen.
        self._operator = Operator(lambda: self.status(expect=None), self.look, self._find_arrivals)
        words = ("drain", source.name, "--to", destination.name, "--bandwidth", bandwidth)
        words += ("--except", f"resident-{tag}-{source.name}", *mode_flags, *flags, "-o", "json")
        command = ("sh", "-c", 'exec "$@" > report.json', "sh", *rig.cli.command(*words))
        self.command = Daemon(command, rig.directory / f"drain-{tag}", rig.cli.environment)

    def __enter__(self):
        self._log_starts = {name: len(host.log()) for name, host in self.rig.hosts.items()}
        destination = self.hosts[DESTINATION].name
        for name, host in self.residents.items():
            self.guests.hold("base", host)
            self.guests.create(name, host, "base", RESIDENT)
        self.frames_before = self.hosts[DESTINATION].show()["frames_used"]
        self.guests.hold("web", destination)
        for name, template in zip(self.movers, itertools.cycle(("web", "web", "base"))):
            group = self._group
            self.guests.create(name, destination, template, group.workload, group.pause_s)
        self.rig.cli("template", "delete", "web", "--host", destination, "--force")
        self.rig.cli("migrate", *self.movers, "--to", self.hosts[SOURCE].name, *self._mode_flags)
        self.witnesses.wait_for_service(self.movers)
        # An earlier trial on this rig may have had the same seed, and so the same names.
        self._earlier = {each["id"] for each in self.rig.cli("migration", "list")}
        self.etcd_leader = self.rig.etcd.leader()
        self.points = {role: FaultPoints(host) for role, host in self.hosts.items()}
        self._victim_pid = self.rig.vms()[self.victim]["pid"]
        self._children_before = set().union(*(host.children() for host in self.hosts.values()))
        return self

    def __exit__(self, *_):
        self._operator.stop()
        self.guests.close()
        self.command.close()

    def run_to(self, moment, holds_source=False):
        """Starts the drain, and leaves an agent held there. False if it never came that way.

        With `holds_source` the source's agent stops in the same instant, so no lease runs out.
        """
        points = self.points[moment.role]
        stops = list(filter(None, (moment.or_else, moment.point)))
        *_, armed = map(points.arm, stops)
        self._operator.get_ready()
        with contextlib.ExitStack() as traps:
            if holds_source and moment.role != SOURCE:
                traps.callback(os.close, stop_on_removal(armed, self.hosts[SOURCE].pid))
            self.command.start()
            wait_until(lambda: points.holding() or not self.command.running(), moment.name)
        for point in stops:
            points.disarm(point)
        self._operator.begin()
        if moment.delay_s:
            points.release()
            time.sleep(self.random.uniform(*moment.delay_s))
        return not set(stops).isdisjoint(points.passed())

    def strike(self, fault):
        at = time.monotonic()
        fault.inject(self)
        passed = {role: points.passed() for role, points in self.points.items()}
        beyond = self.points[DESTINATION].left_behind()
        strike = Strike(
            fault,
            at,
            passed,
            may_have_asked="proposing" in beyond,
            may_have_looked="won" in beyond or "confirming" in passed[DESTINATION],
            may_have_listed="confirming" in beyond,
            may_have_taken_over="confirmed" in beyond,
            confirmed="confirmed" in beyond and not self.commits_each,
        )
        self.strikes.append(strike)
        return strike

    def signal_victim(self, role, number):
        pid = self._victim_pid
        if role == DESTINATION:
            (pid,) = wait_until(lambda: self._new_processes_of_victim(role), "a copy")
        has_ended = watch_end(pid)
        os.kill(pid, number)
        if number == signal.SIGKILL:
            wait_until(has_ended, "the guest to die")

    def victim_has_new_process_on_source(self):
        return len(self._new_processes_of_victim(SOURCE)) == 1

    def longest_silence(self, since):
        """Of any mover, once each has answered again."""
        self.witnesses.wait_for_service(self.movers)
        now = time.monotonic()
        return max(longest_silence(self.witnesses[vm].history(), since, now) for vm in self.movers)

    def look(self, names=None):
        """The movers, or these VMs, as an operator sees them if at all. The clients are told."""
        asked = time.monotonic()
        listing = self._list_vms()
        self.listings.append(Listing(asked, time.monotonic(), listing))
        self.witnesses.learn(listing.values())
        return {name: listing[name] for name in names or self.movers if name in listing}

    def placement(self):
        """The (role, state) of every mover, once none is migrating."""
        roles = {host.name: role for role, host in self.hosts.items()}
        return {(roles[vm["host"]], vm["state"]) for vm in self.wait_until_settled().values()}

    def servers_since(self, instant):
        """The roles whose hosts have answered requests that the movers were sent since then."""
        roles = {self.rig.network.ip[host.name]: role for role, host in self.hosts.items()}
        return {
            roles[each.address.partition(":")[0]]
            for name in self.movers
            for each in self.witnesses[name].history()
            if instant < each.sent and each.answered < math.inf
        }

    def first_served(self, name, role, since):
        """When that role's host first answered a request that the VM was sent since then."""
        ip = self.rig.network.ip[self.hosts[role].name]
        answers = (
            each.answered
            for each in self.witnesses[name].history()
            if since < each.sent and each.address.partition(":")[0] == ip
        )
        return min(answers, default=math.inf)

    def fill_source(self, but_for_pages=0):
        source = self.hosts[SOURCE].show()
        size = source["memory_cap_bytes"] - (source["frames_used"] + but_for_pages) * PAGE
        self.rig.cli("template", "create", "ballast", "--host", source["name"], "--size", size)

    def quarantined_on(self, role):
        return self.hosts[role].show()["vms_set_aside"]

    def status(self, expect=DONE):
        """None if the drain ended before anybody recorded it."""
        listed = self.rig.cli("migration", "list", expect=expect)
        ours = (
            each
            for each in (listed if isinstance(listed, list) else ())
            if each["vms"] == self.movers
            and each["source"] == self.hosts[SOURCE].name
            and each["id"] not in self._earlier
        )
        return next(ours, None)

    @functools.cached_property
    def id(self):
        """From the log, since the drain goes on while a command starts."""
        source = self.hosts[SOURCE]
        start, order = self._log_starts[source.name], r"action=drain result=ok migration=(\S+)"
        return wait_until(lambda: re.search(order, source.log()[start:]), "the drain's id")[1]

    def wait_for_exit(self):
        """Returns the command's exit code, or None if it was killed."""
        wait_until(lambda: not self.command.running(), "the command to end")
        return self.command.exit_code()

    def report(self):
        """What the command printed as it ended."""
        return json.loads((self.command.directory / "report.json").read_text())

    def wait_for_end(self):
        def ended():
            status = self.status()
            return [status] if status is None or status["state"] in FINAL else None

        self.wait_for_exit()
        return wait_until(ended, "the migration to end")[0]

    def wait_until_settled(self):
        """Returns the movers once none is migrating, or out of sight."""

        def settled():
            vms = self.look()
            return all(vm["state"] not in ("migrating", "unknown") for vm in vms.values()) and vms

        return wait_until(settled, "the movers to be out of their migration")

    def finish(self):
        """With every fault over: the survivors move once more, and then everything is checked."""
        rig = self.rig
        self._operator.finish()
        rig.cli("host", "uncordon", self.hosts[SOURCE].name)
        truth = rig.vms()
        vms = {name: vm for name, vm in truth.items() if vm["state"] != "lost"}
        survivors = [name for name in self.movers if name in vms]
        for vm in vms.values():
            assert vm["address"].partition(":")[0] == rig.network.ip[vm["host"]], vm
        rig.each(lambda name: self.witnesses[name].read_everything(vms[name]["address"]), vms)
        self._assert_reports_true(truth)
        for host in self.hosts.values():
            rig.cli("host", "check", host.name)
            if group := [name for name in survivors if vms[name]["host"] == host.name]:
                rig.cli("migrate", *group, "--to", self.bystander.name, *self._mode_flags)
        self.witnesses.learn(rig.vms().values())
        self.witnesses.wait_for_service(list(vms))
        logs = "".join(host.log()[self._log_starts[name] :] for name, host in rig.hosts.items())
        self.witnesses.assert_consistent(lambda name: logs.count(f'vm={name} msg="{_LENT_AGAIN}"'))
        for host in {vms[name]["host"] for name in survivors}:
            self.guests.assert_like_twins([n for n in survivors if vms[n]["host"] == host])
        if lost := set(self.witnesses) - set(vms):
            rig.cli("vm", "delete", "--force", *lost)
        for host in rig.cli("host", "list"):
            assert host["frames_peak"] * PAGE <= host["memory_cap_bytes"]
        rig.assert_no_leaks()

    def _list_vms(self, *flags):
        vms = self.rig.cli("vm", "list", *flags, expect=None)
        return {vm["name"]: vm for vm in vms} if isinstance(vms, list) else {}

    def _find_arrivals(self):
        """A silent source sends no client on, and holds up a listing of every host for seconds."""
        silent = any(strike.fault.mutes == SOURCE for strike in self.strikes)
        if silent and "confirmed" in self.points[DESTINATION].left_behind():
            self.witnesses.learn(self._list_vms("--host", self.hosts[DESTINATION].name).values())

    def _assert_reports_true(self, vms):
        endings = []
        if (code := self.wait_for_exit()) is not None:
            endings.append((code, self.report()))
        if status := self.wait_for_end():
            watch = self.rig.cli.run("migration", "watch", status["id"], "-o", "json", expect=None)
            endings.append((watch.returncode, json.loads(watch.stdout)))
            assert endings[-1][1]["state"] == status["state"]
        faults = [strike.fault for strike in self.strikes]
        source_muted = any(fault.mutes == SOURCE for fault in faults)
        for code, report in endings:
            assert_exit_true(code, report, self.hosts[SOURCE].name, self.movers, vms, source_muted)
        statuses = list(filter(None, [*self._operator.statuses, status]))
        for each in statuses:
            assert_status_true(each, vms)
        assert_one_ending([*statuses, *(report for _, report in endings)])
        for listing in self.listings:
            assert_listing_true(listing, vms, self.witnesses)
        # A copy that is kept stopped answers no client, but it is not gone. A process is no sign of
        # one, since those that only answer MOVED linger.
        for name, host in self.rig.hosts.items():
            living = [vm for vm in vms.values() if vm["host"] == name and vm["state"] != "lost"]
            assert host.copies() == len(living), f"P9: {name} has a copy that is not listed"

    def _new_processes_of_victim(self, role):
        """An agent may be held meanwhile, so this looks only at its new children."""
        pids = set()
        for pid in self.hosts[role].children() - self._children_before:
            with contextlib.suppress(OSError):  # It may end at any moment.
                words = Path(f"/proc/{pid}/cmdline").read_bytes()
                if f"--vm\0{self.victim}\0".encode() in words:
                    pids.add(pid)
        return pids
