"""Promises 43, 63 and 70: a deleted VM stays deleted, its memory is freed, and a copy that is out
of date is refused even with --force.

Steps: etcd is restored while b is about to commit v. v runs on at a, and takes a write, and b keeps
its copy in quarantine. When the recovery is over, v is deleted with --force.
Expected: b's copy is freed, or at least `vm revive` says that v has been deleted, and refuses.
Instead: the copy stays. `vm revive` advises --force "if none can be running it", and with that the
deleted VM serves again, without the write.
Control: etcd is not restored.
"""

import signal
from time import sleep

from lab import CONTROL, Lab, judge, wait
from lab_orders import TWO, restore, said, snapshot
from lab_quarantines import ask, make_vms, move_until, quarantined


def case():
    with Lab(TWO) as lab:
        make_vms(lab, "a", "v")
        assert ask(lab.vms()["v"]["address"], "SET", 0, "old", timeout=5) == "+OK"
        snapshot(lab)
        move_until(lab, "proposing", "b", "v")
        for host in TWO:
            lab.no_etcd(host)
        lab.agents["b"].send_signal(signal.SIGCONT)
        if not CONTROL:
            restore(lab)
        lab.heal("ctl", "b")
        sleep(6)
        lab.heal()
        assert wait(lambda: lab.json("etcd", "recovery").get("recovering") is False), "recovering"
        assert wait(lambda: lab.vms()["v"]["state"] == "running"), "v does not run"
        assert ask(lab.vms()["v"]["address"], "SET", 0, "current", timeout=5) == "+OK"
        sleep(3)
        lab.cli("vm", "delete", "v", "--force")
        if wait(lambda: not quarantined(lab, "b"), 35, 1):
            return True, "no copy of the deleted VM is left"
        print("vm revive", said(lab.run("vm", "revive", "v", "--host", "b")))
        forced = lab.run("vm", "revive", "v", "--host", "b", "--force")
        if forced.returncode:
            return True, f"vm revive --force {said(forced)}"
        got = ask(lab.vms()["v"]["address"], "GET", 0, timeout=5)
        return False, f"the deleted v runs again, and answers {got!r} for the write 'current'"


judge(case)
