"""Promise: "If a site has a spare that its VMs fit on and nothing fails, a roll moves each VM once"
(docs/promises.md).

Steps: d is a spare. An operator has cordoned a, which is the fullest host. A roll is run.
Expected: each VM moves once, which it can if a comes last.
Instead: a takes the spare first and stays cordoned, so the roll doubles the others up, and VMs move
twice.
Control: the cordoned host is the emptiest.
"""

import collections

from lab import CONTROL, judge
from lab_rolls import Site


def case():
    with Site("abcd") as lab:
        lab.populate(a=4, b=3, c=2)
        lab.cli("host", "cordon", "c" if CONTROL else "a")
        end = lab.result(lab.roll("--no-restart", "--exec", "true"), 80)
        moves = collections.Counter(vm for m in lab.migrations() for vm in m["committed_vms"])
        return (
            end["rc"] == 0 and max(moves.values()) == 1,
            (
                f"the roll exited {end['rc']}; these moved more than once:"
                f" {sorted(vm for vm, n in moves.items() if n > 1)}"
            ),
        )


judge(case)
