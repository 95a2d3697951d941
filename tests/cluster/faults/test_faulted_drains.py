"""Every fault at every moment.

The short run takes a fixed sample. CARAVAN_SOAK=N runs N cases of the full product of moments,
faults and modes instead, in an order that follows from CARAVAN_SOAK_SEED: see `./dev soak`.
"""

import itertools
import os
import random

import pytest

from .catalogue import FAULTS, MODES, MOMENTS, pairs
from .drain import Drain
from .trial import Trial

SOAK = int(os.environ.get("CARAVAN_SOAK", 0))
SEED = os.environ.get("CARAVAN_SOAK_SEED", "1")


def short_run():
    """A third of the faults at each moment, and so each fault at a third of the moments."""
    chosen = [
        (moment, fault)
        for moment, fault in pairs()
        if (list(MOMENTS).index(moment.name) + list(FAULTS).index(fault.name)) % 3 == 0
    ]
    modes = random.Random(SEED).choices(list(MODES), k=len(chosen))
    return [(moment, fault, mode, 0) for (moment, fault), mode in zip(chosen, modes)]


def soak():
    cases = [(moment, fault, mode) for moment, fault in pairs() for mode in MODES]
    random.Random(SEED).shuffle(cases)
    laps = ((*case, lap) for lap in itertools.count() for case in cases)
    return list(itertools.islice(laps, SOAK))


@pytest.mark.parametrize(
    "moment, fault, mode, lap",
    soak() if SOAK else short_run(),
    ids=lambda value: getattr(value, "name", None),
)
def test_faulted_drain(rig, moment, fault, mode, lap, record_property):
    with Drain(rig, MODES[mode], f"{SEED} {moment.name} {fault.name} {mode} {lap}") as drain:
        if not drain.run_to(moment):
            drain.finish()
            pytest.skip(f"this drain was never {moment.name}")
        trial = Trial(drain, moment, fault, commits_each="each" in MODES[mode])
        trial.run()
        record_property(
            "trial", trial.figures | {"exact": not moment.delay_s, "mode": mode, "seed": SEED}
        )
