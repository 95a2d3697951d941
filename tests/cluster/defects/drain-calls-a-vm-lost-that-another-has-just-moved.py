"""Promise P9: a VM "is `lost` only once it is known to be gone", and `lost_vms` names VMs that "had
died on the host before they could move".

Steps: one operator runs `drain a --to b --except a2`, and another `migrate a2 --to c` at about the
same time. There is no fault. This is repeated for up to a minute.
Expected: no VM is called lost.
Instead: in about one try of five the drain says that a2 was lost before it could move, while it
runs on c.
Control: the migration starts when the drain has ended.
"""

import itertools
import random
from time import monotonic as now, sleep

from lab import CONTROL, judge
from lab_rolls import Site


def case():
    with Site("abc") as lab:
        lab.populate(a=3)
        began, length = now(), 0.1
        for tries in itertools.count(1):
            start, drain = now(), lab.bg("drain", "a", "--to", "b", "--except", "a2")
            if CONTROL:
                drain.wait(30)
            else:
                sleep(random.random() * length / 3)
            move = lab.bg("migrate", "a2", "--to", "c")
            said, length = lab.result(drain, 30), now() - start
            move.wait(30)
            if said.get("lost_vms") or now() - began > (20 if CONTROL else 60):
                vm = lab.vms()["a2"]
                return (
                    not said.get("lost_vms") or vm["state"] == "lost",
                    (
                        f"in try {tries} the drain exited {said['rc']} with"
                        f" lost_vms={said.get('lost_vms')}; a2 is {vm['state']} on {vm['host']}"
                    ),
                )
            lab.cli("host", "uncordon", "a")
            lab.run("migrate", "a0", "a1", "--to", "a")
            lab.run("migrate", "a2", "--to", "a")


judge(case)
