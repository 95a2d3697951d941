"""Strangers, viewers and other hosts can take only so much of an agent."""

import contextlib
import select
import socket

import grpc
import pytest
from harness import MIB, fetch, free_address, wait_until
from harness.daemon import PATIENCE_S
from harness.intruder import RawGrpc, WireStream, api_channel, connect, data_address

VIEWER = "viewer-noc/operator"


@pytest.fixture
def a(cluster):
    cluster.cli("certs", "issue", cluster.certs, "--viewer", "noc")
    cluster.cli("certs", "issue", cluster.certs, "--host", "c")
    host = cluster.add_host("a")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    return host


def test_strangers_keep_only_so_many_connections_to_the_api(a):
    with contextlib.ExitStack() as stack:
        waiting = select.poll()
        for _ in range(400):
            stranger = socket.create_connection(a.address.split(":"), PATIENCE_S)
            waiting.register(stack.enter_context(stranger), select.POLLRDHUP)
        wait_until(lambda: len(waiting.poll(0)) >= 400 - 256, "the agent to cut the oldest")
        assert a.show()["state"] == "ready"


def test_an_http_request_cannot_go_on_for_ever(cluster):
    address = free_address()
    cluster.add_host("a", flags=("--http", address))
    with socket.create_connection(address.split(":"), PATIENCE_S) as stranger:
        with pytest.raises(ConnectionError):
            stranger.sendall(b"GET /metrics HTTP/1.1\r\n")
            for _ in range(64):
                stranger.sendall((b"Filler: " + b"f" * 1014 + b"\r\n") * 1024)
    assert fetch(address, "/healthz") == (200, "ok\n")


def test_a_viewers_request_is_short_and_names_each_vm_once(cluster, a):
    cluster.cli("vm", "create", "vm", "--host", "a", "--template", "t", "--paused")
    name = b"\x0a\x02vm"
    with api_channel(cluster, "a", VIEWER) as channel:
        list_vms = channel.unary_unary("/caravan.api.Agent/ListVms")
        assert len(list_vms(name * 100)) < 2 * len(list_vms(name))
        for size in (MIB, 8 * MIB):
            with pytest.raises(grpc.RpcError) as refusal:
                list_vms(name * (size // len(name)))
            assert refusal.value.code() == grpc.StatusCode.RESOURCE_EXHAUSTED


def test_viewers_hold_only_so_many_threads(cluster, a):
    reflection = "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"
    with RawGrpc(a.address, cluster.certs / VIEWER) as viewer:
        for _ in range(200):
            viewer.call(reflection)
        while len(viewer.ended) < 200 - 128:
            viewer.receive()
        with api_channel(cluster, "a", VIEWER) as channel, pytest.raises(grpc.RpcError) as refusal:
            channel.unary_unary("/caravan.api.Agent/GetHost")(b"")
        assert refusal.value.code() == grpc.StatusCode.RESOURCE_EXHAUSTED
        assert a.show()["state"] == "ready"


def test_a_viewer_cannot_fill_the_apis_buffers(cluster, a):
    """No request is ever whole, and together they stay under what gRPC would cancel calls at."""
    with RawGrpc(a.address, cluster.certs / VIEWER) as flooder, pytest.raises(OSError):
        for _ in range(60):
            flooder.send_most_of_a_request("/caravan.api.Agent/ListVms", 3 * MIB)
        flooder.wait_to_be_cut_off()
    assert a.show()["state"] == "ready"


def test_reflection_is_not_for_hosts(cluster, a):
    reflection = "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"
    list_services = b"\x3a\x00"
    with api_channel(cluster, "a", VIEWER) as channel:
        assert b"caravan.api.Agent" in next(channel.unary_stream(reflection)(list_services))
    with api_channel(cluster, "a", "host-c") as channel, pytest.raises(grpc.RpcError):
        next(channel.unary_stream(reflection)(list_services))


def ask_for_template(cluster, request):
    stream = WireStream(connect(data_address(cluster, "a"), cluster.certs / "host-c"))
    assert stream.greet("c", "", "TEMPLATE") == ""
    stream.send(request, kind="TemplateRequest")
    return stream, stream.receive("TemplateReply")


def test_a_template_is_not_sent_at_a_crawl(cluster, a):
    _, reply = ask_for_template(cluster, 'name: "t" bandwidth_bits_per_s: 1')
    assert reply is None


def test_one_host_cannot_take_every_place_for_sending_templates(cluster, a):
    cluster.cli("template", "create", "large", "--host", "a", "--size", "64MiB")
    none_present = "\\0" * (64 * MIB // 4096 // 8)
    request = f'name: "large" present: "{none_present}" bandwidth_bits_per_s: 1000000'
    asked = [ask_for_template(cluster, request) for _ in range(4)]
    assert any("busy" in reply[0] for _, reply in asked)
