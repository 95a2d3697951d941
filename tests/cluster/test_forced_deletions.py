"""A VM that is deleted while its host is away does not come back, whoever may no longer delete."""

import shutil
import time

import pytest
from harness import FAILED, GuestClient, wait_until
from harness.clients import BROKEN
from harness.members import certify_members


@pytest.fixture
def host(cluster):
    host = cluster.add_host("a")
    cluster.cli("template", "create", "web", "--host", "a", "--size", "1MiB")
    cluster.cli("vm", "create", "vm", "--host", "a", "--template", "web")
    return host


def issue(cluster, *flags):
    return cluster.cli("certs", "issue", cluster.certs, "--operator", "ada", *flags)


def test_a_vm_that_is_deleted_by_force_stays_deleted_if_its_operator_is_revoked(cluster, host):
    ada = issue(cluster)["certs"]
    host.kill_agent()
    cluster.cli("vm", "delete", "vm", "--force", "--certs", ada)
    cluster.cli("certs", "revoke", "--operator", "ada")
    host.start()
    assert host.copies() == 0


def test_it_stays_deleted_if_the_revocation_could_not_reach_etcd(cluster, host):
    address = cluster.vms()["vm"]["address"]
    assert GuestClient(address)("PING")
    ada = issue(cluster)["certs"]
    host.kill_agent()
    cluster.cli("vm", "delete", "vm", "--force", "--certs", ada)
    revoke = ("certs", "revoke", "--operator", "ada")
    cluster.cli.run(*revoke, "--etcd", "http://127.0.0.1:1", expect=FAILED)
    cluster.cli(*revoke)
    host.start()
    assert not cluster.vms()
    assert host.copies() == 0
    with pytest.raises(BROKEN):
        GuestClient(address, 1)("PING")


def test_it_stays_deleted_if_the_certificate_has_expired_meanwhile(cluster, host):
    host.kill_agent()
    issued = issue(cluster, "--valid-for", "10s")
    cluster.cli("vm", "delete", "vm", "--force", "--certs", issued["certs"])
    wait_until(lambda: time.time() * 1000 > issued["expires_unix_ms"], "its expiry")
    host.start()
    assert host.copies() == 0


def test_it_stays_deleted_under_a_new_authority(cluster, host):
    host.kill_agent()
    cluster.cli("vm", "delete", "vm", "--force")
    cluster.etcd.kill()
    shutil.rmtree(cluster.certs)
    cluster.cli("certs", "init", cluster.certs)
    certify_members(cluster.certs, cluster.etcd)
    cluster.etcd.start()
    cluster.cli("certs", "issue", cluster.certs, "--host", "a")
    host.start()
    host.wait_for_log("VM vm is ended")
    assert not cluster.vms()


def test_an_operator_who_was_revoked_while_the_host_was_away_deletes_nothing(cluster, host):
    ada = issue(cluster)["certs"]
    host.kill_agent()
    cluster.cli("certs", "revoke", "--operator", "ada")
    deletion = ("vm", "delete", "vm", "--force", "--certs", ada)
    assert "revoked" in cluster.cli.error(*deletion, expect=FAILED)
    host.start()
    assert cluster.placement() == {("a", "running")}
