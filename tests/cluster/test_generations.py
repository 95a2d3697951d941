"""etcd loses data under agents that go on running, and finds out whom it must hear from."""

import functools
import os
import shutil
import signal

import pytest
from harness import FAILED, Writers, apply_herd, free_address, wait_until
from harness.daemon import process_state
from harness.http import fetch
from harness.intruder import etcdctl
from harness.watched_members import WatchedMembers

pytestmark = pytest.mark.sanitize


def recovery(cluster, *flags):
    return cluster.cli("etcd", "recovery", *flags)


def processes(cluster):
    agents = [(h["name"], h["pid"], h["incarnation"]) for h in cluster.cli("host", "list")]
    return agents, {name: (vm["host"], vm["pid"]) for name, vm in cluster.vms().items()}


def create(cluster, name, host):
    cluster.cli("template", "create", "small", "--host", host, "--size", "1MiB", "--seed", 1)
    cluster.cli("vm", "create", name, "--host", host, "--template", "small", "--writes-per-s", 0)


def wait_until_it_remembers(host, neighbour):
    memo = host.state_dir / f"{host.name}.memo"
    wait_until(memo.exists, "its memo")
    wait_until(lambda: neighbour.encode() in memo.read_bytes(), f"a memo of {neighbour}")


def test_a_restore_needs_no_restart_and_keeps_intent_and_history(cluster):
    cluster.add_hosts("a", "b")
    herd = apply_herd(cluster)
    first = recovery(cluster)
    assert (first["cause"], first["recovering"], first["awaited"]) == ("new", False, [])
    past = cluster.cli("migrate", herd[0], "--to", "b")["id"]
    cluster.cli("host", "cordon", "a")
    closed = ("get", f"/caravan/migrations/{past}/final")
    wait_until(lambda: etcdctl(cluster, "operator", *closed).stdout, "its record to be closed")
    wait_until(lambda: "migration-committed" in str(cluster.cli("events")), "its event")
    events = cluster.cli("events")
    snapshot = cluster.snapshot()
    cluster.hosts["b"].kill_agent()
    cluster.hosts["b"].start()
    cluster.add_host("c")
    cluster.cli("migrate", herd[1], "--to", "c")
    before = processes(cluster)

    with Writers(cluster, herd) as writers:
        generations = {first["generation"]}
        for _ in range(2):
            cluster.restore(snapshot)
            cluster.await_recovery()
            assert processes(cluster) == before
            assert recovery(cluster)["cause"] == "restored"
            generations.add(recovery(cluster)["generation"])
        assert len(generations) == 3
        assert cluster.migration(past)["state"] == "committed"
        assert cluster.cli("events")[: len(events)] == events
        assert cluster.hosts["a"].show()["state"] == "cordoned"
        assert cluster.cli("drain", "a", "--to", "c")["state"] == "committed"
    writers.assert_nothing_lost()
    cluster.assert_no_leaks()


def test_members_that_all_start_empty_await_the_hosts(make_cluster):
    cluster = make_cluster(make_etcd=WatchedMembers)
    a, b, away = cluster.add_hosts("a", "b", "far-away")
    create(cluster, "near", "a")
    create(cluster, "far", "far-away")
    _, vms = processes(cluster)
    for host in (a, b):
        wait_until_it_remembers(host, "far-away")
    away.kill_agent()
    b.kill_agent()

    cluster.restore()
    b.start()
    cluster.await_recovery(but=["far-away"])
    assert cluster.etcd.status()["awaited_hosts"] == 1
    assert cluster.cli("drain", "a", "--to", "b")["state"] == "committed"
    away.start()
    cluster.await_recovery()
    assert processes(cluster)[1]["far"] == vms["far"]


def test_members_that_all_start_with_old_disks_are_found_out(make_cluster):
    cluster = make_cluster(make_etcd=WatchedMembers)
    etcd = cluster.etcd
    a = cluster.add_host("a")
    first = recovery(cluster)["generation"]
    for member in etcd:
        member.kill()
        member.copy_data(member.directory / "old")
    etcd.start()
    away = cluster.add_host("far-away")
    create(cluster, "vm", "a")
    wait_until_it_remembers(a, "far-away")
    away.kill_agent()
    assert recovery(cluster)["generation"] == first

    for member in etcd:
        member.close()
        (member.directory / "old").rename(member.data)
    etcd.start()
    cluster.await_recovery(but=["far-away"])
    assert recovery(cluster)["cause"] == "rolled_back"
    assert cluster.placement() == {("a", "running")}


def test_an_operator_sees_a_recovery_and_gives_a_host_up(make_cluster):
    http = free_address()
    lone = functools.partial(WatchedMembers, names=("one",), flags=("--http", http))
    cluster = make_cluster(make_etcd=lone)
    _, b, c = cluster.add_hosts("a", "b", "c")
    b.kill()
    c.kill()
    cluster.restore(cluster.snapshot())
    cluster.await_recovery(but="bc")
    assert "\ncaravan_member_awaited_hosts 2\n" in fetch(http, "/metrics")[1]
    assert b"A recovery is on" in cluster.cli.run("etcd", "status").stdout
    assert b"awaits: b, c" in cluster.cli.run("etcd", "recovery").stdout

    for mistake in ("a", "typo"):
        said = cluster.cli.error("etcd", "recovery", "--give-up", "b", mistake)
        assert f"'{mistake}' is not awaited" in said and cluster.awaited() == ["b", "c"]
    for _ in range(2):
        over = recovery(cluster, "--give-up", "b", "c")
        assert (over["recovering"], over["given_up"]) == (False, ["b", "c"])
    assert "give-up" in str(cluster.cli("events", "--host", "b"))
    assert "\ncaravan_member_awaited_hosts 0\n" in fetch(http, "/metrics")[1]

    b.start()
    wait_until(lambda: recovery(cluster)["given_up"] == ["c"], "b to report")
    assert recovery(cluster) == over | {"given_up": ["c"]}


@pytest.mark.parametrize("keeper", ["member", "host"])
def test_a_revocation_outlives_a_restore(cluster, tmp_path, keeper):
    cli = cluster.cli
    a = cluster.add_host("a")
    elsewhere = shutil.copytree(cluster.certs, tmp_path / "copy")  # Nobody else sees its list.
    ada = ("--certs", cli("certs", "issue", elsewhere, "--operator", "ada")["certs"])
    ada = ("--certs", shutil.copytree(ada[1], tmp_path / "ada"))
    snapshot = cluster.snapshot()
    cli("certs", "revoke", elsewhere, "--operator", "ada")
    if keeper == "member":
        a.kill()

    cluster.restore(snapshot, disks_lost=keeper == "host")
    cluster.await_recovery(but="a" if keeper == "member" else "")
    assert "has been revoked" in cli.error("vm", "list", *ada, expect=FAILED)
    published = ("get", "/caravan/certs/revoked")
    wait_until(lambda: etcdctl(cluster, "operator", *published).stdout, "etcd to have the list")


def test_a_state_folder_of_another_fleet_begins_no_recovery(make_cluster):
    old, new = make_cluster(), make_cluster()
    a, _ = old.add_hosts("a", "far-away")
    wait_until_it_remembers(a, "far-away")
    a.kill()
    shutil.copytree(a.state_dir, new.directory / "a" / "state")
    new.add_host("a")
    assert new.awaited() == []


@pytest.mark.parametrize("joined", ["before", "after"])
def test_a_silent_host_is_not_taken_for_empty(cluster, joined):
    cluster.add_host("a")
    snapshot = cluster.snapshot()
    b = cluster.add_host("b")
    if joined == "before":
        snapshot = cluster.snapshot()
    create(cluster, "new", "b")
    b.kill_agent()
    cluster.restore(snapshot)
    assert "has not said what it has" in cluster.cli.error("host", "delete", "b", expect=FAILED)
    cluster.await_recovery(but="b")
    assert cluster.cli("host", "delete", "b", "--force")["may_have_had_more"]
    assert cluster.awaited() == []


def test_nor_is_one_without_a_record_left_out_of_a_rack_or_a_listing_in_silence(cluster):
    rack = ("--label", "rack=7")
    a = cluster.add_host("a", flags=rack)
    snapshot = cluster.snapshot()
    late = cluster.add_host("late", flags=rack)
    wait_until_it_remembers(a, "late")
    late.kill_agent()
    cluster.restore(snapshot, disks_lost=True)
    cluster.await_recovery(but=["late"])
    assert "hear from late" in cluster.cli.error("drain", "--selector", "rack=7", expect=FAILED)
    for noun in ("host", "vm", "template", "migration"):
        assert "hear from late" in cluster.cli.run(noun, "list").stderr

    recovery(cluster, "--give-up", "late")
    assert cluster.cli("drain", "--selector", "rack=7")["empty_hosts"] == ["a"]


def test_no_vm_is_given_up_with_a_host_while_another_may_have_it(cluster):
    a, b, empty = cluster.add_hosts("a", "b", "empty")
    create(cluster, "vm", "a")
    snapshot = cluster.snapshot()
    cluster.cli("migrate", "vm", "--to", "b")
    a.kill()
    b.kill_agent()
    cluster.restore(snapshot)
    cluster.await_recovery(but="ab")
    assert "hear from b" in cluster.cli.error("host", "delete", "a", "--force", expect=FAILED)
    empty.kill_agent(signal.SIGTERM)
    cluster.cli("host", "delete", "empty")

    b.start()
    cluster.await_recovery(but="a")
    assert cluster.cli("host", "delete", "a", "--force")["lost_vms"] == []
    assert cluster.placement() == {("b", "running")}


@pytest.mark.parametrize("point", ["proposing", "won", "confirmed"])
@pytest.mark.parametrize("snapshot_has_it", [False, True], ids=["older", "has-it"])
def test_a_restore_in_a_commit_leaves_one_copy_with_every_write(cluster, point, snapshot_has_it):
    a = cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    (vm,) = apply_herd(cluster, count=1)
    snapshot = cluster.snapshot()

    def is_settled(host):
        runs = cluster.placement() == {(host.name, "running")}
        return runs or host.show()["vms_set_aside"] or host.copies() == 0

    with Writers(cluster, [vm]) as writers:
        (b.directory / point).touch()
        cluster.begin("drain", "a", "--to", "b", "--resume-within", "10m")
        wait_until(lambda: process_state(b.pid) == "T", f"b to reach {point}")
        a.freeze_agent()
        cluster.restore(cluster.snapshot() if snapshot_has_it else snapshot)
        for host in (a, b):
            os.kill(host.pid, signal.SIGCONT)
        cluster.await_recovery()
        wait_until(lambda: is_settled(a) and is_settled(b), "both agents to end the migration")
        for host in (b, a):
            if host.show()["vms_set_aside"]:
                runs = cluster.vms()[vm]["state"] == "running"
                cluster.cli("vm", "discard" if runs else "revive", vm, "--host", host.name)
        assert cluster.vms()[vm]["state"] == "running"
        wait_until(lambda: a.copies() + b.copies() == 1, "one copy to be left")
    writers.assert_nothing_lost()
