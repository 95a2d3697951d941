"""Real clients' requests run once and in order, across loans, recalls and moves."""

import asyncio
import os
import signal
import socket
import subprocess
from pathlib import Path

import pytest
import redis
import redis.asyncio
from harness import GuestClient, apply_herd, wait_until
from test_known_defects import known_defect, promise


def split(address):
    ip, port = address.split(":")
    return ip, int(port)


def dial(address):
    return socket.create_connection(split(address), timeout=60)


def ask(connection, request):
    connection.sendall(request + b"\n")
    return connection.recv(100)


@pytest.fixture
def vm(cluster):
    cluster.add_hosts("a", "b")
    apply_herd(cluster, count=1, size="32MiB", writes_per_s=0, reads_per_s=0)
    return cluster.vms()["web-0"]


def lend(cluster, connection):
    """Returns the drain's id and the address on loan, once the connection has been told that."""
    id = cluster.begin_slow_drain("--mode", "postcopy")

    def sent_on():
        reply = ask(connection, b"SET 1 one")
        return reply.startswith(b"-MOVED") and reply.split()[2].decode()

    return id, wait_until(sent_on, "the guest to be lent")


def test_nothing_runs_behind_a_request_that_was_sent_on(cluster, vm):
    with dial(vm["address"]) as connection:
        id, _ = lend(cluster, connection)
        cluster.cli("migration", "cancel", id)
        assert cluster.outcome(id)["state"] == "aborted"
        assert ask(connection, b"SET 1 two") == f"-MOVED 0 {vm['address']}\r\n".encode()
    assert GuestClient(vm["address"])("GETRANGE", 1, 0, 2) != b"two"


def test_a_write_that_was_given_up_at_home_does_not_land_on_one_made_on_loan(cluster, vm):
    with dial(vm["address"]) as connection:
        id, away = lend(cluster, connection)
    os.kill(vm["pid"], signal.SIGSTOP)
    wait_until(lambda: ") T " in Path(f"/proc/{vm['pid']}/stat").read_text(), "it to stop")
    with dial(vm["address"]) as late, dial(away) as there:
        late.sendall(b"SET 2 old\nSET 1 old\n")
        late.shutdown(socket.SHUT_WR)
        assert ask(there, b"SET 1 new") == b"+OK\r\n"
        cluster.cli("migration", "cancel", id)
        assert cluster.outcome(id)["state"] == "aborted"
        os.kill(vm["pid"], signal.SIGCONT)
        other, overtaken = late.makefile("rb").readlines()
    assert GuestClient(vm["address"])("GETRANGE", 1, 0, 2) == b"new"
    assert overtaken.startswith(b"-MOVED") and other == b"+OK\r\n"


def test_no_client_gets_a_part_of_a_transaction_executed(vm):
    ip, port = split(vm["address"])
    client = redis.Redis(ip, port)
    before = [client.get(page) for page in (1, 2, 3)]
    lines = b"MULTI\nSET 1 new\nSET 2 new\nSET 3 new\nDISCARD\n"
    subprocess.run(["redis-cli", "-h", ip, "-p", str(port)], input=2 * lines, check=True)
    with pytest.raises(redis.ResponseError, match="no transactions"):
        client.pipeline().set(1, "new").set(2, "new").execute()
    assert [client.get(page) for page in (1, 2, 3)] == before


def test_a_pipeline_that_is_too_long_to_send_ends(vm):
    pipeline = redis.Redis(*split(vm["address"]), socket_timeout=60).pipeline(transaction=False)
    for _ in range(20_000):
        pipeline.set(1, "x" * 4096).get(1)
    with pytest.raises(redis.ConnectionError):
        pipeline.execute()


def test_a_named_cluster_client_learns_the_whole_layout_at_a_move(cluster, vm):
    client = redis.RedisCluster(*split(vm["address"]), client_name="shop")
    cluster.cli("migrate", "web-0", "--to", "b")
    assert client.set(1, "x")
    assert client.get_node_from_key("2").name == cluster.vms()["web-0"]["address"]


@known_defect("it does not ask for the layout until a command has failed")
def test_asyncios_cluster_client_follows_each_move(cluster, vm):
    async def follow():
        client = redis.asyncio.RedisCluster(*split(vm["address"]))
        errors = []
        for host in "bab":
            assert await client.set(1, "before")
            cluster.cli("migrate", "web-0", "--to", host)
            try:
                assert await client.set(1, "after")
            except redis.exceptions.ClusterError as error:
                errors.append(error)
                assert await client.set(1, "after")
        await client.close()
        promise(not errors, errors)

    asyncio.run(follow())
