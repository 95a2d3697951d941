"""The gRPC API, as another program uses it."""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from harness import ROOT, wait_until, apply_herd
from harness.cli import FAILED
from harness.intruder import API_CALLS, api_channel, decoded, encoded


def run_example(cluster, destination):
    flags = ("--certs", cluster.certs, "--address", cluster.hosts["a"].address)
    command = [ROOT / "examples/drain.py", *flags, "a", destination]
    return subprocess.run(command, capture_output=True, text=True, timeout=90)


def reflect(cluster, identity, symbol):
    """The descriptors of the file that holds `symbol`, undecoded."""
    request = bytes([4 << 3 | 2, len(symbol)]) + symbol  # Field 4, file_containing_symbol.
    with api_channel(cluster, "a", identity) as channel:
        method = "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"
        return next(channel.stream_stream(method)(iter([request]), timeout=30))


def test_the_example_drains_a_host(cluster, herd):
    assert "NOT_FOUND" in run_example(cluster, "nowhere").stderr
    cluster.cli("host", "cordon", "b")
    refused = run_example(cluster, "b")
    assert refused.returncode == 1 and "refused host b is cordoned" in refused.stdout

    cluster.cli("host", "uncordon", "b")
    for vms in (8, 0):
        done = run_example(cluster, "b")
        assert done.returncode == 0 and f"{vms} VMs from a to b" in done.stdout, done.stderr
    assert cluster.placement() == {("b", "running")}


def test_the_drain_of_an_empty_host_keeps_to_its_provisos(cluster):
    host = cluster.add_host("a")
    with api_channel(cluster, "a", "operator") as channel:
        start = channel.unary_unary("/caravan.api.Agent/StartMigration")
        for value, end, state in (("x", "REFUSED", "ready"), ("", "COMMITTED", "cordoned")):
            text = f'drain: true provisos {{ key: "edition" value: "{value}" }}'
            answer = start(encoded("api.StartMigrationRequest", text), timeout=30)
            assert f"state: {end}" in decoded("api.Migration", answer)
            assert host.show()["state"] == state


def test_an_order_with_uids_and_no_names_is_refused(cluster):
    cluster.add_host("a")
    order = encoded("api.VmOrder", 'uids { key: "web-0" value: 1 }')
    with api_channel(cluster, "a", "operator") as channel:
        for call in ("PauseVms", "ResumeVms", "UndoOrder", "DeleteVms"):
            with pytest.raises(grpc.RpcError, match="(?s)INVALID_ARGUMENT.*names no VM"):
                channel.unary_unary(f"/caravan.api.Agent/{call}")(order, timeout=30)


def test_a_host_checks_its_cordon_for_a_caller_that_cannot(cluster):
    cluster.add_host("a")
    with api_channel(cluster, "a", "operator") as channel:
        ask = channel.unary_unary("/caravan.api.Agent/CheckEmpty")
        needs_cordon = bytes([1 << 3, 1])
        with pytest.raises(grpc.RpcError, match="is not cordoned"):
            ask(needs_cordon, timeout=30)
        cluster.cli("fleet", "roll", "--exec", "false", "--no-restart", expect=FAILED)
        with pytest.raises(grpc.RpcError, match="a roll will lift"):
            ask(needs_cordon, timeout=30)
        cluster.add_host("b")
        assert "a roll will lift" in run_example(cluster, "b").stderr
        cluster.cli("host", "cordon", "a")
        assert ask(needs_cordon, timeout=30) == ask(b"", timeout=30)


def test_the_example_fails_if_the_only_copies_stay_in_quarantine(cluster):
    cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    apply_herd(cluster)
    reached = b.stop_at("confirmed")
    with ThreadPoolExecutor() as pool:
        example = pool.submit(run_example, cluster, "b")
        reached()
        b.kill()
        b.start()
    assert cluster.hosts["a"].show()["vms_set_aside"]
    assert example.result().returncode == 1 and "not known to run on b" in example.result().stdout


def test_the_example_ends_at_a_cancel_that_leaves_a_quarantine_and_no_pause(cluster):
    cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    apply_herd(cluster)
    reached = b.stop_at("confirmed")
    with ThreadPoolExecutor() as pool:
        example = pool.submit(run_example, cluster, "b")
        reached()
        b.kill()
        id = cluster.cli("migration", "list")[0]["id"]
        cluster.wait_for_migration(id, lambda status: status["state"] == "unconfirmed")
        cluster.cli.run("migration", "cancel", id, expect=None)
    assert example.result().returncode == 1 and "not known to run on b" in example.result().stdout
    assert cluster.migration(id)["waits_for"] == "revival"
    assert cluster.cli.run("migration", "pause", id, expect=None).returncode != 0


def test_a_migration_can_be_watched_after_its_source_has_restarted(cluster, herd):
    id = cluster.cli("drain", "a", "--to", "b")["id"].encode()
    cluster.hosts["a"].kill_agent()
    cluster.hosts["a"].start()
    with api_channel(cluster, "a", "operator") as channel:
        watch = channel.unary_stream("/caravan.api.Agent/WatchMigration")
        assert id in list(watch(bytes([1 << 3 | 2, len(id)]) + id, timeout=30))[-1]


def test_the_example_ends_if_its_source_falls_silent(cluster):
    a = cluster.add_host("a", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    cluster.add_host("b")
    apply_herd(cluster)
    a.stop_at("releasing")
    example = run_example(cluster, "b")
    assert example.returncode == 1 and "UNAVAILABLE" in example.stderr


@pytest.mark.sanitize
def test_reflection_is_for_operators_only(cluster):
    cluster.add_host("a")
    assert b"StartMigration" in reflect(cluster, "operator", b"caravan.api.Agent")
    with pytest.raises(grpc.RpcError) as refusal:
        reflect(cluster, "host-a", b"caravan.api.Agent")
    assert refusal.value.code() == grpc.StatusCode.PERMISSION_DENIED


def test_a_wrong_request_is_refused_with_its_reason_and_recorded_by_name(cluster):
    cluster.add_host("a")
    for name, size in {"t": "1MiB", "tiny": "4KiB"}.items():
        cluster.cli("template", "create", name, "--host", "a", "--size", size)
    wrong = {
        'template_name: "t" guests { name: "x" boot: "zz" }': "zz",
        'template_name: "tiny" guests { name: "x" }': "a VM needs at least",
    }
    with api_channel(cluster, "a", "operator") as channel:
        for text, reason in wrong.items():
            request = encoded("api.CreateVmsRequest", text)
            with pytest.raises(grpc.RpcError) as refusal:
                channel.unary_unary("/caravan.api.Agent/CreateVms")(request, timeout=30)
            assert refusal.value.code() == grpc.StatusCode.INVALID_ARGUMENT
            assert reason in refusal.value.details()
        header = encoded("api.TemplatePiece", 'header { name: "short" pages: 1 }')
        with pytest.raises(grpc.RpcError):
            channel.stream_unary("/caravan.api.Agent/CreateTemplate")(iter([header]), timeout=30)
    wait_until(
        lambda: "template short" in [event["what"] for event in cluster.cli("events")], "the event"
    )


def test_every_call_is_documented():
    table = re.findall(r"^\| (`.*?) \|", (ROOT / "docs/api.md").read_text(), re.MULTILINE)
    assert set(re.findall(r"`([A-Z][a-z]\w+)`", " ".join(table))) == set(API_CALLS)


def test_the_id_that_a_caller_gives_a_migration_must_be_a_new_one(cluster, herd):
    first = cluster.begin("migrate", "web-0", "--to", "b", "--bandwidth", "1mbit")
    with api_channel(cluster, "a", "operator") as channel:

        def start(id):
            text = f'id: "{id}" destination: "b" vms: "web-1"'
            request = encoded("api.StartMigrationRequest", text)
            channel.unary_unary("/caravan.api.Agent/StartMigration")(request, timeout=30)

        for id, reason in {first: "used before", first + ".1": "twelve hexadecimal"}.items():
            with pytest.raises(grpc.RpcError, match=reason):
                start(id)
        start("m-0123456789ab")
    cluster.cli("migration", "set", first, "--bandwidth", "unlimited")
    wait_until(lambda: len(cluster.cli("migration", "list")) == 2, "its record")
    assert {cluster.outcome(id)["state"] for id in (first, "m-0123456789ab")} == {"committed"}
