"""Promises 44 and 23: after a restore each VM is recorded where it runs, and `vm list` is true.

Steps: after a snapshot a's agent stops, so v is deleted by force, and made anew on b. etcd is
restored, and a's agent starts.
Expected: once the recovery is over, `vm list` shows the v that runs on b.
Instead: it shows only the deleted v, as running. No command reaches the new one.
Control: etcd is not restored.
"""

from lab import CONTROL, Lab, judge, wait
from lab_orders import TWO, restore, snapshot
from lab_quarantines import QUIET, ask, fate, make_vms, start_agent, stop_agent


def case():
    with Lab(TWO) as lab:
        make_vms(lab, "a", "v")
        lab.cli("template", "copy", "t", "--to", "b")
        snapshot(lab)
        stop_agent(lab, "a")
        lab.cli("vm", "delete", "v", "--force")
        new = lab.json("vm", "create", "v", "--host", "b", "--template", "t", *QUIET)["address"]
        assert ask(new, "SET", 0, "new", timeout=5) == "+OK"
        if not CONTROL:
            restore(lab)
        start_agent(lab, "a")
        assert wait(lambda: lab.json("etcd", "recovery").get("recovering") is False), "recovering"
        held = wait(lambda: new in (vm["address"] for vm in lab.json("vm", "list")), 35, 1)
        for words in (("etcd", "recovery"), ("vm", "list"), ("host", "list")):
            print(lab.cli(*words).decode())
        got = ask(new, "GET", 0, timeout=5)
        return held, f"v is listed as {fate(lab, 'v')}, and the v on b answers {got!r}"


judge(case)
