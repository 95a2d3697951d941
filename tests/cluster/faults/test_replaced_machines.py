"""A machine that has been replaced under its name comes back."""

import contextlib
import os
import signal
import subprocess
import time

import pytest
import redis
from harness import Cluster, Daemon, GuestClient, wait_until
from harness.intruder import etcdctl, put
from test_known_defects import known_defect, promise

from .network import HUB, Network, why_unavailable
from .rig import MEMBERS, EtcdTrio

APART = ("unshare", "--user", "--map-root-user", "--pid", "--fork", "--mount-proc", "--kill-child")
OPEN = "/caravan/open/"
TOMBSTONES = "/caravan/hosts/a/struck/"


class Machine(Daemon):
    """An agent of host `a`, which sees no other machine's processes, locks or addresses."""

    def __init__(self, cluster, network, name, stack):
        self.network = network
        directory = cluster.directory / name
        holder = Daemon([*network.nodes[name].prefix, *APART, "sleep", "600"], directory / "init")
        stack.callback(holder.close)
        holder.start()
        (init,) = wait_until(holder.children, "its first process")
        wait_until(lambda: open(f"/proc/{init}/comm").read() == "sleep\n", "its namespaces")
        enter = ("nsenter", f"--target={init}", "--user", "--pid", "--mount", "--net")
        # The shell forks, since nsenter would stop itself when its child does, even after a thaw.
        enter += ("--no-fork", "sh", "-c", '"$@"; exit', "-")
        flags = ("--listen", f"{network.ip[name]}:7400", "--state-dir", directory / "state")
        agent = cluster.cli.command("agent", "--name", "a", "--memory", "64MiB", *flags)
        super().__init__([*enter, *agent], directory, cluster.cli.environment)
        stack.callback(self.close)

    def joins(self):
        said = len(self.log()) if self.log_path.exists() else 0
        self.start()
        wait_until(lambda: not self.running() or "listening on" in self.log()[said:], "its agent")
        return self.running()

    def stop(self):
        os.kill(*self.children(), signal.SIGTERM)
        wait_until(lambda: not self.running(), "its agent to end")


@pytest.fixture
def fleet(tmp_path):
    if why_unavailable() or subprocess.run([*APART, "true"]).returncode != 0:
        pytest.skip("it needs the right to make namespaces")
    with contextlib.ExitStack() as stack:
        network = stack.enter_context(contextlib.closing(Network(("m1", "m2", *MEMBERS))))
        stack.enter_context(network.hub.entered())
        folder = tmp_path / "fleet"
        cluster = stack.enter_context(Cluster(folder, lambda _: EtcdTrio(network, folder)))
        cluster.cli("certs", "issue", cluster.certs, "--host", "a")
        yield cluster, *(Machine(cluster, network, name, stack) for name in ("m1", "m2"))


def create(cluster, name):
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    return cluster.cli("vm", "create", name, "--host", "a", "--template", "t", "--writes-per-s", 0)


def serves(vm):
    with contextlib.suppress(redis.ConnectionError):
        return GuestClient(vm["address"])("PING")


def test_it_ends_its_deleted_vms_and_leaves_the_name_to_its_successor(fleet):
    cluster, first, second = fleet
    assert first.joins()
    deleted = create(cluster, "deleted")
    create(cluster, "forgotten")
    first.stop()
    cluster.cli("host", "delete", "a", "--force")
    # As a restore of etcd would, so that the first machine is left with a VM.
    for key in etcdctl(
        cluster, "operator", "get", "--prefix", "--keys-only", TOMBSTONES
    ).stdout.split():
        if etcdctl(cluster, "operator", "get", "--print-value-only", key).stdout.startswith(
            b"forgotten"
        ):
            etcdctl(cluster, "operator", "del", key)

    assert second.joins()
    cluster.cli("host", "uncordon", "a")
    create(cluster, "fresh")
    # A tombstone is spent after 15 s, and an agent that has been away looks at once.
    second.freeze()
    time.sleep(15)
    second.thaw()
    wait_until(lambda: cluster.cli("host", "list")[0]["state"] == "ready", "its sign of life")
    create(cluster, "later")
    second.stop()

    assert not first.joins()
    assert "is another machine" in first.log()
    wait_until(lambda: not serves(deleted), "the deleted VM to end")
    assert second.joins()
    assert {name: vm["state"] for name, vm in cluster.vms().items()} == {
        "fresh": "running",
        "later": "running",
    }


def test_it_leaves_the_name_to_a_successor(fleet):
    cluster, first, second = fleet
    assert first.joins()
    first.stop()
    cluster.cli("host", "delete", "a")
    assert second.joins()
    cluster.cli("host", "uncordon", "a")
    create(cluster, "fresh")

    assert not first.joins()
    assert "already has an agent" in first.log()
    assert cluster.placement() == {("a", "running")}


def test_a_successor_keeps_the_name_when_etcd_forgets_it(fleet):
    cluster, first, second = fleet
    assert first.joins()
    create(cluster, "vm")
    cluster.add_host("b", address=f"{HUB}:7400")
    keys = ("/caravan/hosts/a/record", "/caravan/vms/vm")
    saved = {
        key: etcdctl(cluster, "operator", "get", "--print-value-only", key).stdout[:-1]
        for key in (*keys, "/caravan/vms-on/a/vm")
    }
    cluster.cli("drain", "a", "--to", "b")
    first.stop()
    cluster.cli("host", "delete", "a", "--force")
    assert second.joins()
    cluster.cli("host", "uncordon", "a")
    cluster.cli("migrate", "vm", "--to", "a")
    wait_until(lambda: not etcdctl(cluster, "operator", "get", "--prefix", OPEN).stdout, "its end")
    before = cluster.vms()["vm"]

    second.stop()
    for key, value in saved.items():
        assert put(cluster, key, value, identity="operator")
    assert second.joins()
    assert cluster.vms()["vm"]["pid"] == before["pid"] and serves(before)


def test_a_successor_whose_agent_is_down_during_a_restore_keeps_the_name(fleet):
    cluster, first, second = fleet
    assert first.joins()
    create(cluster, "old")
    snapshot = cluster.snapshot()
    first.stop()
    cluster.cli("host", "delete", "a", "--force")
    assert second.joins()
    cluster.cli("host", "uncordon", "a")
    create(cluster, "fresh")
    second.stop()

    for member in cluster.etcd.members:
        member.kill()
    for member in cluster.etcd.members:
        member.take_snapshot_back(snapshot)
    cluster.etcd.start()
    assert second.joins()
    assert cluster.vms()["fresh"]["state"] == "running"


def give_address(machine, node, ip):
    """It is on a network of its own, so the machine's calls leave from another."""
    own = ["link add own up type veth peer name far", f"address add {ip}/32 dev own"]
    machine.network.nodes[node].run("ip -batch -", own)
    machine.command[machine.command.index("--listen") + 1] = f"{ip}:7400"


def test_a_clone_with_the_same_address_leaves_the_name_to_a_stopped_agent(fleet):
    cluster, first, clone = fleet
    assert first.joins()
    vm = create(cluster, "vm")
    first.stop()
    give_address(clone, "m2", clone.network.ip["m1"])
    assert not clone.joins()
    assert "may be a clone" in clone.log()
    assert serves(vm)


@known_defect("it looks like the host after a power cut")
def test_also_if_the_hosts_calls_never_came_from_its_address(fleet):
    cluster, first, clone = fleet
    hidden = "10.0.1.1"
    give_address(first, "m1", hidden)
    give_address(clone, "m2", hidden)
    first.network.hub.run("ip -batch -", [f"route add {hidden} via {first.network.ip['m1']}"])
    assert first.joins()
    create(cluster, "vm")
    first.stop()
    promise(not clone.joins(), "the clone has the name")
