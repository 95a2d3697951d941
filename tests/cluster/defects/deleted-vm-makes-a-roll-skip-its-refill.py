"""Promise: after a roll "the VMs that shared a host before share one afterwards, with no others"
(docs/promises.md), and it exits 0 only if no refill is left to do.

Steps: a has one VM and b three, with no spare, so the roll puts a0 on b. During the hook of a, an
operator deletes one of b's VMs.
Expected: the refill parts the two groups again.
Instead: b has as many VMs as it began with, so the roll forgets the doubling. It exits 0 with all
VMs on one host.
Control: no VM is deleted.
"""

from time import sleep

from lab import CONTROL, judge, wait
from lab_rolls import Site


def case():
    with Site("ab") as lab:
        lab.populate(a=1, b=3)
        roll = lab.roll("--no-restart", "--exec", lab.hook())
        assert wait(lab.hooks, 20)
        if not CONTROL:
            lab.cli("vm", "delete", "b2")
        sleep(6)
        lab.release()
        end, after = lab.result(roll, 60), lab.layout()
        mixed = any(len({name[0] for name in names}) > 1 for names in after.values())
        return (
            not mixed or end["rc"] != 0,
            f"the roll exited {end['rc']} as {end['state']}, and left {after}",
        )


judge(case)
