"""Real guests on loan, under the faults of faults/catalogue.py.

One client of each guest keeps a single connection from first to last, and its Scribe is the judge
of what was lost. The short run takes a few cases, and `./dev soak N` a tenth of N.
"""

import contextlib
import itertools
import os
import random
import time

import pytest
from faults.catalogue import DESTINATION, FAULTS, MODES, MOMENTS, SOURCE
from faults.rig import MEMBERS, FaultPoints
from faults.test_faulted_drains import SEED, SOAK
from harness import PAGE, wait_until

from .rig import QemuCluster, Scribes, thorough
from .test_real_faults import PAIR, assert_fit_to_move

ON_LOAN = "on-loan"  # Clients have had answers from the destination, and no commit is near.
_HEIRLOOM = [f"heirloom:{number}" for number in range(500)]


class Drain:
    """The pair leaves `a` for `b`. It has what a Fault needs."""

    def __init__(self, rig, scribes):
        self.rig, self.scribes = rig, scribes
        self.hosts = {SOURCE: rig.hosts["a"], DESTINATION: rig.hosts["b"]}
        self.points = {role: FaultPoints(host) for role, host in self.hosts.items()}
        self.id = None

    def begin(self, *words):
        self.id = self.rig.begin("migrate", "--to", "b", *PAIR, *words)

    def begin_long_loans(self, mode):
        """A simulated VM goes along, and its copy takes over a minute unless it is hurried."""
        self.rig.cli("template", "copy", "linux", "--to", "b")
        self.rig.cli("template", "create", "sand", "--host", "a", "--size", "384MiB")
        idle = ("--private-fraction", 1, "--writes-per-s", 0, "--reads-per-s", 0)
        self.rig.cli("vm", "create", "ballast", "--host", "a", "--template", "sand", *idle)
        self.begin("ballast", *MODES[mode], "--bandwidth", "50mbit")
        self.wait_for_answers_on_loan()

    def hurry(self):
        self.rig.cli("migration", "set", self.id, "--bandwidth", "10gbit", expect=None)

    def wait_for_answers_on_loan(self):
        def lent():
            status = self.rig.migration(self.id)
            assert status["state"] not in ("aborted", "refused", "committed"), status
            return status["vms_lent"] == len(PAIR) + 1 and status

        def answered():
            before = wait_until(lent, "the loans")["checkpoints"]
            for _ in range(5):
                self.scribes.wait_for_answers()
            return (after := lent()) and after["checkpoints"] >= before + 5 * len(PAIR)

        wait_until(answered, "answers that have waited for checkpoints")

    @property
    def etcd_leader(self):
        return self.rig.etcd.leader()

    def signal_victim(self, role, number):
        os.kill(self.rig.processes_of("child", self.hosts[role].name)["qemu"], number)

    def heal(self):
        self.rig.network.heal()
        self.rig.etcd.heal()
        for host in self.hosts.values():
            host.thaw()
            if not host.running():
                assert host.ended_on_purpose, f"the agent of {host.name} ended by itself"
                host.start()


@pytest.fixture
def drain(qemu_image, tmp_path):
    """It has yet to begin. Afterwards nothing may be lost, damaged or leaked."""
    with QemuCluster.running(tmp_path / "cluster", ("a", "b", *MEMBERS)) as rig:
        rig.add_hosts("a", "b")
        rig.add_template(qemu_image)
        rig.create("parent")
        rig.ask("parent", "DEBUG", "POPULATE", len(_HEIRLOOM), "heirloom", PAGE)
        rig.clone("parent", "child")
        yield Drain(rig, Scribes(rig, PAIR))


@contextlib.contextmanager
def judged(drain):
    rig = drain.rig
    heirloom = rig.ask("parent", "MGET", *_HEIRLOOM)
    with drain.scribes:
        yield
        rig.outcome(drain.id)
        wait_until(
            lambda: all(host["state"] == "ready" for host in rig.cli("host", "list")), "the hosts"
        )
        assert_fit_to_move(rig, PAIR)
    assert [rig.ask(name, "MGET", *_HEIRLOOM) for name in PAIR] == [heirloom, heirloom]
    rig.assert_no_leaks()


def survivable(moment, fault):
    """Whether it can strike then, and leaves every guest a copy."""
    if SOURCE in (fault.destroys, fault.victim) or "command" in fault.name:
        return False
    if moment in ("admitting", "copying"):
        return not fault.victim
    taken_over = moment in ("confirming", "confirmed", "releasing")
    return moment != "midway" and not (taken_over and (fault.destroys or fault.lethal))


def soak():
    dice = random.Random(f"{SEED} real")
    pairs = itertools.product([ON_LOAN] * 4 + list(MOMENTS), FAULTS.values())
    pairs = [(moment, fault.name) for moment, fault in pairs if survivable(moment, fault)]
    for moment, fault in dice.choices(pairs, k=-(-SOAK // 10)):
        # On so slow a link, the other modes lend these guests only at the end.
        modes = ("postcopy",) + (() if moment == ON_LOAN else ("relay", "precopy", "auto"))
        yield moment, fault, dice.choice(modes)


SHORT_RUN = [
    (ON_LOAN, "kill-destination", "postcopy"),
    thorough(ON_LOAN, "kill-source-agent", "postcopy"),
    thorough("lent", "freeze-destination", "relay"),
    thorough("proposing", "power-off-destination", "precopy"),
    thorough("committing", "isolate-destination", "auto"),
]


@pytest.mark.parametrize("moment, name, mode", list(soak()) if SOAK else SHORT_RUN)
def test_faulted_drain_of_real_guests(drain, moment, name, mode, record_property):
    fault = FAULTS[name]
    with judged(drain):
        if moment == ON_LOAN:
            drain.begin_long_loans(mode)
            struck_at = time.monotonic()
            fault.inject(drain)
        else:
            struck_at = strike_at(drain, MOMENTS[moment], fault, mode)
        # Unless their owner is mute or in doubt, they answer while the fault still stands.
        taken_over = "confirming" in drain.points[DESTINATION].passed()
        in_doubt = moment != ON_LOAN and SOURCE in fault.deprives
        if fault.mutes != SOURCE and not in_doubt and not taken_over:
            drain.scribes.wait_for_answers()
            waits = [scribe.longest_wait(struck_at) for scribe in drain.scribes.values()]
            record_property("longest_wait_s", max(waits))
        drain.heal()
        drain.hurry()


def strike_at(drain, moment, fault, mode):
    """The command may be held up with the agent, so it runs by itself."""
    rig, points = drain.rig, drain.points[moment.role]
    points.arm(moment.point)
    words = ("migrate", *PAIR, "--to", "b", *MODES[mode], "--detach")
    with rig.cli.daemon(rig.directory / "migrate", *words):
        (status,) = wait_until(lambda: rig.cli("migration", "list"), "a migration")
        drain.id = status["id"]
        source = drain.points[SOURCE]
        wait_until(lambda: points.holding() or "committed" in source.passed(), moment.name)
        points.disarm(moment.point)
        if moment.point not in points.passed():
            pytest.skip(f"this drain was never {moment.name}")
        struck_at = time.monotonic()
        fault.inject(drain)
        if fault.mutes != moment.role:
            points.release()
    return struck_at


@pytest.mark.thorough
def test_guests_are_recalled_gently_and_by_a_cut_and_are_lent_again(drain):
    rig = drain.rig
    with judged(drain):
        drain.begin_long_loans("postcopy")
        rig.cli("migration", "pause", drain.id)
        rig.wait_for_migration(drain.id, lambda status: status["vms_lent"] == 0)
        drain.scribes.wait_for_answers()
        rig.cli("migration", "resume", drain.id)
        drain.wait_for_answers_on_loan()

        FAULTS["cut-hosts"].inject(drain)
        drain.scribes.wait_for_answers()
        drain.heal()
        drain.wait_for_answers_on_loan()
        drain.hurry()
        assert rig.outcome(drain.id)["state"] == "committed"


@pytest.mark.parametrize(
    "victim, owner",
    [
        ("qemu", "a"),
        thorough("qemu", "b"),
        ("keeper", "a"),
        thorough("keeper", "b"),
    ],
)
def test_a_lent_guest_outlives_its_process_on_the_source(drain, victim, owner):
    """It answers on loan through the source's tap, passes its audit, and can still come home."""
    rig = drain.rig
    with judged(drain):
        drain.begin_long_loans("postcopy")
        rig.kill_while_lent("child", victim)
        drain.wait_for_answers_on_loan()
        if owner == "a":
            rig.hosts["b"].kill()
            drain.scribes.wait_for_answers()
        drain.heal()
        drain.hurry()
        assert (rig.outcome(drain.id)["state"] == "committed") == (owner == "b")


@pytest.mark.thorough
def test_a_lent_guest_outlives_its_keeper_and_its_destination_at_once(drain):
    rig = drain.rig
    with judged(drain):
        drain.begin_long_loans("postcopy")
        rig.kill_while_lent("child", "keeper")
        rig.hosts["b"].kill()
        drain.scribes.wait_for_answers()
        drain.heal()
        assert rig.outcome(drain.id)["state"] == "aborted"
