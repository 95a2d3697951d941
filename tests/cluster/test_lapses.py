"""What an agent imposes on a VM for a while ends by itself, and what it says of one stays true."""

import contextlib
import os
import shutil
import signal
import subprocess
import time

import pytest
import redis
from harness import BIN, DONE, FAILED, MIB, GuestClient, apply_herd, wait_until
from harness.intruder import etcdctl


@contextlib.contextmanager
def command(cluster, *words):
    """Its output waits in a pipe."""
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen(
        cluster.cli.command(*words), env=cluster.cli.environment, **options
    ) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("agent", ["frozen", "dead-after-adopting"])
def test_a_slowed_vm_goes_on_without_its_agent(cluster, agent):
    a, _ = cluster.add_hosts("a", "b")
    (name,) = apply_herd(cluster, count=1, writes_per_s=20000, cow_fraction=0, zipf=0)
    vm = cluster.vms()[name]
    if agent != "frozen":
        a.kill_agent()
        a.start()
    id = cluster.begin_slow_drain("--mode", "precopy", bandwidth="3mbit")  # It slows it for 8 s.
    cluster.wait_for_migration(id, lambda status: status["vms_throttled"])
    a.freeze_agent() if agent == "frozen" else a.kill_agent()

    client = GuestClient(vm["address"])
    changes, last = 0, None

    def keeps_writing():  # What was left of its allowance lasts for a moment.
        nonlocal changes, last
        time.sleep(0.2)
        memory = [client("GET", page) for page in range(0, vm["pages"], 8)]
        changes, last = changes + (memory != last), memory
        return changes > 5

    wait_until(keeps_writing, "the VM to go on", within_s=30)


@pytest.fixture
def large(cluster):
    """A VM on host a whose dump is too large for the buffers on the way."""
    cluster.add_hosts("a", "b")
    (name,) = apply_herd(cluster, size="128MiB", count=1, private_fraction=0)
    return cluster.vms()[name]


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGSTOP], ids=["ended", "frozen"])
def test_a_dumped_vm_goes_on_without_its_agent(cluster, large, ending):
    a = cluster.hosts["a"]
    with command(cluster, "vm", "dump", large["name"]) as dump:
        assert dump.stdout.read(1)
        a.freeze_agent() if ending == signal.SIGSTOP else a.kill_agent(ending)
        assert GuestClient(large["address"], timeout_s=30)("PING")
        a.thaw()
        rest, _ = dump.communicate()
        whole = 1 + len(rest) == 128 * MIB
        assert (dump.returncode == DONE) == whole == (ending == signal.SIGSTOP)


def is_stopped(vm):
    with contextlib.suppress(redis.TimeoutError):
        return not GuestClient(vm["address"], timeout_s=0.03)("PING")
    return True


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_a_vm_that_is_being_cloned_goes_on_without_its_agent(cluster, ending):
    """If the signal misses the stop, this shows nothing, and passes."""
    a = cluster.add_host("a")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "16GiB", "--zero-fraction", 1)
    flags = ("--template", "t", "--private-fraction", 0, "--writes-per-s", 0)
    vm = cluster.cli("vm", "create", "x", "--host", "a", *flags)
    with command(cluster, "vm", "clone", "x", "y") as clone:
        while clone.poll() is None and not is_stopped(vm):
            pass
        a.freeze_agent() if ending == signal.SIGSTOP else a.kill_agent()
        assert GuestClient(vm["address"], timeout_s=20)("PING")
        a.thaw()
    if not a.running():
        a.start()
    assert GuestClient(vm["address"])("SET", 0, "saved")
    assert cluster.vms()["x"]["state"] == "running"


def test_a_slow_reader_does_not_keep_a_dumped_vm_stopped(cluster, large):
    with command(cluster, "vm", "dump", large["name"]) as dump:
        began, read = time.monotonic(), 0
        while time.monotonic() - began < 7:  # Steadily, and never all of it.
            read += len(dump.stdout.read(MIB // 16))
            assert GuestClient(large["address"])("PING")
            time.sleep(0.1)
        rest, errors = dump.communicate()
        assert (dump.returncode, read + len(rest)) == (DONE, 128 * MIB), errors


@pytest.mark.parametrize("order", ["resume", "delete", "drain"])
def test_nor_does_a_stalled_one_hold_up_an_order_for_a_paused_vm(cluster, large, order):
    cluster.add_host("other")
    cluster.cli("vm", "pause", large["name"])
    with command(cluster, "vm", "dump", large["name"]) as dump:
        assert dump.stdout.read(MIB)
        if order == "drain":
            assert cluster.cli("drain", "a", "--to", "other")["source_empty"]
        else:
            cluster.cli("vm", order, large["name"])
        if order == "resume":
            cluster.cli("vm", "pause", large["name"])
        _, errors = dump.communicate()
        assert dump.returncode == FAILED and b"the dump is incomplete" in errors


def test_the_page_map_of_a_vm_that_goes_meanwhile_is_an_error(cluster):
    cluster.add_host("a")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "16GiB", "--zero-fraction", 1)
    flags = ("--template", "t", "--private-fraction", 0, "--writes-per-s", 0)
    cluster.cli("vm", "create", "x", "--host", "a", *flags)
    with command(cluster, "vm", "pagemap", "x") as reader:
        assert reader.stdout.read(1)
        cluster.cli("vm", "delete", "x")
        _, errors = reader.communicate()
        assert reader.returncode == FAILED and b"the page map is incomplete" in errors


def test_a_dry_run_does_not_make_a_page_map_begin_again(cluster):
    cluster.add_hosts("a", "b")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "16GiB", "--zero-fraction", 1)
    flags = ("--template", "t", "--private-fraction", 0, "--writes-per-s", 0)
    cluster.cli("vm", "create", "x", "--host", "a", *flags)
    with command(cluster, "vm", "pagemap", "x") as reader:
        first = reader.stdout.read(1)
        with command(cluster, "migrate", "x", "--to", "b", "--dry-run") as dry_run:
            while dry_run.poll() is None and cluster.vms()["x"]["state"] != "migrating":
                pass
            rest, errors = reader.communicate()
        assert reader.returncode == DONE, errors
    assert len(first + rest) == 8 * (16 << 30) // 4096


def test_a_host_does_not_deny_a_vm_that_it_is_creating(cluster, tmp_path):
    """The record of an earlier VM stands in for the new one's, which is early by a moment."""
    a = cluster.add_host("a")
    creation = ("vm", "create", "x", "--host", "a", "--template", "t")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    cluster.cli(*creation)
    a.kill()
    guest = tmp_path / "caravan-guest"
    guest.write_text(f"#!/bin/sh\ntouch {tmp_path}/started\nexec sleep 600\n")
    guest.chmod(0o755)
    a.command[0] = shutil.copy(BIN / "caravan", tmp_path)
    a.start()
    assert cluster.vms()["x"]["state"] == "lost"
    record = etcdctl(cluster, "operator", "get", "/caravan/vms/x", "--print-value-only").stdout
    keys = ("/caravan/vms/x", "/caravan/vms-on/a/x")
    for key in keys:  # A creation does not begin if its name is taken.
        etcdctl(cluster, "operator", "del", key)
    with command(cluster, *creation):
        wait_until((tmp_path / "started").exists, "its process")
        for key in keys:
            etcdctl(cluster, "operator", "put", key, input=record[:-1])
        vm = cluster.vms()["x"]
        assert (vm["state"], vm["note"]) == ("unknown", "it is being created")
    os.unlink(a.command[0])
