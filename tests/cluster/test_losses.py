"""A VM that has died is reported, and (P9) one that has been called lost stays so."""

import os
import signal

import pytest
from harness import FAILED, apply_herd, free_address, metrics, wait_until
from harness.intruder import etcdctl


def test_a_lost_vm_stays_lost_while_its_host_is_down(cluster):
    a, _ = cluster.add_hosts("a", "b")
    lost, other = apply_herd(cluster, count=2)
    os.kill(cluster.vms()[lost]["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.vms()[lost]["state"] == "lost", "the loss")

    def on_record():
        cluster.vms()
        return etcdctl(cluster, "operator", "get", "--prefix", "/caravan/findings-on/a/").stdout

    wait_until(on_record, "etcd, which a busy machine can hold up")
    a.kill()
    vms = cluster.vms()
    assert (vms[lost]["state"], vms[other]["state"]) == ("lost", "unknown")
    assert "--force" in cluster.cli.error("vm", "delete", lost, expect=FAILED)


@pytest.mark.parametrize("death", ["under-the-agent", "between-agents"])
def test_a_death_is_reported_unasked_until_the_vm_is_deleted(cluster, death):
    http = free_address()
    cluster.add_host("a")
    b = cluster.add_host("b", flags=("--http", http))
    apply_herd(cluster, count=2)
    cluster.cli("vm", "clone", "web-0", "heir")
    cluster.cli("drain", "a", "--to", "b")
    cluster.cli("vm", "delete", "web-1")
    pid = cluster.vms()["heir"]["pid"]
    if death == "between-agents":
        b.kill_agent()
    os.kill(pid, signal.SIGKILL)
    if death == "between-agents":
        b.start()

    def told():
        return [(e["who"], e["what"]) for e in cluster.cli("events") if e["action"] == "vm-lost"]

    assert wait_until(told, "the event") == [("b", "VMs: heir")]
    wait_until(lambda: metrics(http)["vms_lost"] == 1, "the metric")
    assert b.show()["state"] == "ready" and b"1 VM lost" in cluster.cli.run("host", "list").stdout
    assert {(vm["state"], vm["template"]) for vm in cluster.vms().values()} == {
        ("running", "web"),
        ("lost", "web"),
    }
    b.kill_agent(signal.SIGTERM)
    b.start()
    assert b.show()["vms_lost"] == 1
    cluster.cli("vm", "delete", "heir")
    assert len(told()) == 1
    wait_until(lambda: b.show()["vms_lost"] == 0, "the loss to be forgotten")
