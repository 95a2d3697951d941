"""etcd forgets a drain whose VMs are on loan, and have no leave, while both agents are down.

The source's next agent puts them in quarantine if it reaches etcd within the longest lease.
Otherwise it has resumed them by then.
"""

import time

import pytest
from harness import FAILED, Writers, wait_until
from test_amnesia import back_up, forget_migrations, processes, restore

LONGEST_LEASE_S = 1.5


@pytest.fixture(params=["etcd-is-empty", "etcd-has-them-on-b"])
def backup(request, cluster, herd, tmp_path):
    if request.param == "etcd-is-empty":
        return None
    cluster.cli("migrate", *herd, "--to", "b")
    folder = back_up(cluster, tmp_path / "backup")
    cluster.cli("migrate", *herd, "--to", "a")
    return folder


@pytest.fixture
def at_home(cluster, herd, backup):
    return {name: ("a", "running", vm["pid"]) for name, vm in cluster.vms().items()}


def lend_and_forget(cluster, herd, backup):
    id = cluster.begin_slow_drain("--mode", "postcopy")
    cluster.wait_for_migration(id, lambda status: status["vms_lent"] == len(herd))
    restore(cluster, backup)
    forget_migrations(cluster)


def assert_move_again(cluster, herd, at_home):
    wait_until(lambda: processes(cluster) == at_home, "the VMs to be listed at home")
    wait_until(lambda: cluster.hosts["b"].copies() == 0, "b to end its copies")
    report = cluster.cli("drain", "a", "--to", "b")
    assert (sorted(report["committed_vms"]), report["source_empty"]) == (sorted(herd), True)
    cluster.assert_no_leaks()


def test_in_quarantine_they_are_neither_lost_nor_left_behind(cluster, herd, backup, at_home):
    a, b = cluster.hosts["a"], cluster.hosts["b"]
    with Writers(cluster, herd) as writers:
        lend_and_forget(cluster, herd, backup)
        lease_ends = time.monotonic() + LONGEST_LEASE_S
        a.start()
        in_time = time.monotonic() < lease_ends
        b.start()
        cluster.await_recovery()
        kept = a.show()["vms_set_aside"]
        if in_time or kept:
            assert kept == sorted(herd)
            refusal = cluster.cli.error("drain", "a", "--to", "b", expect=FAILED)
            assert "etcd has forgotten" in refusal
            if backup:
                wait_until(lambda: cluster.placement() == {("b", "unknown")}, "a's figures")
                report = cluster.cli("drain", "b", "--to", "a")
                assert (report["lost_vms"], report["unknown_vms"]) == ([], kept)
            for host in "ab":
                cluster.cli("host", "uncordon", host)
        cluster.each(lambda vm: cluster.cli("vm", "revive", vm, "--host", "a", "--force"), kept)
        writers.wait_for_answers()
    writers.assert_nothing_lost()
    assert_move_again(cluster, herd, at_home)


def test_those_that_were_resumed_without_etcd_run_on(cluster, herd, backup, at_home):
    a, b = cluster.hosts["a"], cluster.hosts["b"]
    with Writers(cluster, herd) as writers:
        lend_and_forget(cluster, herd, backup)
        cluster.etcd.kill()
        a.begin_start()
        writers.wait_for_answers()
        cluster.etcd.start()
        a.wait_until_it_answers()
        b.start()
        cluster.await_recovery()
        assert not a.show()["vms_set_aside"]
        writers.wait_for_answers()
    writers.assert_nothing_lost()
    assert_move_again(cluster, herd, at_home)
