"""A VM that is deleted while its host is away does not come back, whoever may no longer delete."""

import time

import pytest
from harness import FAILED, GuestClient, wait_until
from harness.clients import BROKEN
from harness.intruder import etcdctl, put
from test_forged_endings import restart, uid_of
from test_known_defects import known_defect, promise
from test_misled_hosts import signed_by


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
    assert host.show()["vms_set_aside"] == ["vm"]
    with pytest.raises(BROKEN):
        GuestClient(address, 1)("PING")


def test_it_does_not_run_again_if_its_operator_expires_and_is_then_revoked(cluster, host):
    host.kill_agent()
    issued = issue(cluster, "--valid-for", "2s")
    plant(cluster, *tombstone_by(cluster, issued["certs"]))
    erase_record(cluster)
    outlive(issued)
    cluster.cli("certs", "revoke", "--operator", "ada")
    host.start()
    assert host.show()["vms_set_aside"] == ["vm"]


def test_a_certificate_that_was_revoked_before_stops_no_vm(cluster, host):
    ada = issue(cluster)["certs"]
    cluster.cli("certs", "issue", cluster.certs, "--operator", "bob")
    cluster.cli("certs", "revoke", "--operator", "ada")
    time.sleep(1)  # The list gives dates to the second.
    restart(host)
    host.kill_agent()
    cluster.cli("certs", "revoke", "--operator", "bob")  # It signs the whole list anew.
    plant(cluster, *tombstone_by(cluster, ada))
    erase_record(cluster)
    host.start()
    assert not host.show()["vms_set_aside"]


@known_defect("the host cannot tell it from an order that was given before the revocation")
def test_nor_does_one_that_was_revoked_while_the_host_was_away(cluster, host):
    ada = issue(cluster)["certs"]
    host.kill_agent()
    cluster.cli("certs", "revoke", "--operator", "ada")
    plant(cluster, *tombstone_by(cluster, ada))
    erase_record(cluster)
    host.start()
    promise(not host.show()["vms_set_aside"], "a revoked operator has stopped a VM")


def tombstone_by(cluster, ada):
    """As the holder of that folder could sign it at any time."""
    uid = uid_of(cluster, "vm")
    text = f"tombstone a {uid} vm 1"
    return f"/caravan/hosts/a/struck/{uid}", b"vm\n1\n" + signed_by(f"{ada}/operator", text)


def plant(cluster, key, value):
    assert put(cluster, key, value, identity="operator")


def outlive(issued):
    wait_until(lambda: time.time() * 1000 > issued["expires_unix_ms"] + 1000, "its expiry")


def test_a_second_revocation_does_not_vouch_for_what_was_signed_after_the_first(cluster, host):
    ada = issue(cluster)["certs"]
    host.kill_agent()
    cluster.cli("certs", "revoke", "--operator", "ada")
    plant(cluster, *tombstone_by(cluster, ada))
    cluster.cli.run("certs", "revoke", "--operator", "ada", expect=None)
    host.start()
    assert cluster.placement() == {("a", "running")}


def test_it_does_not_run_again_if_the_certificate_has_expired_meanwhile(cluster, host):
    host.kill_agent()
    issued = issue(cluster, "--valid-for", "2s")
    plant(cluster, *tombstone_by(cluster, issued["certs"]))
    erase_record(cluster)
    outlive(issued)
    host.start()
    assert host.show()["vms_set_aside"] == ["vm"]
    assert not cluster.vms()
    cluster.cli("vm", "revive", "vm", "--host", "a")
    restart(host)
    assert cluster.placement() == {("a", "running")}


def erase_record(cluster):
    for key in ("vms/vm", "vms-on/a/vm"):
        etcdctl(cluster, "operator", "del", f"/caravan/{key}")


def test_a_certificate_that_had_expired_before_stops_no_vm(cluster, host):
    issued = issue(cluster, "--valid-for", "1s")
    outlive(issued)
    restart(host)
    plant(cluster, *tombstone_by(cluster, issued["certs"]))
    restart(host)
    assert not host.show()["vms_set_aside"]
    assert cluster.placement() == {("a", "running")}
