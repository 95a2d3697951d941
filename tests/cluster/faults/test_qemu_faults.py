"""Real guests under the faults of catalogue.py.

One client of each guest keeps a single connection from first to last, and its Scribe is the judge
of what was lost. The short run takes a few cases. CARAVAN_SOAK=N runs N: see `./dev soak`.
"""

import contextlib
import dataclasses
import itertools
import os
import random
import time
from pathlib import Path

import pytest
import redis
from harness import MIB, MODES, PAGE, REFUSED, wait_until
from harness.clients import BROKEN
from harness.network import why_unavailable
from harness.qemu import FAMILY, HEIRLOOM, QemuCluster, Scribes

from .catalogue import DESTINATION, FAULTS, MOMENTS, NO_RESUMING, SOURCE, Fault, Moment
from .reports import FINAL
from .rig import MEMBERS, EtcdTrio, FaultPoints
from .test_faulted_drains import SEED, SOAK
from .trial import FREE_S, RESUME_S

_FAULT_S = RESUME_S + 0.5  # Long enough that healing cannot be what meets a deadline.


class QemuRig(QemuCluster):
    def make_etcd(self, directory):
        return EtcdTrio(self.network, directory)

    def add_host(self, name, memory="2GiB"):
        points = ("env", f"CARAVAN_FAULT_POINTS={FaultPoints.FOLDER}")
        return super().add_host(name, memory, prefix=points)

    def heal(self):
        self.network.heal()
        for host in self.hosts.values():
            host.thaw()
            if not host.running():
                assert host.ended_on_purpose, f"the agent of {host.name} ended by itself"
                host.start()


class QemuDrain:
    """The family leaves `a` for `b`. It has what a Fault needs of a Drain."""

    def __init__(self, rig, scribes):
        self.victim = None  # The VM whose QEMU was struck.
        self.rig = rig
        self.scribes = scribes
        self.hosts = {SOURCE: rig.hosts["a"], DESTINATION: rig.hosts["b"]}
        self.command = None
        self._bandwidth = "150mbit"  # The copy then takes about two seconds.
        self._frames_of_b = 0  # Without the guests.
        self.points = {role: FaultPoints(host) for role, host in self.hosts.items()}

    def lengthen_loans(self, bandwidth="20mbit"):
        """A loan begins once the shared frames have crossed, and lasts while private pages do."""
        self.rig.cli("template", "copy", "linux", "--to", "b")
        self._frames_of_b = self.hosts[DESTINATION].show()["frames_used"]
        for key in range(8):
            self.rig.ask("cousin", "SET", key, random.randbytes(MIB))
        self._bandwidth = bandwidth

    def begin(self, *flags):
        words = ("drain", "a", "--to", "b", "--bandwidth", self._bandwidth, *flags)
        self.command = self.rig.cli.daemon(self.rig.directory / "drain", *words)
        self.command.start()

    def status(self):
        return wait_until(lambda: self.rig.cli("migration", "list"), "a migration")[0]

    def wait_for(self, condition, what):
        def met():
            status = self.status()
            assert condition(status) or status["state"] not in FINAL, status
            return condition(status) and status

        return wait_until(met, what)

    def signal_victim(self, role, number):
        """Strikes one QEMU, if that host has any yet."""
        for pid in sorted(self.hosts[role].followers()):
            with contextlib.suppress(OSError):
                stat = Path(f"/proc/{pid}/stat").read_text()
                if "(qemu" in stat:
                    keeper = stat.rpartition(")")[2].split()[1]
                    words = Path(f"/proc/{keeper}/cmdline").read_text().split("\0")
                    self.victim = words[words.index("--vm") + 1]
                    return os.kill(pid, number)

    def assert_served_throughout(self, since, limit_s=RESUME_S, but=None):
        """Returns the longest silence. One guest may be excused."""
        self.scribes.wait_for_answers()
        silences = {vm: self.scribes[vm].longest_silence(since) for vm in FAMILY if vm != but}
        assert max(silences.values()) <= limit_s, f"P4: {silences}"
        return max(silences.values())

    def assert_back_soon(self):
        """It asks on new connections, since TCP on an old one may wait as long again to resend."""
        deadline = time.monotonic() + RESUME_S
        for name in FAMILY:
            client = redis.Redis(self.rig.ip[name], socket_timeout=0.5)

            def answers():
                with contextlib.suppress(*BROKEN):
                    return client.ping()

            wait_until(answers, f"{name} to answer", deadline - time.monotonic())

    def owner(self):
        """Waits until the whole family runs on one host, and the other has let go of it."""
        rig = self.rig
        wait_until(lambda: not self.command.running(), "the command to end")
        unsettled = ("migrating", "unknown")
        wait_until(
            lambda: all(state not in unsettled for _, state in rig.placement()), "the guests"
        )
        ((owner, state),) = rig.placement()
        assert state == "running"
        assert self.command.exit_code() != 0 or owner == "b", "P9"
        if owner == "a":
            rig.hosts["b"].wait_for_frames(self._frames_of_b, FREE_S)
        other = rig.hosts["b" if owner == "a" else "a"]
        wait_until(lambda: other.copies() == 0, f"{other.name} to drop its copies")
        return owner

    def move_again(self, *flags):
        """What a fault has left must be fit to move, and to pass the audit."""
        rig, owner = self.rig, self.owner()
        rig.cli("host", "check", owner)
        rig.cli("host", "uncordon", "a")
        rig.cli("migrate", *FAMILY, "--to", "c", *flags)


@contextlib.contextmanager
def draining(directory, image, memory_of_b="2GiB"):
    """Gives a QemuDrain that has yet to begin. Afterwards nothing may be lost, split or leaked."""
    if reason := why_unavailable():
        pytest.skip(reason)
    with QemuRig.running(directory / "rig", ("a", "b", "c", *MEMBERS)) as rig:
        rig.add_hosts("a", "c")
        rig.add_host("b", memory_of_b)
        rig.add_template(image)
        rig.raise_family()
        keys = [f"heirloom:{number}" for number in range(HEIRLOOM // PAGE)]
        heirloom = rig.ask("parent", "MGET", *keys)
        with Scribes(rig, FAMILY) as scribes:
            drain = QemuDrain(rig, scribes)
            try:
                yield drain
            finally:
                if drain.command:
                    drain.command.close()
        assert rig.inherited_bytes() > HEIRLOOM, "P7"
        assert rig.ask("parent", "MGET", *keys) == rig.ask("child", "MGET", *keys) == heirloom
        for host in rig.cli("host", "list"):
            assert host["frames_peak"] * PAGE <= host["memory_cap_bytes"], "P6"
        rig.assert_no_leaks()
        for host in rig.hosts.values():
            wait_until(lambda: not host.followers(), f"the processes of {host.name} to end")


# Faults at moments.

_MOMENTS = MOMENTS | {"on-loan": Moment("on-loan", SOURCE, "lent", delay_s=(0.2, 1.5))}
_TAKEN_OVER = ("confirming", "confirmed", "releasing")  # The destination may have the only copies.


@dataclasses.dataclass(frozen=True)
class Case:
    moment: Moment
    fault: Fault
    mode: str
    resumes: bool = True
    cpus: int = 1

    @classmethod
    def of(cls, moment, fault, mode, **options):
        return cls(_MOMENTS[moment], FAULTS[fault], mode, **options)

    def __str__(self):
        words = [self.moment.name, self.fault.name, self.mode, f"{self.cpus}-cpus"]
        return "-".join(words + ["resuming"] * self.resumes)


def survivable(moment, fault):
    """Whether it is a fault of one of the two hosts, and leaves every guest a copy."""
    if fault.deprives and not fault.isolates or "command" in fault.name:
        return False
    if SOURCE in (fault.destroys, fault.victim):
        return False
    return moment.name not in _TAKEN_OVER or not (fault.destroys or fault.lethal)


def soak():
    dice = random.Random(f"{SEED} qemu")
    pairs = itertools.product(_MOMENTS.values(), FAULTS.values())
    pairs = [pair for pair in pairs if survivable(*pair)]
    dice.shuffle(pairs)
    for moment, fault in itertools.islice(itertools.cycle(pairs), SOAK):
        # The other modes lend a real guest only for the last moments, if at all.
        mode = "postcopy" if moment.point == "lent" else dice.choice(list(MODES))
        yield Case(moment, fault, mode, dice.random() < 2 / 3, dice.choice((1, 1, 2)))


SHORT_RUN = [
    Case.of("on-loan", "kill-destination", "postcopy"),
    Case.of("on-loan", "freeze-destination", "postcopy"),
    Case.of("on-loan", "kill-source-agent", "postcopy"),
    Case.of("auditing", "cut-hosts", "precopy", resumes=False),
    Case.of("won", "power-off-destination", "auto"),
]


def may_wait(drain, fault, owner):
    """Whether guests may be silent until the fault is over: their owner is mute, or in doubt."""
    role, leave = (SOURCE, "committing") if owner == "a" else (DESTINATION, "proposing")
    return fault.mutes == role or fault.isolates == role and leave in drain.points[role].passed()


@pytest.mark.parametrize("case", list(soak()) if SOAK else SHORT_RUN, ids=str)
def test_faulted_drain_of_real_guests(tmp_path, qemu_image, case, record_property):
    moment, fault = case.moment, case.fault
    with draining(tmp_path, qemu_image(case.cpus)) as drain:
        rig, points = drain.rig, drain.points[moment.role]
        if moment.point == "lent":
            drain.lengthen_loans()
        points.arm(moment.point)
        drain.begin(*MODES[case.mode], *(() if case.resumes else NO_RESUMING))
        wait_until(lambda: points.holding() or not drain.command.running(), moment.name)
        points.disarm(moment.point)
        if moment.point not in points.passed():
            pytest.skip(f"this drain was never {moment.name}")
        if moment.delay_s:
            points.release()
            time.sleep(random.Random(f"{SEED} {case}").uniform(*moment.delay_s))

        struck_at = time.monotonic()
        fault.inject(drain)
        taken_over = "confirming" in drain.points[DESTINATION].passed()
        if moment.delay_s and taken_over and (fault.destroys or fault.lethal):
            pytest.skip("the drain was over before the fault")
        if fault.mutes != moment.role:
            points.release()
        time.sleep(_FAULT_S)
        # A drain that resumes goes on afterwards, and what it does then excuses nothing before.
        excused = may_wait(drain, fault, rig.vms()["parent"]["host"])
        rig.heal()
        outage_s = time.monotonic() - struck_at

        drain.assert_back_soon()
        frozen = None if fault.lethal else drain.victim
        if excused:
            # TCP doubles its wait with each try, so it resends within as long again.
            drain.assert_served_throughout(struck_at, 2 * outage_s + RESUME_S, but=frozen)
            struck_at = time.monotonic()
        drain.owner()
        record_property("silence_s", drain.assert_served_throughout(struck_at, but=frozen))
        drain.move_again(*MODES[case.mode])


# Other ways for a drain to be held up, or to end.


def test_guests_that_lack_pages_are_recalled_and_lent_again(tmp_path, qemu_image):
    with draining(tmp_path, qemu_image()) as drain:
        rig, began = drain.rig, time.monotonic()
        drain.lengthen_loans("8mbit")
        drain.begin("--mode", "postcopy")
        for _ in range(3):
            drain.wait_for(lambda status: status["vms_lent"] > 0, "a loan")
            drain.scribes.wait_for_answers()
            FAULTS["cut-hosts"].inject(drain)
            drain.wait_for(lambda status: status["vms_lent"] == 0, "the recall")
            drain.scribes.wait_for_answers()
            rig.heal()
        rig.cli("migration", "set", drain.status()["id"], "--bandwidth", "1gbit")
        assert drain.owner() == "b"
        drain.assert_served_throughout(began)


@pytest.mark.parametrize("mode", ["precopy", "postcopy"])
def test_a_drain_that_is_cancelled_leaves_the_guests_at_home(tmp_path, qemu_image, mode):
    with draining(tmp_path, qemu_image()) as drain:
        began = time.monotonic()
        drain.lengthen_loans("8mbit")
        drain.begin("--mode", mode)
        figure, least = ("vms_lent", 1) if mode == "postcopy" else ("wire_bytes", MIB)
        status = drain.wait_for(lambda status: status[figure] >= least, "it to get going")
        drain.scribes.wait_for_answers()
        drain.rig.cli("migration", "cancel", status["id"])
        assert drain.owner() == "a"
        drain.assert_served_throughout(began)
        drain.move_again()


@pytest.mark.skipif(not SOAK, reason="on a busy machine the copy may end before it is slowed")
def test_faulted_drain_of_real_guests_that_outgrow_the_destination(tmp_path, qemu_image):
    with draining(tmp_path, qemu_image(), memory_of_b="376MiB") as drain:
        rig, began = drain.rig, time.monotonic()
        drain.lengthen_loans("50mbit")

        def growth():
            return rig.cli("drain", "a", "--to", "b", "--dry-run")["growth_bytes_per_s"]

        wait_until(lambda: growth() < MIB, "the guests to grow slowly enough to be admitted")
        drain.begin("--mode", "precopy")
        status = drain.wait_for(lambda status: status["state"] == "copying", "the copy")
        rig.cli("migration", "set", status["id"], "--bandwidth", "1mbit")
        # 16 MiB each. Redis does one thing at a time, so a single command would silence it.
        for step, name in itertools.product(range(64), FAMILY):
            rig.ask(name, "DEBUG", "POPULATE", 64, f"growth-{step}", PAGE)
        rig.cli("migration", "set", status["id"], "--bandwidth", "1gbit", expect=None)
        assert drain.owner() == "a"
        drain.assert_served_throughout(began)
        rig.cli("migrate", *FAMILY, "--to", "b", expect=REFUSED)
        drain.move_again()
