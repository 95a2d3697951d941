"""Commands on VMs whose host, or whose reader, does not keep up."""

import os
import signal
import subprocess
import time

import pytest
from harness import DONE, FAILED, MIB, GuestClient, apply_herd, wait_until
from harness.daemon import watch_end
from harness.gate import Gate, host_call
from harness.intruder import etcdctl

READER_PATIENCE_S = 3


def exit_of(vm):
    """Returns a function that waits for it."""
    ended = watch_end(vm["pid"])
    return lambda: wait_until(ended, f"{vm['name']} to be ended", 20)


def delete_behind_its_back(cluster, host, name):
    host.freeze()
    assert "--force" in cluster.cli.error("vm", "delete", name, expect=FAILED)
    cluster.cli("vm", "delete", name, "--force")


@pytest.mark.sanitize
def test_a_host_that_returns_ends_what_was_deleted_by_force_and_nothing_else(cluster, herd):
    a, before = cluster.hosts["a"], cluster.vms()
    wait_for_exit = exit_of(before.pop("web-0"))
    delete_behind_its_back(cluster, a, "web-0")
    cluster.cli("template", "create", "other", "--host", "b", "--size", "1MiB")
    namesake = cluster.cli("vm", "create", "web-0", "--host", "b", "--template", "other")
    for key in ("vms/web-1", "vms-on/a/web-1"):  # As if etcd came from an old backup.
        assert etcdctl(cluster, "operator", "del", f"/caravan/{key}").stdout == b"1\n"
    a.thaw()

    wait_for_exit()
    assert a.copies() == len(before)
    for vm in (*before.values(), namesake):
        assert GuestClient(vm["address"])("PING")
    cluster.cli("host", "check", "a")


def test_a_vm_deleted_by_force_in_a_migration_is_ended_after_it(cluster, herd, mode):
    a, wait_for_exit = cluster.hosts["a"], exit_of(cluster.vms()["web-0"])
    id = cluster.begin_slow_drain(*mode, "--resume-within", "0")
    delete_behind_its_back(cluster, a, "web-0")
    a.thaw()

    assert cluster.outcome(id)["state"] == "aborted"
    wait_for_exit()
    assert list(cluster.vms()) == herd[1:] and cluster.placement() == {("a", "running")}
    cluster.assert_no_leaks()


@pytest.fixture
def begin_dump(cluster):
    """Starts to dump a guest that is too large for the buffers on the way, and reads one byte."""
    cluster.add_hosts("a", "b")
    apply_herd(cluster, size="128MiB", count=1, private_fraction=0)

    def begin():
        dump = subprocess.Popen(
            cluster.cli.command("vm", "dump", "web-0"),
            env=cluster.cli.environment,
            bufsize=0,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        assert dump.stdout.read(1)
        return dump

    return begin


@pytest.mark.sanitize
def test_a_dump_that_nobody_reads_lets_its_guest_go(cluster, begin_dump):
    with begin_dump() as dump:
        cluster.wait_for_steps(cluster.vms()["web-0"]["steps"] + 10)
        cluster.cli("vm", "pause", "web-0")  # It is no longer busy either.
        rest, _ = dump.communicate()
    assert (dump.returncode, 1 + len(rest)) == (DONE, 128 * MIB)


def test_the_dump_of_a_paused_guest_waits_for_its_reader(cluster, begin_dump):
    cluster.cli("vm", "pause", "web-0")
    with begin_dump() as dump:
        time.sleep(2 * READER_PATIENCE_S)
        rest, _ = dump.communicate()
    assert (dump.returncode, 1 + len(rest)) == (DONE, 128 * MIB)


@pytest.fixture
def unwilling(cluster):
    """Host `a` answers for its paused VM web-0, but has no registry, and so agrees to no order."""
    with Gate(cluster) as gate:
        cluster.add_host("a", flags=("--etcd", gate.url))
        cluster.add_host("b")
        cluster.cli("template", "create", "small", "--host", "a", "--size", "1MiB")
        cluster.cli("template", "copy", "small", "--to", "b")
        cluster.cli("vm", "create", "web-0", "--host", "a", "--template", "small", "--paused")
        gate.close_at(host_call("sync"))
        gate.wait_until_closed()
        yield


def test_a_deletion_that_one_host_would_refuse_deletes_nothing(cluster, unwilling):
    cluster.cli("vm", "create", "other", "--host", "b", "--template", "small")
    assert cluster.vms()["web-0"]["state"] == "paused"
    cluster.cli("vm", "delete", "other", "web-0", expect=FAILED)
    assert cluster.placement() == {("a", "paused"), ("b", "running")}


@pytest.mark.parametrize("order", ["pause", "resume"])
def test_an_order_that_one_host_would_refuse_changes_no_vm(cluster, unwilling, order):
    flags = ["--paused"] if order == "resume" else []
    cluster.cli("vm", "create", "other", "--host", "b", "--template", "small", *flags)
    before = cluster.placement()
    assert ("a", "paused") in before
    cluster.cli("vm", order, "other", "web-0", expect=FAILED)
    assert cluster.placement() == before


def test_nor_does_one_that_names_a_vm_that_is_busy(cluster):
    cluster.add_hosts("a", "b", "c")
    (busy,) = apply_herd(cluster, "--paused", size="16MiB", count=1, private_fraction=0.5)
    cluster.cli("template", "create", "small", "--host", "c", "--size", "1MiB")
    cluster.cli("vm", "create", "awake", "--host", "c", "--template", "small")
    cluster.cli("vm", "create", "asleep", "--host", "c", "--template", "small", "--paused")
    drain = cluster.cli("drain", "a", "--to", "b", "--bandwidth", "1mbit", "--detach")
    cluster.cli("migration", "pause", drain["id"])
    for order, other in (("pause", "awake"), ("resume", "asleep"), ("delete", "awake")):
        assert busy in cluster.cli.error("vm", order, other, busy, expect=FAILED)
        states = {name: vm["state"] for name, vm in cluster.vms().items() if name != busy}
        assert states == {"awake": "running", "asleep": "paused"}


def test_a_listing_can_go_by_what_the_hosts_have_published(cluster, herd):
    def agrees():
        listed = cluster.cli("vm", "list", "--published")
        live = cluster.cli("vm", "list", "--live")
        at_rest = [vm["state"] in ("running", "paused") for vm in live]
        ignored = {"steps": 0, "published": False}
        return [vm["published"] for vm in listed] == at_rest and [
            vm | ignored for vm in listed
        ] == [vm | ignored for vm in live]

    a = cluster.hosts["a"]
    cluster.cli("vm", "pause", "web-1")
    cluster.cli("migrate", "web-2", "--to", "b")
    cluster.begin("migrate", "web-3", "--to", "b", "--bandwidth", "1mbit")
    os.kill(cluster.vms()["web-4"]["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.vms()["web-4"]["state"] == "lost", "the VM's end")
    wait_until(agrees, "the hosts to publish their VMs")
    assert {state for _, state in cluster.placement()} == {"running", "paused", "migrating", "lost"}
    a.kill()
    wait_until(agrees, "a dead host's word to lapse")
