"""A host that was deleted in mid-migration comes back, and turns out to have the only copies."""

from harness import Writers, wait_until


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
