"""What `vm revive` heeds and advises, and what a revival leaves behind."""

import test_second_copies
from harness import FAILED, wait_until
from test_amnesia import create, restore, start_agents
from test_forced_deletions import plant
from test_forged_endings import uid_of, value_of
from test_known_defects import known_defect, promise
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
    cluster.cli("vm", "label", vm, "other", "role=db")
    cluster.cli("rule", "create", "databases", "--apart", "role=db")
    assert "rule databases" in cluster.cli.error("vm", "revive", vm, "--host", "a", expect=FAILED)
    cluster.cli("vm", "revive", vm, "--host", "a", "--ignore-rules")


@known_defect("it is just what a deletion leaves after a restore of etcd")
def test_a_replayed_tombstone_does_not_stop_a_revived_vm(cluster, hosts, vm):
    a, b = hosts
    key = f"hosts/a/struck/{uid_of(cluster, vm)}"
    give_up_on_b(cluster, drain_until(cluster, "confirmed"))
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    b.thaw()
    wait_for_quarantine(b, vm)
    cluster.cli("vm", "delete", vm)
    tombstone = value_of(cluster, key)[:-1]
    cluster.cli("vm", "revive", vm, "--host", "b")
    cluster.cli("host", "uncordon", "a")
    cluster.cli("migrate", vm, "--to", "a")
    a.kill_agent()
    plant(cluster, f"/caravan/{key}", tombstone)
    erase_under(cluster, f"vms/{vm}", f"vms-on/a/{vm}")
    a.start()
    assert a.copies() == 1
    promise(not a.show()["vms_set_aside"], "an order from before the revival has stopped the VM")
