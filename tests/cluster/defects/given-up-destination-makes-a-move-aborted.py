"""Promises 22 and 29: `committed_vms` ends up whole, and a cancel exits 0 only if no VM has moved.

Steps: v moves to b, and a does not hear of it. b's agent stops. etcd is restored, and b is given
up. b's agent returns, and v is listed as running there.
Expected: the migration is unconfirmed or committed, and a cancel fails.
Instead: it is aborted for good, and a cancel exits 0.
Control: b is not given up.
"""

import signal
from time import sleep

from lab import CONTROL, Lab, judge, wait
from lab_orders import TWO, restore, snapshot
from lab_quarantines import fate, make_vms, move_until, start_agent, stop_agent


def case():
    with Lab(TWO) as lab:
        make_vms(lab, "a", "v")
        snapshot(lab)
        move = move_until(lab, "confirmed", "b", "v")
        lab.cut("a", "b")
        lab.no_etcd("a")
        lab.agents["b"].send_signal(signal.SIGCONT)
        assert wait(lambda: fate(lab, "v") == "running on b"), "v has not moved"
        stop_agent(lab, "b")
        restore(lab)
        for each in ("a", "ctl"):
            lab.nft(each, "flush chain inet f x")
        sleep(12)
        if not CONTROL:
            lab.cli("etcd", "recovery", "--give-up", "b")
        sleep(4)
        start_agent(lab, "b")
        lab.heal()
        assert wait(lambda: fate(lab, "v") == "running on b"), "v is not recorded again"
        sleep(6)
        done = lab.run("migration", "cancel", move)
        seen = f"v is {fate(lab, 'v')}; its move is {lab.show(move).get('state')}"
        return done.returncode != 0, f"{seen}; a cancel exits {done.returncode}"


judge(case)
