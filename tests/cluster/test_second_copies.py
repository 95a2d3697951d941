"""Whatever has made a VM run on two hosts, one of them stops it."""

import pytest
import test_forged_endings
from harness import FAILED, GuestClient, apply_herd, wait_until
from harness.daemon import PATIENCE_S
from harness.gate import Gate
from harness.helm import Helm
from harness.intruder import data_address, etcdctl, put
from test_amnesia import back_up, create, restore, start_agents

DRAIN = ("drain", "a", "--to", "b")


@pytest.fixture
def hosts(cluster):
    return [cluster.add_host(name, prefix=("env", "CARAVAN_FAULT_POINTS=.")) for name in "ab"]


@pytest.fixture
def vm(cluster, hosts):
    return apply_herd(cluster, count=1)[0]


def drain_until(cluster, point):
    return test_forged_endings.drain_until(cluster, point, resume_within="30s")


def give_up_on_b(cluster, id):
    def quarantined():
        cluster.cli.run("migration", "cancel", id, expect=None)
        return cluster.hosts["a"].show()["vms_set_aside"]

    wait_until(quarantined, "the quarantine")


def wait_for_quarantine(host, vm, within_s=PATIENCE_S):
    what = f"{host.name} to stop its copy"
    wait_until(lambda: host.show().get("vms_set_aside") == [vm], what, within_s)


def erase_under(cluster, *prefixes):
    for prefix in prefixes:
        etcdctl(cluster, "operator", "del", "--prefix", f"/caravan/{prefix}")


def test_no_copy_of_a_vm_that_was_deleted_by_force_is_revived(cluster, hosts, vm):
    _, b = hosts
    give_up_on_b(cluster, drain_until(cluster, "confirmed"))
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    b.thaw()
    wait_for_quarantine(b, vm)
    finding = ("operator", "get", f"/caravan/findings/{vm}/b")
    wait_until(lambda: etcdctl(cluster, *finding).stdout, "b to report its copy")
    cluster.cli("vm", "delete", vm, "--force")
    revival = ("vm", "revive", vm, "--host", "b", "--force")
    assert "has been deleted" in cluster.cli.error(*revival, expect=FAILED)
    cluster.cli("vm", "discard", vm, "--host", "b")


def test_nor_is_one_that_is_reported_only_after_the_deletion(cluster, hosts, vm):
    _, b = hosts
    give_up_on_b(cluster, drain_until(cluster, "confirmed"))
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    findings = ("operator", "get", "--prefix", f"/caravan/findings/{vm}/")
    wait_until(lambda: not etcdctl(cluster, *findings).stdout, "no copy to be on record")
    cluster.cli("vm", "delete", vm, "--force")
    b.thaw()
    wait_for_quarantine(b, vm)
    revival = ("vm", "revive", vm, "--host", "b", "--force")
    assert "has been deleted" in cluster.cli.error(*revival, expect=FAILED)
    assert not cluster.vms()


def delete_the_host_that_revived(cluster, hosts, vm):
    """`b` is left with the copy that was passed over."""
    a, b = hosts
    id = drain_until(cluster, "confirmed")
    give_up_on_b(cluster, id)
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    b.thaw()
    wait_for_quarantine(b, vm)
    for key in (f"findings/{vm}/b", f"migrations/{id}/final"):
        wait_until(lambda: test_forged_endings.value_of(cluster, key), key)
    a.kill()
    return cluster.cli("host", "delete", "a", "--force")


def test_a_copy_that_was_passed_over_does_not_hide_the_loss_of_its_vm(cluster, hosts, vm):
    assert delete_the_host_that_revived(cluster, hosts, vm)["lost_vms"] == [vm]


def test_nor_is_that_copy_then_revived_without_force(cluster, hosts, vm):
    delete_the_host_that_revived(cluster, hosts, vm)
    revival = ("vm", "revive", vm, "--host", "b")
    assert "--force" in cluster.cli.error(*revival, expect=FAILED)
    assert cluster.cli(*revival, "--force")["state"] == "running"


def test_a_forced_deletion_outlives_the_restore_of_a_later_snapshot(cluster, hosts, vm):
    a, b = hosts
    drain_until(cluster, "confirmed")
    a.kill_agent()
    b.kill()
    wait_until(lambda: cluster.vms()[vm]["state"] == "unknown", "both hosts to be missed")
    cluster.cli("vm", "delete", vm, "--force")
    cluster.restore(cluster.snapshot())
    a.start()
    wait_for_quarantine(a, vm)
    revival = ("vm", "revive", vm, "--host", "a", "--force")
    assert "has been deleted" in cluster.cli.error(*revival, expect=FAILED)
    assert not cluster.vms()


def test_a_host_that_a_revival_has_passed_over_is_not_deleted_before_it_reports(cluster, hosts, vm):
    a, b = hosts
    id = drain_until(cluster, "confirmed")
    give_up_on_b(cluster, id)
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    b.thaw()
    wait_for_quarantine(b, vm)
    for key in (f"findings/{vm}/b", f"migrations/{id}/final"):
        wait_until(lambda: test_forged_endings.value_of(cluster, key), key)
    a.kill_agent()  # Its copy runs on, and no open migration tells of it.
    cluster.cli("vm", "revive", vm, "--host", "b", "--force")
    assert f"the VMs {vm}" in cluster.cli.error("host", "delete", "a", expect=FAILED)


def test_a_forced_deletion_fails_if_it_cannot_be_made_final(cluster, hosts, vm):
    give_up_on_b(cluster, drain_until(cluster, "confirmed"))
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    with Gate(cluster) as gate:
        gate.close_at(rb"(?s)/caravan/overruled/.*deleted")
        deletion = cluster.cli.run("vm", "delete", vm, "--force", "--etcd", gate.url, expect=None)
    assert deletion.returncode != 0
    assert "the deletion is done" in deletion.stderr and "vm discard" in deletion.stderr


@pytest.mark.parametrize("deleted", [False, True], ids=["kept", "deleted"])
def test_a_host_that_was_passed_over_by_a_revival_stops_its_copy(cluster, hosts, vm, deleted):
    _, b = hosts
    give_up_on_b(cluster, drain_until(cluster, "confirmed"))
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    if deleted:
        cluster.cli("vm", "delete", vm)
    b.thaw()
    wait_for_quarantine(b, vm)
    b.kill_agent()
    b.start()
    assert b.show()["vms_set_aside"] == [vm]
    assert cluster.placement() == (set() if deleted else {("a", "running")})
    cluster.cli("vm", "discard", vm, "--host", "b")
    cluster.assert_no_leaks()


def test_and_though_the_revival_is_that_of_the_first_release(cluster, hosts, vm):
    _, b = hosts
    mark = f"vms-on/~/{test_forged_endings.uid_of(cluster, vm)}"
    give_up_on_b(cluster, drain_until(cluster, "confirmed"))
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    epoch = test_forged_endings.value_of(cluster, mark).split()[0]
    put(cluster, f"/caravan/{mark}", epoch + b" a \0a signature")
    cluster.cli("vm", "delete", vm)
    b.thaw()
    wait_for_quarantine(b, vm)


def commit_unseen_by_a(cluster, hosts):
    a, b = hosts
    id = drain_until(cluster, "confirmed")
    a.kill_agent()
    b.thaw()
    wait_until(lambda: f"migration={id} state=committed" in b.log(), "b to run its copy")


def test_and_though_etcd_has_forgotten_that_the_host_had_the_vm(cluster, hosts, vm):
    a, b = hosts
    commit_unseen_by_a(cluster, hosts)
    restore(cluster)
    a.start()
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    cluster.cli("vm", "delete", vm, "--force")
    b.start()
    wait_for_quarantine(b, vm)
    assert not cluster.vms()


def test_and_though_the_vm_had_moved_on_from_there(cluster, hosts, vm):
    a, b = hosts
    c = cluster.add_host("c")
    commit_unseen_by_a(cluster, hosts)
    cluster.cli("drain", "b", "--to", "c")
    restore(cluster)
    a.start()
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    cluster.cli("vm", "delete", vm, "--force")
    c.start()
    wait_for_quarantine(c, vm)
    assert not cluster.vms()


# 2^60 and 2^63, as varints. A revival follows the first, and not the second.
FORGED_EPOCHS = {"true": None, "ahead": b"\x80" * 8 + b"\x10", "huge": b"\x80" * 9 + b"\x01"}


@pytest.mark.parametrize("epoch", FORGED_EPOCHS.values(), ids=FORGED_EPOCHS)
def test_no_earlier_tombstone_ends_a_revived_vm(cluster, hosts, vm, epoch):
    _, b = hosts
    c = cluster.add_host("c")
    give_up_on_b(cluster, drain_until(cluster, "confirmed"))
    if epoch:
        record = test_forged_endings.value_of(cluster, f"vms/{vm}")[:-1]
        assert put(cluster, f"/caravan/vms/{vm}", record + b"\x20" + epoch, identity="operator")
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    cluster.cli("drain", "a", "--to", "c")
    b.thaw()
    wait_for_quarantine(b, vm)
    cluster.cli("vm", "delete", vm)
    cluster.cli("vm", "revive", vm, "--host", "b")
    cluster.cli("drain", "b", "--to", "c")
    c.kill_agent()
    c.start()  # It looks at its tombstones first.
    assert cluster.placement() == {("c", "running")}


def test_a_revival_outranks_an_earlier_one_with_a_higher_epoch(cluster, hosts, vm):
    """etcd has lost the mark of that one, and the host that has its copy is passed over."""
    a, b = hosts
    c = cluster.add_host("c")
    give_up_on_b(cluster, drain_until(cluster, "confirmed"))
    record = test_forged_endings.value_of(cluster, f"vms/{vm}")[:-1] + b"\x20"
    assert put(cluster, f"/caravan/vms/{vm}", record + FORGED_EPOCHS["ahead"], identity="operator")
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    cluster.cli("drain", "a", "--to", "c")
    b.thaw()
    wait_for_quarantine(b, vm)
    restore(cluster)
    a.start()
    b.start()
    assert "hear from c" in cluster.cli.error("vm", "revive", vm, "--host", "b", expect=FAILED)
    cluster.cli("vm", "revive", vm, "--host", "b", "--force")
    c.start()
    wait_for_quarantine(c, vm)
    assert cluster.placement() == {("b", "running")}


def test_a_copy_is_not_revived_while_another_host_has_a_later_one(cluster, hosts, vm):
    a, b = hosts
    c = cluster.add_host("c", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    commit_unseen_by_a(cluster, hosts)
    on_b = GuestClient(cluster.vms()[vm]["address"])
    assert on_b("SET", 0, "later")
    with Helm(cluster, "b") as helm:
        id = cluster.begin("drain", "b", "--to", "c", "--bandwidth", "1mbit")
        reached = c.stop_at("proposing", also=[b])
        helm.order_mbit(id, 0)
        reached()
    restore(cluster)
    start_agents(cluster)
    assert a.show()["vms_set_aside"] == b.show()["vms_set_aside"] == [vm]

    refusal = cluster.cli.error("vm", "revive", vm, "--host", "a", "--force", expect=FAILED)
    assert "host b has a later copy" in refusal
    cluster.cli("vm", "revive", vm, "--host", "b")
    assert on_b("GETRANGE", 0, 0, 4) == b"later"


def test_nobody_is_told_to_discard_a_copy_for_a_namesake(cluster, hosts, vm):
    a, b = hosts
    drain_until(cluster, "confirmed")
    a.kill_agent()
    b.kill()
    restore(cluster)
    b.start()
    cluster.cli.run("etcd", "recovery", "--give-up", "a", expect=None)  # If b remembers it.
    create(cluster, vm, "b")
    a.start()
    wait_for_quarantine(a, vm)
    refusal = cluster.cli.error("vm", "revive", vm, "--host", "a", expect=FAILED)
    assert "another VM" in refusal and "discard" not in refusal


@pytest.mark.parametrize("reachable", [True, False], ids=["asked", "out-of-reach"])
def test_a_second_copy_stops_when_its_record_names_a_host_that_lives(cluster, hosts, vm, reachable):
    _, b = hosts
    give_up_on_b(cluster, drain_until(cluster, "confirmed"))
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    erase_under(cluster, "vms-on/b~/", "vms-on/~/")
    cluster.add_host("c")
    cluster.cli("drain", "a", "--to", "c")
    if not reachable:
        hide(cluster, "c")
    b.thaw()
    wait_for_quarantine(b, vm)
    assert cluster.placement() == {("c", "running")}


def hide(cluster, host):
    key, true = f"hosts/{host}/record", data_address(cluster, host).encode()
    ip, port = true.split(b":")
    record = test_forged_endings.value_of(cluster, key)[:-1]
    nowhere = record.replace(true, ip + b":" + b"1".zfill(len(port)))
    assert put(cluster, f"/caravan/{key}", nowhere, identity="operator")


def test_a_second_copy_is_stopped_though_it_is_on_its_way_to_a_third_host(cluster, hosts, vm):
    _, b = hosts
    cluster.add_host("c")
    commit_unseen_by_a(cluster, hosts)
    id = cluster.begin("drain", "b", "--to", "c", "--bandwidth", "1mbit", "--mode", "precopy")
    cluster.cli("migration", "pause", id)
    # As a revival on `a` leaves them.
    record = test_forged_endings.value_of(cluster, f"vms/{vm}")[:-1]
    put(cluster, f"/caravan/vms/{vm}", record + b"\x12\x01a\x20\x09")
    erase_under(cluster, f"vms-on/b/{vm}")
    wait_for_quarantine(b, vm)
    assert "must not move" in cluster.outcome(id)["reason"]


def test_a_source_that_finds_its_vm_given_away_stops_it_and_can_revive_it(cluster, hosts, vm):
    """That is what it finds after a false `abort`."""
    a, b = hosts
    before = cluster.vms()[vm]
    id = cluster.begin_slow_drain(bandwidth="1mbit")
    cluster.cli("migration", "cancel", id)
    b.kill_agent()  # Or it would say that it does not run the VM.
    key = f"/caravan/vms/{vm}"
    record = etcdctl(cluster, "operator", "get", "--print-value-only", key).stdout[:-1]
    # Of a field that comes twice, the last counts. These are the host and the epoch.
    put(cluster, key, record + b"\x12\x01b\x20\x09", identity="operator")
    etcdctl(cluster, "operator", "del", f"/caravan/vms-on/a/{vm}")
    wait_for_quarantine(a, vm)
    b.start()
    cluster.cli("vm", "revive", vm, "--host", "a")
    after = cluster.vms()[vm]
    assert (after["host"], after["state"], after["pid"]) == ("a", "running", before["pid"])
    wait_until(lambda: cluster.vms()[vm]["steps"] > after["steps"], "the VM to run")


def test_a_copy_is_stopped_though_nothing_on_its_host_shows_that_it_was_lent(cluster, hosts, vm):
    """An agent from before the first release left no trace of a drain that it aborted."""
    a, _ = hosts
    record = test_forged_endings.value_of(cluster, f"vms/{vm}")[:-1]
    put(cluster, f"/caravan/vms/{vm}", record + b"\x12\x01b\x20\x09")  # As a revival on `b` does.
    erase_under(cluster, f"vms-on/a/{vm}")
    wait_for_quarantine(a, vm)


def test_an_agent_says_so_when_etcd_goes_back(cluster, tmp_path):
    a = cluster.add_host("a")
    backup = back_up(cluster, tmp_path / "backup")
    for _ in range(30):
        put(cluster, "/elsewhere", b"1", identity="operator")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    cluster.etcd.close()
    backup.rename(cluster.etcd.directory / "data")
    cluster.etcd.start()
    wait_until(lambda: "etcd has lost data" in a.log(), "the agent to notice")
    wait_until(lambda: "etcd-lost-data" in str(cluster.cli("events", expect=None)), "the event")


def test_a_vm_that_both_hosts_have_lost_is_lost_beside_one_in_quarantine(cluster, hosts):
    a, b = hosts
    apply_herd(cluster, count=2)
    drain_until(cluster, "confirmed")
    b.kill()
    b.start()
    wait_until(lambda: len(a.show()["vms_set_aside"]) == 2, "the quarantine")
    cluster.cli("vm", "discard", "web-0", "--host", "a")
    wait_until(lambda: cluster.vms()["web-0"]["state"] == "lost", "the VM to be called lost")
    assert cluster.vms()["web-1"]["state"] == "unknown"
