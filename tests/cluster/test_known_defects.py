"""Defects of journal/open.md. Each test fails, and only at the check that shows its defect."""

import subprocess

import grpc
import pytest
from harness.daemon import PATIENCE_S
from harness.etcd_guide import DocumentedEtcd
from harness.intruder import etcdctl, put


class Defect(AssertionError):
    """Any other failure is a failure."""


def known_defect(reason, condition=True):
    return pytest.mark.xfail(condition, strict=True, raises=Defect, reason=reason)


def promise(kept, otherwise):
    if not kept:
        raise Defect(otherwise)


def field(number, content):
    """A short field of a protobuf message."""
    return bytes([number << 3 | 2, len(content)]) + content


def etcd_checks_nested_transactions():
    said = subprocess.run(["etcd", "--version"], capture_output=True, text=True).stdout
    return "Version: 3.4.23" not in said


@known_defect("etcd 3.4.23 does not check them", not etcd_checks_nested_transactions())
def test_a_viewer_writes_nothing_in_a_nested_transaction(make_cluster):
    cluster = make_cluster(make_etcd=lambda cluster: DocumentedEtcd(cluster, ["only"]))
    cluster.cli("certs", "issue", cluster.certs, "--viewer", "noc")
    cluster.etcd.admit()
    key, viewer = "/caravan/hosts/a/incarnation", "viewer-noc/operator"
    assert not put(cluster, key, b"forged", identity=viewer)

    write = field(2, field(2, field(1, key.encode()) + field(2, b"forged")))
    files = ("ca.crt", f"{viewer}.key", f"{viewer}.crt")
    credentials = grpc.ssl_channel_credentials(*((cluster.certs / f).read_bytes() for f in files))
    address = cluster.etcd.url.removeprefix("https://")
    with grpc.secure_channel(address, credentials, [("grpc.enable_http_proxy", 0)]) as channel:
        call = channel.unary_unary("/etcdserverpb.KV/Txn").future(field(2, field(4, write)))
        refusal = call.exception(PATIENCE_S)
        assert refusal is None or refusal.code() == grpc.StatusCode.PERMISSION_DENIED
    promise(b"forged" not in etcdctl(cluster, "operator", "get", key).stdout, "a viewer wrote")
