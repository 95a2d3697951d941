"""`host delete` destroys only what it has shown, and says so."""

import signal

import pytest
from harness import FAILED, apply_herd, wait_until
from harness.gate import Gate
from test_amnesia import create
from test_forged_endings import value_of
from test_second_copies import drain_until, erase_under, give_up_on_b, wait_for_quarantine

# The key with a value, which only the deletion's write has.
TAKING_THE_NAME = rb"/caravan/hosts/a/incarnation\x12"


@pytest.fixture
def gate(cluster):
    with Gate(cluster) as gate:
        yield gate


def test_vms_that_come_to_a_host_while_its_deletion_stands_still_stay(cluster, gate, tmp_path):
    a, _ = cluster.add_hosts("a", "b")
    create(cluster, "vm", "b")
    a.kill_agent(signal.SIGTERM)
    gate.close_after(TAKING_THE_NAME)
    command = ("host", "delete", "a", "--force", "--etcd", gate.url)
    with cluster.cli.daemon(tmp_path, *command) as deletion:
        gate.wait_until_closed()
        deletion.freeze()
        wait_until(lambda: value_of(cluster, "hosts/a/incarnation").strip() == b"2", "the write")
        a.start()
        cluster.cli("host", "uncordon", "a")
        cluster.cli("drain", "b", "--to", "a")
        gate.open()
        deletion.thaw()
        wait_until(lambda: not deletion.running(), "the deletion to end")
    assert cluster.placement() == {("a", "running")}


def test_a_deletion_fails_if_its_hosts_copy_has_become_the_last(cluster, gate, tmp_path):
    a, _ = cluster.add_hosts("a", "b")
    cluster.cli("template", "create", "web", "--host", "a", "--size", "1MiB")
    cluster.cli("template", "copy", "web", "--to", "b")
    a.kill_agent(signal.SIGTERM)
    # Its last read before the write begins with all of the host's own keys, and its findings.
    gate.close_at(rb"(?s)/caravan/hosts/a/\xff.*/caravan/findings-on/a/")
    with cluster.cli.daemon(tmp_path, "host", "delete", "a", "--etcd", gate.url) as deletion:
        gate.wait_until_closed()
        deletion.freeze()
        cluster.cli("template", "delete", "web", "--host", "b", "--force")
        gate.open()
        deletion.thaw()
        wait_until(lambda: not deletion.running(), "the deletion to end")
        assert deletion.exit_code() == FAILED
    assert [host["name"] for host in cluster.cli("host", "list")] == ["a", "b"]


def test_a_host_that_has_been_back_since_the_order_is_not_deleted(cluster, gate, tmp_path):
    a = cluster.add_host("a")
    a.kill_agent(signal.SIGTERM)
    gate.close_at(rb"/caravan/hosts/a/alive")
    command = ("host", "delete", "a", "--force", "--etcd", gate.url)
    with cluster.cli.daemon(tmp_path, *command) as deletion:
        gate.wait_until_closed()
        deletion.freeze()
        a.start()
        create(cluster, "vm", "a")
        a.kill_agent(signal.SIGTERM)
        gate.open()
        deletion.thaw()
        wait_until(lambda: not deletion.running(), "the deletion to end")
        assert deletion.exit_code() == FAILED
    a.start()
    assert cluster.placement() == {("a", "running")}


def test_a_deletion_whose_answer_is_lost_names_the_vms(cluster, gate):
    a = cluster.add_host("a")
    create(cluster, "only-vm", "a")
    a.kill_agent(signal.SIGTERM)
    gate.close_after(rb"/caravan/hosts/a/struck/")
    said = cluster.cli.error("host", "delete", "a", "--force", "--etcd", gate.url, expect=FAILED)
    assert "may have been deleted, and with it the VMs only-vm" in said


def test_a_quarantine_counts_before_its_host_has_published_it(cluster):
    cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    (vm,) = apply_herd(cluster, count=1)
    id = drain_until(cluster, "confirmed")
    give_up_on_b(cluster, id)
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    b.thaw()
    wait_for_quarantine(b, vm)
    wait_until(lambda: value_of(cluster, f"migrations/{id}/final"), "the record to close")
    b.kill_agent(signal.SIGTERM)
    erase_under(cluster, "hosts/b/figures")
    assert f"has the VMs {vm}" in cluster.cli.error("host", "delete", "b", expect=FAILED)
