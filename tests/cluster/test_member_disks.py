"""Members that come back with an old, empty or damaged disk undo no write, and mend themselves."""

import json
import shutil
import subprocess
import threading
from pathlib import Path

import pytest
from harness import FAILED, Daemon, free_address, output_of, wait_until
from harness.members import Member
from harness.watched_members import WatchedMembers, copy_disk, etcd_of, put, swap_disk, value_at


@pytest.fixture
def etcd(make_cluster):
    return make_cluster(make_etcd=WatchedMembers).etcd


def seats(member):
    listing = json.loads(etcd_of(member, "member", "list", "-w", "json"))
    return {seat["name"]: seat["ID"] for seat in listing["members"]}


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_member_that_has_forgotten_a_write_waits_for_one_that_has_it(etcd, tmp_path, disk):
    one, two, three = etcd
    copy_disk(two, tmp_path / "old")
    three.kill()
    put(one, "/outcome", "commit")
    one.kill()
    swap_disk(two, tmp_path / "old" if disk == "old" else None)

    for member in (two, three):
        member.start()
    for member in (two, three):
        etcd.wait_until_it_waits(member, "no answer from one,")
        assert not member.children()
    assert etcd.cli("etcd", "status", expect=FAILED)["state"] == "no_leader"
    one.start()
    etcd.wait_until_healthy()
    assert [value_at(member, "/outcome") for member in etcd] == ["commit"] * 3


@pytest.mark.parametrize("disk", ["old", "empty", "damaged"])
def test_a_member_replaces_itself_under_writes(etcd, tmp_path, disk):
    leader = etcd.leader()
    name, victim = next(each for each in etcd.members.items() if each[1] is not leader)
    before = seats(leader)
    copy_disk(victim, tmp_path / "old")
    if disk == "damaged":
        (tmp_path / "old/member/snap/db").write_bytes(b"damaged" * 9999)
    confirmed, over = [], threading.Event()

    def write():
        while not over.is_set():
            key = f"/written/{len(confirmed):06}"
            if etcd_of(leader, "put", key, "x", within_s=2):
                confirmed.append(key)

    writer = threading.Thread(target=write)
    writer.start()
    try:
        put(victim, "/since", "yes")
        swap_disk(victim, None if disk == "empty" else tmp_path / "old")
        victim.start()
        etcd.wait_until_healthy()
    finally:
        over.set()
        writer.join()

    after = seats(leader)
    assert {each for each in before if before[each] != after[each]} <= {name} and len(after) == 3
    if disk != "old":  # After an election, an old log is simply caught up.
        assert after[name] != before[name]
        assert (victim.data / "outdated").exists() == (disk == "damaged")
    leader.kill()  # From here on nothing can be written without it.
    put(victim, "/afterwards", "yes")
    assert confirmed
    assert set(etcd_of(victim, "get", "--keys-only", "--prefix", "/").split()) >= set(confirmed)


def test_a_disk_from_before_its_replacement_is_replaced_too(etcd, tmp_path):
    one, two, _ = etcd
    copy_disk(two, tmp_path / "old")
    for disk in (None, tmp_path / "old"):
        swap_disk(two, disk)
        two.start()
        etcd.wait_until_healthy()
    one.kill()
    put(two, "/key", "value")


def test_two_empty_members_form_no_cluster_and_the_thirds_data_can_be_saved(etcd, tmp_path):
    one, two, three = etcd
    put(three, "/key", "value")
    three.interrupt()
    for member in (one, two):
        swap_disk(member)
    for member in etcd:
        member.start()
    for member in etcd:
        etcd.wait_until_it_waits(member, "caravan etcd restore")
    assert "no member" in etcd.cli.error("etcd", "snapshot", tmp_path / "file", expect=FAILED)

    three.kill()
    etcd.cli("etcd", "snapshot", tmp_path / "file", "--data-dir", three.data)
    etcd.restore(tmp_path / "file")
    assert value_at(one, "/key") == "value"


def test_a_stopped_members_snapshot_has_the_writes_that_only_its_log_has(etcd, tmp_path):
    leader, file = etcd.leader(), tmp_path / "file"
    copy_disk(leader, tmp_path / "old")
    for value in ("earlier", "last"):
        put(leader, "/key", value)
    leader.kill()
    # etcd saves its database ten times a second, and later says in its log what is committed.
    shutil.copy(tmp_path / "old/member/snap/db", leader.data / "member/snap/db")
    save = ("etcd", "snapshot", file, "--data-dir", leader.data)
    assert "lacks" not in etcd.cli.run(*save).stderr
    kept = etcd.restore(file)[list(etcd).index(leader)]["old_data"]
    assert [value_at(member, "/key") for member in etcd] == ["last"] * 3

    for log in Path(kept).glob("member/wal/*.wal"):
        log.write_bytes(b"damaged")
    assert "lacks the writes" in etcd.cli.run(*save[:-1], kept).stderr
    output_of("etcdctl", "snapshot", "status", file)


def test_after_a_power_cut_a_damaged_member_does_not_keep_the_others_waiting(etcd):
    leader = etcd.leader()
    put(leader, "/key", "value")
    for member in etcd:
        if member is not leader:
            member.freeze()
    assert not etcd_of(leader, "put", "/unconfirmed", "so its log is the latest", within_s=1)
    for member in etcd:
        member.kill()
    (leader.data / "member/snap/db").write_bytes(b"damaged" * 9999)
    etcd.start()
    assert [value_at(member, "/key") for member in etcd] == ["value"] * 3


def test_an_operator_can_vouch_for_a_member_whose_peer_is_gone(etcd):
    one, two, _ = etcd
    one.kill()
    two.kill()
    two.start()
    etcd.wait_until_it_waits(two, "no answer from one,")
    vouched = two.data.with_suffix(".vouched")
    vouched.touch()
    wait_until(lambda: etcd.status()["state"] == "degraded", "a leader")
    put(two, "/key", "value")
    assert not vouched.exists()


def test_the_folders_of_a_bare_etcd_are_taken_as_they_are(etcd, tmp_path):
    """With the names and peer addresses that 0.1.0's guide gave it."""
    certs = etcd.cli.environment["CARAVAN_CERTS"]
    listed = ",".join(f"{name}=https://{peer}" for name, peer in etcd.peers.items())
    bare = []
    for name, member in etcd.members.items():
        swap_disk(member)
        flags = {
            "name": name,
            "data-dir": member.data,
            "initial-cluster": listed,
            "listen-client-urls": f"http://{member.address}",
            "advertise-client-urls": f"http://{member.address}",
            "listen-peer-urls": f"https://{etcd.peers[name]}",
            "initial-advertise-peer-urls": f"https://{etcd.peers[name]}",
            "peer-cert-file": f"{certs}/etcd.crt",
            "peer-key-file": f"{certs}/etcd.key",
            "peer-trusted-ca-file": f"{certs}/ca.crt",
            "experimental-peer-skip-client-san-verification": "true",
        }
        bare.append(Daemon(["etcd", *(f"--{k}={v}" for k, v in flags.items())], tmp_path / name))
        member.command[member.command.index("--members") + 1] = listed
    with bare[0], bare[1], bare[2]:
        for member in etcd:
            write = ["etcdctl", f"--endpoints={member.address}", "put", "/key", "value"]
            wait_until(lambda: not subprocess.run(write, capture_output=True).returncode, "a write")
        assert "a bare etcd" in str(
            etcd.cli(
                "etcd", "status", "--insecure", f"--etcd=http://{member.address}", expect=FAILED
            )
        )
        words = ("etcd", "serve", *etcd.identity_of(name), "--listen", member.address)
        assert "an etcd runs in" in etcd.cli.error(*words, expect=FAILED)
    etcd.start()
    assert [value_at(member, "/key") for member in etcd] == ["value"] * 3
    assert not any((member.data / "outdated").exists() for member in etcd)


def test_a_machine_at_a_new_address_takes_the_name_of_one_that_is_gone(etcd, tmp_path):
    one, two, _ = etcd
    put(one, "/key", "value")
    certs, peers = etcd.cli.environment["CARAVAN_CERTS"], etcd.peers | {"two": free_address()}
    with Member(tmp_path / "new", certs, "two", free_address(), peers) as new:
        wait_until(lambda: "a member of this name works" in new.log(), "it to stand back")
        two.kill()
        new.wait_until_it_serves()
        assert value_at(new, "/key") == "value" and len(seats(one)) == 3


def test_a_machine_that_was_replaced_does_not_take_its_seat_back(etcd, tmp_path):
    one, two, _ = etcd
    certs, peers = etcd.cli.environment["CARAVAN_CERTS"], etcd.peers | {"two": free_address()}
    two.kill()
    with Member(tmp_path / "new", certs, "two", free_address(), peers) as new:
        new.wait_until_it_serves()
        before = seats(new)
        new.kill()
        two.start()
        two.wait_for_log("another machine has replaced this one")
        assert seats(one) == before
