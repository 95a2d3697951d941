"""Defects of journal/open.md. Each test fails, and only at the check that shows its defect."""

import contextlib
import subprocess
from pathlib import Path

import grpc
import pytest
from harness import FAILED, wait_until
from harness.daemon import PATIENCE_S
from harness.etcd_guide import DocumentedEtcd
from harness.gate import Gate
from harness.intruder import data_address, etcdctl, put
from test_forged_endings import value_of
from test_second_copies import drain_until, give_up_on_b, hosts, vm  # noqa
from test_templates import host, image  # noqa

# flake8: noqa: F811 (the fixtures are imported)


class Defect(AssertionError):
    """Any other failure is a failure."""


def known_defect(reason, condition=True):
    return pytest.mark.xfail(condition, strict=True, raises=Defect, reason=reason)


def promise(kept, otherwise):
    if not kept:
        raise Defect(otherwise)


@known_defect("the destination finds the source's address in etcd")
def test_a_second_copy_is_stopped_though_a_forger_hides_the_other_host_too(cluster, hosts, vm):
    a, b = hosts
    give_up_on_b(cluster, drain_until(cluster, "confirmed"))
    index, address = f"/caravan/vms-on/b/{vm}", "/caravan/hosts/a/record"
    owned, record = (value_of(cluster, key.removeprefix("/caravan/")) for key in (index, address))
    cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    true = data_address(cluster, "a").encode()
    ip, port = true.split(b":")
    nowhere = ip + b":" + b"1".zfill(len(port))
    assert put(cluster, address, record[:-1].replace(true, nowhere), identity="operator")
    assert put(cluster, index, owned[:-1], identity="operator")
    b.thaw()
    with contextlib.suppress(AssertionError):
        wait_until(lambda: b.show().get("vms_set_aside"), "b to stop its copy", within_s=8)
    running = [each for each in (a.show(), b.show()) if each["vms"] > len(each["vms_set_aside"])]
    assert running
    promise(len(running) == 1, "both copies run")


@known_defect("a revocation voids the operator's tombstones")
def test_a_vm_that_is_deleted_by_force_stays_deleted_if_its_operator_is_revoked(cluster, host):
    ada = cluster.cli("certs", "issue", cluster.certs, "--operator", "ada")["certs"]
    cluster.cli("vm", "create", "vm", "--host", "a", "--template", "web")
    host.kill_agent()
    cluster.cli("vm", "delete", "vm", "--force", "--certs", ada)
    cluster.cli("certs", "revoke", "--operator", "ada")
    host.start()
    promise(host.copies() == 0, "it is back")


@known_defect("one host can fail between the check and the deletion")
def test_a_deletion_that_fails_deletes_nothing(cluster):
    with Gate(cluster) as gate:
        cluster.add_host("a")
        cluster.add_host("b", flags=("--etcd", gate.url))
        for name in "ab":
            cluster.cli("template", "create", "web", "--host", name, "--size", "1MiB")
            cluster.cli("vm", "create", f"on-{name}", "--host", name, "--template", "web")
        gate.close_at(rb"/caravan/hosts/b/struck/[0-9]")
        error = cluster.cli.error("vm", "delete", "on-a", "on-b", expect=FAILED)
        assert "some VMs have been deleted (on-a)" in error
        promise(cluster.hosts["a"].copies() == 1, "the command failed, and deleted a VM")


def threads_of(host, name):
    count = 0
    for task in Path(f"/proc/{host.pid}/task").iterdir():
        with contextlib.suppress(OSError):  # A thread may end at any moment.
            count += (task / "comm").read_text().strip() == name
    return count


@known_defect("nothing bounds the records that a new agent takes up")
def test_forged_records_do_not_each_get_a_thread(cluster):
    """Each says that `a` has given leave for a VM that it lacks, so `a` waits for the other end."""
    forgeries = 40
    cluster.cli("certs", "issue", cluster.certs, "--host", "h1")
    a = cluster.add_host("a")
    a.kill_agent()
    for number in range(forgeries):
        id = f"m-{number:012x}"
        status = f'id: "{id}" source: "a" destination: "h1" vms: "vm" state: COPYING'
        group = 'vms { name: "vm" host: "a" uid: 1 epoch: 1 pages: 1 }'
        keys = f"/caravan/migrations/{id}"
        assert put(cluster, f"{keys}/record", f"status {{ {status} }} {group}", "records.Migration")
        assert put(cluster, f"{keys}/group", group, "records.Migration")
        assert put(cluster, f"/caravan/open/a/{id}", b"-")
    a.start()
    with contextlib.suppress(AssertionError):  # A thread takes its name only once it runs.
        wait_until(lambda: threads_of(a, "outbound") >= forgeries, "the threads")
    promise(threads_of(a, "outbound") < forgeries, "each has a thread")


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
