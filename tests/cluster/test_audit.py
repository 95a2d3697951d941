"""A frame that changes behind the system's back must not be committed."""

import pytest
from harness import PAGE, apply_herd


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


def begin_drain_of_readers(cluster, *flags):
    cluster.add_hosts("a", "b", memory="32MiB")
    apply_herd(cluster, writes_per_s=0)
    return cluster.begin_slow_drain(*flags, bandwidth="20mbit")


def assert_audit_aborts(cluster, id):
    status = cluster.outcome(id)
    assert status["state"] == "aborted" and "audit" in status["reason"]
    assert cluster.placement() == {("a", "running")}
    cluster.hosts["b"].wait_for_frames(0)


@pytest.mark.sanitize
@pytest.mark.parametrize("victim", "ab")
def test_one_bit_of_one_frame_that_precopy_has_sent(cluster, victim):
    id = begin_drain_of_readers(cluster, "--mode", "precopy")
    a, b = (frames_in(cluster.hosts[host]) for host in "ab")
    sent = min(set(a.values()) & set(b.values()))
    frames = {"a": a, "b": b}[victim]
    flip_a_bit(cluster.hosts[victim], {at: data for at, data in frames.items() if data == sent})
    assert_audit_aborts(cluster, id)


@pytest.mark.parametrize("victim", "ab")
def test_every_frame_in_any_mode(cluster, victim, mode):
    id = begin_drain_of_readers(cluster, *mode)
    flip_a_bit(cluster.hosts[victim], frames_in(cluster.hosts[victim]))
    assert_audit_aborts(cluster, id)
