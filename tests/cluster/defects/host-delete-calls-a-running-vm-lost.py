"""Promises 23 and 69: a VM is called lost only once it is known to be gone, and `lost_vms` is true.

Steps: v is revived on a while b is cut off. b returns and puts its spare copy in quarantine. b then
dies, and is deleted with --force.
With --control the spare copy is discarded first.
Expected: v, which runs on a throughout, is not reported as lost.
Instead: `lost_vms` names it, and the text and the event say "VMs given up: v".
"""

from time import sleep

from lab import CONTROL, judge, wait
from lab_tools import Fleet, answers


def case():
    with Fleet("ab") as lab:
        lab.add_vms("a", "v")
        lab.strand_copy("a", "b")
        lab.cli("vm", "revive", "v", "--host", "a", "--force")
        lab.heal()
        assert wait(
            lambda: (lab.json("host", "show", "b") or {}).get("vms_set_aside"), 45, 0.5
        ), "b kept no copy"
        if CONTROL:
            lab.say("vm", "discard", "v", "--host", "b")
        sleep(12)
        lab.power_off("b")
        report = lab.json("host", "delete", "b", "--force")
        vm = lab.vms()["v"]
        assert answers(vm["address"])
        return (
            "v" not in report.get("lost_vms", []),
            f"host delete said {report}; v is {vm['state']} on {vm['host']}",
        )


judge(case)
