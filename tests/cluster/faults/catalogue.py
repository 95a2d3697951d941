"""Every fault, and every moment of a drain at which it strikes."""

import dataclasses
import enum
import signal
from typing import Callable

import harness

from .network import HUB
from .rig import MEMBERS

SOURCE, DESTINATION, ETCD, CLIENTS = "source", "destination", "etcd", "clients"
PHASES = ("admitting", "copying", "lent", "auditing", "committing", "releasing")
MODES = harness.MODES | {"each": ("--commit", "each")}
NO_RESUMING = ("--resume-within", "0")  # A migration ends with its first link.


@dataclasses.dataclass(frozen=True)
class Moment:
    name: str
    role: str  # Whose agent holds still at the fault point.
    point: str
    delay_s: tuple = None  # If given, the drain goes on for a random time in this range first.
    or_else: str = None  # A later point, at which it is held if it never comes to that one.


MOMENTS = {
    moment.name: moment
    for moment in (
        *(Moment(phase, SOURCE, phase) for phase in PHASES),
        # `committing`, step by step: with leave, with `commit` in etcd, with the arrivals there.
        *(Moment(point, DESTINATION, point) for point in ("proposing", "won", "confirmed")),
        Moment("midway", SOURCE, "copying", delay_s=(0.1, 0.7)),
        # After `won`: the list of arrivals has been worked out, and is yet to be written.
        Moment("confirming", DESTINATION, "confirming"),
    )
}
# In any mode, late leases or a way back that seems slow may keep the guests at home until all of
# their memory has crossed. They are then first lent for the audit.
FIRST_LOAN = Moment("lent", SOURCE, "lent", or_else="auditing")


@dataclasses.dataclass(frozen=True)
class Fault:
    """What to do to a Drain, and the facts from which the promised outcome follows."""

    name: str
    inject: Callable
    severs: bool = False  # The two agents no longer hear each other.
    ends: str = None  # This role's agent is dead, and its connections are reset.
    mutes: str = None  # This role's agent does nothing,
    stops: str = None  # nor do its guests,
    destroys: str = None  # which are gone for good.
    isolates: str = None  # This role's agent reaches neither its peer nor etcd.
    deprives: tuple = ()  # These roles' agents do not hear from etcd, at least for a while.
    victim: str = None  # The role whose copy of one guest is struck.
    lethal: bool = False  # To that copy.

    def kills(self, role, is_victim):
        """Whether it ends the process of a guest on that role's host."""
        return self.destroys == role or (self.lethal and self.victim == role and is_victim)


class When(enum.Enum):
    """When a further fault strikes. The value is the range of its random delay, in seconds."""

    AT_ONCE = (0, 0)  # With the one before.
    SOON = (0, 3.5)  # While the hosts find out about those before, and act on them.
    HEALING = (0, 1)  # Those before have been endured, and what they broke is coming back.


def _cut(*directions):
    def inject(drain):
        ips = {role: [drain.rig.network.ip[host.name]] for role, host in drain.hosts.items()}
        ips |= {ETCD: [drain.rig.network.ip[name] for name in MEMBERS], CLIENTS: [HUB]}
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
    deprived = {"deprives": (role,)}
    yield Fault(f"kill-{role}", on_host("kill"), **mute, ends=role, stops=role, destroys=role)
    yield Fault(f"power-off-{role}", power_off, **mute, stops=role, destroys=role)
    yield Fault(f"freeze-{role}", on_host("freeze"), **mute, stops=role)
    yield Fault(f"kill-{role}-agent", on_host("kill_agent"), **mute, ends=role)
    yield Fault(f"freeze-{role}-agent", on_host("freeze_agent"), **mute)
    yield Fault(f"kill-{role}-guest", on_guest(signal.SIGKILL), victim=role, lethal=True)
    yield Fault(f"freeze-{role}-guest", on_guest(signal.SIGSTOP), victim=role)
    yield Fault(f"cut-{role}-to-{peer}", _cut((role, peer)), severs=True)
    yield Fault(f"cut-{role}-and-etcd", _apart(role, ETCD), **deprived)
    # Its writes apply, unanswered.
    yield Fault(f"cut-etcd-to-{role}", _cut((ETCD, role)), **deprived)
    yield Fault(f"isolate-{role}", _apart(role, peer, ETCD), severs=True, isolates=role, **deprived)


def _of_etcd(name, action, members):
    def inject(drain):
        for member in members(drain):
            getattr(member, action)()

    return Fault(f"{action}-{name}", inject, deprives=(SOURCE, DESTINATION))


FAULTS = {
    fault.name: fault
    for fault in (
        *_faults_of(SOURCE, DESTINATION),
        *_faults_of(DESTINATION, SOURCE),
        Fault("cut-hosts", _apart(SOURCE, DESTINATION), severs=True),
        Fault("kill-command", lambda drain: drain.command.kill_leader()),
        Fault("freeze-command", lambda drain: drain.command.freeze()),
        _of_etcd("etcd-leader", "kill", lambda drain: [drain.etcd_leader]),
        _of_etcd("etcd-leader", "freeze", lambda drain: [drain.etcd_leader]),
    )
}
# These strike only together with others.
OUTAGES = {
    action: _of_etcd("etcd", action, lambda drain: drain.rig.etcd.members)
    for action in ("kill", "freeze")
}


def pairs():
    """Every (moment, fault) that is possible."""
    for moment in MOMENTS.values():
        for fault in FAULTS.values():
            if (moment.name, fault.victim) != ("admitting", DESTINATION):  # No copy is there yet.
                yield moment, fault


def draw_sequels(random):
    """One or two further faults, as (when, fault). A guest is struck only by a first fault."""
    faults = [fault for fault in (*FAULTS.values(), *OUTAGES.values()) if not fault.victim]
    count = random.choice((1, 2))
    return tuple((random.choice(list(When)), fault) for fault in random.sample(faults, count))
