"""Only a signal that kills a VM's process, or the whole host, ends the VM."""

import os
import signal

import pytest
from harness import GuestClient, wait_until
from harness.daemon import watch_end


@pytest.fixture
def host(cluster):
    """With a VM that its agent has adopted, and one that it has made."""
    host = cluster.add_host("a")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    cluster.cli("vm", "create", "adopted", "--host", "a", "--template", "t")
    host.kill_agent()
    host.start()
    cluster.cli("vm", "create", "own", "--host", "a", "--template", "t")
    return host


def forwarders(cluster, host):
    """The processes of the agent's group that are no VMs, and the one that watches them."""
    inner = sorted(host.followers() - {vm["pid"] for vm in cluster.vms().values()})
    with open(f"/proc/{inner[0]}/stat") as stat:
        return inner, int(stat.read().rpartition(")")[2].split()[1])


def assert_all_serve_the_next_agent(cluster, host, before):
    if host.running():
        host.kill_agent()
    host.start()
    for name, vm in cluster.vms().items():
        assert (vm["state"], vm["pid"]) == ("running", before[name]["pid"])
        assert GuestClient(vm["address"])("SET", 0, "served")


@pytest.mark.parametrize("name", ["SIGINT", "SIGHUP", "SIGQUIT"])
def test_the_terminals_signals_end_only_the_agent(cluster, host, name):
    before = cluster.vms()
    os.killpg(host.pid, signal.Signals[name])
    assert_all_serve_the_next_agent(cluster, host, before)


@pytest.mark.parametrize("agent", ["alive", "dead"])
def test_killing_the_forwarder_kills_no_vm(cluster, host, agent):
    before = cluster.vms()
    inner, outer = forwarders(cluster, host)
    outer_ended = watch_end(outer)
    if agent == "dead":
        host.kill_agent()
        inner = inner[:1]  # With all of them it would be the whole group, but for its own VMs.
    for pid in inner:
        os.kill(pid, signal.SIGTERM)
    for pid in reversed(inner):
        try:
            os.kill(pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
    wait_until(outer_ended, "the forwarder to end")
    assert_all_serve_the_next_agent(cluster, host, before)
