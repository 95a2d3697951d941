"""Whoever says that a host may be switched off, or starts its hook, holds its cordon."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import FAILED, UNSETTLED, apply_herd, wait_until
from harness.gate import Gate
from harness.intruder import etcdctl


@pytest.mark.parametrize("loses_etcd", [False, True])
def test_a_host_is_not_empty_while_a_silent_source_may_yet_send_to_it(cluster, loses_etcd):
    a = cluster.add_host("a", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    cluster.add_host("b")
    herd = apply_herd(cluster)
    point = a.directory / "admitting"
    point.touch()
    with cluster.cli.daemon(cluster.directory / "move", "migrate", *herd, "--to", "b"):
        wait_until(lambda: not point.exists(), "the source to stand still")
        wait_until(lambda: b"alive" not in keys_of(cluster, "a"), "its lease to end")
        with Gate(cluster) as gate:
            if loses_etcd:
                gate.close_at(rb"/caravan/open/b/")
            report = cluster.cli("drain", "b", "--to", "a", "--etcd", gate.url, expect=FAILED)
    assert not report["source_empty"] and len(report["inbound_migrations"]) == 1


def test_a_source_that_dies_with_an_earlier_quarantine_is_not_called_empty(cluster):
    a, b = (cluster.add_host(name, prefix=("env", "CARAVAN_FAULT_POINTS=.")) for name in "ab")
    apply_herd(cluster)
    reached = b.stop_at("confirmed")
    id = cluster.begin("migrate", "web-0", "--to", "b")
    reached()
    b.kill()
    b.start()
    cluster.wait_for_migration(id, lambda status: status["quarantined_vms"] == ["web-0"])

    reached = a.stop_at("releasing")
    with ThreadPoolExecutor() as pool:
        drain = ("drain", "a", "--to", "b", "--except", "web-0")
        report = pool.submit(cluster.cli, *drain, expect=UNSETTLED)
        reached()
        a.kill_agent()
    assert not report.result()["source_empty"]


def keys_of(cluster, host):
    prefix = f"/caravan/hosts/{host}/"
    return etcdctl(cluster, "operator", "get", "--prefix", "--keys-only", prefix).stdout


@pytest.mark.parametrize(
    "order", [("drain", "oslo0"), ("host", "cordon", "oslo0")], ids=["drain", "cordon"]
)
def test_a_roll_leaves_a_cordon_that_an_operator_orders_during_the_hook(cluster, fleet, order):
    fleet.add_site("oslo", full=0, spares=1)
    held = fleet.hold("oslo0")
    fleet.roll()
    wait_until(fleet.hooked, "the hook")
    cluster.cli(*order)
    held.unlink()
    fleet.wait_for("done")
    assert cluster.hosts["oslo0"].show()["cordoned_by"] == "operator"


def test_a_roll_leaves_a_cordon_from_before_a_retry(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1)
    mended = cluster.directory / "mended"
    cluster.cli("fleet", "roll", "--no-restart", "--exec", f"test -e {mended}", expect=FAILED)
    cluster.cli("host", "cordon", "oslo0", "--reason", "bad RAM")
    mended.touch()
    cluster.cli("fleet", "retry")
    cluster.cli("fleet", "resume")
    assert cluster.hosts["oslo0"].show()["cordon_reason"] == "bad RAM"


def test_nobody_lifts_a_cordon_while_a_hook_may_run(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1)
    cluster.cli("host", "cordon", "oslo0")
    fleet.hold("oslo0")
    runner = fleet.roll()
    wait_until(fleet.hooked, "the hook")
    assert "in hand" in cluster.cli.error("host", "uncordon", "oslo0", expect=FAILED)
    runner.kill()
    cluster.cli("fleet", "resume", expect=FAILED)
    assert "in hand" in cluster.cli.error("host", "uncordon", "oslo0", expect=FAILED)
    cluster.cli("fleet", "cancel")
    assert cluster.cli("host", "uncordon", "oslo0")["state"] == "ready"


def test_an_agent_that_the_hook_has_restarted_is_not_taken_for_the_reboot(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1)
    held = fleet.hold("oslo0")
    fleet.roll("--expect-restart", "--return-timeout", "1s")
    wait_until(fleet.hooked, "the hook")
    cluster.hosts["oslo0"].kill_agent(signal.SIGTERM)
    cluster.hosts["oslo0"].start()
    held.unlink()
    wait_until(lambda: fleet.status()["ended_unix_ms"], "the roll to end")
    assert "has not restarted" in fleet.status()["hosts"][0]["reason"]
    assert fleet.hosts_that_are("cordoned") == {"oslo0"}


def test_a_runner_that_was_replaced_starts_no_hook(cluster, fleet):
    """It stands still as it tells the host that the hook is due."""
    host = cluster.add_host(
        "oslo0", flags=("--label", "site=oslo"), prefix=("env", "CARAVAN_FAULT_POINTS=.")
    )
    reached = host.stop_at("hook")
    first = fleet.start("roll", "--exec", fleet.hook, "--no-restart")
    reached()
    first.freeze()
    host.thaw()
    assert fleet.steps()["oslo0"] == "servicing"
    cluster.cli("fleet", "cancel")
    first.thaw()
    wait_until(lambda: not first.running(), "the runner to end")
    assert fleet.hooked() == []
