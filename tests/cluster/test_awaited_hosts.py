"""P11: no command calls a VM lost, free or deleted while a host that may know better is awaited.

judge_test.cc and inventory_test.cc have each rule, and the simulator restores etcd at random.
"""

import os
import shutil
import signal

import pytest
import test_second_copies
from harness import FAILED, GuestClient, Writers, wait_until
from harness.daemon import process_state
from test_amnesia import back_up, create, lose_b_after_its_leave, processes, restore, start_agents
from test_second_copies import commit_unseen_by_a, drain_until, give_up_on_b, wait_for_quarantine

hosts, vm = test_second_copies.hosts, test_second_copies.vm


def assert_waits(cluster, awaited, *command):
    said = cluster.cli.error(*command, expect=FAILED)
    assert f"hear from {awaited}" in said and "`caravan etcd recovery`" in said


def wipe(host):
    shutil.rmtree(host.state_dir)
    host.start()


def restore_without_agents(cluster, snapshot, **how):
    for host in cluster.hosts.values():
        host.kill_agent()
    cluster.restore(snapshot, **how)


def forget_moves(cluster, *route, dies=False, disks_lost=False):
    """etcd is left with the VM on `a`, and does not know of `c`. No agent runs."""
    cluster.add_hosts("a", "b")
    create(cluster, "vm", "a")
    cluster.cli("vm", "label", "vm", "role=db")
    snapshot = cluster.snapshot()
    if "c" in route:
        cluster.add_host("c")
    for host in route:
        cluster.cli("migrate", "vm", "--to", host)
    if dies:
        os.kill(cluster.vms()["vm"]["pid"], signal.SIGKILL)
        wait_until(lambda: cluster.vms()["vm"]["state"] == "lost", "the VM to be lost")
    restore_without_agents(cluster, snapshot, disks_lost=disks_lost)
    return cluster.hosts.values()


@pytest.mark.parametrize("route, wiped", [("b", "a"), ("bc", "b"), ("bc", "members")])
def test_a_vm_is_not_lost_before_its_host_has_spoken(cluster, route, wiped):
    forget_moves(cluster, *route, disks_lost=wiped == "members")
    for step, name in enumerate("a" + route):
        wipe(cluster.hosts[name]) if name == wiped else cluster.hosts[name].start()
        if step < len(route):
            assert cluster.vms()["vm"]["state"] == "unknown"
            assert_waits(cluster, route[step], "vm", "delete", "vm")
    assert cluster.placement() == {(route[-1], "running")}
    assert cluster.vms()["vm"]["labels"] == {"role": "db"}
    assert "vm-lost" not in str(cluster.cli("events"))


def test_nor_if_its_old_host_failed_before_it_heard_of_the_commit(cluster, hosts, vm, tmp_path):
    a, b = hosts
    backup = back_up(cluster, tmp_path / "backup")
    commit_unseen_by_a(cluster, hosts)
    a.kill()
    restore(cluster, backup)
    wipe(a)
    assert cluster.vms()[vm]["state"] == "unknown"
    b.start()
    assert cluster.placement() == {("b", "running")}


def test_nor_if_its_host_had_been_deleted_when_the_snapshot_was_taken(cluster, tmp_path):
    a, b = cluster.add_hosts("a", "b")
    b.kill_agent(signal.SIGTERM)
    cluster.cli("host", "delete", "b")
    create(cluster, "vm", "a")
    backup = back_up(cluster, tmp_path / "backup")
    b.start()
    cluster.cli("host", "uncordon", "b")
    cluster.cli("migrate", "vm", "--to", "b")
    restore(cluster, backup)
    a.start()
    assert cluster.vms()["vm"]["state"] == "unknown"
    assert_waits(cluster, "b", "vm", "delete", "vm")
    b.start()
    assert cluster.placement() == {("b", "running")}


def test_one_that_has_died_is_lost_once_all_have_spoken_and_stays_so(cluster):
    everybody = forget_moves(cluster, "b", "c", dies=True)
    start_agents(cluster)
    for host in everybody:
        assert cluster.vms()["vm"]["state"] == "lost"
        host.kill_agent()
    assert cluster.vms()["vm"]["state"] == "lost"


def test_a_forced_deletion_stops_it_on_a_host_that_has_yet_to_speak(cluster):
    a, b, c = forget_moves(cluster, "c")
    a.start()
    cluster.cli("vm", "delete", "vm", "--force")
    b.start()
    c.start()
    assert not cluster.vms() and c.show()["vms_set_aside"] == ["vm"]


def test_a_host_on_its_way_is_deleted_only_by_force_and_without_it(cluster):
    a, _, c = forget_moves(cluster, "b", "c")
    a.start()
    assert "may have VMs" in cluster.cli.error("host", "delete", "b", expect=FAILED)
    assert not cluster.cli("host", "delete", "b", "--force")["lost_vms"]
    assert cluster.vms()["vm"]["state"] == "unknown"
    c.start()
    assert cluster.placement() == {("c", "running")}
    assert cluster.vms()["vm"]["labels"] == {"role": "db"}


@pytest.mark.parametrize("earlier_host", ["kept", "wiped"])
def test_a_name_may_be_a_later_vms_on_a_host_that_joined_since(cluster, earlier_host):
    b = cluster.add_host("b")
    create(cluster, "x", "b")
    snapshot = cluster.snapshot()
    a = cluster.add_host("a")
    cluster.cli("vm", "delete", "x")
    pid = create(cluster, "x", "a")["pid"]
    restore_without_agents(cluster, snapshot)
    wipe(b) if earlier_host == "wiped" else b.start()
    assert_waits(cluster, "a", "vm", "delete", "x")
    a.start()
    assert processes(cluster) == {"x": ("a", "running", pid)}
    cluster.cli("vm", "delete", "x")
    wait_until(lambda: process_state(pid) in (None, "Z"), "the VM to end")


def test_a_vm_that_was_deleted_elsewhere_gives_way_to_its_namesake(cluster):
    cluster.add_hosts("a", "b")
    create(cluster, "x", "a")
    snapshot = cluster.snapshot()
    cluster.cli("migrate", "x", "--to", "b")
    cluster.cli("vm", "delete", "x")
    pid = create(cluster, "x", "b")["pid"]
    cluster.restore(snapshot)
    wait_until(lambda: processes(cluster) == {"x": ("b", "running", pid)}, "the later x")


def test_hosts_that_have_spoken_are_served_but_no_name_is_called_free(cluster):
    _, _, c = cluster.add_hosts("a", "b", "c")
    create(cluster, "near", "a")
    snapshot = cluster.snapshot()
    create(cluster, "far", "c")
    c.kill_agent()
    with Writers(cluster, ["near"]) as writers:
        cluster.restore(snapshot)
        cluster.await_recovery(but=["c"])
        assert_waits(cluster, "c", "vm", "show", "far")
        assert_waits(cluster, "c", "vm", "create", "far", "--host", "a", "--template", "small")
        assert_waits(cluster, "c", "vm", "clone", "near", "far")
        assert "hear from c" in cluster.cli.run("vm", "list").stderr
        for order in ("show", "pause", "resume"):
            cluster.cli("vm", order, "near")
        assert cluster.cli("drain", "a", "--to", "b")["state"] == "committed"
    writers.assert_nothing_lost()
    cluster.cli("etcd", "recovery", "--give-up", "c")
    cluster.cli("vm", "clone", "near", "new")


def test_a_copy_is_not_revived_past_a_third_host(cluster, hosts, vm):
    a, b = hosts
    c = cluster.add_host("c")
    commit_unseen_by_a(cluster, hosts)
    cluster.cli("migrate", vm, "--to", "c")
    b.kill()
    restore(cluster)
    a.start()
    wipe(b)
    revival = ("vm", "revive", vm, "--host", "a")
    assert_waits(cluster, "c", *revival)
    c.start()
    assert "host c has VM" in cluster.cli.error(*revival, expect=FAILED)
    c.kill_agent()
    assert "host c does not answer" in cluster.cli.error(*revival, expect=FAILED)
    assert a.show()["vms_set_aside"] == [vm]


def test_nor_past_one_that_only_a_host_which_was_given_up_knew(cluster, hosts, vm):
    a, b = hosts
    commit_unseen_by_a(cluster, hosts)
    cluster.add_host("c")
    cluster.cli("migrate", vm, "--to", "c")
    b.kill()
    restore(cluster)
    a.start()
    revival = ("vm", "revive", vm, "--host", "a")
    assert_waits(cluster, "b", *revival)
    cluster.cli("etcd", "recovery", "--give-up", "b")
    assert "etcd has forgotten why" in cluster.cli.error(*revival, expect=FAILED)
    assert a.show()["vms_set_aside"] == [vm]


def test_it_takes_force_even_once_every_host_has_spoken(cluster, herd):
    a, b = cluster.hosts["a"], cluster.hosts["b"]
    home = GuestClient(cluster.vms()[herd[0]]["address"])
    assert home("SET", 0, "before")
    lose_b_after_its_leave(cluster)
    restore(cluster)
    a.start()
    assert a.show()["vms_set_aside"] == sorted(herd)
    assert_waits(cluster, "b", "vm", "revive", herd[0], "--host", "a")
    cluster.cli("vm", "revive", herd[0], "--host", "a", "--force")
    b.start()
    cluster.await_recovery()
    assert "--force" in cluster.cli.error("vm", "revive", herd[1], "--host", "a", expect=FAILED)
    cluster.each(lambda vm: cluster.cli("vm", "revive", vm, "--host", "a", "--force"), herd[1:])
    assert home("GETRANGE", 0, 0, 5) == b"before"
    assert cluster.cli("drain", "a", "--to", "b")["state"] == "committed"
    cluster.assert_no_leaks()


def test_a_forced_revival_outlasts_a_restore_though_the_other_host_speaks_first(
    cluster, hosts, vm, tmp_path
):
    a, b = hosts
    give_up_on_b(cluster, drain_until(cluster, "confirmed"))
    a.kill_agent()
    b.thaw()
    wait_until(lambda: cluster.placement() == {("b", "running")}, "b to run its copy")
    restore(cluster)
    a.start()
    backup = back_up(cluster, tmp_path / "backup")
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    restore(cluster, backup)
    b.start()
    assert cluster.placement() == {("b", "running")}
    a.start()
    assert cluster.placement() == {("a", "running")}
    wait_for_quarantine(b, vm)
