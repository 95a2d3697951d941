"""Every fault, and every moment of a drain at which it strikes."""

import dataclasses
import signal
from typing import Callable

import harness

from .network import HUB

SOURCE, DESTINATION, ETCD, CLIENTS = "source", "destination", "etcd", "clients"
PHASES = ("admitting", "copying", "lent", "auditing", "committing", "releasing")
MODES = harness.MODES | {"each": ("--commit", "each")}


@dataclasses.dataclass(frozen=True)
class Moment:
    name: str
    role: str  # Whose agent holds still at the fault point.
    point: str
    delay_s: tuple = None  # If given, the drain goes on for a random time in this range first.


MOMENTS = {
    moment.name: moment
    for moment in (
        *(Moment(phase, SOURCE, phase) for phase in PHASES),
        # `committing`, step by step: with leave, with `commit` in etcd, with the arrivals there.
        *(Moment(point, DESTINATION, point) for point in ("proposing", "won", "confirmed")),
        Moment("midway", SOURCE, "copying", delay_s=(0.1, 0.7)),
    )
}


@dataclasses.dataclass(frozen=True)
class Fault:
    """What to do to a Drain, and the facts from which the promised outcome follows."""

    name: str
    inject: Callable
    severs: bool = False  # The two agents no longer hear each other.
    mutes: str = None  # This role's agent does nothing,
    stops: str = None  # nor do its guests,
    destroys: str = None  # which are gone for good.
    isolates: str = None  # This role's agent reaches neither its peer nor etcd.
    victim: str = None  # The role whose copy of one guest is struck.
    lethal: bool = False  # To that copy.


def _cut(*directions):
    def inject(drain):
        ips = {role: [drain.rig.network.ip[host.name]] for role, host in drain.hosts.items()}
        ips |= {ETCD: [member.ip for member in drain.rig.etcd.members], CLIENTS: [HUB]}
        drain.rig.network.cut([(a, b) for one, to in directions for a in ips[one] for b in ips[to]])

    return inject


def _apart(one, *others):
    return _cut(*((one, other) for other in others), *((other, one) for other in others))


def _faults_of(role, peer):
    def on_host(action):
        return lambda drain: getattr(drain.hosts[role], action)()

    def on_guest(number):
        return lambda drain: drain.signal_victim(role, number)

    def power_off(drain):
        _apart(role, peer, ETCD, CLIENTS)(drain)  # Nobody is sent a reset.
        drain.hosts[role].kill()

    mute = {"severs": True, "mutes": role}
    yield Fault(f"kill-{role}", on_host("kill"), **mute, stops=role, destroys=role)
    yield Fault(f"power-off-{role}", power_off, **mute, stops=role, destroys=role)
    yield Fault(f"freeze-{role}", on_host("freeze"), **mute, stops=role)
    yield Fault(f"kill-{role}-agent", on_host("kill_agent"), **mute)
    yield Fault(f"freeze-{role}-agent", on_host("freeze_agent"), **mute)
    yield Fault(f"kill-{role}-guest", on_guest(signal.SIGKILL), victim=role, lethal=True)
    yield Fault(f"freeze-{role}-guest", on_guest(signal.SIGSTOP), victim=role)
    yield Fault(f"cut-{role}-to-{peer}", _cut((role, peer)), severs=True)
    yield Fault(f"cut-{role}-and-etcd", _apart(role, ETCD))
    yield Fault(f"cut-etcd-to-{role}", _cut((ETCD, role)))  # Its writes apply, unanswered.
    yield Fault(f"isolate-{role}", _apart(role, peer, ETCD), severs=True, isolates=role)


FAULTS = {
    fault.name: fault
    for fault in (
        *_faults_of(SOURCE, DESTINATION),
        *_faults_of(DESTINATION, SOURCE),
        Fault("cut-hosts", _apart(SOURCE, DESTINATION), severs=True),
        Fault("kill-command", lambda drain: drain.command.kill()),
        Fault("freeze-command", lambda drain: drain.command.freeze()),
        Fault("kill-etcd-leader", lambda drain: drain.etcd_leader.kill()),
        Fault("freeze-etcd-leader", lambda drain: drain.etcd_leader.freeze()),
    )
}


def pairs():
    """Every (moment, fault) that is possible."""
    for moment in MOMENTS.values():
        for fault in FAULTS.values():
            if (moment.name, fault.victim) != ("admitting", DESTINATION):  # No copy is there yet.
                yield moment, fault
