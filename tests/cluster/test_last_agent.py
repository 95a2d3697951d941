"""An agent outwaits a forerunner that is gone, however long the members take to miss it."""

import contextlib

from harness import free_address, wait_until
from harness.intruder import etcdctl, put


@contextlib.contextmanager
def unmissed(cluster, host):
    """Kills its agent. No member gives up a host that another keeps, so this plays that other."""
    put(cluster, "/caravan/keepers/another", b"1")
    host.kill_agent()
    put(cluster, f"/caravan/hosts/{host.name}/alive", b"another")
    yield
    etcdctl(cluster, "operator", "del", "/caravan/keepers/another").check_returncode()


def test_an_agent_on_another_port_outwaits_a_sign_of_life_that_is_prolonged(cluster):
    host = cluster.add_host("a")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    vm = cluster.cli("vm", "create", "x", "--host", "a", "--template", "t")
    with unmissed(cluster, host):
        host.command[host.command.index("--listen") + 1] = free_address()
        host.begin_start()
        wait_until(
            lambda: "yet to be missed" in host.log() or not host.running(), "its patience to end"
        )
    host.wait_until_it_answers()
    assert cluster.vms()["x"]["pid"] == vm["pid"]
