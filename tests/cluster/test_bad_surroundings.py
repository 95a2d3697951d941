"""An agent whose log is not read, or whose disks are full or read-only."""

import fcntl
import os
import signal

import pytest
from harness import GuestClient, output_of


@pytest.fixture
def small_disk(tmp_path):
    """A file system of 8 MiB."""
    folder = tmp_path / "disk"
    folder.mkdir()
    try:
        output_of("mount", "-t", "tmpfs", "-o", "size=8m", "none", folder)
    except AssertionError as error:
        pytest.skip(f"mounting takes root, or the user namespace of ./dev: {error}")
    yield folder
    output_of("umount", "--lazy", folder)


def fill(disk):
    with pytest.raises(OSError, match="No space"):
        (disk / "ballast").write_bytes(bytes(16 << 20))


def test_a_log_that_nobody_reads_holds_nothing_up(cluster, tmp_path):
    os.mkfifo(tmp_path / "log")
    with open(os.open(tmp_path / "log", os.O_RDWR | os.O_NONBLOCK), "wb", buffering=0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        blocked = ("sh", "-c", f'exec "$@" 2>{tmp_path / "log"}', "sh")
        a = cluster.add_host("a", prefix=blocked)
        cluster.add_host("b", prefix=blocked)
        cluster.cli("template", "create", "web", "--host", "a", "--size", "1MiB")
        cluster.cli("vm", "create", "web-0", "--host", "a", "--template", "web")
        cluster.cli("drain", "a", "--to", "b")
        assert GuestClient(cluster.vms()["web-0"]["address"])("SET", 0, "served")
        a.kill_agent(signal.SIGTERM)


@pytest.mark.parametrize("trouble", ["read-only", "full", "missing"])
def test_an_agent_starts_with_a_state_folder_that_it_cannot_write(cluster, small_disk, trouble):
    a = cluster.add_host("a")
    cluster.cli("template", "create", "web", "--host", "a", "--size", "1MiB")
    cluster.cli("vm", "create", "old", "--host", "a", "--template", "web")
    a.kill_agent()
    if trouble == "full":
        fill(small_disk)
    else:
        output_of("mount", "-o", "remount,ro", small_disk)
    folder = small_disk / "state" if trouble == "missing" else small_disk
    a.command[a.command.index("--state-dir") + 1] = str(folder)
    a.start()

    cluster.cli("vm", "create", "new", "--host", "a", "--template", "web")
    for vm in cluster.vms().values():
        assert GuestClient(vm["address"])("SET", 0, "served")
