"""Promise: a drain "is refused if it includes one of the rule's VMs. Use `drain --except` to move
the others" (docs/fleet.md). A VM that has died is only named in `lost_vms`.

Steps: a --stay rule selects a0, whose process dies. The operator's usual `drain a --except a0` is
run, and then a plain `drain a`.
Expected: one of them moves a1.
Instead: the first fails because a0 is not alive, and the second is refused because a0 must stay,
with the advice to leave it out.
Control: a0 does not die.
"""

import os

from lab import CONTROL, judge, wait
from lab_rolls import Site


def case():
    with Site("ab") as lab:
        lab.populate(a=2)
        lab.cli("vm", "label", "a0", "licence=usb")
        lab.cli("rule", "create", "dongle", "--stay", "licence=usb")
        if not CONTROL:
            os.kill(lab.vms()["a0"]["pid"], 9)
            assert wait(lambda: lab.states()["a0"] == "lost", 10)
        drains = [lab.do("drain", "a", "--except", "a0"), lab.do("drain", "a")]
        return "a1" in lab.layout()["b"], [
            (drain["rc"], drain.get("error") or drain["reason"]) for drain in drains
        ]


judge(case)
