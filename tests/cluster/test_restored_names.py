"""A restore brings back the record of a deleted VM, whose name has gone to another since."""

import pytest
from harness import GuestClient
from test_amnesia import create, drain_until_leave, start_agents


@pytest.mark.parametrize("chosen", "ab")
def test_that_record_does_not_keep_its_successor_in_quarantine(cluster, chosen):
    a = cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    create(cluster, "v", "a")
    snapshot = cluster.snapshot()
    cluster.cli("vm", "delete", "v")
    assert GuestClient(create(cluster, "v", "a")["address"])("SET", 0, "kept")
    drain_until_leave(cluster)
    a.kill_agent()
    b.kill_agent()
    cluster.restore(snapshot)
    start_agents(cluster)
    cluster.await_recovery()
    cluster.cli("vm", "revive", "v", "--host", chosen)
    assert cluster.placement() == {(chosen, "running")}
    assert GuestClient(cluster.vms()["v"]["address"])("GET", 0).startswith(b"kept")
