"""Headers and records that once ended an agent, or kept one from starting."""

import hashlib

import pytest
from harness import BAD_INPUT, apply_herd
from harness.intruder import RawGrpc, put


@pytest.mark.parametrize(
    "header", ["grpclb_client_stats", "lb-cost-bin", "lb-token", "grpc-status"]
)
def test_no_header_ends_an_agent(cluster, header):
    a = cluster.add_host("a")
    with RawGrpc(a.address, cluster.certs / "host-a") as caller:
        caller.wait_for_end(caller.call("/caravan.api.Agent/GetHost", b"", {header: "x"}))
    assert a.show()["state"] == "ready"


def test_a_template_of_no_pages_is_not_copied(cluster):
    a, _ = cluster.add_hosts("a", "h1")
    cluster.cli("template", "create", "empty", "--host", "h1", "--size", "1MiB")
    record = f'name: "empty" digest: "{hashlib.sha256().hexdigest()}"'
    assert put(cluster, "/caravan/templates/empty/h1", record, "records.Template")
    cluster.cli("template", "copy", "empty", "--to", "a", expect=BAD_INPUT)
    assert a.show()["templates"] == []


def test_no_shape_of_a_migrations_record_keeps_an_agent_from_starting(cluster):
    cluster.cli("certs", "issue", cluster.certs, "--host", "h1")
    a, _ = cluster.add_hosts("a", "b")
    apply_herd(cluster, count=1)
    shapes = [
        ("a", "a", ["web-0"], ""),
        ("a", "b", [], ""),
        ("b", "a", [], ""),
        ("b", "a", ["web-0"], "seconds: -1e9"),
        ("a", "b", ["web-0"], 'round_of: "m-0" vms: "x" vms: "y"'),
        ("b", "h1", ["ghost"], "state: COMMITTED"),
    ]
    for number, (source, destination, vms, more) in enumerate(shapes):
        for id, commits in ((f"m-{number}", False), (f"m-c{number}.1", True)):
            status = f'id: "{id}" source: "{source}" destination: "{destination}" {more}'
            group = "".join(f'vms {{ name: "{vm}" host: "{source}" }}' for vm in vms)
            keys = f"/caravan/migrations/{id}"
            put(cluster, f"{keys}/record", f"status {{ {status} }} {group}", "records.Migration")
            put(cluster, f"{keys}/group", b"x")
            put(cluster, f"/caravan/open/a/{id}", b"source")
            if commits:
                put(cluster, f"{keys}/outcome", b"commit")
                put(cluster, f"{keys}/arrivals", 'vms: "web-0" vms: "other"', "records.Arrivals")
    a.kill_agent()
    a.start()
    cluster.cli("migration", "list")
    assert cluster.placement() == {("a", "running")}
