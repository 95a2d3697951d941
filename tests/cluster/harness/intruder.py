"""Raw TLS and the wire protocol, for tests that do what Caravan's own programs would not."""

import functools
import os
import re
import socket
import ssl
import struct
import subprocess

import grpc

from .cli import ROOT
from .daemon import PATIENCE_S

WIRE_VERSION = int(
    re.search(r"kWireVersion = (\d+)", (ROOT / "src/migration/transport/greeting.h").read_text())[1]
)
API_CALLS = re.findall(r"rpc (\w+)", (ROOT / "proto/agent.proto").read_text())


def _protoc(action, data):
    command = ["protoc", "-I", ROOT / "proto", action, "wire.proto", "records.proto", "fleet.proto"]
    return subprocess.run(command, input=data, capture_output=True, check=True).stdout


@functools.cache
def _encode(kind, text):
    return _protoc(f"--encode=caravan.wire.{kind}", text.encode())


def etcdctl(cluster, identity, *words, input=None):
    """Runs etcdctl with one of the cluster's identities, such as `host-a`."""
    stem = cluster.certs / identity
    flags = [f"--endpoints={cluster.etcd.url}", f"--cacert={cluster.certs}/ca.crt"]
    flags += [f"--cert={stem}.crt", f"--key={stem}.key"]
    environment = os.environ | {"ETCDCTL_API": "3"}
    command = ["etcdctl", *flags, *words]
    return subprocess.run(command, env=environment, input=input, capture_output=True)


def put(cluster, key, value, kind=None, identity="host-h1"):
    """Writes bytes, or a message of that `kind` from protobuf's text format, if etcd allows it."""
    if kind:
        value = _protoc(f"--encode=caravan.{kind}", value.encode())
    done = etcdctl(cluster, identity, "put", key, input=value)
    assert done.returncode == 0 or b"permission denied" in done.stderr, done.stderr
    return done.returncode == 0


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


class WireStream:
    """One connection to a data port. Headers are in protobuf's text format."""

    def __init__(self, connection):
        self._connection = connection
        self._reader = connection.makefile("rb")

    def greet(self, source, migration="m-1", stream="CONTROL_FORWARD", version=WIRE_VERSION):
        """Returns the Welcome, which is empty unless it is a refusal, or None if there is none."""
        hello = f'version: {version} source: "{source}" migration: "{migration}" stream: {stream}'
        self.send(hello, kind="Hello")
        welcome = self._receive("Welcome")
        return welcome and welcome[0]

    def send(self, text, payload=b"", kind="Header"):
        header = _encode(kind, text)
        self._connection.sendall(struct.pack("<II", len(header), len(payload)) + header + payload)

    def messages(self):
        """Each message's header and payload, until the other end hangs up."""
        return iter(lambda: self._receive("Header"), None)

    def _receive(self, kind):
        prefix = self._reader.read(8)
        if not prefix:
            return None
        header, payload = (self._reader.read(size) for size in struct.unpack("<II", prefix))
        return _protoc(f"--decode=caravan.wire.{kind}", header).decode(), payload
