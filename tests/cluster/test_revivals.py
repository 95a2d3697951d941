"""What `vm revive` heeds and advises, and what a revival leaves behind."""

import mmap

import pytest
import test_second_copies
from harness import ABORTED, FAILED, apply_herd, wait_until
from harness.clients import BROKEN, GuestClient
from harness.gate import Gate
from harness.intruder import put
from test_amnesia import create, restore, start_agents
from test_forged_endings import restart, uid_of, value_of
from test_second_copies import (
    commit_unseen_by_a,
    drain_until,
    erase_under,
    give_up_on_b,
    wait_for_quarantine,
)

hosts, vm = test_second_copies.hosts, test_second_copies.vm


def test_a_revival_holds_though_its_host_has_been_revoked_since(cluster, hosts, vm):
    a, b = hosts
    commit_unseen_by_a(cluster, hosts)
    restore(cluster)
    a.start()
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    cluster.cli("vm", "delete", vm, "--force")
    cluster.cli("certs", "revoke", "--host", "a")
    b.start()
    assert b.show()["vms_set_aside"] == [vm]
    assert not cluster.vms()


@pytest.mark.parametrize("restarts", [False, True])
def test_a_late_word_leaves_a_revived_vm_in_the_report(cluster, hosts, restarts):
    """P9: exit code 0 would say that `a` may be switched off."""
    a, b = hosts
    apply_herd(cluster, count=2)
    id = drain_until(cluster, "confirmed")
    give_up_on_b(cluster, id)
    cluster.cli("vm", "revive", "web-0", "--host", "a", "--force")
    if restarts:
        a.kill_agent()
        a.start()
    b.thaw()
    cluster.wait_for_migration(id, lambda status: status["state"] == "committed")
    wait_until(lambda: not a.show()["vms_set_aside"], "b's word to end the other's quarantine")
    assert cluster.vms()["web-0"]["host"] == "a"
    wait_until(lambda: value_of(cluster, f"migrations/{id}/final"), "the record to close")
    assert cluster.cli("migration", "watch", id, expect=FAILED)["resolved_vms"] == ["web-0"]


def revive_one_of_two(cluster, hosts, published=False):
    """The other keeps the migration open. Then `a` dies, while `b` is frozen with both copies."""
    apply_herd(cluster, count=2)
    give_up_on_b(cluster, drain_until(cluster, "confirmed"))
    cluster.cli("vm", "revive", "web-0", "--host", "a", "--force")
    if published:
        wait_until(
            lambda: b"web-1" in value_of(cluster, "hosts/a/figures"), "a to tell of its copy"
        )
    hosts[0].kill()


def delete_a(cluster):
    def deletion():
        report = cluster.cli("host", "delete", "a", "--force", expect=None)
        return "deleted" in report and report

    return wait_until(deletion, "a's deletion")


def test_a_deleted_host_leaves_no_revived_vm_to_the_copy_that_was_passed_over(cluster, hosts):
    _, b = hosts
    revive_one_of_two(cluster, hosts)
    assert delete_a(cluster)["lost_vms"] == ["web-0"]
    cluster.cli("certs", "revoke", "--host", "a")  # As for a machine that is to be replaced.
    b.thaw()
    wait_for_quarantine(b, "web-0")
    assert list(cluster.vms()) == ["web-1"]
    wait_until(lambda: cluster.placement() == {("b", "running")}, "b to run the other")


def test_nor_does_it_call_the_other_lost_for_its_copy_in_quarantine(cluster, hosts):
    revive_one_of_two(cluster, hosts, published=True)
    assert delete_a(cluster)["lost_vms"] == ["web-0"]


def test_that_copy_stops_though_an_earlier_release_has_left_the_vm_to_it(cluster, hosts):
    _, b = hosts
    revive_one_of_two(cluster, hosts)
    inherited = value_of(cluster, "vms/web-0")[:-1] + b"\x12\x01b"  # The last host counts.
    delete_a(cluster)
    for key in ("vms/web-0", "vms-on/b/web-0"):
        put(cluster, f"/caravan/{key}", inherited)
    b.thaw()
    wait_for_quarantine(b, "web-0")
    cluster.cli("vm", "revive", "web-0", "--host", "b", "--force")
    cluster.add_host("c")
    cluster.cli("drain", "b", "--to", "c")


def plant_tombstone(cluster, host, vm, epoch):
    """What the deletion of another copy has left there."""
    uid = uid_of(cluster, vm)
    put(cluster, f"/caravan/hosts/{host}/struck/{uid}", f"{vm}\n{epoch}".encode())


@pytest.mark.parametrize("epoch", [2, 10**15], ids=["same-epoch", "later-epoch"])
def test_a_vm_is_not_ended_by_a_tombstone_that_awaited_it(cluster, hosts, vm, epoch):
    plant_tombstone(cluster, "b", vm, epoch)
    cluster.cli("drain", "a", "--to", "b")
    restart(hosts[1])
    assert cluster.placement() == {("b", "running")}


def test_nor_by_a_later_copys_tombstone_once_its_record_has_gone(cluster, hosts, vm):
    _, b = hosts
    cluster.cli("drain", "a", "--to", "b")
    b.kill_agent()
    plant_tombstone(cluster, "b", vm, 10**15)
    erase_under(cluster, f"vms/{vm}", f"vms-on/b/{vm}", "moving/")
    b.start()
    restart(b)
    assert b.show()["vms_set_aside"] == [vm]
    cluster.cli("vm", "revive", vm, "--host", "b")


def test_nobody_is_told_to_discard_a_copy_that_has_writes_of_its_own(cluster, hosts, vm):
    _, b = hosts
    give_up_on_b(cluster, drain_until(cluster, "confirmed"))
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    b.thaw()
    wait_for_quarantine(b, vm)
    refusal = cluster.cli.error("vm", "revive", vm, "--host", "b", expect=FAILED)
    assert "may lack" in refusal and "discard" not in refusal


def test_what_a_cancelled_drain_has_left_unsettled_keeps_no_copy_from_running(cluster):
    points = ("env", "CARAVAN_FAULT_POINTS=.")
    with Gate(cluster) as gate:
        cluster.add_host("a")
        b = cluster.add_host("b", prefix=points)
        cut_off = cluster.add_host("c", prefix=points, flags=("--etcd", gate.url))
        (vm,) = apply_herd(cluster, count=1)
        has_leave = cut_off.stop_at("proposing")
        id = cluster.begin("drain", "a", "--to", "c")
        has_leave()
        gate.close_at(rb"(?s).")
        restart(cluster.hosts["a"])  # It aborts, and has no link on which to say so.
        assert cluster.outcome(id)["state"] == "aborted"
        cut_off.thaw()
        wait_until(lambda: cluster.placement() == {("a", "running")}, "the VM to be home")
        assert GuestClient(cluster.vms()[vm]["address"])("SET", 0, "kept")
        give_up_on_b(cluster, drain_until(cluster, "confirmed"))
        b.kill()
        assert cut_off.copies() == 1
        cluster.cli("vm", "revive", vm, "--host", "a", "--force")
        assert GuestClient(cluster.vms()[vm]["address"])("GETRANGE", 0, 0, 3) == b"kept"


@pytest.mark.parametrize("returns", [False, True], ids=["b-is-gone", "b-returns"])
def test_a_cancelled_move_whose_only_vm_is_revived_does_not_end_well(cluster, hosts, vm, returns):
    _, b = hosts
    id = drain_until(cluster, "confirmed")
    with cluster.cli.daemon(cluster.directory / "watch", "migration", "watch", id) as watch:
        give_up_on_b(cluster, id)
        cluster.cli("vm", "revive", vm, "--host", "a", "--force")
        if returns:
            b.thaw()
            wait_for_quarantine(b, vm)
        wait_until(lambda: not watch.running(), "the watch to end")
        assert watch.exit_code() != 0
    wait_until(lambda: value_of(cluster, f"migrations/{id}/final"), "the record to close")
    end = cluster.cli("migration", "watch", id, expect=(FAILED, ABORTED))
    assert end["resolved_vms"] == [vm]


def test_a_revival_keeps_vms_apart(cluster, hosts, vm):
    a, _ = hosts
    drain_until(cluster, "confirmed")
    cluster.hosts["b"].kill()
    a.kill_agent()
    erase_under(cluster, "migrations/")
    start_agents(cluster)
    wait_until(lambda: a.show()["vms_set_aside"], "the quarantine")
    cluster.cli("host", "uncordon", "a")
    create(cluster, "other", "a")
    label_apart(cluster, vm, "other")
    assert "rule databases" in cluster.cli.error("vm", "revive", vm, "--host", "a", expect=FAILED)
    forced = ("vm", "revive", vm, "--host", "a", "--force")
    assert "rule databases" in cluster.cli.error(*forced, expect=FAILED)
    cluster.cli(*forced, "--ignore-rules")


def test_it_takes_no_force_to_ignore_the_rules(cluster, hosts, vm):
    """Both ends still have their copies, so the VM has gone no further."""
    a, b = hosts
    drain_until(cluster, "confirmed")
    a.kill_agent()
    b.kill_agent()
    erase_under(cluster, "migrations/")
    start_agents(cluster)
    for host in hosts:
        wait_for_quarantine(host, vm)
    cluster.cli("host", "uncordon", "a")
    create(cluster, "other", "a")
    label_apart(cluster, vm, "other")
    revival = ("vm", "revive", vm, "--host", "a")
    assert "rule databases" in cluster.cli.error(*revival, expect=FAILED)
    cluster.cli(*revival, "--ignore-rules")
    assert cluster.placement() == {("a", "running")}


def label_apart(cluster, *vms):
    cluster.cli("vm", "label", *vms, "role=db")
    cluster.cli("rule", "create", "databases", "--apart", "role=db")


def test_but_not_those_that_were_moving_together(cluster, hosts, vm):
    _, b = hosts
    create(cluster, "other", "a")
    label_apart(cluster, vm, "other")
    id = drain_until(cluster, "confirmed")
    b.kill()
    give_up_on_b(cluster, id)
    b.start()
    for name in (vm, "other"):
        cluster.cli("vm", "revive", name, "--host", "a")
    assert cluster.placement() == {("a", "running")}


def test_nor_one_whose_place_has_been_kept_for_it(cluster, hosts, vm):
    _, b = hosts
    create(cluster, "other", "a")
    label_apart(cluster, vm, "other")
    reached = b.stop_at("confirmed")
    cluster.begin("migrate", vm, "--to", "b", "--mode", "postcopy")
    reached()
    b.kill()
    (migration,) = cluster.cli("migration", "list")
    give_up_on_b(cluster, migration["id"])
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    assert cluster.placement() == {("a", "running")}


def mark_for_quarantine(pid, name):
    """An agent does that first, and then stops the guest."""
    standing, lent, quarantined = 84, 2, 152  # In the copy's `Metadata`.
    with open(f"/proc/{pid}/fd/5", "r+b") as file, mmap.mmap(file.fileno(), 0) as region:
        start = region.find(name.encode().ljust(63, b"\0"))
        region[start + quarantined] = True
        region[start + standing] = lent


def test_a_copy_is_stopped_though_its_agent_died_as_it_put_it_in_quarantine(cluster, hosts, vm):
    a, _ = hosts
    before = cluster.vms()[vm]
    a.kill_agent()
    mark_for_quarantine(before["pid"], vm)
    a.start()
    wait_for_quarantine(a, vm)
    with pytest.raises(BROKEN):
        GuestClient(before["address"], timeout_s=1)("PING")
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    assert GuestClient(before["address"])("PING")
