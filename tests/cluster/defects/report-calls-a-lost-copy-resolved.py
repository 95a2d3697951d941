"""Promise 69: `quarantined_vms` and `resolved_vms` are true.

Steps: v moves to b, and a does not hear of it. b reboots, and etcd is restored, so a's copy is in
quarantine, and is the only one. Then a reboots.
Expected: the report says neither that a has the copy, nor that v has been resolved.
Instead: v is lost, but is in `resolved_vms`, as if it had been revived or discarded.
Control: only a's agent restarts, so the copy is there.
"""

import signal
from time import sleep

from lab import CONTROL, Lab, judge, wait
from lab_orders import TWO, restore, snapshot
from lab_quarantines import crash, fate, make_vms, move_until, processes, start_agent, stop_agent


def case():
    with Lab(TWO) as lab:
        make_vms(lab, "a", "v")
        snapshot(lab)
        move = move_until(lab, "confirmed", "b", "v")
        lab.cut("a", "b")
        lab.no_etcd("a")
        lab.agents["b"].send_signal(signal.SIGCONT)
        assert wait(lambda: fate(lab, "v") == "running on b"), "v has not moved"
        crash(lab, "b")
        start_agent(lab, "b")
        restore(lab)
        for each in ("a", "ctl"):
            lab.nft(each, "flush chain inet f x")
        assert lab.final(move, 40)["quarantined_vms"] == ["v"]
        lab.heal()
        (stop_agent if CONTROL else crash)(lab, "a")
        start_agent(lab, "a")
        sleep(15)
        report, has = lab.show(move), list(processes(lab, "a"))
        said = report["quarantined_vms"], report["resolved_vms"]
        seen = f"a has {has}; v is {fate(lab, 'v')}; quarantined and resolved: {said}"
        return said == (has, []), seen


judge(case)
