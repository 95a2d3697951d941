"""Promise 69: `quarantined_vms` and `resolved_vms` are true.

Steps: b is cut off as it is about to commit v, and etcd is restored, so a puts v in quarantine.
When b is back, v is revived on a, and b's copy is discarded.
Expected: v moves from `quarantined_vms` to `resolved_vms`.
Instead: `migration list` goes on naming v in `quarantined_vms`.
Control: etcd is not restored.
"""

import signal
from time import sleep

from lab import CONTROL, Lab, judge, wait
from lab_orders import TWO, restore, snapshot
from lab_quarantines import fate, make_vms, move_until, quarantined


def case():
    with Lab(TWO) as lab:
        make_vms(lab, "a", "v")
        snapshot(lab)
        migration = move_until(lab, "proposing", "b", "v")
        lab.cut("a", "b")
        for host in TWO:
            lab.no_etcd(host)
        lab.agents["b"].send_signal(signal.SIGCONT)
        if not CONTROL:
            restore(lab)
        sleep(4)
        for node in ("ctl", "a"):
            lab.nft(node, "flush chain inet f x")
        if not CONTROL:
            assert wait(lambda: quarantined(lab, "a")), "a has no copy in quarantine"
        lab.heal()
        if not CONTROL:
            assert wait(lambda: quarantined(lab, "b")), "b has no copy in quarantine"
            assert wait(lambda: not lab.run("vm", "revive", "v", "--host", "a").returncode)
            lab.cli("vm", "discard", "v", "--host", "b")
        assert wait(lambda: fate(lab, "v").startswith("running")), "v does not run"

        def told():
            reports = {"list": lab.json("migration", "list")[0], "show": lab.show(migration)}
            return {command: each["quarantined_vms"] for command, each in reports.items()}

        held = wait(lambda: not any(told().values()), 35, 1)
        return held, f"v is {fate(lab, 'v')}, no copy is left, and quarantined_vms is {told()}"


judge(case)
