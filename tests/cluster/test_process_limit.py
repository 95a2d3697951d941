"""A host that may start no more processes or threads takes no VM, but lives and can be drained."""

import os
import resource
import signal
import subprocess

import pytest
from harness import GuestClient, Writers, apply_herd, output_of, wait_until
from harness.cli import FAILED
from harness.daemon import PATIENCE_S

# The limit does not bind root. This user may still read and write the test's files.
AS_USER = (
    ("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups")
    + ("--inh-caps=+dac_override", "--ambient-caps=+dac_override")
    if os.geteuid() == 0
    else ()
)


@pytest.fixture
def limit(cluster):
    """Hosts a and b, and a function that takes away one's right to start anything."""
    for name in "ab":
        cluster.add_host(name, prefix=AS_USER)
    return lambda name: output_of(
        *AS_USER, "prlimit", f"--pid={cluster.hosts[name].pid}", "--nproc=1:"
    )


def test_a_command_at_the_limit_says_so(cluster):
    done = subprocess.run(
        [*AS_USER, "prlimit", "--nproc=1", *cluster.cli.command("host", "list")],
        env=cluster.cli.environment,
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
    )
    assert done.returncode == FAILED and "cannot start a thread" in done.stderr


# gRPC turns a call away if it has no thread for it, so these ask until they have an answer.


def test_a_source_at_the_limit_is_drained(cluster, limit):
    herd = apply_herd(cluster, count=2)

    def drained():
        cluster.cli("drain", "a", "--to", "b", expect=None)
        assert cluster.hosts["a"].running()
        return cluster.placement() == {("b", "running")}

    with Writers(cluster, herd) as writers:
        limit("a")
        wait_until(drained, "the drain")
    writers.assert_nothing_lost()


def test_a_destination_at_the_limit_says_so(cluster, limit):
    apply_herd(cluster, count=2)
    limit("b")

    def says_so():
        status = cluster.cli("drain", "a", "--to", "b", expect=None)
        assert cluster.hosts["b"].running()
        return "cannot start" in status.get("reason", "")

    wait_until(says_so, "the drain to fail for that reason")
    assert cluster.placement() == {("a", "running")}


@pytest.mark.parametrize("shortage", ["descriptors", "stack"])
def test_an_agent_does_not_stop_while_a_lent_vm_waits_for_a_process(cluster, shortage):
    """Without descriptors no process starts, and without a stack each dies before it boots."""
    a, _ = cluster.add_hosts("a", "b")
    apply_herd(cluster, count=1)
    pid = cluster.vms()["web-0"]["pid"]
    cluster.begin_slow_drain("--mode", "postcopy")
    kind = resource.RLIMIT_STACK if shortage == "stack" else resource.RLIMIT_NOFILE
    limits = resource.prlimit(a.pid, kind)
    resource.prlimit(a.pid, kind, (1024 if shortage == "stack" else 16, limits[1]))
    os.kill(pid, signal.SIGKILL)
    if shortage == "descriptors":
        wait_until(lambda: "gets no new process" in a.log(), "the agent to try")
    os.kill(a.pid, signal.SIGTERM)
    wait_until(lambda: "the agent stops once" in a.log() or not a.running(), "the agent to hear")
    assert a.running()
    resource.prlimit(a.pid, kind, limits)
    wait_until(lambda: not a.running(), "the agent to stop")
    a.start()
    wait_until(lambda: cluster.placement() == {("a", "running")}, "the VM to be back")
    assert GuestClient(cluster.vms()["web-0"]["address"])("SET", 0, "served")
