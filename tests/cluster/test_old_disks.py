"""What is old or damaged, on the members' disks or on a host's, is not believed."""

import json
import shutil
import signal
import time

import pytest
import test_second_copies
from harness import FAILED, wait_until
from harness.members import Member
from harness.watched_members import WatchedMembers, copy_disk, etcd_of, put, swap_disk, value_at
from test_amnesia import create, held_templates, restore
from test_awaited_hosts import wipe
from harness.registry import channel_to
from test_second_copies import commit_unseen_by_a

hosts, vm = test_second_copies.hosts, test_second_copies.vm

ROLL_CALL_S = 3


def lose_a_vms_record(cluster, disks):
    """The members are left dead, and the agent frozen."""
    a = cluster.add_host("a")
    for member in cluster.etcd:
        copy_disk(member, member.directory / "old")
    create(cluster, "vm", "a")
    a.freeze_agent()
    for member in cluster.etcd:
        swap_disk(member, member.directory / "old" if disks == "old" else None)
    return a


@pytest.mark.parametrize("disks, names", [("old", "xyz"), ("empty", "x")])
def test_members_that_start_together_give_the_hosts_time_to_object(make_cluster, disks, names):
    cluster = make_cluster(make_etcd=lambda cluster: WatchedMembers(cluster, names=names))
    a = lose_a_vms_record(cluster, disks)
    logged = [len(member.log()) for member in cluster.etcd]
    none_served_at = time.monotonic()
    for member in cluster.etcd:
        member.start()

    def one_serves():
        nonlocal none_served_at
        asked_at = time.monotonic()
        if any("serving at" in each.log()[start:] for each, start in zip(cluster.etcd, logged)):
            return True
        none_served_at = asked_at

    wait_until(one_serves, "a member")
    wait_until(lambda: cluster.cli.run("vm", "list", expect=None).returncode == 0, "an answer")
    assert time.monotonic() - none_served_at > ROLL_CALL_S / 2  # The log may have been late.
    a.thaw()
    wait_until(lambda: "vm" in cluster.vms(), "the host to prove the loss")


def test_old_disks_call_no_host_empty_while_every_host_is_silent(make_cluster):
    cluster = make_cluster(make_etcd=WatchedMembers)
    a = lose_a_vms_record(cluster, "old")
    cluster.etcd.start()
    assert "no host has yet confirmed" in cluster.cli.run("vm", "list").stderr
    wait_until(lambda: not value_at(cluster.etcd.leader(), "/caravan/hosts/a/alive"), "its lapse")
    assert "no host has yet confirmed" in cluster.cli.error("host", "delete", "a", expect=FAILED)
    a.thaw()
    wait_until(lambda: not cluster.cli.run("vm", "list").stderr, "the recovery")
    assert list(cluster.vms()) == ["vm"]


def test_a_vouch_that_was_left_over_lets_no_old_disk_vote(make_cluster, tmp_path):
    etcd = make_cluster(make_etcd=WatchedMembers).etcd
    one, two, three = etcd
    two.data.with_suffix(".vouched").touch()
    copy_disk(two, tmp_path / "old")
    three.freeze()
    put(one, "/outcome", "commit")
    one.kill()
    swap_disk(two, tmp_path / "old")
    three.thaw()
    two.start()
    etcd.wait_until_it_waits(two, "no answer from one,")
    assert not two.children()
    one.start()
    etcd.wait_until_healthy()
    assert [value_at(member, "/outcome") for member in etcd] == ["commit"] * 3


@pytest.mark.parametrize("disks", ["old", "empty"])
def test_no_hosts_memory_lets_a_copy_be_revived_that_etcd_has_forgotten(
    cluster, hosts, vm, tmp_path, disks
):
    """The VM has gone on to `c`, which is silent, and of which nobody knows any more."""
    a, b = hosts
    shutil.copytree(b.state_dir, tmp_path / "old")
    commit_unseen_by_a(cluster, hosts)
    c = cluster.add_host("c")
    cluster.cli("migrate", vm, "--to", "c")
    b.kill()
    restore(cluster)
    if disks == "old":
        shutil.rmtree(b.state_dir)
        shutil.move(tmp_path / "old", b.state_dir)
        b.start()
    else:
        wipe(b)
        (a.state_dir / "a.memo").unlink()
    a.start()
    cluster.await_recovery()
    assert "--force" in cluster.cli.error("vm", "revive", vm, "--host", "a", expect=FAILED)
    c.start()
    assert cluster.placement() == {("c", "running")}


@pytest.mark.parametrize("joined", ["before", "after"])
def test_no_last_copy_is_pruned_that_a_vm_on_a_silent_host_may_map(cluster, joined):
    cluster.add_host("a")
    create(cluster, "vm", "a")
    snapshot = cluster.snapshot()
    b = cluster.add_host("b")
    if joined == "before":
        snapshot = cluster.snapshot()
    cluster.cli("drain", "a", "--to", "b")
    b.kill_agent()
    cluster.restore(snapshot, disks_lost=True)
    cluster.await_recovery(but="b")
    pruned = cluster.cli.run("template", "prune", "--force", "--host", "a", expect=FAILED)
    assert "hear from b" in pruned.stdout.decode() + pruned.stderr
    assert [each["host"] for each in held_templates(cluster)] == ["a"]


def test_old_disks_undo_no_revocation_that_the_only_host_has(make_cluster, tmp_path):
    cluster = make_cluster(make_etcd=WatchedMembers)
    cli = cluster.cli
    cluster.add_host("a")
    elsewhere = shutil.copytree(cluster.certs, tmp_path / "copy")  # Nobody else sees its list.
    issued = cli("certs", "issue", elsewhere, "--operator", "ada")["certs"]
    ada = shutil.copytree(issued, tmp_path / "ada")
    for member in cluster.etcd:
        copy_disk(member, member.directory / "old")
    cli("certs", "revoke", elsewhere, "--operator", "ada")
    create(cluster, "vm", "a")
    for member in cluster.etcd:
        swap_disk(member, member.directory / "old")
    cluster.etcd.start()
    wait_until(cluster.vms, "the host to prove the loss")

    def is_refused():
        return "has been revoked" in cli.run("vm", "list", "--certs", ada, expect=None).stderr

    wait_until(is_refused, "the revocation to reach every member")


def test_a_member_that_nobody_calls_has_its_noted_hosts_awaited(cluster):
    snapshot = cluster.snapshot()
    cluster.add_host("late").kill()
    cluster.etcd.kill()
    cluster.etcd.take_snapshot_back(snapshot)
    Member.start(cluster.etcd)
    cluster.etcd.wait_until_it_serves()
    awaited = ("get", "/caravan/generation/awaited/late")
    wait_until(lambda: etcd_of(cluster.etcd, *awaited), "the host to be awaited")


def flip_a_bit(etcd, victim, stopped):
    etcd.cli("rule", "create", "dongle", "--stay", "licence=usb", "--etcd", victim.url)
    database = victim.data / "member/snap/db"
    wait_until(lambda: b"/rules/dongle" in database.read_bytes(), "the rule to be in its database")
    for member in stopped:
        member.kill()
    database.write_bytes(database.read_bytes().replace(b"/rules/dongle", b"/ruler/dongle"))


@pytest.mark.parametrize("power_cut", [False, True], ids=["alone", "after-a-power-cut"])
def test_a_member_with_a_flipped_bit_answers_nothing_and_replaces_itself(make_cluster, power_cut):
    etcd = make_cluster(make_etcd=WatchedMembers).etcd
    victim = etcd.members["two"]  # Of equal logs, its own goes first.
    stopped = list(etcd) if power_cut else [victim]
    flip_a_bit(etcd, victim, stopped)
    for member in stopped:
        member.start()

    def answer():
        done = etcd.cli.run("rule", "list", "--etcd", victim.url, expect=None)
        return done.returncode == 0 and done

    assert b"dongle" in wait_until(answer, "its answer").stdout
    etcd.wait_until_healthy()


def test_members_whose_folders_have_moved_still_outvote_a_damaged_one(make_cluster, tmp_path):
    etcd = make_cluster(make_etcd=WatchedMembers).etcd
    flip_a_bit(etcd, etcd.members["one"], list(etcd))
    for member in etcd:
        member.copy_data(tmp_path / "moved")
        swap_disk(member, tmp_path / "moved")
    etcd.start()
    assert [rule["name"] for rule in etcd.cli("rule", "list")] == ["dongle"]


def test_so_do_members_that_have_defragmented_while_it_was_down(make_cluster):
    cluster = make_cluster(make_etcd=WatchedMembers)
    one, *others = etcd = cluster.etcd
    flip_a_bit(etcd, one, [one])
    for member in others:
        put(member, "/key", "x")
        with channel_to(cluster, member, "etcd") as channel:
            channel.unary_unary("/caravan.member.Member/Defragment")(b"")
    one.start()
    etcd.wait_until_healthy()
    assert [rule["name"] for rule in etcd.cli("rule", "list", "--etcd", one.url)] == ["dongle"]


def test_an_empty_member_decides_nothing_between_two_that_differ(make_cluster, tmp_path):
    etcd = make_cluster(make_etcd=WatchedMembers).etcd
    one, two, three = etcd
    flip_a_bit(etcd, two, list(etcd))
    swap_disk(three)
    for member in etcd:
        member.start()
    etcd.wait_until_it_waits(three, "the other members' data differs")
    assert not three.children()
    assert "a third must decide" in etcd.view_of(two)["detail"]
    one.kill()
    etcd.cli("etcd", "snapshot", tmp_path / "sound", "--data-dir", one.data)
    etcd.restore(tmp_path / "sound")
    assert [rule["name"] for rule in etcd.cli("rule", "list")] == ["dongle"]


def test_members_whose_whole_history_is_compacted_still_compare_their_data(make_cluster):
    etcd = make_cluster(make_etcd=WatchedMembers).etcd
    two = etcd.members["two"]
    put(two, "/sound", "x")
    status = json.loads(etcd_of(two, "get", "/sound", "--write-out=json"))
    assert etcd_of(two, "compact", "--physical", status["header"]["revision"])
    for member in etcd:
        member.kill()
    database = two.data / "member/snap/db"
    database.write_bytes(database.read_bytes().replace(b"/sound", b"/round"))
    etcd.start()
    assert [value_at(member, "/sound") for member in etcd] == ["x"] * 3


def test_a_host_whose_hook_runs_is_cordoned_though_the_snapshot_has_no_roll(cluster, tmp_path):
    a = cluster.add_host("a")
    snapshot = cluster.snapshot()
    hook = f"touch {tmp_path}/begun; while [ -e {tmp_path}/begun ]; do sleep 0.1; done"
    with cluster.cli.daemon(tmp_path, "fleet", "roll", "--no-restart", "--exec", hook) as roll:
        wait_until((tmp_path / "begun").exists, "the hook")
        roll.freeze()
        cluster.restore(snapshot)
        cluster.await_recovery()
        (tmp_path / "begun").unlink()
        assert "its hook may still run" in a.show()["cordon_reason"]
        assert a.show()["state"] == "cordoned"


def test_a_vm_that_was_reported_behind_a_restored_namesake_is_not_overlooked(cluster):
    a, b = cluster.add_hosts("a", "b")
    create(cluster, "x", "a")
    snapshot = cluster.snapshot()
    cluster.cli("vm", "delete", "x")
    create(cluster, "x", "b")
    a.kill_agent()
    cluster.restore(snapshot)
    cluster.await_recovery(but="a")
    b.kill_agent(signal.SIGTERM)
    a.start()
    cluster.await_recovery()
    assert "has the VMs x" in cluster.cli.error("host", "delete", "b", expect=FAILED)
    assert "is on host b" in cluster.cli.error("vm", "delete", "x", expect=FAILED)
    b.start()
    wait_until(lambda: cluster.placement() == {("b", "running")}, "the later x to be recorded")
