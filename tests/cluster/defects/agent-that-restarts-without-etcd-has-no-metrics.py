"""Promise: the metrics and alerts tell the truth. CaravanEtcdDown means that an agent cannot reach
etcd, and CaravanAgentDown that Prometheus cannot reach the agent, which should be started again
(docs/monitoring.md).

Steps: a host loses etcd, and its agent is restarted. It adopts its VM and serves it. Its /metrics
is asked for 30 s. The control does not restart it.
Expected: the metrics, with caravan_etcd_up 0.
Instead: 503 for as long as etcd is away. So the critical CaravanAgentDown fires for an agent that
works, and CaravanEtcdDown, CaravanGuestsWaitForMemory, CaravanCopiesKept and the alerts on its
certificates cannot.
"""

from lab import CONTROL, judge, wait
from lab_clients import follow, http, make_vms, metrics, with_http


def case():
    with with_http({"a": "256MiB"}) as lab:
        home, ip = make_vms(lab, "v", size="4MiB"), lab.ip["a"]
        lab.no_etcd("a")
        if not CONTROL:
            lab.kill_agent("a")
            lab.start("a")
        assert (
            wait(lambda: http(ip, "/healthz")[0] == 200, 15)
            and follow(home, "SET", 1, "x") == "+OK"
        ), "the agent does not work"
        held = wait(
            lambda: 0 in [value for name, value in metrics(ip).items() if name.endswith("_up")],
            30,
            0.5,
        )
        status, text = http(ip, "/metrics")
        return bool(held), f"the agent is healthy and its VM serves; /metrics gives {status} " + (
            "and says that etcd is away" if held else repr(text[:70])
        )


judge(case)
