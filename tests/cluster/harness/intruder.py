"""Raw TLS and the wire protocol, for tests that do what Caravan's own programs would not."""

import contextlib
import functools
import itertools
import os
import re
import socket
import ssl
import struct
import subprocess

import grpc

from .cli import ROOT
from .daemon import PATIENCE_S
from .members import SOCKET

WIRE_VERSION = int(
    re.search(r"kWireVersion = (\d+)", (ROOT / "src/migration/transport/greeting.h").read_text())[1]
)
API_CALLS = re.findall(r"rpc (\w+)", (ROOT / "proto/agent.proto").read_text())
_PROTOS = (
    "wire.proto",
    "records.proto",
    "drain.proto",
    "fleet.proto",
    "templates.proto",
    "store.proto",
    "calls.proto",
)


@functools.cache
def _protoc(action, data):
    command = ["protoc", "-I", ROOT / "proto", action, *_PROTOS]
    return subprocess.run(command, input=data, capture_output=True, check=True).stdout


def _encode(kind, text):
    return _protoc(f"--encode=caravan.wire.{kind}", text.encode())


def decoded(kind, data):
    return _protoc(f"--decode=caravan.{kind}", data).decode()


def encoded(kind, text):
    """A message such as `records.Vm`, from protobuf's text format."""
    return _protoc(f"--encode=caravan.{kind}", text.encode())


def etcdctl(cluster, identity, *words, input=None):
    """Runs etcdctl on a member's own socket, past the registry: `identity` is not checked."""
    command = ["etcdctl", f"--endpoints=unix://{SOCKET}", *words]
    folder, environment = cluster.etcd.socket_folder, os.environ | {"ETCDCTL_API": "3"}
    return subprocess.run(command, cwd=folder, env=environment, input=input, capture_output=True)


def put(cluster, key, value, kind=None, identity="host-h1"):
    """Plants bytes, or a message of that `kind` from protobuf's text format."""
    if kind:
        value = encoded(kind, value)
    done = etcdctl(cluster, identity, "put", key, input=value)
    assert done.returncode == 0, done.stderr
    return True


def record_at(cluster, key, kind):
    """The fields of a record that has no nested ones, as text."""
    value = etcdctl(cluster, "operator", "get", "--print-value-only", key).stdout[:-1]
    return dict(re.findall(r"(\w+): (.*)", _protoc(f"--decode=caravan.{kind}", value).decode()))


def api_channel(cluster, host, identity):
    files = ("ca.crt", f"{identity}.key", f"{identity}.crt")
    credentials = grpc.ssl_channel_credentials(*((cluster.certs / f).read_bytes() for f in files))
    options = [("grpc.ssl_target_name_override", host), ("grpc.enable_http_proxy", 0)]
    return grpc.secure_channel(cluster.hosts[host].address, credentials, options)


def data_address(cluster, host):
    key = f"/caravan/hosts/{host}/record"
    record = etcdctl(cluster, "operator", "get", "--print-value-only", key).stdout[:-1]
    return re.search(
        r'data_address: "(.*)"', _protoc("--decode=caravan.records.Host", record).decode()
    )[1]


def connect(address, identity, newest=ssl.TLSVersion.TLSv1_3):
    """A TLS connection. `identity` is the path of a certificate and key, less their suffixes."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.maximum_version = newest
    context.set_alpn_protocols(["h2"])
    if identity:
        context.load_cert_chain(f"{identity}.crt", f"{identity}.key")
    return context.wrap_socket(socket.create_connection(address.split(":"), PATIENCE_S))


class RawGrpc:
    """An HTTP/2 connection, for calls that gRPC's own client would not make."""

    _DATA, _HEADERS, _RESET, _SETTINGS = 0, 1, 3, 4

    def __init__(self, address, identity):
        self._connection = connect(address, identity)
        self._reader = self._connection.makefile("rb")
        self._streams = itertools.count(1, 2)
        self.ended = set()
        self._connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self._send(self._SETTINGS, 0, 0, b"")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._reader.close()
        self._connection.close()

    def call(self, method, request=None, headers=None):
        """Returns the call's number. Without a request, the call is left open."""
        fields = {":method": "POST", ":scheme": "https", ":path": method, ":authority": "a"}
        fields |= {"te": "trailers", "content-type": "application/grpc"} | (headers or {})
        block = b""
        for name, value in fields.items():
            block += bytes([0, len(name)]) + name.encode() + bytes([len(value)]) + value.encode()
        stream = next(self._streams)
        self._send(self._HEADERS, 4, stream, block)
        if request is not None:
            self._send(self._DATA, 1, stream, b"\0" + len(request).to_bytes(4, "big") + request)
        return stream

    def send_most_of_a_request(self, method, size):
        """It pays no heed to how much the other end has room for."""
        stream = self.call(method)
        self._send(self._DATA, 0, stream, b"\0" + (size + 1).to_bytes(4, "big"))
        for _ in range(size // 16384):
            self._send(self._DATA, 0, stream, bytes(16384))

    def wait_to_be_cut_off(self):
        """Raises ConnectionError then, and fails if it is not."""
        with contextlib.suppress(TimeoutError):
            while self._reader.read1(65536):
                pass
            raise ConnectionResetError

    def receive(self):
        """Reads one frame, and notes the call that it ends."""
        head = self._reader.read(9)
        assert len(head) == 9, "the connection has ended"
        self._reader.read(int.from_bytes(head[:3], "big"))
        if head[3] == self._RESET or (head[3] == self._HEADERS and head[4] & 1):
            self.ended.add(int.from_bytes(head[5:], "big"))

    def wait_for_end(self, stream):
        while stream not in self.ended:
            self.receive()

    def _send(self, kind, flags, stream, body):
        head = len(body).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big")
        self._connection.sendall(head + body)


class WireStream:
    """One connection to a data port. Headers are in protobuf's text format."""

    def __init__(self, connection):
        self._connection = connection
        self._reader = connection.makefile("rb")

    def greet(self, source, migration="m-1", stream="CONTROL_FORWARD", version=WIRE_VERSION):
        """Returns the Welcome, which is empty unless it is a refusal, or None if there is none."""
        hello = f'version: {version} source: "{source}" migration: "{migration}" stream: {stream}'
        self.send(hello, kind="Hello")
        welcome = self.receive("Welcome")
        return welcome and welcome[0]

    def send(self, text, payload=b"", kind="Header"):
        header = text if isinstance(text, bytes) else _encode(kind, text)
        self._connection.sendall(struct.pack("<II", len(header), len(payload)) + header + payload)

    def messages(self):
        """Each message's header and payload, until the other end hangs up."""
        return iter(lambda: self.receive("Header"), None)

    def receive(self, kind):
        prefix = self._reader.read(8)
        if not prefix:
            return None
        header, payload = (self._reader.read(size) for size in struct.unpack("<II", prefix))
        return _protoc(f"--decode=caravan.wire.{kind}", header).decode(), payload
