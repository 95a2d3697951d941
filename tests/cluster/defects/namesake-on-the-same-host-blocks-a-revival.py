"""Promises 44 and 77: a restore ends no VM, and a forgotten migration's copy can be revived.

Steps: after a snapshot, v is deleted and made anew on a. etcd is restored as v is about to commit
on b, which is cut off, so both copies go into quarantine. Every host reports.
Expected: `vm revive` runs v, if need be after the deletion that it asks for.
Instead: `vm revive` says to delete the earlier v first, and `vm delete` refuses, since v is in
quarantine. Neither --force nor a new agent helps.
Control: v is not made anew.
"""

import signal
from time import sleep

from lab import CONTROL, Lab, judge, wait
from lab_orders import TWO, restart_agent, restore, said, snapshot
from lab_quarantines import QUIET, ask, fate, make_vms, move_until, quarantined

ORDERS = (
    "vm revive v --host a",
    "vm delete v",
    "vm delete v --force",
    "vm revive v --host a --force",
    "vm revive v --host b --force",
)


def comes_back(lab):
    for order in ORDERS:
        print(order, said(lab.run(*order.split())))
        if fate(lab, "v").startswith("running"):
            return True
    return False


def case():
    with Lab(TWO) as lab:
        make_vms(lab, "a", "v")
        snapshot(lab)
        if not CONTROL:
            lab.cli("vm", "delete", "v")
            lab.cli("vm", "create", "v", "--host", "a", "--template", "t", *QUIET)
        assert ask(lab.vms()["v"]["address"], "SET", 0, "kept", timeout=5) == "+OK"
        move_until(lab, "proposing", "b", "v")
        lab.cut("a", "b")
        for host in TWO:
            lab.no_etcd(host)
        lab.agents["b"].send_signal(signal.SIGCONT)
        restore(lab)
        sleep(4)
        for node in ("ctl", "a"):
            lab.nft(node, "flush chain inet f x")
        assert wait(lambda: quarantined(lab, "a")), "a has no copy in quarantine"
        lab.heal()
        assert wait(lambda: lab.json("etcd", "recovery").get("recovering") is False), "recovering"
        sleep(10)
        if not comes_back(lab):
            restart_agent(lab, "a")
            sleep(10)
            if not comes_back(lab):
                return False, f"no order runs v, which is {fate(lab, 'v')}"
        got = ask(lab.vms()["v"]["address"], "GET", 0, timeout=5)
        return got == "kept", f"v is {fate(lab, 'v')}, and answers {got!r}"


judge(case)
