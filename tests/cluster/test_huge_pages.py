"""Groups that are large enough to land on huge pages, which the system gives back only whole."""

import pytest
from harness import MIB, PAGE, apply_herd, frames_of, snapshot, wait_until


@pytest.fixture
def names(cluster):
    cluster.add_hosts("a", "b", memory="512MiB")
    return apply_herd(cluster, size="64MiB", count=4, writes_per_s=0)


def assert_takes(host, frames):
    host.wait_for_frames(frames)
    wait_until(lambda: host.store_bytes() == frames * PAGE, f"{host.name} to take just its frames")


@pytest.mark.parametrize("ending", ["cancel", "restart"])
def test_an_abort_returns_them_all(cluster, names, ending):
    b = cluster.hosts["b"]
    cluster.cli("template", "create", "own", "--host", "b", "--size", 300 * PAGE)
    id = cluster.begin_slow_drain("--mode", "postcopy", bandwidth="100mbit")
    wait_until(lambda: b.store_bytes() > 16 * MIB, "frames to land")
    if ending == "cancel":
        cluster.cli("migration", "cancel", id)
    else:
        b.kill_agent()
        b.start()
    assert cluster.outcome(id)["state"] == "aborted"
    assert_takes(b, 300)


def test_after_a_commit_each_frame_goes_back_on_its_own(cluster, names):
    b = cluster.hosts["b"]
    before = snapshot(cluster, names[:2])
    cluster.cli("drain", "a", "--to", "b", "--bandwidth", "1000mbit")
    assert_takes(b, len(frames_of(cluster, names)))
    cluster.cli("vm", "delete", *names[2:])
    assert_takes(b, len(frames_of(cluster, names[:2])))
    snapshot(cluster, names[:2]).assert_equals(before)
    cluster.assert_no_leaks()
