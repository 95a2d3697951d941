"""What docs/security.md says is protected, against strangers, operators and other hosts."""

import contextlib
import os
import re
import shutil
import socket
import ssl
import time

import grpc
import pytest
from harness import CLIENT_PAGES, MIB, PAGE, GuestClient, apply_herd, page_map, wait_until
from harness.clients import BROKEN
from harness.daemon import PATIENCE_S
from harness.intruder import API_CALLS, WIRE_VERSION, WireStream, api_channel, connect, data_address

HTTP2_GREETING = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])
HTTP2_SETTINGS = b"\x04\x00\x00\x00\x00\x00"  # A frame's header, after its length.
SECRET = b"left by an earlier guest".ljust(32)


@pytest.fixture
def cluster(make_cluster):
    """With an identity for a host `c` that has no agent."""
    cluster = make_cluster()
    cluster.cli("certs", "issue", cluster.certs, "--host", "c")
    return cluster


def speaks_http2(connection):
    connection.sendall(HTTP2_GREETING)
    return connection.recv(9)[3:] == HTTP2_SETTINGS


def welcomes_c(connection):
    return WireStream(connection).greet("c") == ""


@pytest.mark.sanitize
@pytest.mark.parametrize("port", ["api", "data", "etcd"])
def test_a_port_answers_only_the_clusters_certificates(cluster, tmp_path, port):
    a = cluster.add_host("a")
    foreign = tmp_path / "foreign"
    cluster.cli("certs", "init", foreign)
    cluster.cli("certs", "issue", foreign, "--host", "c")
    address, name, converse = {
        "api": (a.address, "operator", speaks_http2),
        "data": (data_address(cluster, "a"), "host-c", welcomes_c),
        "etcd": (cluster.etcd.url.removeprefix("https://"), "host-c", speaks_http2),
    }[port]

    def answers(dial, *arguments):
        with contextlib.suppress(ssl.SSLError, ConnectionError), dial(*arguments) as connection:
            return converse(connection)

    assert answers(connect, address, cluster.certs / name)
    assert not answers(connect, address, None)
    assert not answers(connect, address, foreign / name)
    assert not answers(socket.create_connection, address.split(":"), PATIENCE_S)
    assert not answers(connect, address, cluster.certs / name, ssl.TLSVersion.TLSv1_2)


def test_the_command_line_refuses_a_hosts_identity(cluster, herd, tmp_path):
    stolen = tmp_path / "stolen"
    stolen.mkdir()
    shutil.copy(cluster.certs / "ca.crt", stolen)
    for suffix in ("crt", "key"):
        shutil.copy(cluster.certs / f"host-b.{suffix}", stolen / f"operator.{suffix}")
    for command in ("host cordon a", "drain a --to b", f"vm delete {herd[0]}", "host list"):
        assert "host 'b'" in cluster.cli.error(*command.split(), "--certs", stolen)
    assert cluster.hosts["a"].show()["state"] == "ready"
    assert list(cluster.vms()) == herd and cluster.placement() == {("a", "running")}


@pytest.mark.parametrize("identity", ["host-c", "etcd"])
def test_every_call_of_the_api_refuses_all_but_an_operator(cluster, identity):
    cluster.add_host("a")
    assert "DumpVm" in API_CALLS
    with api_channel(cluster, "a", identity) as channel:
        for method in API_CALLS:
            with pytest.raises(grpc.RpcError) as refusal:
                list(channel.unary_stream(f"/caravan.api.Agent/{method}")(b""))
            assert refusal.value.code() == grpc.StatusCode.PERMISSION_DENIED, method


def call(cluster, host, identity="host-c"):
    return WireStream(connect(data_address(cluster, host), cluster.certs / identity))


def test_the_data_port_refuses_an_operator_an_impostor_and_another_version(cluster):
    a = cluster.add_host("a")
    with contextlib.suppress(ssl.SSLError, ConnectionError):
        stranger = call(cluster, "a", "operator")
        assert "is not a host" in stranger.greet("operator")
        assert not list(stranger.messages())
    assert "c cannot speak for b" in call(cluster, "a").greet("b")
    refusal = call(cluster, "a").greet("c", version=WIRE_VERSION + 1)
    assert f"version {WIRE_VERSION + 1}" in refusal and f"version {WIRE_VERSION};" in refusal
    assert "upgrade" in refusal
    a.wait_for_log("'operator' is not a host's identity")


# What host c says in a migration from a to b, and the answer that it must get.
INTRUSIONS = {
    "fetch": ("fetch { pages { pages: 20 } }", 0, "out of turn"),
    "feed": ("frames { stamp: 999999 private_pages { pages: 20 } }", PAGE, "out of turn"),
    "offer": ("offer { GUESTS }", 0, "not the migration that the registry has"),
    "abort": ('abort { reason: "only its own" }', 0, "only its own"),
}


@pytest.mark.parametrize("intrusion", INTRUSIONS)
def test_a_third_host_has_no_part_in_a_migration(cluster, herd, intrusion):
    message, payload_bytes, answer = INTRUSIONS[intrusion]
    guests = "".join(f'guests {{ name: "{name}" pages: 32 }}' for name in sorted(herd))
    # Not a drain, which would give `a` another reason to refuse.
    id = cluster.begin("migrate", *herd, "--to", "b", "--mode", "postcopy", "--bandwidth", "2mbit")
    cluster.wait_for_migration(id, lambda status: status["state"] == "lent")
    for host in "ab":
        assert "c cannot speak for a" in call(cluster, host).greet("a", id)
        forward, back = call(cluster, host), call(cluster, host)
        assert forward.greet("c", id) == back.greet("c", id, "CONTROL_BACK") == ""
        forward.send(message.replace("GUESTS", guests), bytes(payload_bytes))
        text, payload = next(
            each for each in back.messages() if not re.match("$|heartbeat", each[0])
        )
        assert answer in text and not payload

    # A stall of the machine brings the VMs home for a moment.
    assert cluster.migration(id)["state"] in ("lent", "copying")
    cluster.wait_for_migration(id, lambda status: status["state"] == "lent")
    cluster.cli("migration", "cancel", id, expect=None)
    assert "cancelled by operator" in cluster.outcome(id)["reason"]


def test_a_host_cannot_open_migrations_without_limit(cluster):
    a = cluster.add_host("a")
    address, streams = data_address(cluster, "a"), []
    refusal = None
    while not refusal:
        assert len(streams) < 200
        streams.append(WireStream(connect(address, cluster.certs / "host-c")))
        refusal = streams[-1].greet("c", f"m-{len(streams)}")
        # Only an echo keeps a migration alive, and on one machine the agent's clock is ours.
        heartbeat = f"heartbeat {{ echo_ns: {time.clock_gettime_ns(time.CLOCK_BOOTTIME)} }}"
        for stream in streams:
            with contextlib.suppress(OSError):
                stream.send(heartbeat)
    assert "which is the most" in refusal
    wait_until(lambda: "which is the most" in a.log(), "a to say why")
    assert a.show()["state"] == "ready"


def paint_store(host):
    """Leaves a secret in every frame, used or not."""
    with open(host.show()["store_path"], "r+b", buffering=0) as store:
        size = os.fstat(store.fileno()).st_size
        store.seek(PAGE)  # Past the zero frame.
        store.write(SECRET * ((size - PAGE) // len(SECRET)))


def answer_of(client, *command):
    """A host that stands still for a lease breaks connections. test_clients.py allows no more."""

    def ask():
        with contextlib.suppress(*BROKEN):
            return [client(*command)]

    return wait_until(ask, "the guest's answer")[0]


def test_a_guest_never_sees_a_frames_earlier_contents(cluster, mode):
    for host in cluster.add_hosts("a", "b", memory="32MiB"):
        paint_store(host)
    names = apply_herd(cluster, write_bytes=8)
    vms = cluster.vms()
    clients = [GuestClient(vms[name]["address"]) for name in names]
    pages = vms[names[0]]["pages"]

    id = cluster.begin("drain", "a", "--to", "b", "--bandwidth", "50mbit", *mode)
    for page in reversed(range(pages)):  # Against the background copy, so that reads fault.
        for client in clients:
            answer_of(client, "SETRANGE", page % CLIENT_PAGES, 0, "x")
            assert SECRET not in answer_of(client, "GET", page)
    assert cluster.outcome(id)["state"] == "committed"
    for name in names:
        assert SECRET not in cluster.cli.run("vm", "dump", name).stdout


def test_a_template_has_the_bytes_given_whatever_a_peer_said(cluster, tmp_path):
    a, _ = cluster.add_hosts("a", "b", memory="32MiB")
    image = tmp_path / "image"
    image.write_bytes(os.urandom(MIB))
    create = ("template", "create", "web", "--from", image, "--host")
    idle = ("--template", "web", "--private-fraction", 0, "--paused", "--host")
    cluster.cli(*create, "a")
    cluster.cli("vm", "create", "forged", *idle, "a")
    paint_store(a)
    cluster.cli("migrate", "forged", "--to", "b")

    cluster.cli(*create, "b")
    cluster.cli("vm", "create", "fresh", *idle, "b")
    assert cluster.cli.run("vm", "dump", "fresh").stdout == image.read_bytes()
    assert set(page_map(cluster, "fresh")).isdisjoint(page_map(cluster, "forged"))
    cluster.cli("host", "check", "b")
