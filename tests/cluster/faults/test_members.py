"""The member that a host is using dies or freezes, whole or in part, at each step of a commit."""

import itertools
import os
import re
import signal

import pytest
from harness import output_of

from .catalogue import DESTINATION, MODES, MOMENTS, SOURCE, Fault
from .drain import Drain
from .trial import OneFault

STEPS = ("committing", "proposing", "won", "confirming", "confirmed", "releasing")


def kill_registry(member):
    member.kill_leader()
    member.kill()


def kill_etcd(member):
    (etcd,) = member.children()
    os.kill(etcd, signal.SIGKILL)
    os.waitid(os.P_PID, member.pid, os.WEXITED | os.WNOWAIT)


BLOWS = {
    "kill-registry": kill_registry,
    "freeze-registry": lambda member: member.freeze_registry(),
    "kill-its-etcd": kill_etcd,
    "freeze-its-etcd": lambda member: member.freeze_etcd(),
}


def member_in_use(drain, role):
    """The one that the host has last heard from."""
    rig = drain.rig
    prefix = rig.network.nodes[drain.hosts[role].name].prefix
    sockets = output_of(*prefix, "ss", "-tinHO", "state", "established", "dport", "=", ":2379")

    def silence_ms(line):
        found = re.search(r"lastrcv:(\d+)", line)
        return int(found[1]) if found else 0

    latest = min(sockets.splitlines(), key=silence_ms)
    address = re.search(r"([\d.]+)\]?:2379", latest)[1] + ":2379"
    return next(member for member in rig.etcd.members if member.address == address)


def cases():
    """Each step has a death and a freeze, and each part and each mode has its turns."""
    modes = itertools.cycle(MODES)
    for number, step in enumerate(STEPS):
        for blow in list(BLOWS)[:2] if number % 2 else list(BLOWS)[2:]:
            yield step, blow, next(modes)


@pytest.mark.parametrize("step, blow, mode", list(cases()))
def test_a_commit_outlives_the_member_in_use(rig, step, blow, mode):
    moment = MOMENTS[step]

    def inject(drain):
        BLOWS[blow](member_in_use(drain, moment.role))

    fault = Fault(blow, inject, deprives=(SOURCE, DESTINATION))
    with Drain(rig, MODES[mode], f"{step} {blow}") as drain:
        assert drain.run_to(moment)
        trial = OneFault(drain, moment, fault, False, True)
        trial.run()
    # A destination that this test has held for a lease before its list has failed by itself.
    lapsed = trial.figures["overheld"] and step in ("won", "confirming")
    assert trial.figures["outcome"] == "committed" or lapsed
