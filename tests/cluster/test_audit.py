"""A frame that changes behind the system's back must be neither committed, served nor sent back."""

import random

import pytest
from harness import ABORTED, MIB, PAGE, GuestClient, apply_herd, wait_until


def frames_in(host):
    """The bytes of each frame that has any, by its offset in the arena."""
    with open(host.show()["store_path"], "rb") as store:
        frames = enumerate(iter(lambda: store.read(PAGE), b""))
        return {number * PAGE: data for number, data in frames if data.count(0) < PAGE}


def flip_a_bit(host, frames):
    with open(host.show()["store_path"], "r+b", buffering=0) as store:
        for offset, data in frames.items():
            store.seek(offset + 1000)
            store.write(bytes([data[1000] ^ 1]))


def begin_drain_of_readers(cluster, *flags, bandwidth="20mbit"):
    cluster.add_hosts("a", "b", memory="32MiB")
    apply_herd(cluster, writes_per_s=0)
    return cluster.begin_slow_drain(*flags, bandwidth=bandwidth)


def assert_audit_aborts(cluster, id):
    status = cluster.outcome(id)
    assert status["state"] == "aborted" and "audit" in status["reason"]
    assert cluster.placement() == {("a", "running")}
    cluster.hosts["b"].wait_for_frames(0)


@pytest.mark.sanitize
@pytest.mark.parametrize("victim", "ab")
def test_one_bit_of_one_frame_that_precopy_has_sent(cluster, victim):
    id = begin_drain_of_readers(cluster, "--mode", "precopy", bandwidth="2mbit")
    a, b = (frames_in(cluster.hosts[host]) for host in "ab")
    sent = min(set(a.values()) & set(b.values()))
    frames = {"a": a, "b": b}[victim]
    flip_a_bit(cluster.hosts[victim], {at: data for at, data in frames.items() if data == sent})
    cluster.cli("migration", "set", id, "--bandwidth", "20mbit")  # Only now may it get to the end.
    assert_audit_aborts(cluster, id)


@pytest.mark.parametrize("victim", "ab")
def test_every_frame_in_any_mode(cluster, victim, mode):
    id = begin_drain_of_readers(cluster, *mode)
    flip_a_bit(cluster.hosts[victim], frames_in(cluster.hosts[victim]))
    assert_audit_aborts(cluster, id)


def forge_balance(host):
    """Flips the one bit that turns BALANCE=1000 into BALANCE=9000."""
    (offset,) = (at for at, data in frames_in(host).items() if data.startswith(b"BALANCE=1000"))
    with open(host.show()["store_path"], "r+b", buffering=0) as store:
        store.seek(offset + len("BALANCE="))
        store.write(b"9")


@pytest.mark.parametrize("written_on_loan", [False, True])
@pytest.mark.parametrize("request_", [("GETRANGE", 5, 0, 11), ("SETRANGE", 5, 100, "note")])
def test_a_forged_balance_reaches_neither_a_client_nor_the_source(
    cluster, request_, written_on_loan
):
    cluster.add_hosts("a", "b", memory="32MiB")
    (name,) = apply_herd(cluster, size="16MiB", count=1, writes_per_s=0, reads_per_s=0)
    home = cluster.vms()[name]["address"]
    GuestClient(home)("SET", 5, "BALANCE=1000")
    id = cluster.begin_slow_drain("--mode", "postcopy")
    cluster.wait_for_migration(id, lambda status: status["vms_lent"] == 1)
    lent = GuestClient(home)
    assert lent("GETRANGE", 5, 0, 11) == b"BALANCE=1000"
    if written_on_loan:
        lent("SETRANGE", 5, 200, "kept")

    forge_balance(cluster.hosts["b"])
    assert lent(*request_) in (b"BALANCE=1000", PAGE)

    assert_audit_aborts(cluster, id)
    status = cluster.migration(id)
    assert status["suspect_vms"] == []
    assert status["mismatches"] == [{"vm": name, "first_page": 5, "last_page": 5, "shared": False}]
    page = GuestClient(home)("GET", 5)
    assert page.startswith(b"BALANCE=1000") and (b"kept" in page) == written_on_loan


@pytest.mark.parametrize("victim", "ab")
@pytest.mark.parametrize("made", ["generated", "imported"])
def test_a_host_with_a_damaged_template_is_named_and_can_be_emptied(
    cluster, tmp_path, victim, made
):
    cluster.add_hosts("a", "b", memory="32MiB")
    (tmp_path / "image").write_bytes(random.Random(1).randbytes(2 * MIB))
    contents = ("--size", "2MiB") if made == "generated" else ("--from", tmp_path / "image")
    cluster.cli("template", "create", "t", "--host", "a", *contents)
    cluster.cli("template", "copy", "t", "--to", "b")
    flags = ("--host", "a", "--template", "t", "--paused", "--private-fraction", 0)
    cluster.cli("vm", "create", "v", *flags)
    sound = cluster.cli.run("vm", "dump", "v").stdout
    frames = frames_in(cluster.hosts[victim]).items()
    page = next(
        sound[at : at + PAGE] for at in range(MIB, 2 * MIB, PAGE) if any(sound[at : at + PAGE])
    )
    flip_a_bit(cluster.hosts[victim], {at: data for at, data in frames if data == page})

    assert "audit" in cluster.cli("drain", "a", "--to", "b", expect=ABORTED)["reason"]
    (problem,) = wait_until(
        lambda: cluster.cli("host", "check", victim, expect=None)["problems"], "the damage"
    )
    assert f"host {victim}" in problem and f"in page {sound.index(page) // PAGE};" in problem
    assert victim == "b" or problem.endswith("may have read the damage: v")
    assert [each["host"] for each in cluster.cli("template", "list") if each["problem"]] == [victim]
    wait_until(lambda: "memory-damaged" in str(cluster.cli("events")), "the event")
    assert cluster.cli("drain", "a", "--to", "b")["source_empty"]
    assert cluster.cli.run("vm", "dump", "v").stdout == sound
