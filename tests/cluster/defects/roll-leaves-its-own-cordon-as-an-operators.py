"""Promise: "When the host's agent answers again and passes `host check`, the roll lifts the
cordon"; only an operator's stays (docs/fleet.md).

Steps: the agent of a stands still as the roll's drain is being admitted, until the roll gives that
attempt up. It then goes on, and the roll services a.
Expected: a is ready afterwards.
Instead: the roll exits 0, and a stays cordoned "by operator", though no operator has cordoned or
drained it.
Control: the agent stands still for 2 s.
"""

import signal

from lab import CONTROL, judge, wait
from lab_rolls import Site, steps_of


def case():
    with Site("ab") as lab:
        lab.populate(a=2)
        lab.arm("a", "admitting")
        roll = lab.roll("--no-restart", "--exec", "true", "--resume-within", "2m")
        assert wait(lambda: lab.stopped("a"), 20, 0.01)
        wait(lambda: lab.steps()["a"] == "pending", 2 if CONTROL else 60, 0.5)
        lab.agents["a"].send_signal(signal.SIGCONT)
        end, host = lab.result(roll, 60), lab.host("a")
        return (
            end["rc"] != 0 or host["state"] == "ready",
            (
                f"the roll exited {end['rc']}, {steps_of(end)}; a is {host['state']} (by"
                f" '{host['cordoned_by']}')"
            ),
        )


judge(case)
