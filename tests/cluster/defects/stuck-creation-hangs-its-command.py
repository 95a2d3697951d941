"""Promise: every command ends, and one that follows no drain does so within 45 s.

Steps: the process of a VM that is being created is stopped (SIGSTOP) as it starts.
Expected: `vm create` fails in time.
Instead: it still waits after 50 s.
Control: the process is not stopped.
"""

import os
import signal
from pathlib import Path

from lab import CONTROL, Lab, judge, wait
from lab_agents import IDLE, make_vms


def case():
    with Lab({"a": "1GiB"}) as lab:
        make_vms(lab, "v0", size="256MiB", flags=(*IDLE, "--private-fraction", 0))
        old = set(lab.pids("a"))

        def children():
            return {
                int(p)
                for task in Path(f"/proc/{lab.agents['a'].pid}/task").iterdir()
                for p in read(task / "children").split()
            }

        creation = lab.bg(
            "vm", "create", "v1", "--host", "a", "--template", "t", "--private-fraction", 0.9, *IDLE
        )
        pid = wait(
            lambda: [p for p in children() - old if "--vm" in read(f"/proc/{p}/cmdline")], 10, 0.001
        )[0]
        if not CONTROL:
            os.kill(pid, signal.SIGSTOP)
        ended = wait(lambda: creation.poll() is not None, 50)
        assert CONTROL or creation.poll() != 0, "the process was stopped too late"
        return ended, f"`vm create` {'has ended' if ended else 'still waits after 50 s'}"


def read(path):
    try:
        return Path(path).read_text()
    except OSError:
        return ""


judge(case)
