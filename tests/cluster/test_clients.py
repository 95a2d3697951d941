"""A guest's port, as real Redis clients see it."""

import subprocess
import time

import pytest
import redis
from harness import PAGE, SCENARIOS, GuestClient, Writers, apply_herd


def redis_cli(address, *words):
    ip, port = address.split(":")
    command = ["redis-cli", "-h", ip, "-p", port, *map(str, words)]
    return subprocess.run(command, capture_output=True, check=True).stdout.strip()


def test_commands_read_and_write_guest_memory(cluster, herd):
    client = GuestClient(cluster.vms()["web-0"]["address"])
    neighbour = GuestClient(cluster.vms()["web-1"]["address"])
    original = client("GET", 3)
    assert client("PING") and len(original) == PAGE

    client("SETRANGE", 3, 10, b"hello")
    assert client("GET", "003") == original[:10] + b"hello" + original[15:]
    assert client("GETRANGE", 3, 10, 14) == b"hello"
    client("SET", 15, b"\r\n\xff")
    assert client("GET", 15) == b"\r\n\xff".ljust(PAGE, b"\0")
    assert neighbour("GET", 3) == original

    for bad in [
        ("SET", 16, "x"),
        ("SETRANGE", 16, 0, "x"),
        ("SET", 0, "x" * (PAGE + 1)),
        ("SETRANGE", 0, PAGE, "x"),
        ("GET", 1024),
        ("GET", -1),
        ("GET", "key"),
        ("FLUSHALL",),
    ]:
        with pytest.raises(redis.ResponseError):
            client(*bad)
    memory = cluster.cli.run("vm", "dump", "web-0").stdout
    assert memory[: 16 * PAGE] == b"".join(client("GET", page) for page in range(16))


def test_redis_pys_cluster_client_follows_a_guest_unaided(cluster, herd):
    ip, port = cluster.vms()["web-0"]["address"].split(":")
    client = redis.RedisCluster(ip, int(port))
    assert client.ping()
    written = 0
    for destination in "bab":
        old = client.get_default_node()
        id = cluster.begin("migrate", "web-0", "--to", destination, "--bandwidth", "50mbit")
        moved = False
        while not moved:
            moved = cluster.migration(id)["state"] == "committed"
            for page in range(16):
                assert written < 16 or int(client.getrange(page, 0, 7)) == written - 16
                assert client.set(page, f"{written:08}")
                written += 1
        assert client.get_default_node().name == cluster.vms()["web-0"]["address"]
        latecomer = redis.RedisCluster(old.host, old.port)
        assert int(latecomer.getrange(15, 0, 7)) == written - 1


def test_a_paused_guest_answers_when_it_runs_again(cluster, herd):
    ip, port = cluster.vms()["web-0"]["address"].split(":")
    cluster.cli("vm", "pause", "web-0")
    steps = cluster.vms()["web-0"]["steps"]
    connection = redis.Connection(ip, int(port))
    connection.send_command("PING")
    assert not connection.can_read(timeout=0.5)
    assert cluster.cli("vm", "show", "web-0")["steps"] == steps

    cluster.cli("vm", "resume", "web-0")
    assert connection.read_response() == b"PONG"


@pytest.mark.sanitize
def test_writes_before_and_during_a_drain_are_all_there_after(cluster, way):
    cluster.add_hosts("a", "b")
    names = cluster.apply(SCENARIOS / "lumenfield.toml", "--scale", "1/1024")
    with Writers(cluster, names[::8]) as writers:
        cluster.cli("drain", "a", "--to", "b", "--bandwidth", "500mbit", *way)
        writers.wait_for_answers()

    vms = cluster.vms()
    assert cluster.placement() == {("b", "running")}
    for name, writer in writers.items():
        assert writer.client.trail[1:] == [vms[name]["address"]]
        assert writer.broken_requests == 0
    writers.assert_nothing_lost()
    cluster.assert_no_leaks()


def test_redis_cli_follows_a_guest_through_a_drain(cluster, herd, way):
    address = cluster.vms()["web-0"]["address"]
    redis_cli(address, "-c", "SET", 0, "before")
    id = cluster.begin("drain", "a", "--to", "b", "--bandwidth", "50mbit", *way)
    written = b""
    while not written or cluster.migration(id)["state"] not in ("committed", "aborted"):
        redis_cli(address, "-c", "SETRANGE", 1, len(written), "x")
        written += b"x"

    assert cluster.outcome(id)["state"] == "committed"
    assert redis_cli(address, "-c", "GETRANGE", 0, 0, 5) == b"before"
    assert redis_cli(address, "-c", "GETRANGE", 1, 0, len(written) - 1) == written


def test_the_old_address_answers_moved_for_a_minute_and_executes_nothing(cluster):
    cluster.add_hosts("a", "b")
    apply_herd(cluster, count=1)
    old = cluster.vms()["web-0"]["address"]
    still_open = redis.Connection(*old.split(":"))
    still_open.send_command("SET", 0, "kept")
    still_open.read_response()
    cluster.cli("drain", "a", "--to", "b")
    new = cluster.vms()["web-0"]["address"]

    time.sleep(60)
    still_open.send_command("SET", 0, "lost")
    with pytest.raises(redis.ResponseError, match=f"^MOVED 0 {new}$"):
        still_open.read_response()
    assert redis_cli(old, "PING") == f"MOVED 0 {new}".encode()
    assert redis_cli(new, "GETRANGE", 0, 0, 3) == b"kept"
