"""The report of a migration that a restore has dropped goes by where its VMs are."""

import os
import signal
import time

from harness import FAILED, wait_until
from test_amnesia import create


def forget_a_commit(cluster):
    """`b` stands still, and has yet to run `v`. Returns both hosts and the migration's id."""
    a = cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    create(cluster, "v", "a")
    snapshot = cluster.snapshot()
    has_listed = b.stop_at("confirmed")
    id = cluster.begin("migrate", "v", "--to", "b")
    has_listed()
    cluster.restore(snapshot)
    a.wait_for_log("has not said whether it runs")  # Its link is closed, so no word can come.
    return a, b, id


def test_one_whose_vm_has_moved_is_committed_and_its_quarantine_outlives_an_agent(cluster):
    a, b, id = forget_a_commit(cluster)
    os.kill(b.pid, signal.SIGCONT)
    wait_until(lambda: cluster.cli("migration", "list"), "the source to record the end")
    status = cluster.cli("migration", "cancel", id, expect=FAILED)
    assert status["state"] == "committed"
    assert status["committed_vms"] == status["quarantined_vms"] == ["v"]

    a.kill_agent()
    a.start()
    cluster.cli("vm", "discard", "v", "--host", "a")
    for status in (cluster.migration(id), *cluster.cli("migration", "list")):
        assert (status["quarantined_vms"], status["resolved_vms"]) == ([], ["v"])


def give_up_b(cluster):
    cluster.await_recovery(but=["b"])
    cluster.cli("etcd", "recovery", "--give-up", "b")
    time.sleep(1)  # The source looks ten times a second.
    assert not cluster.cli("migration", "list"), "no end is known"


def test_one_whose_destination_is_only_given_up_may_yet_be_committed(cluster):
    _, b, id = forget_a_commit(cluster)
    give_up_b(cluster)
    b.thaw()
    wait_until(lambda: cluster.cli("migration", "list"), "the source to record the end")
    assert cluster.cli("migration", "cancel", id, expect=FAILED)["state"] == "committed"


def test_it_ends_when_that_host_is_deleted(cluster):
    _, b, id = forget_a_commit(cluster)
    b.kill()
    give_up_b(cluster)
    wait_until(lambda: cluster.cli("host", "list")[1]["state"] == "unreachable", "b to be missed")
    cluster.cli("host", "delete", "b", "--force")
    wait_until(lambda: cluster.cli("migration", "list"), "the source to record the end")
    assert cluster.migration(id)["state"] == "aborted"


def test_a_last_copy_that_dies_in_quarantine_is_missing_and_not_resolved(cluster):
    a, b, id = forget_a_commit(cluster)
    b.kill()
    b.start()
    wait_until(lambda: cluster.cli("migration", "list"), "the source to record the end")
    assert cluster.migration(id)["quarantined_vms"] == ["v"]
    a.kill()
    a.start()
    for status in (cluster.migration(id), *cluster.cli("migration", "list")):
        assert (status["quarantined_vms"], status["resolved_vms"]) == ([], [])
        assert status["missing_vms"] == ["v"]
