"""A snapshot that is saved can be restored, and replaces nothing that is worth more."""

import os
import re

from harness import BAD_INPUT, FAILED, wait_until
from harness.members import Members
from harness.watched_members import WatchedMembers, copy_disk, put, swap_disk

BLOCK = 4096


def database_with(member, key):
    database = member.data / "member/snap/db"
    put(member, key.decode(), "x" * BLOCK)
    wait_until(lambda: key in database.read_bytes(), "the key to be in the database")
    return database


def overwrite(path, key, damage):
    """In place, wherever the key is."""
    with open(path, "r+b") as file:
        for found in re.finditer(key, file.read()):
            file.seek(found.start())
            file.write(damage)


def assert_refused(cluster, file, why, *flags, expect=FAILED):
    before = file.read_bytes()
    assert why in cluster.cli.error("etcd", "snapshot", file, *flags, expect=expect)
    assert file.read_bytes() == before


def test_a_damaged_database_replaces_no_snapshot(cluster):
    snapshot = cluster.snapshot()
    cluster.etcd.interrupt()
    os.truncate(cluster.etcd.data / "member/snap/db", 3 * BLOCK)
    assert_refused(cluster, snapshot, "is damaged", "--data-dir", cluster.etcd.data)


def test_nor_does_one_with_a_record_that_cannot_be_parsed(cluster):
    database = database_with(cluster.etcd, b"/victim")
    snapshot = cluster.snapshot()
    cluster.etcd.interrupt()
    overwrite(database, b"\n\x07/victim", b"\x07\x07")
    assert_refused(cluster, snapshot, "is damaged", "--data-dir", cluster.etcd.data)


def test_nor_one_that_is_damaged_under_its_running_member(cluster):
    database = database_with(cluster.etcd, b"/victim")
    snapshot = cluster.snapshot()
    overwrite(database, b"\n\x07/victim", b"\x07\x07")
    assert_refused(cluster, snapshot, "is damaged")


def test_a_folder_with_a_hole_in_its_log_leaves_the_earlier_snapshot(cluster):
    for key in ("/victim", "/later"):
        put(cluster.etcd, key, "x")
    snapshot = cluster.snapshot()
    cluster.etcd.interrupt()
    (cluster.etcd.data / "member/snap/db").unlink()
    (log,) = cluster.etcd.data.glob("member/wal/*.wal")
    overwrite(log, b"/victim", b"/vandal")
    earlier = snapshot.read_bytes()
    save = ("etcd", "snapshot", snapshot, "--data-dir", cluster.etcd.data)
    said = cluster.cli.run(*save, expect=FAILED).stderr
    (kept,) = snapshot.parent.glob(f"{snapshot.name}.*")
    assert "lacks the writes" in said and "no sound database" in said and str(kept) in said
    assert kept.read_bytes() == earlier != snapshot.read_bytes()


def test_a_log_whose_last_records_are_wiped_does_not_pass_for_whole(cluster, tmp_path):
    database_with(cluster.etcd, b"/victim")
    cluster.etcd.interrupt()
    save = ("etcd", "snapshot", tmp_path / "saved", "--data-dir", cluster.etcd.data)
    assert "lacks" not in cluster.cli.run(*save).stderr
    (log,) = cluster.etcd.data.glob("member/wal/*.wal")
    records = log.read_bytes()
    end, victim = 0, records.index(b"/victim")
    while end < victim:  # Each record has its length before it, and is padded to eight bytes.
        start = end
        end += 8 + (int.from_bytes(records[end : end + 7], "little") + 7) // 8 * 8
    os.truncate(log, start)
    os.truncate(log, len(records))
    assert "lacks the writes" in cluster.cli.run(*save).stderr
    assert b"/victim" in (tmp_path / "saved").read_bytes()


def test_a_snapshot_comes_from_a_member_that_agrees_with_the_others(make_cluster):
    cluster = make_cluster(make_etcd=WatchedMembers)
    overwrite(database_with(cluster.etcd.members["one"], b"/victim"), b"/victim", b"/vandal")
    saved = cluster.snapshot().read_bytes()
    assert b"/victim" in saved and b"/vandal" not in saved


def test_a_snapshot_waits_for_an_election(make_cluster):
    cluster = make_cluster(make_etcd=Members)
    cluster.etcd.members[
        wait_until(lambda: cluster.cli("etcd", "status")["leader"], "a leader")
    ].kill()
    assert cluster.cli("etcd", "snapshot", cluster.directory / "saved")["bytes"] > 0


def test_a_snapshot_replaces_no_other_file_and_no_link(cluster, tmp_path):
    assert_refused(cluster, cluster.certs / "ca.key", "is not a snapshot", expect=BAD_INPUT)
    (tmp_path / "link").symlink_to(cluster.snapshot())
    put(cluster.etcd, "/later", "x")
    cluster.cli("etcd", "snapshot", tmp_path / "link")
    assert b"/later" in (tmp_path / "link").readlink().read_bytes()


def test_the_earlier_snapshot_is_kept_only_if_the_data_has_gone_back(cluster, tmp_path):
    def save_again():
        cluster.etcd.start()
        cluster.cli("etcd", "snapshot", snapshot)
        return [kept.read_bytes() for kept in snapshot.parent.glob(f"{snapshot.name}.*")]

    copy_disk(cluster.etcd, tmp_path / "old")
    put(cluster.etcd, "/later", "x")
    snapshot = cluster.snapshot()
    cluster.etcd.kill()
    assert save_again() == []
    current = snapshot.read_bytes()
    swap_disk(cluster.etcd, tmp_path / "old")
    assert save_again() == [current]
