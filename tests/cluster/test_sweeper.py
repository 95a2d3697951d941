"""A destination gives back a migration's memory even if its agent stays down."""

import os
import signal

import pytest
from harness import MIB, GuestClient, apply_herd, wait_until


@pytest.fixture
def resident(cluster):
    """A VM on b, where several MiB have arrived from a."""
    _, b = cluster.add_hosts("a", "b")
    apply_herd(cluster, size="32MiB", count=2)
    cluster.cli("template", "create", "small", "--host", "b", "--size", "1MiB")
    flags = ("--host", "b", "--template", "small", "--writes-per-s", 0)
    vm = cluster.cli("vm", "create", "resident", *flags)
    client = GuestClient(vm["address"])
    assert client("SET", 0, "saved")
    memory = [client("GET", page) for page in range(vm["pages"])]
    vm["is_intact"] = lambda: memory == [client("GET", page) for page in range(vm["pages"])]
    vm["arena_bytes"] = lambda: os.stat(f"/proc/{vm['pid']}/fd/3").st_blocks * 512

    vm["before"] = vm["arena_bytes"]()
    cluster.begin_slow_drain("--mode", "precopy", bandwidth="8mbit")
    wait_until(lambda: len(b.followers()) == 3, "every copy to have a process")
    wait_until(lambda: vm["arena_bytes"]() > vm["before"] + 2 * MIB, "frames to arrive")
    return vm


def test_the_frames_go_and_a_resident_keeps_its_own(cluster, resident):
    cluster.hosts["b"].kill_agent()
    wait_until(lambda: resident["arena_bytes"]() <= resident["before"], "the memory", within_s=30)
    assert resident["is_intact"]()
    cluster.hosts["b"].start()
    assert resident["is_intact"]()
    cluster.cli("host", "check", "b")
    assert cluster.cli("vm", "create", "new", "--host", "b", "--template", "small")


def test_a_store_file_is_emptied_with_the_last_copy(cluster, tmp_path):
    store = tmp_path / "frames"
    cluster.add_host("a")
    b = cluster.add_host("b", flags=("--store-file", store))
    apply_herd(cluster, size="32MiB", count=2)
    cluster.begin_slow_drain("--mode", "precopy", bandwidth="8mbit")
    wait_until(lambda: len(b.followers()) == 2, "every copy to have a process")
    wait_until(lambda: store.stat().st_blocks * 512 > 2 * MIB, "frames to arrive")
    b.kill_agent()
    wait_until(lambda: store.stat().st_blocks * 512 < MIB, "the space", within_s=30)
    b.start()
    cluster.cli("host", "check", "b")


def kill_agent_and_copies(b, resident, spared=()):
    b.freeze_agent()
    for pid in b.followers() - {resident["pid"], *spared}:
        os.kill(pid, signal.SIGKILL)
    b.kill_agent()


def test_the_frames_go_if_the_copies_are_killed_too(cluster, resident):
    kill_agent_and_copies(cluster.hosts["b"], resident)
    wait_until(lambda: resident["arena_bytes"]() <= resident["before"], "the memory", within_s=10)
    assert resident["is_intact"]()


def test_and_if_that_agent_had_adopted_the_resident(cluster, resident):
    b = cluster.hosts["b"]
    b.kill_agent()
    b.start()
    cluster.outcome(cluster.cli("migration", "list")[0]["id"])
    wait_until(lambda: resident["arena_bytes"]() <= resident["before"], "the first frames to go")
    forwarders = b.followers()
    cluster.begin_slow_drain("--mode", "precopy", bandwidth="8mbit")
    wait_until(lambda: resident["arena_bytes"]() > resident["before"] + 2 * MIB, "more to arrive")
    kill_agent_and_copies(b, resident, spared=forwarders)
    wait_until(lambda: resident["arena_bytes"]() <= resident["before"], "the memory", within_s=10)
    assert resident["is_intact"]()


def test_the_next_agent_frees_the_frames_of_copies_that_were_killed_too(cluster, resident):
    kill_agent_and_copies(cluster.hosts["b"], resident)
    cluster.hosts["b"].start()
    wait_until(lambda: resident["arena_bytes"]() <= resident["before"], "the memory", within_s=10)
    assert resident["is_intact"]()
