"""Two hosts that can reach each other do not both go on running a VM, though one lacks etcd."""

import pytest
from harness import GuestClient, apply_herd, wait_until
from harness.gate import Gate
from test_second_copies import drain_until, give_up_on_b, wait_for_quarantine

ANYTHING = rb"(?s)."


@pytest.fixture
def gate(cluster):
    with Gate(cluster) as gate:
        yield gate


@pytest.fixture
def gate_of_a(cluster):
    with Gate(cluster) as gate:
        yield gate


@pytest.fixture
def vm(cluster, gate, gate_of_a):
    """It is revived on `a` past `b`, which is frozen with its own copy, and has lost etcd."""
    cluster.add_host("a", flags=("--etcd", gate_of_a.url))
    cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."), flags=("--etcd", gate.url))
    (name,) = apply_herd(cluster, count=1)
    id = drain_until(cluster, "confirmed")
    gate.close_at(ANYTHING)
    give_up_on_b(cluster, id)
    cluster.cli("vm", "revive", name, "--host", "a", "--force")
    return name


def let_b_run_its_copy(b):
    b.thaw()
    b.wait_for_log("state=committed")


def assert_only_one_runs(cluster, gate, vm, host):
    b = cluster.hosts["b"]
    b.wait_for_log(f"VM {vm} is stopped and put in quarantine, because {host} runs it too")
    gate.open()
    wait_for_quarantine(b, vm)
    assert cluster.placement() == {(host, "running")}


@pytest.mark.parametrize("restarts", [False, True], ids=["same-agent", "new-agent"])
def test_a_host_without_etcd_stops_the_earlier_copy(cluster, gate, vm, restarts):
    a, b = cluster.hosts.values()
    a.freeze_agent()
    let_b_run_its_copy(b)
    if restarts:
        b.kill_agent()
        b.begin_start()
    a.thaw()
    assert_only_one_runs(cluster, gate, vm, "a")


def test_also_if_the_vm_has_gone_to_a_host_that_it_never_knew(cluster, gate, vm):
    a, b = cluster.hosts.values()
    cluster.add_host("c")
    cluster.cli("migrate", vm, "--to", "c")
    a.kill()
    b.thaw()
    assert_only_one_runs(cluster, gate, vm, "c")


def test_the_earlier_copy_stops_though_only_its_host_has_rejoined_etcd(
    cluster, gate, gate_of_a, vm
):
    a, b = cluster.hosts.values()
    current = GuestClient(cluster.vms()[vm]["address"])
    current("SET", 0, "current")
    gate_of_a.close_at(ANYTHING)
    gate_of_a.wait_until_closed()
    a.freeze_agent()
    let_b_run_its_copy(b)
    cluster.restore()
    gate.open()
    b.wait_for_log(f"VM {vm} is recorded again")
    a.thaw()
    wait_until(lambda: "runs it too" in a.log() + b.log(), "a copy to stop")
    assert "runs it too" not in a.log()
    gate_of_a.open()
    cluster.await_recovery()
    assert cluster.placement() == {("a", "running")}
    assert current("GETRANGE", 0, 0, 6) == b"current"
