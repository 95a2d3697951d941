"""An agent whose log is not read, or whose disks are full, are read-only or hang."""

import fcntl
import os
import signal

import pytest
from harness import (
    ABORTED,
    CLIENT_PAGES,
    FAILED,
    PAGE,
    REFUSED,
    SPLITTER,
    GuestClient,
    apply_herd,
    output_of,
    wait_until,
)


@pytest.fixture(params=["tmpfs", "ext4"])
def small_disk(request, tmp_path):
    """A file system of about 8 MiB."""
    folder, image = tmp_path / "disk", tmp_path / "image"
    folder.mkdir()
    try:
        if request.param == "ext4":
            output_of("mkfs.ext4", "-q", "-b4096", "-m0", "-O^has_journal", image, "9M")
            output_of("mount", "-o", "loop", image, folder)
        else:
            output_of("mount", "-t", "tmpfs", "-o", "size=8m", "none", folder)
    except (AssertionError, FileNotFoundError) as error:
        pytest.skip(f"this user cannot make a file system of that kind: {error}")
    yield folder
    output_of("umount", "--lazy", folder)


def fill(disk):
    with open(disk / "ballast", "wb", buffering=0) as ballast:
        with pytest.raises(OSError, match="No space"):
            while True:
                ballast.write(bytes(PAGE))


def test_closed_standard_streams_become_none_of_the_agents_own_files(cluster):
    host = cluster.add_host("a", prefix=("sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"))
    assert [os.readlink(f"/proc/{host.pid}/fd/{fd}") for fd in range(3)] == ["/dev/null"] * 3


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


def test_a_state_folder_that_hangs_holds_up_no_drain_listing_or_stop(cluster):
    """Whoever opens a pipe that nobody reads waits as for a frozen disk, but can be killed."""
    hosts = cluster.add_hosts("a", "b")
    cluster.cli("template", "create", "web", "--host", "a", "--size", "1MiB")
    cluster.cli("vm", "create", "vm", "--host", "a", "--template", "web")
    for host in hosts:
        for suffix in ("peers~", "up"):
            os.mkfifo(host.state_dir / "pipe")
            os.rename(host.state_dir / "pipe", host.state_dir / f"{host.name}.{suffix}")

    assert cluster.cli("drain", "a", "--to", "b")["state"] == "committed"
    assert cluster.placement() == {("b", "running")}
    for host in hosts:
        host.kill_agent(signal.SIGTERM)


def add_host_on(disk, cluster, name):
    return cluster.add_host(name, flags=("--store-file", disk / "frames"))


def test_what_the_store_files_disk_cannot_hold_is_refused(cluster, small_disk):
    cluster.add_host("a")
    add_host_on(small_disk, cluster, "b")
    apply_herd(cluster)
    assert "--store-file" in cluster.cli("drain", "a", "--to", "b", expect=REFUSED)["reason"]
    too_big = ("template", "create", "big", "--host", "b", "--size", "16MiB")
    assert "--store-file" in cluster.cli.error(*too_big, expect=FAILED)
    cluster.assert_no_leaks()


def test_a_drain_that_finds_the_disk_full_on_the_way_aborts(cluster, small_disk):
    cluster.add_host("a")
    add_host_on(small_disk, cluster, "b")
    apply_herd(cluster, size="4092KiB", count=2, private_fraction=0, writes_per_s=0)
    id = cluster.begin_slow_drain("--mode", "precopy")
    fill(small_disk)
    for vm in cluster.vms().values():
        for page in range(CLIENT_PAGES):
            GuestClient(vm["address"])("SET", page, "split")
    status = cluster.cli("migration", "watch", id, expect=ABORTED)
    assert "--store-file" in status["reason"]
    cluster.assert_no_leaks()


@pytest.mark.parametrize("restart", [False, True])
def test_a_guest_waits_for_a_full_disk_and_then_runs_on(cluster, small_disk, restart):
    a = add_host_on(small_disk, cluster, "a")
    cluster.cli("template", "create", "web", "--host", "a", "--size", "3MiB")
    hungry = (*SPLITTER, "--writes-per-s", 2000, "--max-steps", 700, "--paused")
    cluster.cli("vm", "create", "hungry", "--host", "a", "--template", "web", *hungry)
    fill(small_disk)
    if restart:
        a.kill_agent()
        a.start()

    cluster.cli("vm", "resume", "hungry")
    wait_until(lambda: cluster.vms()["hungry"]["waiting_for_memory"], "the guest to wait")
    (small_disk / "ballast").unlink()
    cluster.wait_for_steps(700)
    cluster.assert_no_leaks()
