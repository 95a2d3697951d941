"""Promise: every command ends. The flags of a drain apply to a roll (docs/fleet.md), and a drain
that is unconfirmed for a second, or has not ended 5 s after its --timeout, says so and warns
against switching the source off (docs/operating.md).

Steps: in a roll with --timeout 5s, the spare b dies for good between its list of arrivals and its
word.
Expected: the roll fails host a, or at least says what it waits for.
Instead: a is `draining` for ever, and neither the log nor `fleet status` has a word of it.
Control: b dies just before it writes the commit.
"""

from lab import CONTROL, judge, wait
from lab_rolls import Site, ends, reasons_of, steps_of


def case():
    with Site("ab") as lab:
        lab.populate(a=2)
        lab.arm("b", "proposing" if CONTROL else "confirmed")
        roll = lab.roll(
            "--no-restart",
            "--exec",
            "true",
            "--timeout",
            "5s",
            "--retries",
            0,
            "--return-timeout",
            "5s",
        )
        assert wait(lambda: lab.stopped("b"), 20, 0.01)
        lab.power_off("b")
        ended, status = ends(roll, 60), lab.status()
        return (
            ended or bool(reasons_of(status)),
            (
                f"the roll {'ended' if ended else 'had not ended after 60 s'}: {steps_of(status)},"
                f" with notes {reasons_of(status)}; its migration is"
                f" {lab.migrations()[-1]['state']}"
            ),
        )


judge(case)
