"""Real clients' requests run once and in order, across loans, recalls and moves."""

import asyncio
import contextlib
import itertools
import os
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
import redis.asyncio
from harness import PAGE, GuestClient, apply_herd, output_of, wait_until
from harness.daemon import thread_states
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


def await_loan(cluster, id):
    cluster.wait_for_migration(id, lambda status: status["vms_lent"] == 1)
    return id


def lend(cluster):
    return await_loan(cluster, cluster.begin_slow_drain("--mode", "postcopy"))


@contextlib.contextmanager
def counting(address):
    """Reads a page and writes the next number, over and over, without waiting for any reply.

    The list that it gives has all the replies after the block.
    """
    replies, done = [], threading.Event()

    def send():
        for number in itertools.count(1):
            connection.sendall(b"GETRANGE 1 0 7\nSET 1 %08d\n" % number)
            if done.wait(0.002):
                connection.shutdown(socket.SHUT_WR)
                return 2 * number

    with dial(address) as connection, ThreadPoolExecutor() as pool:
        assert ask(connection, b"SET 1 00000000") == b"+OK\r\n"
        sent, lines = pool.submit(send), pool.submit(connection.makefile("rb").readlines)
        try:
            yield replies
        finally:
            done.set()
        replies += [line.strip().decode() for line in lines.result() if line != b"$8\r\n"]
        assert len(replies) == sent.result()


def counted(requests):
    return ["+OK" if index % 2 else f"{index // 2:08}" for index in range(requests)]


def test_a_pipeline_is_answered_in_order_across_a_recall_and_an_abort(cluster, vm):
    with counting(vm["address"]) as replies:
        id = lend(cluster)
        cluster.cli("migration", "pause", id)
        cluster.cli("migration", "resume", id)
        await_loan(cluster, id)
        cluster.cli("migration", "cancel", id)
        assert cluster.outcome(id)["state"] == "aborted"
    assert replies == counted(len(replies))


@pytest.mark.parametrize("host", "ab")
def test_and_across_the_death_of_an_agent(cluster, vm, host):
    with counting(vm["address"]) as replies:
        lend(cluster)
        cluster.hosts[host].kill_agent()
        cluster.hosts[host].start()
    assert replies == counted(len(replies))


def test_a_commit_sends_on_exactly_the_requests_that_were_not_executed(cluster, vm):
    with counting(vm["address"]) as replies:
        id = lend(cluster)
        cluster.cli("migration", "set", id, "--bandwidth", "1gbit")
        assert cluster.outcome(id)["state"] == "committed"
    there = cluster.vms()["web-0"]["address"]
    executed = len(replies) - replies.count(f"-MOVED 0 {there}")
    assert replies[:executed] == counted(executed)
    assert GuestClient(there)("GETRANGE", 1, 0, 7) == b"%08d" % (executed // 2)


def test_a_write_that_was_given_up_on_its_way_does_not_land_on_the_next(cluster, vm):
    id = lend(cluster)
    cluster.hosts["b"].freeze()
    with dial(vm["address"]) as impatient:
        impatient.sendall(b"SET 1 old\n")
    client = GuestClient(vm["address"])
    assert client("SET", 1, "new")
    cluster.hosts["b"].thaw()
    cluster.cli("migration", "set", id, "--bandwidth", "1gbit")
    assert cluster.outcome(id)["state"] == "committed"
    assert client("GETRANGE", 1, 0, 2) == b"new"


def test_nor_does_a_pipeline_while_the_vms_host_drops_what_it_sends(own_network, vm):
    """The byte that asks whether its client is there stays unsent, as it does for a full socket."""

    def closes_heard():
        words = ("ss", "-Htn", "state", "close-wait", "src", vm["address"])
        return len(output_of(*words).splitlines())

    with dial(vm["address"]) as impatient:
        impatient.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)
        assert ask(impatient, b"SET 1 any") == b"+OK\r\n"
        os.kill(vm["pid"], signal.SIGSTOP)
        wait_until(lambda: thread_states(vm["pid"]) <= {"T"}, "the process to stop")
        impatient.sendall((b"SET 1 old" + b"d" * 4000 + b"\n") * 30)
    with dial(vm["address"]) as later:
        later.sendall(b"SET 1 new\n")
        later.shutdown(socket.SHUT_WR)
        wait_until(lambda: closes_heard() == 2, "both closes to arrive")
        own_network.run("tc qdisc add dev lo root pfifo limit 0")
        os.kill(vm["pid"], signal.SIGCONT)
        time.sleep(0.1)
        own_network.run("tc qdisc delete dev lo root")
        assert later.recv(100) == b"+OK\r\n"
    wait_until(lambda: closes_heard() == 0, "the pipeline to end")
    assert GuestClient(vm["address"])("GETRANGE", 1, 0, 2) == b"new"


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


def test_asyncios_cluster_client_follows_each_move(cluster, vm):
    """Several send the same request, and each learns where all the slots are."""

    async def follow():
        clients = [redis.asyncio.RedisCluster(*split(vm["address"])) for _ in range(8)]
        for host in "bab":
            assert all(await asyncio.gather(*(client.set(1, "before") for client in clients)))
            cluster.cli("migrate", "web-0", "--to", host)
            assert all(await asyncio.gather(*(client.set(1, "after") for client in clients)))
            nodes = {node.name for client in clients for node in client.get_nodes()}
            assert nodes == {cluster.vms()["web-0"]["address"]}
        for client in clients:
            await client.close()

    asyncio.run(follow())


@known_defect("nothing shows that its other connections are a cluster client's")
def test_so_does_one_that_several_tasks_use_at_once(cluster, vm):
    async def follow():
        client = redis.asyncio.RedisCluster(*split(vm["address"]))

        def read():
            return asyncio.gather(*(client.get(i) for i in range(4)), return_exceptions=True)

        await client.initialize()
        await read()
        cluster.cli("migrate", "web-0", "--to", "b")
        errors = [reply for reply in await read() if isinstance(reply, Exception)]
        assert all(isinstance(reply, bytes) for reply in await read())
        await client.close()
        promise(not errors, errors)

    asyncio.run(follow())


def test_busy_clients_do_not_count_against_the_bandwidth(cluster, vm):
    id = lend(cluster)
    client = GuestClient(vm["address"])
    before = cluster.migration(id)["reverse_wire_bytes"]
    for _ in range(2000):
        client("GET", 1)
    status = cluster.wait_for_migration(id, lambda status: status["vms_lent"] == 1)
    assert status["reverse_wire_bytes"] - before < 1000 * PAGE
