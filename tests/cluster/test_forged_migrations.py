"""Whatever is made of a migration's keys, a new agent leaves no copy in doubt."""

import contextlib
from pathlib import Path

import pytest
from harness import GuestClient, wait_until
from harness.gate import Gate
from harness.intruder import put
from test_forged_endings import drain_until, erase, hosts, uid_of, value_of, wait_for_quarantine
from test_misled_hosts import put_record

__all__ = ["hosts"]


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
        gate.close_at(rb"/caravan/hosts/b/struck/")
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


def threads_of(host, name):
    count = 0
    for task in Path(f"/proc/{host.pid}/task").iterdir():
        with contextlib.suppress(OSError):  # A thread may end at any moment.
            count += (task / "comm").read_text().strip() == name
    return count


def plant(cluster, id, waits=True):
    """It says that `a` has given leave for a VM that it lacks, so `a` waits for the other end."""
    status = f'id: "{id}" source: "a" destination: "h1" vms: "vm" state: COPYING'
    group = 'vms { name: "vm" host: "a" uid: 1 epoch: 1 pages: 1 }'
    keys = f"/caravan/migrations/{id}"
    assert put(cluster, f"{keys}/record", f"status {{ {status} }} {group}", "records.Migration")
    assert put(cluster, f"{keys}/group", b"0")
    assert put(cluster, f"/caravan/open/a/{id}", b"-")
    if not waits:
        assert put(cluster, f"{keys}/outcome", b"abort")


def test_forged_records_do_not_each_get_a_thread(cluster):
    forgeries = 40
    cluster.cli("certs", "issue", cluster.certs, "--host", "h1")
    a = cluster.add_host("a")
    a.kill_agent()
    ids = [f"m-{number:012x}" for number in range(forgeries)]
    cluster.each(lambda id: plant(cluster, id, waits=id != ids[0]), ids)
    a.start()

    def taken_up():
        return [id for id in ids if f'migration={id} msg="was under way' in a.log()]

    # One has ended, and so has made room for another.
    wait_until(lambda: len(taken_up()) > 32 and threads_of(a, "outbound") >= 32, "the threads")
    assert value_of(cluster, f"migrations/{ids[0]}/final")
    assert len(taken_up()) == 33
    assert threads_of(a, "outbound") < forgeries
