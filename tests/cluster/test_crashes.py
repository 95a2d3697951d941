"""A host dies or freezes in the middle of a drain, while clients write."""

import contextlib
import mmap
import os
import select
import signal
import socket
import time

import pytest
from harness import Twins, Writers, family, listening_addresses, wait_until
from harness.daemon import thread_states

RESUME_S = 5  # P4
FREE_S = 10  # P5
NO_WAIT = ("--resume-within", "0")  # Otherwise a lost link only suspends the migration.
CLIENT_TIMEOUT_S = 0.2  # A frozen host does not break its connections.
FORWARDING_S = 0.05  # Well within the shortest lease.


def send_ping(address):
    connection = socket.create_connection(address.split(":"), timeout=FREE_S)
    connection.sendall(b"*1\r\n$4\r\nPING\r\n")
    return connection


def answer_to(connection):
    with connection:
        try:
            return connection.recv(100)
        except ConnectionError:
            return b""


def process_on_loan(cluster, home):
    return (pid := cluster.vms()["web-0"]["pid"]) != home["pid"] and pid


@pytest.mark.parametrize("fault", ["kill", "freeze", "kill_agent", "freeze_agent"])
@pytest.mark.parametrize("share_sent", [0, 0.5])
def test_guests_outlive_the_destination(make_cluster, tmp_path, mode, fault, share_sent):
    twins = Twins(make_cluster, family(tmp_path))
    cluster, b = twins.cluster, twins.cluster.hosts["b"]
    with Writers(cluster, twins.names[::3], CLIENT_TIMEOUT_S) as writers:
        id = cluster.begin_slow_drain(*mode, *NO_WAIT, bandwidth="20mbit")
        cluster.wait_for_migration(
            id, lambda s: s["wire_bytes"] > share_sent * s["footprint_bytes"]
        )
        failed_at = time.monotonic()
        getattr(b, fault)()
        assert cluster.outcome(id)["state"] == "aborted"
        writers.wait_for_answers(RESUME_S - (time.monotonic() - failed_at))
        assert time.monotonic() - failed_at < RESUME_S

        b.thaw() if b.running() else b.start()
        b.wait_for_frames(0, FREE_S)
    assert cluster.migration(id)["state"] == "aborted"
    assert cluster.placement() == {("a", "running")}
    writers.assert_nothing_lost()
    twins.assert_alike()


@pytest.mark.sanitize
@pytest.mark.parametrize("fault", ["freeze", "kill_agent", "freeze_agent"])
def test_a_lent_guest_serves_nothing_after_its_lease(cluster, herd, fault):
    """Its process wakes with a forwarded write in its queue, and no agent to stop it."""
    b = cluster.hosts["b"]
    home = cluster.vms()["web-0"]
    id = cluster.begin_slow_drain("--mode", "postcopy", *NO_WAIT)
    pid = wait_until(lambda: process_on_loan(cluster, home), "the guest to be lent")
    away = listening_addresses()[pid]
    with open(b.show()["store_path"], "rb") as store:
        frames = mmap.mmap(store.fileno(), 0, prot=mmap.PROT_READ)
    assert answer_to(send_ping(away)) == b""
    connection = socket.create_connection(home["address"].split(":"), timeout=FREE_S)
    connection.sendall(b"SET 1 in-time\n")  # The next write to that page needs no agent.
    assert connection.recv(100) == b"+OK\r\n"

    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: thread_states(pid) <= {"T"}, "the process to stop")
    connection.sendall(b"SET 1 after-the-lease\n")
    time.sleep(FORWARDING_S)
    getattr(b, fault)()
    # Only if this test was held up for a lease, and then the copy may have brought the page.
    home_already, _, _ = select.select([connection], [], [], 0)
    assert answer_to(connection) == b"+OK\r\n"

    with contextlib.suppress(ProcessLookupError, ConnectionError):  # Its process may have ended.
        os.kill(pid, signal.SIGCONT)
        assert answer_to(send_ping(away)) == b""
    assert home_already or frames.find(b"after-the-lease") < 0
    b.thaw()
    if fault != "kill_agent":  # So short a freeze has ended the loans, but not the migration.
        assert "cancelled by" in cluster.cli("migration", "cancel", id)["reason"]
    assert cluster.outcome(id)["state"] == "aborted"
    assert cluster.placement() == {("a", "running")}


def test_arriving_copies_end_though_their_agent_stays_down(cluster, herd, mode):
    b = cluster.hosts["b"]
    id = cluster.begin_slow_drain(*mode)
    wait_until(lambda: len(b.followers()) == len(herd), "every copy to have a process")
    b.kill_agent()
    assert cluster.outcome(id)["state"] == "aborted"
    # The host's memory goes with the last process that holds it.
    wait_until(lambda: not b.followers(), "the copies to end", FREE_S)
    assert cluster.placement() == {("a", "running")}


@pytest.mark.sanitize
def test_the_destination_frees_everything_when_the_source_dies(cluster, herd, mode):
    a, b = cluster.hosts.values()
    with Writers(cluster, herd[:2]):
        id = cluster.begin_slow_drain(*mode)
        addresses = [vm["address"] for vm in cluster.vms().values()]
        a.kill()
        b.wait_for_frames(0, FREE_S)
        for address in addresses:
            with pytest.raises(ConnectionError):
                send_ping(address)
    wait_until(lambda: b.store_bytes() == 0, "the memory to go back")
    assert cluster.outcome(id)["state"] == "aborted"

    a.start()
    assert cluster.placement() == {("a", "lost")}
    cluster.assert_no_leaks()


def test_a_frozen_source_keeps_its_guests_and_the_destination_frees_everything(
    make_cluster, tmp_path, mode
):
    twins = Twins(make_cluster, family(tmp_path))
    cluster = twins.cluster
    a, b = cluster.hosts.values()
    with Writers(cluster, twins.names[::3]) as writers:
        id = cluster.begin_slow_drain(*mode, *NO_WAIT, bandwidth="10mbit")
        a.freeze()
        b.wait_for_frames(0, FREE_S)
        a.thaw()
        assert cluster.outcome(id)["state"] == "aborted"
        writers.wait_for_answers()
    assert cluster.placement() == {("a", "running")}
    writers.assert_nothing_lost()
    twins.assert_alike()
