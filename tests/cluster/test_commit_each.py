"""With `--commit each`, a drain that stops partway keeps the progress that it made."""

import pytest
from harness import FAILED, GuestClient, Twins, Writers, apply_herd, family, snapshot, wait_until
from harness.daemon import process_state


def drain_until_some_have_moved(cluster):
    """The drain then crawls, so that it outlasts whatever the test does next."""
    id = cluster.begin_slow_drain("--commit", "each", bandwidth="8mbit")
    status = cluster.wait_for_migration(id, lambda status: len(status["committed_vms"]) >= 2)
    cluster.cli("migration", "set", id, "--bandwidth", "1mbit")
    return id, status["committed_vms"]


def assert_stopped_partway(cluster, id, state_on):
    status = cluster.outcome(id)
    assert status["state"] == "aborted" and 2 <= len(status["committed_vms"]) < len(status["vms"])
    for name, vm in cluster.vms().items():
        host = "b" if name in status["committed_vms"] else "a"
        assert (vm["host"], vm["state"]) == (host, state_on[host])


@pytest.mark.sanitize
@pytest.mark.parametrize("stop", ["cancel", "a", "b"], ids=["cancel", "agent-a", "agent-b"])
def test_a_second_drain_finishes_one_that_stopped(make_cluster, tmp_path, stop):
    twins = Twins(make_cluster, family(tmp_path))
    cluster = twins.cluster
    with Writers(cluster, twins.names[::3]) as writers:
        id, _ = drain_until_some_have_moved(cluster)
        if stop == "cancel":
            cluster.cli("migration", "cancel", id, expect=FAILED)  # Some have moved.
        else:
            cluster.hosts[stop].kill_agent()
            cluster.hosts[stop].start()
        writers.wait_for_answers()
        assert_stopped_partway(cluster, id, {"a": "running", "b": "running"})
        cluster.cli("drain", "a", "--to", "b")
    writers.assert_nothing_lost()
    twins.assert_alike(across_drains=True)


@pytest.mark.parametrize("victim", "ab")
def test_a_host_that_dies_takes_only_its_own_vms(cluster, herd, victim):
    id, _ = drain_until_some_have_moved(cluster)
    cluster.hosts[victim].kill()
    cluster.outcome(id)
    cluster.hosts[victim].start()
    assert_stopped_partway(cluster, id, {"a": "running", "b": "running", victim: "lost"})
    assert [status["id"] for status in cluster.cli("migration", "list")] == [id]
    cluster.assert_no_leaks()


@pytest.mark.sanitize
def test_what_becomes_of_a_committed_vm_does_not_touch_those_that_follow(cluster):
    cluster.add_hosts("a", "b")
    names = apply_herd(cluster, writes_per_s=0)
    expected = GuestClient(cluster.vms()["web-0"]["address"])("GET", 0)
    before = snapshot(cluster, names).contents

    id, (written, deleted, *_) = drain_until_some_have_moved(cluster)
    GuestClient(cluster.vms()[written]["address"])("SET", 0, "mine")
    cluster.cli("vm", "delete", deleted)
    cluster.cli("migration", "set", id, "--bandwidth", "20mbit")
    assert cluster.outcome(id)["state"] == "committed"

    del before[deleted]
    assert snapshot(cluster, list(before)).contents == before
    for name, vm in cluster.vms().items():
        assert (GuestClient(vm["address"])("GET", 0) == expected) == (name != written)
    cluster.assert_no_leaks()


def test_a_vm_in_a_round_is_shown_under_its_migrations_id(cluster):
    cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    (vm,) = apply_herd(cluster, count=1)
    (b.directory / "proposing").touch()
    id = cluster.begin("drain", "a", "--to", "b", "--commit", "each")
    wait_until(lambda: process_state(b.pid) == "T", "b to have leave")
    assert cluster.cli("vm", "show", vm)["migration"] == id
