"""The report of a migration that a restore has dropped goes by where its VMs are."""

import os
import signal

from harness import FAILED, wait_until
from test_amnesia import create


def test_one_whose_vm_has_moved_is_committed_and_its_quarantine_outlives_an_agent(cluster):
    a = cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    create(cluster, "v", "a")
    snapshot = cluster.snapshot()
    has_listed = b.stop_at("confirmed")
    id = cluster.begin("migrate", "v", "--to", "b")
    has_listed()
    cluster.restore(snapshot)
    a.wait_for_log("has not said whether it runs")  # Its link is closed, so no word can come.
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
