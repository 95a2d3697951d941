"""Promise: `fleet cancel` "aborts the roll's drains" (docs/fleet.md), a roll outlives its runner,
and every command ends.

Steps: nobody reads the runner's output, as with `| less`, Ctrl-S or an ssh connection that hangs.
The pipe fills as the drain of a begins. Another terminal runs `fleet cancel`.
Expected: the roll is cancelled.
Instead: the runner is stuck in a write but goes on renewing its lease, so the cancel stands by for
ever, the drain commits, and the cordons stay.
Control: the output is read.
"""

import fcntl
import os
import subprocess
from time import sleep

from lab import BIN, CONTROL, judge, wait
from lab_rolls import Site, ends, steps_of


def case():
    with Site("abc") as lab:
        lab.populate(a=3)
        lab.release("b")
        reading, writing = os.pipe()
        subprocess.Popen(
            [
                BIN,
                "fleet",
                "roll",
                "--yes",
                "--no-restart",
                "--exec",
                lab.hook(),
                "--max-parallel",
                "2",
                "--bandwidth",
                "4mbit",
            ],
            stdout=writing,
            stderr=writing,
        )
        move = wait(lab.copying, 20)["id"]
        os.read(reading, 1 << 16)
        if not CONTROL:
            os.write(
                writing, b"\n" * fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ)
            )  # In place of 64 KiB of earlier lines.
        lab.release("c")  # The runner has one more line to write.
        sleep(1)
        assert lab.show(move)["state"] == "copying"
        ended, status, state = (
            ends(lab.bg("fleet", "cancel"), 45),
            lab.status(),
            lab.show(move)["state"],
        )
        return (
            ended and state == "aborted",
            (
                f"fleet cancel {'ended' if ended else 'had not ended after 45 s'}; the roll is"
                f" {status['state']}, {steps_of(status)}; its drain is {state}"
            ),
        )


judge(case)
