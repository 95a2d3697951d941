"""Promise: the metrics are true. caravan_migration_vms_lent counts "the VMs that run on loan at the
destination" (docs/monitoring.md).

Steps: the machine b loses its power just after its list of arrivals. Ten seconds later the source's
metrics are read. In the control the VMs are on loan in a slow drain.
Expected: the figure is the number of VMs that answer on b, or is not given.
Instead: it stays 2 for as long as the migration is unconfirmed, although both VMs run nowhere.
`vms_lent` of the status says the same.
"""

import signal
from time import sleep

from lab import CONTROL, judge, wait
from lab_clients import TWO, follow, lend, make_vms, metrics, with_http


def answers(home):
    try:
        return follow(home, "PING") == "+PONG"
    except OSError:
        return False


def case():
    with with_http(TWO) as lab:
        make_vms(lab, "v1", "v2", size="32MiB")
        homes = [vm["address"] for vm in lab.vms().values()]
        if CONTROL:
            id = lend(lab)
        else:
            lab.arm("b", "confirmed")
            id = lab.begin("drain", "a", "--to", "b")
            assert wait(lambda: lab.stopped("b"), 30, 0.02), "b did not reach its list"
            lab.signal("b", signal.SIGKILL)
        sleep(10)
        lent = sum(
            value
            for name, value in metrics(lab.ip["a"]).items()
            if name.startswith("caravan_migration_vms_lent")
        )
        running = sum(map(answers, homes))
        return (
            lent <= running,
            (
                f"{running} VMs answer; the metric says that {lent:.0f} run on loan, and the status"
                f" says {lab.show(id).get('vms_lent')}"
            ),
        )


judge(case)
