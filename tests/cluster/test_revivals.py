"""What `vm revive` heeds and advises, and what a revival leaves behind."""

import mmap
import shutil

import pytest
import test_second_copies
from harness import FAILED, apply_herd, wait_until
from harness.daemon import process_state
from test_amnesia import create, restore, start_agents
from test_forced_deletions import outlive, plant
from test_forged_endings import restart, uid_of, value_of
from test_known_defects import known_defect, promise
from test_misled_hosts import signed_by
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
    cluster.cli("vm", "delete", vm)
    cluster.cli("certs", "revoke", "--host", "a")
    b.start()
    assert b.show()["vms_set_aside"] == [vm]
    assert not cluster.vms()


def test_and_though_the_certificate_that_signed_it_has_expired(cluster, hosts, vm, tmp_path):
    a, b = hosts
    uid = uid_of(cluster, vm)
    commit_unseen_by_a(cluster, hosts)
    restore(cluster)
    a.start()
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    cluster.cli("vm", "delete", vm)
    # The same mark, as a certificate that has since been renewed would have signed it.
    key, folder = f"vms-on/~/{uid}", shutil.copytree(cluster.certs, tmp_path / "authority")
    epoch = int(value_of(cluster, key).split()[0])
    issued = cluster.cli("certs", "issue", folder, "--host", "a", "--valid-for", "2s")
    signature = signed_by(folder / "host-a", f"revival from  at {epoch} {uid} {vm}")
    plant(cluster, f"/caravan/{key}", f"{epoch} a ".encode() + signature)
    outlive(issued)
    b.start()
    assert b.show()["vms_set_aside"] == [vm]
    assert not cluster.vms()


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
        plant(cluster, f"/caravan/{key}", inherited)
    b.thaw()
    wait_for_quarantine(b, "web-0")
    cluster.cli("vm", "revive", "web-0", "--host", "b", "--force")
    cluster.add_host("c")
    cluster.cli("drain", "b", "--to", "c")


def plant_tombstone(cluster, host, vm, epoch):
    """What the deletion of another copy has left there."""
    uid = uid_of(cluster, vm)
    signature = signed_by(cluster.certs / "operator", f"tombstone {host} {uid} {vm} {epoch}")
    plant(cluster, f"/caravan/hosts/{host}/struck/{uid}", f"{vm}\n{epoch}\n".encode() + signature)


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
    # b had leave and has no copy now, so nothing shows that the VM has not moved on.
    forced = ("vm", "revive", vm, "--host", "a", "--force")
    assert "rule databases" in cluster.cli.error(*forced, expect=FAILED)
    unforced = ("vm", "revive", vm, "--host", "a", "--ignore-rules")
    assert "--force" in cluster.cli.error(*unforced, expect=FAILED)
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
    (b.directory / "confirmed").touch()
    cluster.begin("migrate", vm, "--to", "b", "--mode", "postcopy")
    wait_until(lambda: process_state(b.pid) == "T", "the commit")
    b.kill()
    (migration,) = cluster.cli("migration", "list")
    give_up_on_b(cluster, migration["id"])
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    assert cluster.placement() == {("a", "running")}


def replay_a_tombstone(cluster, hosts, vm, by_operator):
    """Returns whether the VM still runs."""
    a, b = hosts
    key = f"hosts/a/struck/{uid_of(cluster, vm)}"
    give_up_on_b(cluster, drain_until(cluster, "confirmed"))
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    b.thaw()
    wait_for_quarantine(b, vm)
    if by_operator:
        a.kill_agent()
    cluster.cli("vm", "delete", vm, *["--force"] * by_operator)
    tombstone = value_of(cluster, key)[:-1]
    if by_operator:
        a.start()
    cluster.cli("vm", "revive", vm, "--host", "b")
    cluster.cli("host", "uncordon", "a")
    cluster.cli("migrate", vm, "--to", "a")
    a.kill_agent()
    plant(cluster, f"/caravan/{key}", tombstone)
    erase_under(cluster, f"vms/{vm}", f"vms-on/a/{vm}")
    a.start()
    assert a.copies() == 1
    return not a.show()["vms_set_aside"]


def test_a_replayed_tombstone_does_not_stop_a_revived_vm(cluster, hosts, vm):
    assert replay_a_tombstone(cluster, hosts, vm, by_operator=False)


@known_defect("it is just what a deletion leaves after a restore of etcd")
def test_nor_does_one_that_an_operator_signed(cluster, hosts, vm):
    runs = replay_a_tombstone(cluster, hosts, vm, by_operator=True)
    promise(runs, "an order from before the revival has stopped the VM")


def erase_route(pid, name):
    """An agent of 411e67d leaves zeros there. It is the end of the copy's `Metadata`."""
    with open(f"/proc/{pid}/fd/5", "r+b") as file, mmap.mmap(file.fileno(), 0) as region:
        end = region.find(name.encode().ljust(63, b"\0")) + 160
        assert any(region[end - 4 : end])
        region[end - 4 : end] = bytes(4)


def test_a_copy_that_an_earlier_agent_lent_is_not_revived_past_a_forgotten_host(cluster, hosts, vm):
    a, _ = hosts
    pid = cluster.vms()[vm]["pid"]
    commit_unseen_by_a(cluster, hosts)
    erase_route(pid, vm)
    (a.state_dir / "a.trails").unlink()  # It keeps none.
    restore(cluster)
    a.start()
    assert a.show()["vms_set_aside"] == [vm]
    assert "--force" in cluster.cli.error("vm", "revive", vm, "--host", "a", expect=FAILED)
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
