"""Promise 23: a VM is `unknown` only while a copy of it may be left, and `vm list` is true at rest.
At the commit of x and y, b reboots, and a's agent dies together with its process of x. Both agents
come back, and a keeps y in quarantine.

Expected: x is `lost`, since both hosts answer and neither has it.
Instead: x is `unknown`, "a may" have it, for as long as y stays in quarantine.
With --control y's copy is discarded.
"""

import os
import signal

from lab import CONTROL, Lab, judge, wait
from lab_quarantines import (
    crash,
    fate,
    hosts,
    make_vms,
    move_until,
    processes,
    quarantined,
    start_agent,
)


def case():
    with Lab(hosts("ab")) as lab:
        make_vms(lab, "a", "x", "y")
        move_until(lab, "confirmed", "b", "x", "y")
        lab.kill_agent("a")
        os.kill(processes(lab, "a")["x"], signal.SIGKILL)
        crash(lab, "b")
        start_agent(lab, "b")
        start_agent(lab, "a")
        assert wait(lambda: quarantined(lab, "a") == ["y"], 30) and "x" not in processes(
            lab, "a"
        ) | processes(lab, "b")
        if CONTROL:
            lab.cli("vm", "discard", "y", "--host", "a")
        lost = wait(lambda: fate(lab, "x").startswith("lost"), 45, 1)
        return bool(lost), f"no host has x, and it is {fate(lab, 'x')} ({lab.vms()['x']['note']})"


judge(case)
