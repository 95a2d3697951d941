"""An agent or a member outlives what the system does to it, and can be started where it ran."""

import contextlib
import ctypes
import os
import signal

import pytest
from harness import FAILED, GuestClient, fetch, free_address, output_of, wait_until
from harness.daemon import process_state, watch_end
from harness.refusals import Refusal, was_refused

IDLE = ("--writes-per-s", 0, "--reads-per-s", 0)


def create(cluster, *names):
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    cluster.cli("vm", "create", *names, "--host", "a", "--template", "t", *IDLE)
    return cluster.vms()


def test_only_sigterm_and_sigint_ask_a_service_to_end(cluster):
    a = cluster.add_host("a")
    for number in (signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2, signal.SIGXFSZ, signal.SIGPIPE):
        os.kill(a.pid, number)
        os.kill(cluster.etcd.pid, number)
    assert a.show()["pid"] == a.pid and cluster.etcd.running()


def test_a_vm_that_cannot_be_watched_is_not_made(cluster, tmp_path):
    a = cluster.add_host("a")
    create(cluster, "old")
    before, new = a.children(), ("vm", "create", "new", "--host", "a", "--template", "t")
    with Refusal("epoll_ctl", "ENOSPC", path="anon_inode:[pidfd]").within(
        a.pid, tmp_path / "trace"
    ):
        assert "cannot watch" in cluster.cli.error(*new, expect=FAILED)
    assert a.children() == before
    cluster.cli(*new)
    cluster.assert_no_leaks()


def test_the_http_port_outlives_a_refused_connection(cluster, tmp_path):
    address = free_address()
    a = cluster.add_host("a", flags=("--http", address))
    with Refusal("accept4,?accept", "ENFILE").within(a.pid, tmp_path / "trace"):
        assert fetch(address, "/healthz")[0] == 200
    a.wait_for_log("cannot accept a connection")


@pytest.mark.parametrize("file", ["ca.crt", "host-a.crt", "host-a.key"])
def test_a_disks_error_at_the_start_is_no_mistake_in_the_settings(cluster, tmp_path, file):
    a = cluster.add_host("a")
    a.kill_agent()
    refusal = Refusal("read", "EIO", path=cluster.certs / file)
    a.command = [*refusal.prefix(tmp_path / "trace"), *a.command]
    a.begin_start()
    a.ended_on_purpose = True
    wait_until(lambda: not a.running(), "the agent to give up")
    assert a.exit_code() == FAILED and "Input/output error" in a.log()
    assert was_refused(tmp_path / "trace")


def test_a_command_works_with_no_home_in_a_folder_that_is_gone(cluster, tmp_path):
    script = 'mkdir job && cd job && rmdir ../job && exec env -u HOME -u XDG_STATE_HOME "$@"'
    words = cluster.cli.command("host", "list")
    output_of("sh", "-c", script, "sh", *words, cwd=tmp_path, env=cluster.cli.environment)


@pytest.mark.parametrize("thawed", [True, False])
def test_a_drained_vms_process_keeps_no_agent_from_the_store_file(cluster, tmp_path, thawed):
    """One that is thawed stands for one that is slow to let go of a large file."""
    a = cluster.add_host("a", flags=("--store-file", tmp_path / "frames"))
    cluster.add_host("b")
    pid = create(cluster, "vm")["vm"]["pid"]
    ended = watch_end(pid)
    cluster.cli("vm", "pause", "vm")
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: process_state(pid) == "T", "the process to stop")
    cluster.cli("drain", "a", "--to", "b")
    a.kill_agent(signal.SIGTERM)
    a.begin_start()
    if thawed:
        a.wait_for_log("cannot lock")
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)
    a.wait_until_it_answers()
    assert thawed or wait_until(ended, "the frozen process to end")


def test_an_agent_waits_for_a_predecessor_that_is_slow_to_die(cluster):
    """A tracer holds it as it exits, where the unmapping of a large arena would."""
    seize, stop_at_exit, detach = 0x4206, 0x40, 17
    ptrace = ctypes.CDLL(None).ptrace
    a = cluster.add_host("a")
    old = a.pid
    assert ptrace(seize, old, None, ctypes.c_long(stop_at_exit)) == 0
    try:
        os.kill(old, signal.SIGKILL)
        wait_until(lambda: process_state(old) == "t", "the agent to begin its end")
        a.begin_start()
        wait_until(lambda: "waiting: cannot listen" in a.log() or not a.running(), "the next")
    finally:
        ptrace(detach, old, None, None)
    a.wait_until_it_answers()


def test_the_next_agent_adopts_under_the_same_limit_of_open_files(cluster):
    a = cluster.add_host("a", prefix=("prlimit", "--nofile=256"))
    create(cluster, "first")
    for number in range(256):
        words = ("vm", "create", f"vm{number}", "--host", "a", "--template", "t", *IDLE)
        if (done := cluster.cli.run(*words, expect=None)).returncode != 0:
            break
    assert "Too many open files" in done.stderr
    before = cluster.inventory()[1]
    for ending in (signal.SIGTERM, signal.SIGKILL):
        a.kill_agent(ending)
        a.start()
        assert cluster.inventory()[1] == before
    assert GuestClient(cluster.vms()["first"]["address"])("SET", 0, "served")


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts another /etc/hosts")
def test_an_agent_soon_follows_the_registrys_name(cluster, tmp_path):
    """By itself gRPC would not look the name up again within 30 s."""
    ip, _, port = cluster.etcd.address.partition(":")
    cluster.cli("certs", "issue", cluster.certs, "--etcd-address", f"{ip},etcd.test")
    cluster.etcd.kill()
    cluster.etcd.start()
    a = cluster.add_host("a")
    a.kill_agent()
    hosts = tmp_path / "hosts"
    hosts.write_text("")
    (tmp_path / "nsswitch.conf").write_text("hosts: files\n")
    mounts = "".join(f"mount --bind {tmp_path}/{f} /etc/{f}; " for f in ("hosts", "nsswitch.conf"))
    apart = ["unshare", "--mount", "sh", "-ec", mounts + 'exec "$@"', "sh"]
    a.command = [*apart, *a.command, "--etcd", f"https://etcd.test:{port}"]
    a.begin_start()
    a.wait_for_log("waiting for etcd")
    hosts.write_text(f"{ip} etcd.test\n")
    wait_until(lambda: a.log().count("listening on") == 2, "the agent to join", within_s=20)
