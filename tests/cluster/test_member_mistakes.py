"""A member that is given a wrong or full disk, or wrong settings, does no harm."""

import subprocess
from pathlib import Path

import pytest
from harness import BAD_INPUT, FAILED, Cli, free_address, wait_until
from harness.members import Member
from harness.watched_members import WatchedMembers, copy_disk, etcd_of, put, swap_disk, value_at


@pytest.fixture
def etcd(make_cluster):
    return make_cluster(make_etcd=WatchedMembers).etcd


def refusal_to_start(member):
    member.start()
    assert wait_until(member.exit_code, "the member to refuse") == BAD_INPUT
    return member.log().splitlines()[-1]


def test_a_copy_of_another_members_disk_does_not_vote_in_its_place(etcd, tmp_path):
    one, two, three = etcd
    copy_disk(two, tmp_path / "copy")
    swap_disk(one, tmp_path / "copy")
    assert f"of the member at https://{etcd.peers['two']}" in refusal_to_start(one)
    swap_disk(one)
    one.start()
    etcd.wait_until_healthy()
    three.kill()
    put(one, "/key", "value")


@pytest.mark.parametrize("kept", [("two", "three"), ("two",)])
def test_a_shorter_list_does_not_get_an_old_disk_past_the_guard(etcd, tmp_path, kept):
    one, two, three = etcd
    copy_disk(two, tmp_path / "old")
    three.kill()
    put(one, "/outcome", "commit")
    one.kill()
    swap_disk(two, tmp_path / "old")
    whole = list(two.command)
    two.command[whole.index("--members") + 1] = ",".join(f"{n}={etcd.peers[n]}" for n in kept)
    assert f"a cluster of 3, and --members lists {len(kept)}" in refusal_to_start(two)
    two.command = whole
    etcd.start()
    assert value_at(two, "/outcome") == "commit"


def test_a_longer_list_adds_no_seat_that_the_guards_would_not_count(etcd, tmp_path):
    certs, peers = etcd.cli.environment["CARAVAN_CERTS"], etcd.peers | {"four": free_address()}
    with Member(tmp_path / "four", certs, "four", free_address(), peers) as four:
        wait_until(lambda: "lists 3, and this one's 4" in four.log(), "it to stand back")
        assert len(etcd_of(etcd.leader(), "member", "list").splitlines()) == 3


def test_a_damaged_list_of_revocations_keeps_no_member_from_the_others(etcd):
    one, two, three = etcd
    Path(etcd.cli.environment["CARAVAN_CERTS"], "ca.crl").write_text("half a copy")
    for member in (two, three):
        member.kill()
        member.start()
        member.wait_until_it_serves()
    put(one, "/key", "value")


def on_a_disk(folder, options):
    """A prefix for commands, which see a new file system there."""
    if subprocess.run(["unshare", "-rm", "true"], capture_output=True).returncode:
        pytest.skip("it needs a mount namespace")
    script = f'mount -t tmpfs -o {options} none "$0" && exec "$@"'
    return ["unshare", "-rm", "sh", "-c", script, str(folder)]


def test_a_full_disk_is_no_mistake_after_which_the_unit_gives_up(tmp_path):
    cli = Cli(on_a_disk(tmp_path, "nr_inodes=1"))
    words = ("--name", "one", "--members", "one=127.0.0.1:1", "--listen", free_address())
    said = cli.error("etcd", "serve", *words, "--data-dir", tmp_path, "--insecure", expect=FAILED)
    assert "No space left" in said


def test_a_member_whose_disk_is_full_says_so_and_changes_no_seat(etcd):
    one, two, _ = etcd
    seats = etcd_of(one, "member", "list")
    two.kill()
    two.command = on_a_disk(two.data, "size=1m") + two.command
    two.start()
    etcd.wait_until_it_waits(two, "is full: it has")
    assert etcd_of(one, "member", "list") == seats
