"""Promise: with `fleet resume` "the roll goes on, after a pause or a halt"; "follow retry, accept
or host delete with fleet resume" (docs/fleet.md).

Steps: the hooks of a and b fail together, and the roll halts. The operator mends a, and runs `fleet
retry a` and `fleet resume`.
Expected: a and the other hosts are serviced.
Instead: the roll halts again at once, and has begun no host. Without the retry, the same resume
goes on.
Control: `fleet resume` alone.
"""

from lab import CONTROL, judge, wait
from lab_rolls import Site, steps_of


def case():
    with Site("abcd") as lab:
        lab.spoil("a", "b")
        roll = lab.roll("--no-restart", "--exec", lab.hook(), "--max-parallel", 2)
        assert wait(lambda: len(lab.hooks()) == 2, 20)
        lab.release()
        assert lab.result(roll, 30)["state"] == "halted"
        lab.mend("a")
        if not CONTROL:
            lab.cli("fleet", "retry", "a")
        end = lab.do("fleet", "resume")
        return (
            "pending" not in steps_of(end).values(),
            f"fleet resume exited {end['rc']} as {end['state']} ({end['reason']}): {steps_of(end)}",
        )


judge(case)
