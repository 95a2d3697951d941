"""Whatever is made of a migration's keys, a new agent leaves no copy in doubt."""


import pytest
from harness import GuestClient, Writers, wait_until
from harness.gate import Gate, host_call
from harness.intruder import put
from test_forged_endings import drain_until, erase, hosts, uid_of, value_of, wait_for_quarantine

__all__ = ["hosts"]


def put_record(cluster, id, source, destination, uid, name="web-0", epoch=1):
    status = f'id: "{id}" source: "{source}" destination: "{destination}" vms: "{name}"'
    vm = f'name: "{name}" host: "{source}" uid: {uid} epoch: {epoch}'
    record = f"status {{ {status} }} vms {{ {vm} }}"
    assert put(cluster, f"/caravan/migrations/{id}/record", record, "records.Migration")


def test_a_copy_that_is_left_out_of_its_record_does_not_stay_in_doubt(cluster, hosts):
    a, b = hosts
    cluster.cli("vm", "create", "other", "--host", "a", "--template", "web")
    uid = uid_of(cluster, "other")
    id = drain_until(cluster, "confirmed")
    a.kill()
    b.kill_agent()
    put_record(cluster, id, "a", "b", uid, "other")
    b.start()
    wait_until(lambda: "web-0" in b.show()["vms_set_aside"], "the copy to be put in quarantine", 12)


def give_another_uid(cluster, id):
    put_record(cluster, id, "a", "b", 7)


def erase_the_digest(cluster, id):
    erase(cluster, f"migrations/{id}/group")


@pytest.mark.parametrize("forge", [give_another_uid, erase_the_digest])
def test_the_only_copy_can_be_revived(cluster, hosts, forge):
    a, b = hosts
    id = drain_until(cluster, "confirmed")
    a.kill()
    b.kill_agent()
    forge(cluster, id)
    b.start()
    wait_for_quarantine(b)
    cluster.cli("vm", "revive", "web-0", "--host", "b", "--force")
    assert GuestClient(cluster.vms()["web-0"]["address"])("PING")


def test_so_it_can_if_the_record_goes_just_after_the_new_agent_has_read_it(cluster, hosts):
    a, b = hosts
    id = drain_until(cluster, "confirmed")
    a.kill()
    b.kill_agent()
    with Gate(cluster) as gate:
        b.command += ["--etcd", gate.url]
        gate.close_at(host_call("sync", b"web-0"))
        b.begin_start()
        gate.wait_until_closed()
        erase(cluster, f"migrations/{id}/record", f"migrations/{id}/group")
        gate.open()
        b.wait_until_it_answers()
        # The copy runs if it was settled before the record went.
        wait_until(lambda: not b.show()["vms_arriving"] or b.show()["vms_set_aside"], "its fate")
        assert b.copies() == 1


def test_a_record_does_not_choose_the_epoch_in_which_a_vm_comes_back(cluster, hosts):
    a, b = hosts
    uid = uid_of(cluster, "web-0")
    id = drain_until(cluster, "confirmed")
    b.kill()
    a.kill_agent()
    put_record(cluster, id, "a", "b", uid, epoch=1000)
    assert put(cluster, f"/caravan/migrations/{id}/arrivals", "by_source: true", "records.Arrivals")
    for key in ("vms/web-0", "vms-on/b/web-0"):
        vm = f'name: "web-0" host: "b" uid: {uid} epoch: 1001'
        assert put(cluster, f"/caravan/{key}", vm, "records.Vm")
    a.start()
    wait_for_quarantine(a)


def test_the_abort_of_a_source_that_has_lost_its_copy_and_its_leave_ends_no_other(cluster, hosts):
    a, b = hosts
    with Writers(cluster, ["web-0"]) as writers:
        id = drain_until(cluster, "proposing")
        a.kill()
        b.kill_agent()
        erase(cluster, f"migrations/{id}/leave")  # As a snapshot from before the leave has it.
        a.start()
        wait_until(lambda: value_of(cluster, f"migrations/{id}/outcome"), "a to abort")
        b.start()
        wait_until(lambda: b.show()["vms_set_aside"] or not b.copies(), "b to settle its copy")
        assert b.show()["vms_set_aside"] == ["web-0"]
        cluster.cli("vm", "revive", "web-0", "--host", "b")
    writers.assert_nothing_lost()
