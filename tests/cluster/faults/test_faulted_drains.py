"""Every fault at every moment: alone, against a crowd of guests, and with further faults.

The short run takes a fixed sample. CARAVAN_SOAK=N runs N cases instead, in an order that follows
from CARAVAN_SOAK_SEED: see `./dev soak`.
"""

import dataclasses
import itertools
import os
import random

import pytest

from .catalogue import FAULTS, MODES, MOMENTS, NO_RESUMING, Fault, Moment, draw_sequels, pairs
from .drain import CROWD, FEW, Drain, Group
from .trial import OneFault, SeveralFaults

# The soak tries far more than the sample: 1,345 trials in journal/checks.md. What it finds beyond
# the sample was not measured. It is off because it takes too long for CI. Turn it on after changing
# the protocol or recovery.
SOAK = int(os.environ.get("CARAVAN_SOAK", 0))
SEED = os.environ.get("CARAVAN_SOAK_SEED", "1")
_REBOOTS = 1 / 4  # Of the operators, the share that switch the source off when its drain exits 0.


@dataclasses.dataclass(frozen=True)
class Case:
    moment: Moment
    fault: Fault
    mode: str
    lap: int = 0
    sequels: tuple = ()
    group: Group = FEW
    resumes: bool = False  # After a lost link, as a migration does by default.

    def __str__(self):
        faults = [self.fault.name, *(f"{when.name.lower()}-{f.name}" for when, f in self.sequels)]
        guests = f"{self.group.size}-guests"
        words = [self.moment.name, "+".join(faults), self.mode, guests, str(self.lap)]
        return "-".join(words + ["resuming"] * self.resumes)

    def severs(self):
        return self.fault.severs or any(fault.severs for _, fault in self.sequels)

    def resuming(self):
        return dataclasses.replace(self, resumes=True)


def third_of_the_pairs():
    """A third of the faults at each moment, and so each fault at a third of the moments."""
    chosen = [
        (moment, fault)
        for moment, fault in pairs()
        if (list(MOMENTS).index(moment.name) + list(FAULTS).index(fault.name)) % 3 == 0
    ]
    modes = random.Random(SEED).choices(list(MODES), k=len(chosen))
    return [Case(moment, fault, mode) for (moment, fault), mode in zip(chosen, modes)]


def every_case(order):
    """The product of moments, faults and modes, over and over."""
    cases = [(moment, fault, mode) for moment, fault in pairs() for mode in MODES]
    random.Random(order).shuffle(cases)
    return (Case(*case, lap) for lap in itertools.count() for case in cases)


def several_faults():
    dice = random.Random(f"{SEED} sequels")
    for case in every_case(f"{SEED} several"):
        yield dataclasses.replace(case, sequels=draw_sequels(dice))


def crowds():
    """Every other one has several faults."""
    dice = random.Random(f"{SEED} crowds' sequels")
    for number, case in enumerate(every_case(f"{SEED} crowds")):
        sequels = draw_sequels(dice) if number % 2 else ()
        yield dataclasses.replace(case, sequels=sequels, group=CROWD)


def short_run():
    """A case that breaks the link runs without resuming, and every third one with it as well."""
    samples = itertools.islice(several_faults(), 30), itertools.islice(crowds(), 12)
    cases = list(itertools.chain(third_of_the_pairs(), *samples))
    severing = [case for case in cases if case.severs()]
    others = [case for case in cases if not case.severs()]
    return severing + [case.resuming() for case in severing[::3] + others]


def soak():
    """Of every ten cases, five have one fault, four have several, and one has a crowd.
    Two in three of them resume."""
    turns = [every_case(SEED)] * 5 + [several_faults()] * 4 + [crowds()]
    cases = (next(cases) for cases in itertools.islice(itertools.cycle(turns), SOAK))
    return [case.resuming() if number % 3 else case for number, case in enumerate(cases)]


@pytest.mark.parametrize("case", soak() if SOAK else short_run(), ids=str)
def test_faulted_drain(rig, case, record_property):
    moment, fault = case.moment, case.fault
    seed = f"{SEED} {moment.name} {fault.name} {case.mode} {case.lap}"
    reboots = random.Random(f"{seed} reboots").random() < _REBOOTS
    flags = () if case.resumes else NO_RESUMING
    with Drain(rig, MODES[case.mode], seed, group=case.group, flags=flags) as drain:
        if not drain.run_to(moment):
            drain.finish()
            pytest.skip(f"this drain was never {moment.name}")
        if case.sequels:
            trial = SeveralFaults(drain, moment, fault, case.sequels, reboots)
        else:
            trial = OneFault(drain, moment, fault, reboots, case.resumes)
        trial.run()
    facts = {"exact": not moment.delay_s, "mode": case.mode, "seed": SEED}
    facts |= {"faults": 1 + len(case.sequels), "guests": case.group.size, "resumes": case.resumes}
    record_property("trial", trial.figures | facts)
