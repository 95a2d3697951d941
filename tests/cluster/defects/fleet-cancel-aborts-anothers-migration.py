"""Promise: `fleet cancel` "aborts the roll's drains" (docs/fleet.md).

Steps: one operator is moving a VM from a to a host of another site. A roll comes to a, and waits
for that migration. The roll is cancelled.
Expected: the migration, which is not the roll's and began before it, goes on.
Instead: it is aborted, and what it had copied is lost.
Control: the roll is not cancelled.
"""

from time import sleep

from lab import CONTROL, judge, wait
from lab_rolls import Site


def case():
    with Site("abz", {"z": "site=y"}) as lab:
        lab.populate(a=2)
        move = lab.begin("migrate", "a0", "--to", "z", "--bandwidth", "2mbit")
        lab.roll("--selector", "site=x", "--no-restart", "--exec", "true")
        assert wait(lambda: lab.steps().get("b") == "done", 10)
        sleep(1)
        assert lab.show(move)["state"] == "copying"
        if not CONTROL:
            lab.do("fleet", "cancel")
        end = lab.final(move, 80)
        return (
            end["state"] == "committed",
            f"the operator's own migration ended as {end['state']} ({end['reason']})",
        )


judge(case)
