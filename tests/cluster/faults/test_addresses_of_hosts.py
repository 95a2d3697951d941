"""Hosts on IPv6 or on several networks, and hosts whose address changes while their VMs run."""

import contextlib
import socket

import pytest
from harness import Cluster, Etcd, apply_herd, output_of, wait_until

from .network import Namespace, why_unavailable


@pytest.fixture
def machine():
    if reason := why_unavailable():
        pytest.skip(reason)
    with contextlib.closing(Namespace()) as namespace, namespace.entered():
        yield namespace


def ask(address, request="PING"):
    """Takes an address with brackets or without."""
    ip, _, port = address.rpartition(":")
    with socket.create_connection((ip.strip("[]"), port)) as connection:
        connection.sendall(f"{request}\r\n".encode())
        return connection.makefile().readline().strip()


def test_vms_move_between_hosts_on_ipv6_and_their_clients_follow(machine, tmp_path):
    for ip in ("fd00::a", "fd00::b"):
        machine.run(f"ip address add {ip}/64 dev lo nodad")
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.add_host("a", address="[fd00::a]:7400")
        cluster.add_host("b", address="[fd00::b]:7400")
        name = apply_herd(cluster, size="1MiB", count=2)[0]
        before = cluster.vms()[name]["address"]
        assert before.startswith("[fd00::a]:") and ask(before) == "+PONG"
        cluster.hosts["a"].kill_agent()
        cluster.hosts["a"].start()
        assert cluster.vms()[name]["address"] == before

        assert cluster.cli("drain", "a", "--to", "b")["state"] == "committed"
        after = cluster.vms()[name]["address"]
        assert after.startswith("[fd00::b]:") and ask(after) == "+PONG"
        assert ask(before) == f"-MOVED 0 fd00::b:{after.rpartition(':')[2]}"


def test_vms_follow_their_host_to_its_new_address(machine, tmp_path):
    machine.run("ip address add 10.0.1.1/32 dev lo")
    with Cluster(tmp_path / "cluster") as cluster:
        a = cluster.add_host("a", address="10.0.1.1:7400")
        cluster.add_host("b")
        name = apply_herd(cluster, size="1MiB", count=2)[0]
        first = cluster.vms()[name]

        def restart_at(ip):
            a.kill_agent()
            a.command[a.command.index("--listen") + 1] = f"{ip}:7400"
            a.start()
            wait_until(lambda: cluster.vms()[name]["address"].startswith(ip), "the new address")
            vm = cluster.vms()[name]
            assert vm["pid"] == first["pid"] and ask(vm["address"]) == "+PONG"

        machine.run("ip address add 10.0.2.1/32 dev lo")
        restart_at("10.0.2.1")
        assert ask(first["address"]) == "+PONG"
        restart_at("10.0.1.1")
        machine.run("ip address delete 10.0.1.1/32 dev lo")
        restart_at("10.0.2.1")
        assert cluster.cli("drain", "a", "--to", "b")["state"] == "committed"


@pytest.mark.parametrize("rule, caller", [(False, "10.0.1.2"), (True, "10.0.2.2")])
def test_members_behind_a_router_are_called_from_the_interface_that_leads_there(
    machine, tmp_path, rule, caller
):
    """The host listens on the fleet's network, and its default route is by that for management.

    Only with a rule for its own address does the fleet's network lead to the members too.
    """
    with contextlib.closing(Namespace()) as router:
        router.run("ip address add 10.0.9.1/32 dev lo")
        for device, net in (("manage", "10.0.1"), ("fleet", "10.0.2")):
            machine.run(f"ip link add {device} up type veth peer name {device} netns {router.path}")
            machine.run(f"ip address add {net}.2/24 dev {device}")
            router.run(f"ip link set {device} up")
        router.run("ip address add 10.0.1.1/24 dev manage")
        machine.run("ip route add default via 10.0.1.1")
        if rule:
            router.run("ip address add 10.0.2.1/24 dev fleet")
            machine.run("ip route add default via 10.0.2.1 table 7")
            machine.run("ip rule add from 10.0.2.2 to 10.0.9.1 lookup 7")

        def make_etcd(cluster):
            return Etcd(cluster.directory / "etcd", "10.0.9.1:2379", prefix=router.prefix)

        with Cluster(tmp_path / "cluster", make_etcd) as cluster:
            a = cluster.add_host("a", address="10.0.2.2:7400")
            sockets = output_of("ss", "-Htnp", "dst", "10.0.9.1").splitlines()
            own = [line.split()[3] for line in sockets if f"pid={a.pid}," in line]
            assert own and all(caller in address for address in own)
