"""Damaged keys of a host's do not keep its agent out."""

import pytest
from harness import GuestClient, apply_herd
from harness.intruder import put


@pytest.fixture
def a(cluster):
    a, _ = cluster.add_hosts("a", "b")
    apply_herd(cluster, count=1)
    return a


def forge(cluster, key, value, kind=None):
    assert put(cluster, f"/caravan/{key}", value, kind, identity="operator")


def assert_works(cluster, a):
    assert GuestClient(cluster.vms()["web-0"]["address"])("PING")
    cluster.cli("vm", "create", "new", "--host", "a", "--template", "web")
    assert a.running()


def test_a_sign_of_life_without_a_lease_keeps_no_agent_out(cluster, a):
    a.kill_agent()
    forge(cluster, "hosts/a/alive", b"1")
    a.start()
    assert_works(cluster, a)


def test_nor_does_a_record_of_an_agent_elsewhere(cluster, a):
    a.kill_agent()
    forge(cluster, "hosts/a/record", 'name: "a" api_address: "127.0.0.1:1"', "records.Host")
    forge(cluster, "hosts/a/alive", b"1")
    a.start()
    assert_works(cluster, a)
