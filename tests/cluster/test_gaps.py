"""How fast memory goes back when a group has filled the gaps between other VMs' frames."""

import os
import time

import pytest
from harness import MIB, wait_until


def idle(private):
    return ("--private-fraction", private, "--writes-per-s", 0, "--reads-per-s", 0)


@pytest.fixture
def arena(cluster):
    """The file of a full host b, and a migration into the gaps between its residents' frames."""
    cluster.add_host("a")
    b = cluster.add_host("b", memory="100MiB")
    cluster.cli("template", "create", "old", "--host", "b", "--size", "64MiB", "--zero-fraction", 0)
    cluster.cli("vm", "create", "r", "--host", "b", "--template", "old", *idle(private=0.5))
    for i in range(30):
        cluster.cli("vm", "clone", "r", f"r{i}", *idle(private=0))
    # This frees the pages that r has replaced.
    cluster.cli("template", "delete", "old", "--host", "b", "--force")
    path = b.show()["store_path"]
    wait_until(lambda: size_of(path) < 68 * MIB, "the gaps")

    cluster.cli("template", "create", "t", "--host", "a", "--size", "28MiB", "--zero-fraction", 0)
    cluster.cli("vm", "create", "x", "--host", "a", "--template", "t", *idle(private=0))
    id = cluster.begin_slow_drain("--mode", "precopy", bandwidth="12mbit")
    wait_until(lambda: size_of(path) > 84 * MIB, "frames to arrive")
    return path, id


def size_of(path):
    return os.stat(path).st_blocks * 512


# Not strict, since a machine with quick enough system calls passes.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="each gap takes a system call")
def test_memory_goes_back_at_a_gibibyte_a_second(cluster, arena):
    path, id = arena
    cluster.cli("migration", "cancel", id)
    # Each time errs on the slow side, so a busy machine cannot make this pass.
    top = size_of(path)
    began = asked_at = time.monotonic()
    while (size := size_of(path)) > 68 * MIB and asked_at < began + 30:
        began, asked_at = asked_at if size >= top else began, time.monotonic()
    rate = (top - size) / (time.monotonic() - began)
    assert rate >= 1024 * MIB, f"{rate / MIB:.0f} MiB/s"
