"""A restore brings back the record of a deleted VM, whose name has gone to another since."""

import json
import signal

import pytest
from harness import FAILED, GuestClient, fetch, wait_until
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


def test_that_record_is_not_lost_while_its_name_is_about_to_pass_to_its_successor(cluster):
    a, _ = cluster.add_hosts("a", "b")
    create(cluster, "v", "a")
    snapshot = cluster.snapshot()
    cluster.cli("vm", "delete", "v")
    pid = create(cluster, "v", "b", template="other")["pid"]
    a.kill_agent()
    cluster.restore(snapshot)
    wait_until(lambda: cluster.awaited() == ["a"], "b to report")
    a.start()
    cluster.await_recovery()

    def has_passed():
        vm = cluster.cli("vm", "show", "v")
        assert vm["state"] != "lost"
        return vm["pid"] == pid

    wait_until(has_passed, "the name to pass")


@pytest.mark.parametrize("recorded", [True, False], ids=["recorded", "made-after-the-snapshot"])
def test_deleting_a_host_loses_no_vm_of_which_another_has_a_stopped_copy(cluster, recorded):
    a = cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    snapshot = None if recorded else cluster.snapshot()
    assert GuestClient(create(cluster, "v", "a")["address"])("SET", 0, "kept")
    snapshot = snapshot or cluster.snapshot()
    drain_until_leave(cluster)
    a.kill_agent()
    b.kill_agent()
    cluster.restore(snapshot)
    start_agents(cluster)
    cluster.await_recovery()
    a.kill_agent(signal.SIGTERM)
    losses = cluster.cli("host", "delete", "a", "--force")
    cluster.cli("vm", "revive", "v", "--host", "b", "--force")
    assert GuestClient(cluster.vms()["v"]["address"])("GET", 0).startswith(b"kept")
    assert (losses["lost_vms"], losses.get("discarded_copies")) == ([], ["v"])


def run_two_of_one_name(cluster):
    """Gives their processes by host. The record is of the one on `a`."""
    a, _ = cluster.add_hosts("a", "b")
    pids = {"a": create(cluster, "v", "a")["pid"]}
    snapshot = cluster.snapshot()
    a.kill_agent()
    cluster.cli("vm", "delete", "v", "--force")
    pids["b"] = create(cluster, "v", "b", template="other")["pid"]
    cluster.restore(snapshot)
    a.start()
    cluster.await_recovery()
    return pids


@pytest.mark.parametrize("doomed, spared", ["ab", "ba"])
def test_if_both_run_then_both_are_listed_and_either_can_be_deleted(cluster, web, doomed, spared):
    pids = run_two_of_one_name(cluster)

    def listed(*flags):
        return {vm["host"]: vm["pid"] for vm in cluster.cli("vm", "list", *flags)}

    assert listed() == pids and listed("--host", "b") == {"b": pids["b"]}
    assert all("two VMs" in vm["note"] for vm in cluster.cli("vm", "list"))
    for host, pid in pids.items():
        page = json.loads(fetch(web.address, f"/api/hosts/{host}")[1])
        assert [vm["pid"] for vm in page["vms"]] == [pid]
    assert "two VMs" in cluster.cli.run("etcd", "recovery").stderr
    assert "--host" in cluster.cli.error("vm", "delete", "v", "--force", expect=FAILED)
    cluster.hosts["b"].kill_agent()
    assert listed().keys() == pids.keys()
    assert "--host" in cluster.cli.error("vm", "delete", "v", expect=FAILED)
    cluster.hosts["b"].start()
    cluster.cli("vm", "delete", "v", "--host", doomed)
    wait_until(lambda: listed() == {spared: pids[spared]}, "the other to have the name")
    assert "not on" in cluster.cli.error("vm", "delete", "v", "--host", doomed)
    cluster.assert_no_leaks()


@pytest.mark.parametrize("rest", [["a"], []], ids=["the-other-runs", "the-other-is-deleted"])
def test_deleting_the_host_of_the_unrecorded_one_gives_that_vm_up(cluster, rest):
    run_two_of_one_name(cluster)
    b = cluster.hosts["b"]
    b.kill_agent(signal.SIGTERM)
    if not rest:
        cluster.cli("vm", "delete", "v", "--host", "a")
    losses = cluster.cli("host", "delete", "b", "--force")
    assert losses["lost_vms"] == ["v"] and not losses.get("discarded_copies")
    assert [vm["host"] for vm in cluster.cli("vm", "list")] == rest
    b.start()
    wait_until(lambda: b.copies() == 0, "its VM to end")


def test_a_silent_hosts_vm_is_still_listed_once_its_namesake_is_deleted(cluster):
    run_two_of_one_name(cluster)
    cluster.hosts["b"].kill_agent(signal.SIGTERM)
    cluster.cli("vm", "delete", "v", "--host", "a")
    assert cluster.placement() == {("b", "unknown")}


def test_a_vm_with_copies_in_quarantine_and_no_record_exists(cluster):
    a, _ = cluster.add_hosts("a", "c")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    snapshot = cluster.snapshot()
    create(cluster, "v", "a")
    drain_until_leave(cluster)
    a.kill_agent()
    b.kill_agent()
    cluster.restore(snapshot)
    a.start()
    b.start()
    cluster.await_recovery()

    (listed,) = cluster.cli("vm", "list")
    assert (listed["name"], listed["host"], listed["state"]) == ("v", "a", "unknown")
    assert "b has one too" in listed["note"]
    assert [vm["host"] for vm in cluster.cli("vm", "list", "--host", "b")] == ["b"]
    assert cluster.cli("vm", "show", "v")["state"] == "unknown"
    for order in ("pause", "delete", "dump"):
        assert "has a copy" in cluster.cli.error("vm", order, "v", expect=FAILED)
    another = ("vm", "create", "v", "--host", "c", "--template", "small")
    assert "already exists" in cluster.cli.error(*another, expect=None)

    cluster.cli("vm", "revive", "v", "--host", "a")
    cluster.cli("vm", "delete", "v")
    assert not cluster.vms()
    cluster.cli(*another)
