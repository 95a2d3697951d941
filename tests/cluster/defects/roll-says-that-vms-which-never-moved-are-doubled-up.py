"""Promise: reports are true (P9), and after `fleet accept` and `fleet resume` a roll whose hosts
are all done, with no refill to do, exits 0 (docs/fleet.md).

Steps: the VMs of a fit on no neighbour, so a fails. The operator services it in place, accepts it
and resumes.
Expected: the roll is done.
Instead: it is incomplete for good, and says "For want of a spare, these were put with another
host's VMs", though no VM has moved.
Control: a --stay rule keeps the VMs there, so that a is skipped.
"""

from lab import CONTROL, judge
from lab_rolls import Site, steps_of


def case():
    with Site("az", {"z": "site=y"}) as lab:
        lab.populate(a=2)
        if CONTROL:
            lab.cli("vm", "label", "a0", "licence=usb")
            lab.cli("rule", "create", "dongle", "--stay", "licence=usb")
        lab.result(
            lab.roll("--no-restart", "--exec", "true", "--backoff", "100ms", "--max-failures", 1),
            60,
        )
        lab.cli("fleet", "accept", "a")
        end, text = lab.do("fleet", "resume"), lab.cli("fleet", "status").decode()
        assert not any(move["committed_vms"] for move in lab.migrations())
        return (
            end["rc"] == 0,
            (
                f"no VM has moved; the roll exited {end['rc']} as {end['state']}, {steps_of(end)},"
                f" and says {[line for line in text.splitlines() if 'a0' in line]}"
            ),
        )


judge(case)
