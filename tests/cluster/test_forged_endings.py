"""A tombstone ends the VM that it names, and no other."""

import os
import signal

import pytest
from harness import apply_herd, wait_until
from harness.daemon import process_state
from harness.intruder import etcdctl, put, record_at


@pytest.fixture
def hosts(cluster):
    """`a` with the VM web-0, and `b`, which stops at fault points."""
    a = cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    assert apply_herd(cluster, count=1) == ["web-0"]
    return a, b


def erase(cluster, *keys):
    for key in keys:
        assert etcdctl(cluster, "host-h1", "del", f"/caravan/{key}").returncode == 0


def value_of(cluster, key):
    return etcdctl(cluster, "operator", "get", "--print-value-only", f"/caravan/{key}").stdout


def uid_of(cluster, vm):
    return record_at(cluster, f"/caravan/vms/{vm}", "records.Vm")["uid"]


def restart(host):
    """An agent looks for tombstones before it answers anybody."""
    host.kill_agent()
    host.start()


def drain_until(cluster, point, resume_within="10m", read=value_of):
    """If the machine stands still for a lease, the source rightly keeps the VM, and drains anew."""
    a, b = cluster.hosts["a"], cluster.hosts["b"]
    for _ in range(5):
        (b.directory / point).touch()
        id = cluster.begin("drain", "a", "--to", "b", "--resume-within", resume_within)
        aborted = f"migration={id} state=aborted"
        wait_until(lambda: process_state(b.pid) == "T" or aborted in a.log(), f"b to reach {point}")
        if process_state(b.pid) == "T" and (
            point == "proposing" or b"web-0" in read(cluster, f"migrations/{id}/arrivals")
        ):
            return id

        def at_rest():
            os.kill(b.pid, signal.SIGCONT)
            return aborted in a.log() and b.copies() == 0

        (b.directory / point).unlink(missing_ok=True)
        wait_until(at_rest, "the VM to be back")
        wait_until(lambda: cluster.placement() == {("a", "running")}, "the VM to run")
    pytest.fail(f"no drain got as far as {point} with its VM")


def wait_for_quarantine(host):
    def settled():
        shown = host.show()
        assert shown["vms"] + shown["vms_arriving"] == 1, f"{host.name} has ended its copy"
        return shown["vms_set_aside"] == ["web-0"]

    wait_until(settled, f"{host.name} to put its copy in quarantine")


def test_a_deletion_cannot_be_turned_against_another_vm(cluster, hosts):
    record = f'name: "scratch" host: "a" uid: {uid_of(cluster, "web-0")} epoch: 1'
    for key in ("vms/scratch", "vms-on/a/scratch"):
        assert put(cluster, f"/caravan/{key}", record, "records.Vm")
    cluster.cli("vm", "delete", "scratch")
    restart(hosts[0])
    assert cluster.placement() == {("a", "running")}


def test_an_operators_tombstone_ends_a_vm(cluster, hosts):
    a, _ = hosts
    a.kill_agent()
    cluster.cli("vm", "delete", "web-0", "--force")
    a.start()
    assert a.copies() == 0
