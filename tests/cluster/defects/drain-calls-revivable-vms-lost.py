"""Promise P9: "a VM is `unknown` while a copy of it may be left, and it is `lost` only once it is
known to be gone".

Steps: b reboots between its list of arrivals and its word, so a keeps the two VMs in quarantine. An
operator then drains b, to repair it.
Expected: the drain does not call them lost.
Instead: `lost_vms` names both ("These were lost before they could move"), while `vm list` says
`unknown` and `vm revive` runs them. The guide's advice for a lost VM is `vm delete`, which frees
such a copy.
Control: b does not reboot.
"""

from lab import CONTROL, judge, wait
from lab_rolls import Site


def case():
    with Site("abc") as lab:
        lab.populate(a=2)
        if not CONTROL:
            lab.arm("b", "confirmed")
        move = lab.begin("migrate", "a0", "a1", "--to", "b")
        if not CONTROL:
            assert wait(lambda: lab.stopped("b"), 20, 0.01)
            lab.reboot("b")
        assert lab.final(move, 30)
        drain, listed = lab.do("drain", "b", "--to", "c"), lab.states()
        for name in drain.get("lost_vms", []):
            lab.run("vm", "revive", name, "--host", "a")
        alive = [name for name in drain.get("lost_vms", []) if lab.states()[name] == "running"]
        return (
            not alive,
            (
                f"the drain exited {drain['rc']} with lost_vms={drain.get('lost_vms')}; vm list"
                f" said {listed}; of those, these run after vm revive: {alive}"
            ),
        )


judge(case)
