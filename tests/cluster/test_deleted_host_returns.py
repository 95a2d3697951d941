"""A host that was deleted in mid-migration comes back, and turns out to have the only copies."""

import os
import shutil
import signal
import time

from harness import FAILED, Writers, wait_until


def delete_source_in_mid_drain(cluster, *flags):
    """Its VMs are recorded on `b`, which is silent and might have had them."""
    cluster.begin_slow_drain("--mode", "precopy")
    cluster.hosts["a"].kill_agent()
    cluster.hosts["b"].kill()
    assert cluster.cli("host", "delete", "a", "--force", *flags)["lost_vms"] == []
    assert cluster.placement() == {("b", "unknown")}


def test_its_vms_are_recorded_where_they_run(cluster, herd):
    with Writers(cluster, herd) as writers:
        delete_source_in_mid_drain(cluster)
        cluster.hosts["b"].start()
        cluster.hosts["a"].start()
        wait_until(lambda: cluster.placement() == {("a", "running")}, "a to record its VMs")
        assert cluster.cli("drain", "a", "--to", "b")["state"] == "committed"
    writers.assert_nothing_lost()
    assert cluster.placement() == {("b", "running")}


def test_one_that_has_been_deleted_meanwhile_does_not_come_back(cluster, herd):
    a = cluster.hosts["a"]
    delete_source_in_mid_drain(cluster)
    cluster.cli("vm", "delete", herd[0], "--force")
    a.start()
    wait_until(lambda: herd[0] in [*cluster.vms(), *a.show()["vms_set_aside"]], "a to look at it")
    assert herd[0] not in cluster.vms()
    wait_until(lambda: cluster.placement() == {("a", "running")}, "a to record the others")
    cluster.cli("vm", "discard", herd[0], "--host", "a")


def test_both_hold_although_whoever_deleted_the_host_has_been_revoked(cluster, herd):
    a = cluster.hosts["a"]
    ada = cluster.cli("certs", "issue", cluster.certs, "--operator", "ada")["certs"]
    delete_source_in_mid_drain(cluster, "--certs", ada)
    cluster.cli("vm", "delete", herd[0], "--force")
    cluster.cli("certs", "revoke", "--operator", "ada")
    a.start()
    wait_until(lambda: herd[0] in [*cluster.vms(), *a.show()["vms_set_aside"]], "a to look at it")
    assert herd[0] not in cluster.vms()
    wait_until(lambda: cluster.placement() == {("a", "running")}, "a to record the others")


def test_and_although_its_old_agent_has_looked_before_it_heard_of_that(cluster, herd, tmp_path):
    a = cluster.hosts["a"]
    ada = cluster.cli("certs", "issue", cluster.certs, "--operator", "ada")["certs"]
    cluster.begin_slow_drain("--mode", "precopy")
    a.freeze_agent()
    cluster.hosts["b"].kill()
    delete = ("host", "delete", "a", "--force", "--certs", ada)
    wait_until(lambda: "deleted" in cluster.cli(*delete, expect=None), "a's deletion")
    cluster.cli("vm", "delete", herd[0], "--force")
    folder = shutil.copytree(cluster.certs, tmp_path / "authority")  # The agent reads the other.
    revoke = ("certs", "revoke", folder, "--operator", "ada")
    cluster.cli.run(*revoke, "--etcd", "http://127.0.0.1:1", expect=FAILED)  # Nobody hears of it.
    time.sleep(1)  # The list gives dates to the second.
    a.ended_on_purpose = True
    os.kill(a.pid, signal.SIGCONT)
    wait_until(lambda: not a.running(), "the old agent to give up its name")
    cluster.cli(*revoke)
    a.start()
    wait_until(lambda: herd[0] in [*cluster.vms(), *a.show()["vms_set_aside"]], "a to look at it")
    assert herd[0] not in cluster.vms()
    wait_until(lambda: cluster.placement() == {("a", "running")}, "a to record the others")
