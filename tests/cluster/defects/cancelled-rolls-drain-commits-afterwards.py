"""Promise: `fleet cancel` "aborts the roll's drains" (docs/fleet.md), and a report claims no more
than is known (P9).

Steps: the runner is stopped with Ctrl-C during a drain. The source's agent stands still for some
seconds, in which an operator runs `fleet cancel`.
Expected: the drain is aborted, or the command does not exit 0.
Instead: it exits 0 with the host `pending`, and the drain then goes on and commits.
Control: the agent does not stand still.
"""

import signal

from lab import CONTROL, judge, wait
from lab_rolls import Site, ends, reasons_of, steps_of


def case():
    with Site("ab") as lab:
        lab.populate(a=3)
        roll = lab.roll(
            "--no-restart", "--exec", "true", "--bandwidth", "6mbit", "--resume-within", "90s"
        )
        move = wait(lab.copying, 20)["id"]
        roll.send_signal(signal.SIGINT)
        roll.wait(20)
        if not CONTROL:
            lab.agents["a"].send_signal(signal.SIGSTOP)
        cancel = lab.bg("fleet", "cancel")
        ends(cancel, 40)
        lab.agents["a"].send_signal(signal.SIGCONT)
        said, then = lab.result(cancel, 40), lab.show(move)["state"]
        end = lab.final(move, 50)["state"]
        return (
            said["rc"] != 0 or end != "committed" or then == "committed",
            (
                f"fleet cancel exited {said['rc']} as {said.get('state')}, {steps_of(said)}, notes"
                f" {reasons_of(said)}; its drain was then {then}, and ended as {end}:"
                f" {lab.layout()}"
            ),
        )


judge(case)
