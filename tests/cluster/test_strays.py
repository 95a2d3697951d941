"""A member that has only itself in --members does not answer for the fleet."""

from harness import FAILED
from harness.watched_members import WatchedMembers, swap_disk
from test_amnesia import create


def reinstall_alone(etcd, name, snapshot=None):
    member = etcd.members[name]
    swap_disk(member)
    member.command[member.command.index("--members") + 1] = f"{name}={etcd.peers[name]}"
    if snapshot:
        member.take_snapshot_back(snapshot)
    member.start()
    member.wait_until_it_serves()


def test_commands_and_agents_pass_over_a_stray_member(make_cluster, tmp_path):
    cluster = make_cluster(make_etcd=WatchedMembers)
    one, two, three = etcd = cluster.etcd
    a = cluster.add_host("a")
    create(cluster, "vm", "a")
    reinstall_alone(etcd, "one")
    assert "another cluster" in etcd.view_of(one)["detail"]
    for member in (two, three):
        member.freeze_registry()
    for command in (("vm", "list"), ("etcd", "snapshot", tmp_path / "file")):
        assert "may not be the fleet's" in cluster.cli.error(*command, expect=FAILED)
    assert cluster.cli("host", "list", "--etcd", one.url) == []
    for member in (two, three):
        member.thaw()
    etcd.leader()
    assert list(cluster.vms()) == ["vm"]
    assert "etcd has lost data" not in a.log()


def test_they_follow_a_restore_on_fewer_members(make_cluster):
    cluster = make_cluster(make_etcd=WatchedMembers)
    cluster.add_host("a")
    snapshot = cluster.snapshot()
    create(cluster, "vm", "a")
    for member in cluster.etcd:
        member.kill()
    reinstall_alone(cluster.etcd, "two", snapshot)
    cluster.await_recovery()
    assert cluster.placement() == {("a", "running")}
