"""Restarting an agent does not cost a VM. For restarts during a drain, see the other tests here."""

import contextlib
import os
import shutil
import signal
import threading
from pathlib import Path

import pytest
from harness import free_address, wait_until
from harness.daemon import process_state

from .guests import RESIDENT, Guests

pytestmark = pytest.mark.sanitize

NAMES = ["web-0", "web-1"]


@pytest.fixture
def host(cluster):
    return cluster.add_host("a")


@pytest.fixture
def guests(cluster, host):
    with contextlib.closing(Guests(cluster)) as guests:
        guests.hold("web", "a")
        for name in NAMES:
            guests.create(name, "a", "web")
        yield guests


def processes(cluster):
    return {name: (vm["pid"], vm["address"], vm["state"]) for name, vm in cluster.vms().items()}


def set_flag(host, flag, value):
    host.command[host.command.index(flag) + 1] = str(value)


def assert_unharmed(cluster, guests):
    """They can still be moved, have kept every write, and their frames are counted right."""
    cluster.cli("host", "check", "a")
    cluster.add_host("b")
    cluster.cli("migrate", *NAMES, "--to", "b")
    guests.witnesses.wait_for_service(NAMES)
    guests.witnesses.assert_consistent()
    guests.assert_like_twins(NAMES)
    cluster.assert_no_leaks()


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "stopped"])
def test_guests_serve_without_an_agent_and_are_adopted(cluster, host, guests, ending):
    guests.create("idle", "a", "web", RESIDENT)
    cluster.cli("vm", "pause", "idle")
    before = processes(cluster)
    for _ in range(3):
        host.kill_agent(ending)
        guests.witnesses.wait_for_service(NAMES)
        host.start()
        assert processes(cluster) == before
    assert_unharmed(cluster, guests)


def test_an_upgrade_may_replace_the_programs_under_the_guests(cluster, host, guests, tmp_path):
    installed = Path(host.command[0]).parent
    for version in ("old", "new"):
        shutil.rmtree(tmp_path / "bin", ignore_errors=True)
        (tmp_path / "bin").mkdir()
        for program in ("caravan-guest", "caravan"):
            host.command[0] = shutil.copy(installed / program, tmp_path / "bin")
        host.kill_agent(signal.SIGTERM)
        host.start()
        guests.create(version, "a", "web")
    assert cluster.placement() == {("a", "running")}
    assert_unharmed(cluster, guests)


@pytest.mark.parametrize("folder", ["empty", "old"])
def test_the_state_folder_is_not_believed(cluster, host, guests, folder, tmp_path):
    guests.create("gone", "a", "web")
    host.freeze_agent()  # Or it might rename a file that is being copied.
    shutil.copytree(host.state_dir, tmp_path / "old")
    host.thaw()
    (tmp_path / "empty").mkdir()
    cluster.add_host("c")
    cluster.cli("migrate", "gone", "--to", "c")
    before = processes(cluster)

    host.kill_agent()
    shutil.rmtree(host.state_dir)
    (tmp_path / folder).rename(host.state_dir)
    host.start()
    assert processes(cluster) == before
    assert host.copies() == len(NAMES)
    assert_unharmed(cluster, guests)


def test_the_agent_may_come_back_on_another_port(cluster, host, guests):
    before = processes(cluster)
    host.kill_agent()
    set_flag(host, "--listen", free_address())
    host.start()
    assert processes(cluster) == before
    assert_unharmed(cluster, guests)


def second_agent(cluster, name, tmp_path):
    flags = ("--memory", "256MiB", "--listen", free_address(), "--state-dir", tmp_path / "second")
    return cluster.cli.error("agent", "--name", name, *flags)


@pytest.mark.parametrize("frozen", [False, True], ids=["running", "frozen"])
def test_a_second_agent_cannot_take_the_guests(cluster, host, guests, frozen, tmp_path):
    before = processes(cluster)
    if frozen:
        host.freeze_agent()
        wait_until(lambda: host.show()["state"] == "unreachable", "its silence to be noticed")
    assert "another agent" in second_agent(cluster, "a", tmp_path)
    host.thaw()
    assert processes(cluster) == before
    assert_unharmed(cluster, guests)


def test_a_name_that_is_in_use_is_refused(cluster, host, tmp_path):
    assert "already has an agent" in second_agent(cluster, "a", tmp_path)
    assert host.show()["pid"] == host.pid


def test_a_guest_that_was_struck_off_meanwhile_is_not_adopted(cluster, host, guests):
    guests.create("struck", "a", "web")
    pid = cluster.vms()["struck"]["pid"]
    host.kill_agent()
    cluster.cli("vm", "delete", "--force", "struck")
    host.start()
    wait_until(lambda: process_state(pid) in (None, "Z"), "its process to end")
    assert_unharmed(cluster, guests)


def test_vms_that_died_with_their_host_are_lost(cluster, host, guests):
    templates = cluster.cli("template", "list")
    host.kill()
    assert cluster.placement() == {("a", "unknown")}
    host.start()
    assert cluster.placement() == {("a", "lost")}
    assert cluster.cli("template", "list") == templates
    cluster.cli("vm", "delete", "--force", *NAMES)
    cluster.assert_no_leaks()


def test_vms_are_not_called_lost_because_their_agent_is_slow_once(cluster, host, guests):
    host.freeze_agent()
    threading.Timer(2, host.thaw).start()  # A question gets 1.5 s.
    assert cluster.placement() == {("a", "running")}


def test_a_host_with_no_guests_keeps_its_templates(cluster, host):
    with contextlib.closing(Guests(cluster)) as guests:
        guests.hold("web", "a")
        before = cluster.cli("template", "list")
        for ending in (signal.SIGKILL, signal.SIGTERM):
            host.kill_agent(ending)
            host.start()
            assert cluster.cli("template", "list") == before
        for name in NAMES:
            guests.create(name, "a", "web")
        assert_unharmed(cluster, guests)


def test_a_new_cap_applies_to_a_host_with_no_guests(cluster, host):
    cluster.cli("template", "create", "web", "--host", "a", "--size", "4MiB")
    host.kill_agent()
    set_flag(host, "--memory", "1MiB")
    host.start()
    assert (host.show()["memory_cap_bytes"], host.show()["frames_used"]) == (1 << 20, 0)


def test_adopted_guests_share_the_fate_of_the_new_agents_group(cluster, host, guests):
    pids = [vm["pid"] for vm in cluster.vms().values()]
    for _ in range(2):
        host.kill_agent()
        host.start()

    os.killpg(host.pid, signal.SIGSTOP)
    wait_until(lambda: all(process_state(pid) == "T" for pid in pids), "the guests to freeze")
    os.killpg(host.pid, signal.SIGCONT)
    guests.witnesses.wait_for_service(NAMES)
    os.killpg(host.pid, signal.SIGKILL)
    wait_until(lambda: all(process_state(pid) in (None, "Z") for pid in pids), "the guests to die")
    host.kill()
