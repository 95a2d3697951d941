"""What a firewall is told about a host holds: its ports, and the addresses that it calls from."""

import socket

from harness import apply_herd, free_address, output_of


def sockets_of(host, state):
    """The two ends of each of its agent's TCP sockets in that state."""
    listing = output_of("ss", "-Htnp", "state", state).replace("[::ffff:", "").replace("]", "")
    return [line.split()[2:4] for line in listing.splitlines() if f"pid={host.pid}," in line]


def ip_of(address):
    return address.rpartition(":")[0]


def usual_port_for_migrations(address, ip=None):
    return ip or ip_of(address), int(address.rpartition(":")[2]) + 1500


def listens(host, ip, port):
    return f"{ip}:{port}" in (own for own, _ in sockets_of(host, "listening"))


def test_migrations_keep_their_port_beside_an_agent_with_the_next(cluster):
    hosts = cluster.add_hosts("a", "b")
    apply_herd(cluster, size="1MiB", count=2)
    hosts[1].kill_agent()
    hosts[1].start()
    assert all(listens(host, *usual_port_for_migrations(host.address)) for host in hosts)
    assert cluster.cli("drain", "a", "--to", "b")["state"] == "committed"


def test_a_host_whose_usual_port_is_taken_says_so_and_takes_migrations(cluster):
    address = free_address()
    cluster.add_host("a")
    with socket.create_server(usual_port_for_migrations(address)):
        b = cluster.add_host("b", address=address)
    b.wait_for_log("--migration-listen")
    apply_herd(cluster, size="1MiB", count=2)
    assert cluster.cli("drain", "a", "--to", "b")["state"] == "committed"


def test_calls_and_migrations_leave_from_their_own_addresses(cluster):
    address, port = free_address(), free_address().rpartition(":")[2]
    first, second, *rest = ip_of(address).split(".")
    other_ip = ".".join([first, str(int(second) + 64), *rest])
    a = cluster.add_host("a", address=address, flags=("--migration-listen", other_ip))
    b = cluster.add_host("b", flags=("--migration-listen", f"{other_ip}:{port}"))
    assert listens(a, *usual_port_for_migrations(address, other_ip)) and listens(b, other_ip, port)
    apply_herd(cluster)
    id = cluster.begin_slow_drain()

    connections = sockets_of(a, "established")
    members = cluster.etcd.url.partition("//")[2]
    assert {ip_of(own) for own, peer in connections if peer == members} == {ip_of(address)}
    assert {ip_of(own) for own, peer in connections if peer == f"{other_ip}:{port}"} == {other_ip}
    cluster.cli("migration", "set", id, "--bandwidth", "10gbit")
    assert cluster.outcome(id)["state"] == "committed"
    assert {ip_of(vm["address"]) for vm in cluster.vms().values()} == {ip_of(b.address)}
