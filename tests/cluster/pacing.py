"""A pytest plugin that keeps the tests from starving each other of processors.

The hosts under test keep leases of 0.4 s, and a virtual machine may lose half of its processors'
time to its neighbours. So the number of workers is only the most tests that run at once.
"""

import fcntl
import itertools
import os
import time
from pathlib import Path

import pytest

LEAST_IDLE_SHARE = 0.25
LOOK_S = 0.2
HUNGRY_AT_ONCE = 4

WAITED_S = pytest.StashKey[float]()


def pytest_addoption(parser):
    parser.addoption(
        "--wait-for-room",
        type=float,
        default=0,
        metavar="SECONDS",
        help="start no test on busy processors, until a worker has waited so long in all",
    )


@pytest.hookimpl(tryfirst=True)  # Before xdist reads the groups.
def pytest_collection_modifyitems(items):
    """The fault suite has the longest tests, so it goes first. Hungry tests go last, in a few
    queues, so that they have the machine to themselves."""
    queues = itertools.cycle(range(HUNGRY_AT_ONCE))
    hungry = [item for item in items if item.get_closest_marker("hungry")]
    for item in hungry:
        if not item.get_closest_marker("xdist_group"):
            item.add_marker(pytest.mark.xdist_group(f"hungry-{next(queues)}"))
    items.sort(key=lambda item: (item in hungry, item.path.parent.name != "faults"))


def idle_and_all_ticks(stat, processors):
    """From the text of /proc/stat. Time that the hypervisor took is not idle."""
    names = {f"cpu{number}" for number in processors}
    rows = [row for row in map(str.split, stat.splitlines()) if row[0] in names]
    ticks = [sum(int(row[column]) for row in rows) for column in range(1, 9)]
    return ticks[3] + ticks[4], sum(ticks)


def has_room():
    def read():
        return idle_and_all_ticks(Path("/proc/stat").read_text(), os.sched_getaffinity(0))

    idle_before, all_before = read()
    time.sleep(LOOK_S)
    idle_after, all_after = read()
    return idle_after - idle_before >= LEAST_IDLE_SHARE * (all_after - all_before)


@pytest.hookimpl(hookwrapper=True, tryfirst=True)  # Before the test's own time begins to run.
def pytest_runtest_protocol(item):
    """Workers look in turn, so that each sees the test which the one before has started."""
    config = item.config
    began = time.monotonic()
    waited_s = config.stash.get(WAITED_S, 0)
    deadline = began + config.getoption("wait_for_room") - waited_s
    if began < deadline:
        with open(__file__) as turn:
            fcntl.flock(turn, fcntl.LOCK_EX)
            while time.monotonic() < deadline and not has_room():
                pass
        config.stash[WAITED_S] = waited_s + time.monotonic() - began
    yield
