"""Forged keys of a host's do not end its agent or keep it out, unless they pass for a successor's.

The forger has an operator's certificate for etcd alone, which stands for a nested transaction.
"""

import pytest
from harness import GuestClient, apply_herd, wait_until
from harness.intruder import etcdctl, put, record_at
from test_forged_endings import restart, value_of
from test_known_defects import known_defect, promise


@pytest.fixture
def a(cluster):
    a, _ = cluster.add_hosts("a", "b")
    apply_herd(cluster, count=1)
    return a


def forge(cluster, key, value, kind=None):
    assert put(cluster, f"/caravan/{key}", value, kind, identity="operator")


def end_leases(cluster):
    for lease in etcdctl(cluster, "operator", "lease", "list").stdout.split()[3:]:
        etcdctl(cluster, "operator", "lease", "revoke", lease)


def assert_works(cluster, a):
    assert GuestClient(cluster.vms()["web-0"]["address"])("PING")
    cluster.cli("vm", "create", "new", "--host", "a", "--template", "web")
    assert a.running()


@pytest.mark.parametrize("number", [b"1", b"9", b"none"])
def test_a_forged_incarnation_does_not_end_an_agent(cluster, a, number):
    earlier = value_of(cluster, "hosts/a/taken")[:-1] or b"none"
    restart(a)
    forge(cluster, "hosts/a/taken", earlier)
    forge(cluster, "hosts/a/incarnation", number)
    end_leases(cluster)
    wait_until(
        lambda: not a.running() or value_of(cluster, "hosts/a/incarnation") == b"2\n",
        "the agent to find out",
    )
    assert_works(cluster, a)


@known_defect("a successor of an earlier release writes the same")
def test_nor_does_one_that_comes_with_a_forged_record(cluster, a):
    record = 'name: "a" api_address: "127.0.0.1:1" incarnation: 2'
    forge(cluster, "hosts/a/record", record, "records.Host")
    forge(cluster, "hosts/a/incarnation", b"2")
    a.ended_on_purpose = True
    end_leases(cluster)
    wait_until(
        lambda: not a.running() or value_of(cluster, "hosts/a/incarnation") == b"1\n",
        "the agent to find out",
    )
    promise(a.running(), "the agent has exited")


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


def test_nor_does_a_record_with_another_hosts_token(cluster, a):
    token = record_at(cluster, "/caravan/hosts/b/record", "records.Host")["token"]
    a.kill_agent()
    record = f'name: "a" api_address: "{a.address}" token: {token}'
    forge(cluster, "hosts/a/record", record, "records.Host")
    a.start()
    assert_works(cluster, a)
