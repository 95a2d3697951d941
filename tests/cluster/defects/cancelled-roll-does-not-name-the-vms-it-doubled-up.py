"""Promise: "A roll that is cancelled, or has no spare left because a host has failed, does not
refill, and `fleet status` names the VMs" (docs/fleet.md).

Steps: a roll without a spare puts the VMs of a with those of b. It is cancelled during the hook of
a.
Expected: `fleet status` names one of the two groups.
Instead: neither it nor `fleet cancel` has a word of them, though one host has them all. Only the
JSON has `lodgers`.
Control: it is cancelled during the second hook.
"""

import re

from lab import CONTROL, judge, wait
from lab_rolls import Site


def case():
    with Site("ab") as lab:
        lab.populate(a=2, b=3)
        lab.roll("--no-restart", "--exec", lab.hook())
        assert wait(lambda: lab.hooks() == ["a"], 20)
        if CONTROL:
            lab.release("a")
            assert wait(lambda: len(lab.hooks()) == 2, 20)
        cancel = lab.bg("fleet", "cancel")
        assert wait(lambda: lab.status()["state"] == "cancelling", 10)
        lab.release()
        cancel.wait(30)
        text, after = lab.cli("fleet", "status").decode(), lab.layout()
        mixed, named = any(
            len({name[0] for name in names}) > 1 for names in after.values()
        ), re.findall(r"\b[ab]\d\b", text)
        return (
            not mixed or bool(named),
            f"the cancelled roll left {after}; fleet status names {named}",
        )


judge(case)
