"""A guest that has moved ends like its twin, which has not: in its bytes and in its sharing."""

import pytest
from harness import PAGE, Twins, family, frames_of, snapshot


@pytest.mark.sanitize
def test_after_a_drain(make_cluster, tmp_path, way):
    twins = Twins(make_cluster, family(tmp_path))
    status = twins.cluster.cli("drain", "a", "--to", "b", "--bandwidth", "200mbit", *way)
    assert status["shared_frames_resent"] == 0
    assert twins.cluster.placement() == {("b", "running")}
    twins.assert_alike()


def test_after_moving_from_a_to_b_to_c_to_a(make_cluster, tmp_path, way):
    twins = Twins(make_cluster, family(tmp_path), "--seed", 7)
    twins.cluster.add_host("c")
    for host in "bca":
        twins.cluster.cli("migrate", *twins.names, "--to", host, "--bandwidth", "300mbit", *way)
        assert twins.cluster.placement() == {(host, "running")}
    twins.assert_alike()


@pytest.mark.sanitize
def test_after_a_cancelled_drain_and_then_a_whole_one(make_cluster, tmp_path, mode):
    twins = Twins(make_cluster, family(tmp_path))
    cluster = twins.cluster
    id = cluster.begin_slow_drain(*mode)
    assert cluster.cli("migration", "cancel", id)["state"] == "aborted"
    cluster.cli("drain", "a", "--to", "b", *mode)
    twins.assert_alike()


def test_with_contents_from_a_file(make_cluster, tmp_path, mode):
    image = tmp_path / "image"
    image.write_bytes(b"".join(f"page {n % 50} ".encode() * 1000 for n in range(100)))
    twins = Twins(make_cluster, family(tmp_path, content="file"), "--content-file", image)
    twins.cluster.cli("drain", "a", "--to", "b", "--bandwidth", "200mbit", *mode)
    twins.assert_alike()


def test_twins_differ_with_the_seed_and_with_their_steps(make_cluster, tmp_path):
    def ending(seed, steps):
        cluster = make_cluster()
        cluster.add_hosts("a", "b")
        names = cluster.apply(family(tmp_path, steps), "--seed", seed)
        cluster.wait_for_steps(steps)
        return snapshot(cluster, names).contents

    usual = ending(1, 1000)
    assert not set(usual.values()) & set(ending(2, 1000).values())
    assert usual != ending(1, 1100)


def test_paused_guests_arrive_paused_with_the_same_frames(cluster, tmp_path, way):
    _, b = cluster.add_hosts("a", "b")
    names = cluster.apply(family(tmp_path), "--paused")
    before = snapshot(cluster, names)
    frames = len(frames_of(cluster, names))
    pages = sum(vm["pages"] for vm in cluster.vms().values())

    status = cluster.cli("drain", "a", "--to", "b", *way)
    assert status["footprint_bytes"] == frames * PAGE
    assert status["unshared_bytes"] == pages * PAGE
    assert status["pages_verified"] == pages
    assert status["wire_bytes"] <= 1.03 * frames * PAGE
    assert cluster.placement() == {("b", "paused")}
    assert {vm["steps"] for vm in cluster.vms().values()} == {0}
    snapshot(cluster, names).assert_equals(before)
    b.wait_for_frames(frames)

    cluster.cli("vm", "resume", *names)
    cluster.wait_for_steps(100)
