"""P9: a drain, a host's deletion and a listing agree on what has become of a VM."""

import os
import signal

import test_second_copies
from harness import FAILED, apply_herd, wait_until
from harness.gate import Gate, host_call
from test_amnesia import create, drain_until_leave, restore, start_agents
from test_awaited_hosts import assert_waits, forget_moves
from test_forged_endings import value_of
from test_second_copies import drain_until, give_up_on_b, wait_for_quarantine

hosts, vm = test_second_copies.hosts, test_second_copies.vm


def reboot(host):
    host.kill()
    host.start()


def test_a_drain_does_not_call_a_vm_lost_that_can_be_revived(cluster, hosts, vm):
    a, b = hosts
    cluster.add_host("c")
    drain_until(cluster, "confirmed")
    reboot(b)
    wait_for_quarantine(a, vm)
    report = cluster.cli("drain", "b", "--to", "c")
    assert (report["lost_vms"], report.get("unknown_vms")) == ([], [vm])
    cluster.cli("vm", "revive", vm, "--host", "a")


def test_nor_one_that_another_operator_has_just_moved(cluster):
    cluster.add_hosts("a", "b")
    create(cluster, "goes", "a")
    create(cluster, "stays", "a")
    with Gate(cluster) as gate:
        gate.close_after(b"/caravan/vms-on/a/")
        drain = ("drain", "a", "--to", "b", "--except", "stays", "--etcd", gate.url)
        with cluster.cli.daemon(cluster.directory / "drain", *drain) as command:
            gate.wait_until_closed()
            command.freeze()
            assert cluster.vms()["goes"]["host"] == "b"
            cluster.cli("migrate", "stays", "--to", "b")
            gate.open()
            command.thaw()
            wait_until(lambda: not command.running(), "the drain to end")
            assert "a is empty" in command.log() and "stays" not in command.log()


def test_a_hosts_deletion_does_not_call_a_vm_lost_for_its_spare_copy(cluster, hosts, vm):
    _, b = hosts
    id = drain_until(cluster, "confirmed")
    give_up_on_b(cluster, id)
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    b.thaw()
    wait_for_quarantine(b, vm)
    wait_until(lambda: value_of(cluster, f"findings-on/b/{vm}"), "b to tell of its copy")
    wait_until(lambda: value_of(cluster, f"migrations/{id}/final"), "the record to close")
    b.kill_agent(signal.SIGTERM)
    report = cluster.cli("host", "delete", "b", "--force")
    assert (report["lost_vms"], report.get("discarded_copies")) == ([], [vm])
    assert cluster.placement() == {("a", "running")}


def test_a_vm_with_no_copy_is_lost_though_another_of_its_group_is_in_quarantine(cluster, hosts):
    a, b = hosts
    dead, kept = apply_herd(cluster, count=2)
    pid = cluster.vms()[dead]["pid"]
    drain_until(cluster, "confirmed")
    a.kill_agent()
    os.kill(pid, signal.SIGKILL)
    reboot(b)
    a.start()
    wait_for_quarantine(a, kept)
    wait_until(lambda: cluster.vms()[dead]["state"] == "lost", "the loss")
    assert cluster.vms()[kept]["state"] == "unknown"


def test_a_vm_is_unknown_until_its_host_has_heard_that_it_is_revived(cluster):
    with Gate(cluster) as gate:
        a = cluster.add_host("a", flags=("--etcd", gate.url))
        b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
        (vm,) = apply_herd(cluster, count=1)
        drain_until(cluster, "confirmed")
        reboot(b)
        wait_for_quarantine(a, vm)
        gate.close_after(host_call("revive_vm"))
        said = cluster.cli.error("vm", "revive", vm, "--host", "a", expect=FAILED)
        assert "may have been revived" in said and cluster.placement() == {("a", "unknown")}
        gate.open()
        wait_until(lambda: cluster.placement() == {("a", "running")}, "the revival")


def test_and_meanwhile_its_twin_is_not_revived(cluster, hosts, vm):
    a, _ = hosts
    drain_until_leave(cluster)
    restore(cluster)
    with Gate(cluster) as gate:
        a.command += ["--etcd", gate.url]
        start_agents(cluster)
        for host in hosts:
            wait_for_quarantine(host, vm)
        cluster.await_recovery()
        gate.close_after(host_call("revive_vm"))
        cluster.cli.error("vm", "revive", vm, "--host", "a", expect=FAILED)
        said = cluster.cli.error("vm", "revive", vm, "--host", "b", expect=FAILED)
        assert "on a has been revived" in said


def test_a_host_that_the_registry_has_forgotten_is_not_said_not_to_exist(cluster):
    a, _, _ = forget_moves(cluster, "c")
    a.start()
    assert_waits(cluster, "b", "drain", "a", "--to", "c")
    assert_waits(cluster, "b", "host", "show", "c")


def test_a_forced_deletion_says_that_the_vm_of_a_silent_host_may_still_run(cluster):
    a = cluster.add_host("a")
    create(cluster, "vm", "a")
    a.kill_agent(signal.SIGTERM)
    assert cluster.cli("vm", "delete", "vm", "--force").get("may_still_run") == ["vm"]


def test_a_report_does_not_call_a_vm_resolved_that_has_died_in_quarantine(cluster, hosts, vm):
    a, b = hosts
    id = drain_until(cluster, "confirmed")
    reboot(b)
    cluster.wait_for_migration(id, lambda s: s["state"] == "committed" and s["quarantined_vms"])
    wait_until(lambda: value_of(cluster, f"migrations/{id}/ending"), "the end to be on record")
    reboot(a)
    wait_until(lambda: value_of(cluster, f"migrations/{id}/final"), "the record to close")
    status = cluster.migration(id)
    assert (status["resolved_vms"], status["missing_vms"]) == ([], [vm])
    assert cluster.vms()[vm]["state"] == "lost"
