"""Every method of every service: a viewer changes nothing, and each change is an event."""

import contextlib
import re
import shutil

import grpc
import pytest
from harness import FAILED, ROOT, apply_herd, wait_until
from harness.daemon import PATIENCE_S
from harness.intruder import API_CALLS, api_channel, decoded, encoded, etcdctl
from harness.registry import channel_to
from test_certificates import VIEWERS_CALLS, add_host, issue
from test_revocation import add_paused_vm

ADA, NOC = "operator-ada/operator", "viewer-noc/operator"
NO_ETCD = ("--etcd", "http://127.0.0.1:1")  # It is refused at once, and nothing is dialled.
LOOKS = VIEWERS_CALLS | {"GetWorkload", "CheckDeletion"}


def methods_in(service):
    """Each one's path and the type of its request, by its name."""
    for file in (ROOT / "proto").glob("*.proto"):
        text = file.read_text()
        if body := re.search(rf"^service {service} {{(.*?)^}}", text, re.MULTILINE | re.DOTALL):
            package = re.search(r"^package caravan\.(\w+);", text, re.MULTILINE)[1]
            return {
                name: (f"/caravan.{package}.{service}/{name}", f"{package}.{kind}")
                for name, kind in re.findall(r"rpc (\w+)\((?:stream )?(\w+)\)", body[1])
            }


def begin(channel, name, text="", service="Agent"):
    path, kind = methods_in(service)[name]
    return channel.unary_stream(path)(encoded(kind, text) if text else b"", timeout=PATIENCE_S)


def code_of(call):
    with contextlib.suppress(grpc.RpcError):
        list(call)
    return call.code()


def is_migrating(channel):
    return "MIGRATING" in decoded("api.VmList", next(begin(channel, "ListVms")))


def begin_long_dry_run(channel):
    """It lasts for seconds, since host `b` is frozen."""
    list(begin(channel, "StartMigration", 'destination: "b" drain: true options { dry_run: true }'))


def test_the_walks_below_know_every_service():
    text = "".join(f.read_text() for f in (ROOT / "proto").glob("*.proto") if f.stem != "etcd")
    services = set(re.findall(r"^service (\w+)", text, re.MULTILINE))
    assert services == {"Agent", "Drains", "Keys", "Hosts", "Member", "Joining"}


def test_each_call_that_changes_a_host_is_refused_to_a_viewer_and_is_an_event(cluster):
    a = add_host(cluster, "a")
    add_host(cluster, "b")
    issue(cluster, "viewer", "noc")
    for name in ("ada", "eve"):
        issue(cluster, "operator", name)
    cluster.cli("template", "create", "far", "--host", "b", "--size", "1MiB")
    copy = shutil.copytree(cluster.certs, cluster.directory / "copy")  # The member reads the other.
    cluster.cli("certs", "revoke", copy, "--operator", "eve", *NO_ETCD, expect=FAILED)
    revocations = (copy / "ca.crl").read_text().replace("\n", "\\n")
    walked, expected = set(), []

    with api_channel(cluster, "a", ADA) as ada, api_channel(cluster, "a", NOC) as noc:

        def call(name, text="", event=None, outcome=grpc.StatusCode.OK):
            allowed = outcome if name in VIEWERS_CALLS else grpc.StatusCode.PERMISSION_DENIED
            assert code_of(begin(noc, name, text)) == allowed, name
            assert code_of(made := begin(ada, name, text)) == outcome, (name, made.details())
            if event or name in LOOKS:
                walked.add(name)
            expected.extend([event] if event else [])

        def spoil_template():
            (file,) = (a.state_dir / "templates").iterdir()
            file.write_bytes(bytes(file.stat().st_size))

        call("CreateTemplate", 'header { name: "t" pages: 256 generated {} }', "create-template")
        for name in ("CheckTemplates", "CheckEmpty"):
            call(name)
            # The agent may get there first, since it looks at its files by itself too.
            wait_until(
                lambda: spoil_template()
                or call(name)
                or a.log().count("action=repair-template") > expected.count("repair-template"),
                "a repair",
            )
            call(name, event="repair-template")
        call("FetchTemplate", 'name: "far" id: 1', "copy-template")
        call("UndoFetch", 'name: "far" id: 1', "delete-template")
        call("CreateVms", 'template_name: "t" guests { name: "v" }', "create")
        call("CreateVmsInPieces", 'data: "?"', "create", grpc.StatusCode.INVALID_ARGUMENT)
        for name in ("GetHost", "GetCensus", "CheckHost", "ListVms", "Survey"):
            call(name)
        call("GetWorkload", 'name: "v"')
        call("GetPageMap", 'name: "v"')
        call("DumpVm", 'name: "v"', "dump")
        call("OpenConsole", 'name: "v"', "console", grpc.StatusCode.INVALID_ARGUMENT)
        call("SwitchPower", 'names: "v" off: true', "stop", grpc.StatusCode.INVALID_ARGUMENT)
        call("ExportDisk", 'name: "v"', "export", grpc.StatusCode.INVALID_ARGUMENT)
        call("PauseVms", 'names: "v" id: 1', "pause")
        call("UndoOrder", 'names: "v" id: 1', "undo")
        call("ResumeVms", 'names: "v"', "resume")
        call("ResumeSaves", 'names: "v"', "resume")
        call("CheckDeletion", 'names: "v"')
        call("DeleteVms", 'names: "v"', "delete")
        call("ReviveVm", 'name: "v"', "revive", grpc.StatusCode.FAILED_PRECONDITION)
        call("DiscardVm", 'name: "v"', "discard", grpc.StatusCode.FAILED_PRECONDITION)
        call("DeleteTemplate", 'name: "t" force: true', "delete-template")
        for name, text, event in (
            ("ExpectRestart", "expected: true", "expect-restart"),
            ("ExpectRestart", "", "expect-restart"),
            ("ClaimHook", 'roll: "r" running: true', "begin-hook"),
            ("ClaimHook", 'roll: "r"', "end-hook"),
            ("TakeRevocations", f'data: "{revocations}"', "take-revocations"),
        ):
            call(name, text, event)
            call(name, text)  # The second time it changes nothing.

        apply_herd(cluster)
        slow = 'destination: "b" drain: true options { bandwidth_bits_per_s: 1000000 }'
        call("StartMigration", slow, "drain")
        id = wait_until(lambda: cluster.cli("migration", "list"), "its record")[0]["id"]
        call("SetMigration", f'id: "{id}" bandwidth_bits_per_s: 1100000', "set")
        for verb in ("pause", "resume", "cancel"):
            call(f"{verb.title()}Migration", f'name: "{id}"', verb)
        call("WatchMigration", f'name: "{id}"')

    assert walked == set(API_CALLS)
    wait_until(lambda: len(cluster.cli("events", "--who", "ada")) >= len(expected), "the events")
    assert sorted(e["action"] for e in cluster.cli("events", "--who", "ada")) == sorted(expected)
    assert cluster.cli("events", "--who", "noc") == []


def test_a_viewer_can_watch_a_drain_and_order_none(cluster):
    add_host(cluster, "a")
    issue(cluster, "viewer", "noc")
    issue(cluster, "operator", "ada")
    assert set(methods_in("Drains")) == {"StartDrain", "GetDrain"}
    id = "m-0123456789ab"
    order, name = f'id: "{id}" site {{}}', f'name: "{id}"'
    with api_channel(cluster, "a", ADA) as ada, api_channel(cluster, "a", NOC) as noc:
        assert (
            code_of(begin(noc, "StartDrain", order, "Drains")) == grpc.StatusCode.PERMISSION_DENIED
        )
        assert code_of(begin(noc, "GetDrain", name, "Drains")) == grpc.StatusCode.NOT_FOUND
        assert code_of(begin(ada, "StartDrain", order, "Drains")) == grpc.StatusCode.OK
        assert "COMMITTED" in decoded("api.Drain", next(begin(noc, "GetDrain", name, "Drains")))
    events = wait_until(lambda: cluster.cli("events", "--who", "ada"), "the event")
    assert [event["action"] for event in events] == ["drain"]
    assert cluster.cli("events", "--who", "noc") == []


def test_a_viewer_changes_nothing_by_any_call_of_a_member(cluster):
    issue(cluster, "viewer", "noc")
    write, read = (
        'writes { key: "/caravan/x" value: "1" }',
        'reads { range { begin: "/caravan/x" } }',
    )
    cluster.cli("host", "list")

    def everything():
        keys = etcdctl(cluster, "operator", "get", "--prefix", "--keys-only", "/").stdout
        return keys, etcdctl(cluster, "operator", "member", "list").stdout

    before = everything()
    with channel_to(cluster, cluster.etcd, NOC) as noc:
        admitted = {
            name
            for service in ("Keys", "Hosts", "Member", "Joining")
            for name in methods_in(service)
            if code_of(begin(noc, name, "", service)) != grpc.StatusCode.PERMISSION_DENIED
        }
        assert admitted == {"Transact", "Describe"}
        for form in ("%s", "%s ordered: true", "parts { %s }", "parts { parts { %s } }"):
            assert code_of(begin(noc, "Transact", form % read, "Keys")) == grpc.StatusCode.OK
            for change in (write, 'writes { key: "/caravan/format" }'):
                refused = code_of(begin(noc, "Transact", form % change, "Keys"))
                assert refused == grpc.StatusCode.PERMISSION_DENIED
    assert everything() == before


def test_a_viewers_page_map_neither_waits_for_a_dry_run_nor_ends_it(cluster, herd):
    issue(cluster, "viewer", "noc")
    cluster.hosts["b"].freeze()
    with api_channel(cluster, "a", "operator") as operator, api_channel(cluster, "a", NOC) as noc:

        def it_outlasts_a_page_map():
            begin_long_dry_run(operator)
            held = is_migrating(operator)
            assert list(begin(noc, "GetPageMap", f'name: "{herd[0]}"'))
            return held and is_migrating(operator)

        wait_until(it_outlasts_a_page_map, "a dry run that outlasts a page map")


@pytest.mark.parametrize("name, action", [("PauseVms", "pause"), ("DeleteVms", "delete")])
def test_an_order_that_is_cancelled_as_it_waits_for_a_dry_run_is_dropped(
    cluster, herd, name, action
):
    a, text = cluster.hosts["a"], f'names: "{herd[0]}"'
    encoded("api.VmOrder", text)  # It is kept, so the dry run's time is not spent on it.
    with api_channel(cluster, "a", "operator") as channel:
        assert not is_migrating(channel)
        cluster.hosts["b"].freeze()
        begin_long_dry_run(channel)
        order = begin(channel, name, text)
        list(begin(channel, "ListVms"))  # The order has arrived by now.
        assert order.cancel()
        a.wait_for_log(f"action={action} result=")
        wait_until(lambda: not is_migrating(channel), "the dry run to end")
    assert cluster.vms()[herd[0]]["state"] == "running"


def test_an_order_that_was_repeated_is_undone_as_one(cluster):
    cluster.add_host("a")
    add_paused_vm(cluster, "1MiB")
    with api_channel(cluster, "a", "operator") as channel:
        for name in ("ResumeVms", "ResumeVms", "UndoOrder"):
            list(begin(channel, name, 'names: "vm" id: 4711'))
    assert cluster.placement() == {("a", "paused")}


def test_a_dump_is_an_event_before_it_gives_any_memory(cluster):
    a = cluster.add_host("a")
    add_paused_vm(cluster, "128MiB")
    with api_channel(cluster, "a", "operator") as channel:
        dump = begin(channel, "DumpVm", 'name: "vm"')
        next(dump)
        wait_until(lambda: "dump" in [e["action"] for e in cluster.cli("events")], "its event", 20)
        assert not dump.done() and "action=dump result=ok" in a.log()
