"""Promises 29 and 22: a cancel exits 0 only if no VM has moved, and `committed_vms` names all that
did.

Steps: the link between a and b is cut just as b takes v over, and etcd is restored. Both hosts
report, and v is listed as running on b. An operator cancels the migration.
Expected: the cancel fails, since v has moved.
Instead: it exits with 0, and the migration is `aborted` with no `committed_vms`, for good.
Control: etcd is not restored.
"""

import signal
from time import sleep

from lab import CONTROL, Lab, judge, wait
from lab_orders import TWO, restore, said, snapshot
from lab_quarantines import fate, make_vms, move_until


def case():
    with Lab(TWO) as lab:
        make_vms(lab, "a", "v")
        snapshot(lab)
        migration = move_until(lab, "confirmed", "b", "v")
        lab.cut("a", "b")
        lab.no_etcd("b")
        lab.agents["b"].send_signal(signal.SIGCONT)
        if not CONTROL:
            restore(lab)
        sleep(4)
        lab.heal()
        assert wait(lambda: fate(lab, "v") == "running on b"), "v has not moved"
        sleep(5)
        cancel = lab.run("migration", "cancel", migration)
        status = lab.show(migration)
        return cancel.returncode != 0, (
            f"v is {fate(lab, 'v')}, the cancel {said(cancel)}, and the migration is"
            f" {status['state']} with committed_vms {status['committed_vms']}"
        )


judge(case)
