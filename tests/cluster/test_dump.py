"""The dump of a running VM: it is of one moment, and costs the VM and its neighbours nothing."""

import contextlib
import os
import signal
import subprocess
from hashlib import sha1

import pytest
from harness import BAD_INPUT, DONE, FAILED, MIB, PAGE, GuestClient, wait_until
from harness.daemon import process_state

# Larger than the buffers between the agent and a reader.
SIZE = 64 * MIB
BUSY = ("--cow-fraction", 0, "--private-fraction", 0.9, "--writes-per-s", 2000, "--zipf", 0)


def make_busy_vm(cluster, memory, *flags):
    host = cluster.add_host("a", memory)
    cluster.cli("template", "create", "t", "--host", "a", "--size", SIZE, "--zero-fraction", 1)
    return host, cluster.cli("vm", "create", "x", "--host", "a", "--template", "t", *BUSY, *flags)


@contextlib.contextmanager
def stalled_dump(cluster):
    """A dump of which one byte has been read."""
    command = cluster.cli.command("vm", "dump", "x")
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, env=cluster.cli.environment, bufsize=0, **pipes) as dump:
        try:
            dump.first = dump.stdout.read(1)
            assert dump.first
            yield dump
        finally:
            dump.kill()


def wait_for_splits(host, frames):
    wait_until(lambda: host.show()["frames_used"] > frames + 1000, "the VM to write")


@pytest.mark.sanitize
def test_a_vm_runs_and_moves_while_its_dump_waits_which_is_still_of_one_moment(cluster):
    """The VM is held still, though not paused, until the dump has begun."""
    host, vm = make_busy_vm(cluster, "256MiB", "--paused")
    cluster.add_host("b")
    before, frames = cluster.cli.run("vm", "dump", "x").stdout, host.show()["frames_used"]
    os.kill(vm["pid"], signal.SIGSTOP)
    wait_until(lambda: process_state(vm["pid"]) == "T", "the VM to freeze")
    cluster.cli("vm", "resume", "x")
    with stalled_dump(cluster) as dump:
        os.kill(vm["pid"], signal.SIGCONT)
        wait_for_splits(host, frames)
        assert cluster.cli("migrate", "x", "--to", "b")["state"] == "committed"
        rest, errors = dump.communicate()
    assert dump.returncode == DONE, errors
    assert sha1(dump.first + rest).digest() == sha1(before).digest()
    host.wait_for_frames(0)


@pytest.mark.parametrize("victim", ["reader", "agent"])
def test_a_dump_that_is_cut_short_leaks_nothing(cluster, victim):
    host, _ = make_busy_vm(cluster, "256MiB", "--paused")
    frames = host.show()["frames_used"]
    cluster.cli("vm", "resume", "x")
    with stalled_dump(cluster) as dump:
        wait_for_splits(host, frames)
        if victim == "agent":
            host.kill_agent()
            host.start()
        os.kill(dump.pid, signal.SIGKILL)
    host.wait_for_frames(frames)


def test_a_dump_gives_way_to_a_vm_that_needs_its_frames(cluster):
    host, vm = make_busy_vm(cluster, SIZE)
    frames = host.show()["frames_used"]
    with stalled_dump(cluster) as dump:
        wait_until(lambda: host.show()["frames_peak"] == SIZE // PAGE, "the host to fill")
        cluster.wait_for_steps(cluster.vms()["x"]["steps"] + 4000)
        assert host.show()["frames_used"] <= frames + MIB // PAGE
        _, errors = dump.communicate()
    assert dump.returncode == FAILED
    assert b"the dump is incomplete" in errors and b"caravan vm pause x" in errors
    assert GuestClient(vm["address"])("SET", 0, "served")


def add_vm_to_arrive(cluster, size):
    cluster.add_host("b")
    cluster.cli("template", "create", "u", "--host", "b", "--size", size, "--zero-fraction", 0)
    cluster.cli("vm", "create", "y", "--host", "b", "--template", "u", "--paused")


def test_frames_that_only_a_dump_holds_are_room_for_a_migration(cluster):
    make_busy_vm(cluster, SIZE)
    add_vm_to_arrive(cluster, SIZE // 2)
    with stalled_dump(cluster) as dump:
        cluster.cli("vm", "delete", "x")
        wait_until(lambda: migrates(cluster, "--dry-run"), "the deleted VM's frames to count")
        assert migrates(cluster)
        _, errors = dump.communicate()
    assert dump.returncode == FAILED and b"the dump is incomplete" in errors


def migrates(cluster, *flags):
    return cluster.cli.run("migrate", "y", "--to", "a", *flags, expect=None).returncode == DONE


def test_a_dump_gives_way_before_a_migration_that_began_after_it(cluster):
    host, vm = make_busy_vm(cluster, 96 * MIB)
    add_vm_to_arrive(cluster, 16 * MIB)
    cluster.cli("vm", "pause", "x")  # One that is frozen in the middle of a step cannot be dumped.
    os.kill(vm["pid"], signal.SIGSTOP)
    wait_until(lambda: process_state(vm["pid"]) == "T", "the VM to freeze")
    cluster.cli("vm", "resume", "x")
    with stalled_dump(cluster) as dump:
        id = cluster.begin("migrate", "y", "--to", "a", "--bandwidth", "1mbit")
        cluster.wait_for_migration(id, lambda status: status["state"] == "copying")
        os.kill(vm["pid"], signal.SIGCONT)
        wait_until(lambda: host.show()["frames_peak"] == 96 * MIB // PAGE, "the host to fill")
        steps = cluster.vms()["x"]["steps"]
        wait_until(lambda: cluster.vms()["x"]["steps"] > steps + 12_000, "the VM to write on")
        cluster.cli("migration", "set", id, "--bandwidth", "10gbit", expect=None)
        assert cluster.outcome(id)["state"] == "committed"
        dump.communicate()
    assert dump.returncode == FAILED


def test_raw_bytes_are_not_passed_off_as_json(cluster):
    cluster.add_host("a")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    cluster.cli("vm", "create", "x", "--host", "a", "--template", "t")
    for verb in ("dump", "pagemap"):
        assert "raw bytes" in str(cluster.cli("vm", verb, "x", expect=BAD_INPUT)["error"])
