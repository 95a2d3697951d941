"""Promise: a roll without a spare ends with a refill, "so the site is as spread out as it was"
(docs/fleet.md).

Steps: the process of one VM has died some time before, so it is `lost`. A roll is run with no
spare, and then resumed.
Expected: as a drain does, the refill moves the VMs that are alive.
Instead: it names the dead one too, and fails each time. Two hosts' VMs stay on one host, beside an
empty one.
Control: no VM dies.
"""

import os
from time import sleep

from lab import CONTROL, judge, wait
from lab_rolls import Site, reasons_of


def case():
    with Site("abc") as lab:
        lab.populate(a=4, b=2, c=5)
        if not CONTROL:
            os.kill(lab.vms()["a3"]["pid"], 9)
            assert wait(lambda: lab.states()["a3"] == "lost", 10)
            sleep(2)
        before = lab.layout()
        end = lab.result(lab.roll("--no-restart", "--exec", "true", "--backoff", "100ms"), 60)
        if end["rc"] != 0:
            end = lab.do("fleet", "resume")
        after = lab.layout()
        return (
            sorted(after.values()) == sorted(before.values()),
            (
                f"the roll exited {end['rc']} as {end['state']}, with notes {reasons_of(end)};"
                f" before: {before}; after: {after}"
            ),
        )


judge(case)
