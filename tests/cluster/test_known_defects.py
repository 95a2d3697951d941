"""Defects of journal/open.md. Each test fails, and only at the check that shows its defect."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from harness import write_scenario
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


@known_defect("a host takes a listing for somebody who counts on the template")
def test_a_scenario_that_fails_leaves_no_template_though_somebody_has_looked(cluster, tmp_path):
    cluster.add_hosts("a", "b")
    large = {"name": "large", "count": 12, "template": "web", "private_fraction": 0.9}
    scenario = write_scenario(tmp_path / "large.toml", [{"name": "web", "size": "32MiB"}], [large])
    apply = ("scenario", "apply", scenario, "--source", "a", "--destination", "b")
    with ThreadPoolExecutor() as pool:
        for _ in range(20):  # The listing must come while the template is there.
            applied = pool.submit(cluster.cli, *apply, expect=None)
            while not applied.done():
                cluster.cli("host", "list")
            assert "too full" in applied.result()["error"]
            left = [each["name"] for each in cluster.cli("template", "list") if each["held"]]
            promise(not left, f"{left} stayed")
