"""Promise 54: the metrics, the alerts and the page are true.

Steps: a host is cut off from etcd, and the process of one of its VMs is killed.
Expected: caravan_vms_lost, "VMs that have died", is 1, so that CaravanVmsLost fires.
Instead: it is 0, and the host's own page shows no loss, for as long as etcd is away.
Control: the host reaches etcd.
"""

import json
import os
import signal

from lab import CONTROL, judge, wait
from lab_clients import http, make_vms, metrics, with_http
from lab_quarantines import processes


def case():
    with with_http({"a": "64MiB"}) as lab:
        make_vms(lab, "v", "w", size="4MiB")
        ip = lab.ip["a"]
        if not CONTROL:
            lab.no_etcd("a")
        os.kill(processes(lab, "a")["v"], signal.SIGKILL)
        assert wait(lambda: metrics(ip)['caravan_vms{state="running"}'] == 1)
        held = wait(lambda: metrics(ip)["caravan_vms_lost"] == 1, 30, 0.5)
        page = json.loads(http(ip, "/api/hosts/a")[1])["host"]
        return (
            held,
            f"one of two VMs has died; caravan_vms_lost is {metrics(ip)['caravan_vms_lost']}, and"
            f" the host's page has {page['vms']} VMs and {page['vms_lost']} lost",
        )


judge(case)
