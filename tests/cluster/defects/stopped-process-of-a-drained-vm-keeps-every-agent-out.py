"""Promise: an agent can be killed, stopped or upgraded, and the next one starts. Once a commit is
confirmed, nothing depends on the source.

Steps: host a keeps its frames in a --store-file. The process of its paused VM is stopped (SIGSTOP),
and the host is drained, with exit code 0. Its agent is then restarted, at once and again after the
minute of redirections. The control does not stop the process.
Expected: an agent starts.
Instead: nobody ends the left-over process, which holds the file, and every agent exits with "cannot
lock", naming no process.
"""

import os
import signal
from time import monotonic as now, sleep

from lab import CONTROL, Lab, judge
from lab_agents import TWO, last_log, make_vms, serves


def case():
    with Lab(TWO, start=False) as lab:
        lab.flags["a"] = ["--store-file", lab.dir / "frames"]
        lab.start_all()
        pid = make_vms(lab, "v1")["v1"]["pid"]
        lab.cli("vm", "pause", "v1")
        if not CONTROL:
            os.kill(pid, signal.SIGSTOP)
        lab.cli("drain", "a", "--to", "b")
        drained = now()
        sleep(3)
        lab.agents["a"].terminate()
        lab.agents["a"].wait()
        lab.start("a")
        if not serves(lab, "a", 40):
            sleep(max(0, drained + 70 - now()))
            if lab.agents["a"].poll() is not None:
                lab.start("a")
        up = serves(lab, "a", 40)
        seen = (
            f"{now() - drained:.0f} s after the drain, a new agent"
            f" {'serves' if up else 'does not start: ' + last_log(lab, 'a')}"
        )
        (lab.dir / "frames").unlink()
        return up, seen


judge(case)
