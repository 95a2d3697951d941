"""Nothing that is written in etcd ends a VM, unless somebody entitled to order that signed it."""

import os
import signal

import pytest
from harness import GuestClient, Writers, apply_herd, wait_until
from harness.daemon import process_state
from harness.gate import Gate
from harness.intruder import etcdctl, put, record_at


@pytest.fixture
def hosts(cluster):
    """`a` with the VM web-0, and `b`, which stops at fault points. `h1` is the forger."""
    cluster.cli("certs", "issue", cluster.certs, "--host", "h1")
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


def drain_until(cluster, point, resume_within="10m"):
    """If the machine stands still for a lease, the source rightly keeps the VM, and drains anew."""
    a, b = cluster.hosts["a"], cluster.hosts["b"]
    for _ in range(5):
        (b.directory / point).touch()
        id = cluster.begin("drain", "a", "--to", "b", "--resume-within", resume_within)
        aborted = f"migration={id} state=aborted"
        wait_until(lambda: process_state(b.pid) == "T" or aborted in a.log(), f"b to reach {point}")
        if process_state(b.pid) == "T" and (
            point == "proposing" or b"web-0" in value_of(cluster, f"migrations/{id}/arrivals")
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


def test_a_forged_tombstone_ends_no_vm(cluster, hosts):
    vm = cluster.vms()["web-0"]
    assert put(cluster, f"/caravan/hosts/a/struck/{uid_of(cluster, 'web-0')}", b"web-0")
    erase(cluster, "vms/web-0", "vms-on/a/web-0")
    restart(hosts[0])
    assert GuestClient(vm["address"])("PING")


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


def test_a_forged_word_does_not_end_the_sources_copy(cluster, hosts):
    a, b = hosts
    with Writers(cluster, ["web-0"]) as writers:
        id = drain_until(cluster, "confirmed")
        b.kill()
        assert put(cluster, f"/caravan/migrations/{id}/word/b", 'alive: "web-0"', "records.Word")
        wait_for_quarantine(a)
        b.start()
        cluster.cli("vm", "revive", "web-0", "--host", "a")
    writers.assert_nothing_lost()


def test_a_record_that_is_erased_ends_neither_copy(cluster, hosts):
    a, b = hosts
    with Writers(cluster, ["web-0"]) as writers:
        drain_until(cluster, "confirmed")
        b.kill_agent()
        erase(cluster, "vms-on/b/web-0")
        b.start()
        wait_for_quarantine(a)
        wait_for_quarantine(b)
        cluster.cli("vm", "revive", "web-0", "--host", "b")
    writers.assert_nothing_lost()


def test_a_forged_abort_does_not_end_the_only_copy(cluster, hosts):
    a, b = hosts
    with Gate(cluster) as gate:
        a.command += ["--etcd", gate.url]
        restart(a)
        gate.close_at(rb"/outcome")  # However long the source lives, it signs no abort of its own.
        id = drain_until(cluster, "proposing")
        a.kill()
        assert put(cluster, f"/caravan/migrations/{id}/outcome", b"abort")
    assert not value_of(cluster, f"migrations/{id}/aborted")
    os.kill(b.pid, signal.SIGCONT)
    wait_until(lambda: f"migration={id} state=aborted" in b.log(), "b to abort")
    wait_for_quarantine(b)
