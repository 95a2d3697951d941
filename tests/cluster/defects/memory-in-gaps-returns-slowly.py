"""Promise 40: memory returns to the system at 1 GiB/s.

Host b is nearly full, with 31 VMs whose frames have gaps between them. A drain fills the gaps, and
is cancelled. The best of three tries counts.
Expected: 1 GiB/s or better.
Instead: well under that.
With --control b has room to spare, so the group takes no gaps.
"""

import os
from time import monotonic as now, sleep

from lab import CONTROL, Lab, judge, wait
from lab_agents import IDLE

MIB = 1 << 20


def case():
    with Lab({"a": "256MiB", "b": "512MiB" if CONTROL else "100MiB"}) as lab:
        for name, host, size, private in (("r", "b", "64MiB", 0.5), ("x", "a", "28MiB", 0)):
            lab.cli(
                "template", "create", name, "--host", host, "--size", size, "--zero-fraction", 0
            )
            lab.cli(
                "vm",
                "create",
                name,
                "--host",
                host,
                "--template",
                name,
                "--private-fraction",
                private,
                *IDLE,
            )
        for number in range(30):
            lab.cli("vm", "clone", "r", f"r{number}", "--private-fraction", 0, *IDLE)
        lab.cli(
            "template", "delete", "r", "--host", "b", "--force"
        )  # This frees the pages that r has replaced.
        path = lab.json("host", "show", "b")["store_path"]

        def size():
            return os.stat(path).st_blocks * 512 / MIB

        rates = []
        for _ in range(3):
            assert wait(lambda: size() < 68, 20)
            sleep(2)
            move = lab.begin(
                "drain",
                "a",
                "--to",
                "b",
                "--mode",
                "precopy",
                "--bandwidth",
                "48mbit",
                "--compress",
                "off",
            )
            assert wait(lambda: size() > 84, 20, 0.01)
            lab.cli("migration", "pause", move)
            sleep(0.5)
            top, cancel = size(), lab.bg("migration", "cancel", move)
            assert wait(lambda: size() < top - 1, 20, 0)
            began, top = now(), size()  # Both err on the fast side.
            assert wait(lambda: size() < 68, 30, 0)
            rates.append(round(max(top - 68, 1) / (now() - began)))
            cancel.wait()
        return max(rates) >= 1024, f"memory went back at {rates} MiB/s"


judge(case)
