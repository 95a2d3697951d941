"""A snapshot that is damaged, out of date or another fleet's does no harm."""

import hashlib
import shutil

import test_second_copies
from harness import FAILED, PAGE, GuestClient, wait_until
from test_generations import create
from test_second_copies import drain_until, give_up_on_b, wait_for_quarantine

hosts, vm = test_second_copies.hosts, test_second_copies.vm


def rules(cluster):
    return [rule["name"] for rule in cluster.cli("rule", "list")]


def test_one_that_etcd_cannot_unpack_displaces_no_data(cluster):
    cluster.cli("rule", "create", "dongle", "--stay", "licence=usb")
    snapshot = cluster.snapshot()
    stump = snapshot.read_bytes()[: 2 * PAGE]
    snapshot.write_bytes(stump + hashlib.sha256(stump).digest())
    cluster.etcd.kill()
    place = ("--name", "only", "--members", "only=127.0.0.1:1", "--data-dir", cluster.etcd.data)
    assert "is damaged" in cluster.cli.error("etcd", "restore", snapshot, *place)
    cluster.etcd.start()
    assert rules(cluster) == ["dongle"]


def test_what_an_old_one_says_of_a_copy_is_no_proof_for_its_revival(cluster, hosts, vm, tmp_path):
    """It shows why `b` stopped its copy, but not that the VM has gone on to `c`."""
    a, b = hosts
    give_up_on_b(cluster, drain_until(cluster, "confirmed"))
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    b.thaw()
    wait_for_quarantine(b, vm)
    b.kill_agent()
    snapshot = cluster.snapshot()
    memo = shutil.copy(a.state_dir / "a.memo", tmp_path)
    c = cluster.add_host("c")
    cluster.cli("migrate", vm, "--to", "c")
    for host in (a, c):
        host.kill_agent()
    shutil.copy(memo, a.state_dir)
    cluster.restore(snapshot, disks_lost=True)
    for host in hosts:
        host.start()
    cluster.await_recovery()
    refusal = cluster.cli.error("vm", "revive", vm, "--host", "b", expect=FAILED)
    assert "a host that etcd does not know" in refusal


def test_another_fleets_ends_no_vm_and_the_right_one_undoes_it(make_cluster):
    """The two have their names in common, and the other has deleted its `gone`."""
    ours, other = make_cluster(), make_cluster()
    for fleet in (ours, other):
        fleet.add_host("a")
        for name in ("vm", "gone"):
            create(fleet, name, "a")
    other.add_host("theirs")
    other.hosts["a"].kill_agent()
    other.cli("vm", "delete", "gone", "--force")
    ours.cli("rule", "create", "dongle", "--stay", "licence=usb")
    a, before, right = ours.hosts["a"], ours.vms(), ours.snapshot()
    for each in before.values():
        assert GuestClient(each["address"])("SET", 0, "kept")

    a.ended_on_purpose = True
    ours.restore(other.snapshot())
    wait_until(lambda: not a.running(), "the agent to find its name taken")
    assert ours.awaited() == ["a", "theirs"]

    ours.restore(right)
    a.start()
    ours.await_recovery()
    assert rules(ours) == ["dongle"] and ours.placement() == {("a", "running")}
    assert list(ours.vms()) == list(before)
    for each in before.values():
        assert GuestClient(each["address"])("GETRANGE", 0, 0, 3) == b"kept"
