"""An etcd that fills up says so, and makes room by itself. Snapshots restore it."""

import functools
import itertools
import json
import re
from pathlib import Path

import grpc
import pytest
from harness import FAILED, fetch, free_address, output_of, wait_until
from harness.registry import channel_to
from harness.watched_members import WatchedMembers, etcd_of, put, swap_disk, value_at

FILLER = "x" * 500_000
SMALL = ("--quota", "4MiB")


def fill(etcd):
    """Writes new keys until dropping history makes no room.

    A write copies the values beside it. With large ones only, those copies would fill etcd time
    after time, and each further key would wait for a round of upkeep.
    """
    member, numbers = next(iter(etcd)), itertools.count(1)
    wait_until(lambda: etcd_of(member, "put", "/filler/0", input=FILLER), "the first key")

    def full():
        puts = "".join(f"put /filler/{next(numbers)} {'x' * 8100}\n" for _ in range(25))
        etcd_of(member, "txn", input=f"\n{puts}\n\n")
        return any("upkeep: etcd is full" in each.log() for each in etcd)

    wait_until(full, "etcd to fill up")


def test_a_full_etcd_says_so_until_there_is_room(make_cluster, tmp_path):
    http = free_address()
    make = functools.partial(WatchedMembers, names=("one",), flags=(*SMALL, "--http", http))
    etcd = make_cluster(make_etcd=make).etcd
    (member,) = etcd
    assert "\ncaravan_member_full 0\n" in fetch(http, "/metrics")[1]
    fill(etcd)
    assert etcd.cli("etcd", "status", expect=FAILED)["state"] == "full"
    assert b"etcd is full" in etcd.cli.run("etcd", "status", expect=FAILED).stdout
    assert "\ncaravan_member_full 1\n" in fetch(http, "/metrics")[1]
    etcd.cli("etcd", "snapshot", tmp_path / "full")

    assert etcd_of(member, "del", "--prefix", "/filler/")
    etcd.wait_until_healthy()
    put(member, "/key", "value")

    member.command[member.command.index("--quota") + 1] = "16MiB"
    etcd.restore(tmp_path / "full")
    assert value_at(member, "/filler/0") == FILLER
    put(member, "/key", "value")


def test_history_that_fills_three_members_is_dropped_one_member_at_a_time(make_cluster):
    etcd = make_cluster(make_etcd=functools.partial(WatchedMembers, flags=SMALL)).etcd
    one, _, _ = etcd

    def has_been_full():
        etcd_of(one, "put", "/rewritten", input=FILLER)
        return any("etcd has room again" in member.log() for member in etcd)

    wait_until(has_been_full, "etcd to fill up, and make room")
    put(one, "/key", "value")
    assert value_at(one, "/rewritten") == FILLER
    spans = []
    for member in etcd:
        times = re.findall(r'"ts":"([^"]*)".*"msg":"defragment(?:ing|ed)"', member.log())
        spans += zip(times[::2], times[1::2])
    assert spans and all(end <= start for (_, end), (start, _) in itertools.pairwise(sorted(spans)))


def test_a_member_that_was_away_while_etcd_was_full_takes_writes_again(make_cluster):
    etcd = make_cluster(make_etcd=functools.partial(WatchedMembers, flags=SMALL)).etcd
    fill(etcd)
    leader = etcd.leader()
    away = next(member for member in etcd if member is not leader)
    away.kill()
    wait_until(lambda: etcd_of(leader, "del", "--prefix", "/filler/", within_s=2), "the deletion")
    wait_until(lambda: etcd.status()["state"] == "degraded", "room")
    away.start()
    etcd.wait_until_healthy()
    put(away, "/key", "value")
    assert value_at(leader, "/key") == "value"


def test_a_member_starts_while_etcd_is_full(make_cluster):
    etcd = make_cluster(make_etcd=functools.partial(WatchedMembers, flags=SMALL)).etcd
    _, two, _ = etcd
    fill(etcd)
    swap_disk(two)
    two.start()
    wait_until(lambda: etcd.view_of(two)["state"] == "working", "the member to answer")
    assert value_at(two, "/filler/0") == FILLER


def cluster_id(member):
    return json.loads(etcd_of(member, "get", "none", "-w", "json"))["header"]["cluster_id"]


def test_each_restore_is_a_new_cluster_without_what_was_under_way(make_cluster, tmp_path):
    etcd = make_cluster(make_etcd=WatchedMembers).etcd
    one, two, three = etcd
    stale = "moving/x open/a/x migrations/x/record claims/a/x roll/heads/x roll/hosts/x/a".split()
    stale = [f"/caravan/{key}" for key in stale]
    for key in (*stale, "/caravan/rules/x"):
        put(one, key, "old")
    etcd.cli("etcd", "snapshot", tmp_path / "snapshot")
    put(one, "/caravan/rules/x", "new")
    ids = {cluster_id(one)}
    for _ in range(2):
        swap_disk(one)
        kept = [done["old_data"] for done in etcd.restore(tmp_path / "snapshot")]
        assert kept[0] is None and all(Path(each, "member/snap/db").exists() for each in kept[1:])
        assert [value_at(two, key) for key in stale] == [""] * len(stale)
        assert value_at(three, "/caravan/rules/x") == "old"
        ids |= {cluster_id(member) for member in etcd}
        put(one, stale[0], "of this cluster")
    assert len(ids) == 3
    for member in etcd:
        member.kill()
    etcd.start()
    assert value_at(two, stale[0]) == "of this cluster"


def test_a_snapshot_that_stalls_is_ended_and_holds_up_no_defragmentation(make_cluster):
    cluster = make_cluster(make_etcd=functools.partial(WatchedMembers, names=("one",)))
    (member,) = cluster.etcd
    for number in range(20):  # More than the buffers on the way hold.
        assert etcd_of(member, "put", f"/filler/{number}", input=FILLER * 2)
    with channel_to(cluster, member, "operator", ("grpc.http2.bdp_probe", 0)) as channel:
        chunks = channel.unary_stream("/caravan.member.Member/Snapshot")(b"")
        next(chunks)
        assert etcd_of(member, "defrag")
        with pytest.raises(grpc.RpcError, match="stalled"):
            list(chunks)


def test_a_bad_snapshot_or_a_running_member_stops_a_restore(make_cluster, tmp_path):
    cluster = make_cluster(make_etcd=functools.partial(WatchedMembers, names=("one",)))
    etcd, file = cluster.etcd, tmp_path / "snapshot"
    (member,) = etcd
    etcd.cli("etcd", "snapshot", file)
    output_of("etcdctl", "snapshot", "status", file)
    whole = file.read_bytes()
    put(member, "/key", "value")
    viewer = etcd.cli("certs", "issue", cluster.certs, "--viewer", "v")["certs"]
    assert "viewer 'v' may not" in etcd.cli.error(
        "etcd", "snapshot", file, "--certs", viewer, expect=None
    )
    assert [each.read_bytes() for each in tmp_path.glob("snapshot*")] == [whole]
    restore = ("etcd", "restore", file, *etcd.identity_of("one"))
    assert "stop it first" in etcd.cli.error(*restore, expect=FAILED)

    member.kill()
    flipped = whole[:9000] + bytes([whole[9000] ^ 1]) + whole[9001:]
    for damaged in (whole[:-32], whole[:-1], whole[:8192], flipped, whole + b"\n"):
        file.write_bytes(damaged)
        assert "is damaged or cut short" in etcd.cli.error(*restore)
    for other in (b"", b"some text" * 99):
        file.write_bytes(other)
        assert "is not a snapshot" in etcd.cli.error(*restore)
    etcd.start()
    assert value_at(member, "/key") == "value"
