"""A roll knows its migrations, waits for them within limits, and says how they have ended."""

import fcntl
import os
import re
import subprocess

import pytest
from harness import DONE, FAILED, UNSETTLED, apply_herd, wait_until
from harness.gate import Gate, host_call
from test_templates import file_of, flip_bit, power_off

FAULT_POINTS = ("env", "CARAVAN_FAULT_POINTS=.")


def member(roll, name):
    return next(host for host in roll["hosts"] if host["name"] == name)


def paused_drain(cluster, fleet):
    drain = fleet.wait_for_drain()
    cluster.cli("migration", "pause", drain["id"])
    return drain["id"]


def endings(roll):
    return [(migration["id"], migration["state"]) for migration in roll["migrations"]]


def test_a_cancel_aborts_the_drain_of_a_dead_runner_and_says_so(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1)
    runner = fleet.roll("--bandwidth", "1mbit")
    id = paused_drain(cluster, fleet)
    runner.kill()
    assert endings(cluster.cli("fleet", "cancel")) == [(id, "aborted")]
    assert f"{id} from oslo0 was aborted".encode() in cluster.cli.run("fleet", "cancel").stdout


def test_a_cancel_is_unsettled_while_the_source_stands_still(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1)
    fleet.roll("--bandwidth", "1mbit", "--resume-within", "5m")
    id = paused_drain(cluster, fleet)
    cluster.hosts["oslo0"].freeze_agent()
    roll = cluster.cli("fleet", "cancel", expect=UNSETTLED)
    assert endings(roll) == [(id, "unknown")]
    assert "must not be switched off" in member(roll, "oslo0")["reason"]
    cluster.hosts["oslo0"].thaw()
    wait_until(lambda: cluster.hosts["oslo0"].show()["state"] == "ready", "the source")
    assert endings(cluster.cli("fleet", "cancel")) == [(id, "aborted")]


def test_a_cancel_leaves_the_migration_of_an_operator_alone(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1)
    fleet.add_site("lima", full=0, spares=1)
    id = cluster.begin("migrate", "oslo0-0", "--to", "lima0", "--bandwidth", "1mbit")
    paused_drain(cluster, fleet)
    fleet.roll("--selector", "site=oslo")
    wait_until(lambda: fleet.steps()["oslo0"] == "draining", "the turn of its source")
    wait_until(lambda: id in cluster.cli.run("fleet", "status").stdout.decode(), "a note")
    assert endings(cluster.cli("fleet", "cancel")) == []
    cluster.cli("migration", "set", id, "--bandwidth", "unlimited")
    cluster.cli("migration", "resume", id)
    assert cluster.outcome(id)["state"] == "committed"


@pytest.mark.parametrize("command", ["fleet", "migration"])
def test_a_cancel_that_overtakes_the_start_holds(cluster, fleet, command):
    with Gate(cluster) as gate:
        cluster.add_host("a", flags=("--etcd", gate.url))
        cluster.add_host("b")
        apply_herd(cluster)
        gate.close_at(host_call("open_migration"))
        runner = fleet.roll()
        gate.wait_until_closed()
        runner.freeze()
        id = member(fleet.status(), "a")["migration"]
        if command == "fleet":
            cluster.hosts["a"].freeze_agent()
            assert endings(cluster.cli("fleet", "cancel")) == [(id, "refused")]
        else:
            assert "None can start" in cluster.cli.error("migration", "cancel", id)
        gate.open()
        cluster.hosts["a"].thaw()
        wait_until(lambda: cluster.cli("migration", "list"), "the source to record its refusal")
        assert cluster.migration(id)["state"] == "refused"
        assert {vm["host"] for vm in cluster.vms().values()} == {"a"}


def test_the_drain_of_a_roll_orders_no_cordon_that_could_come_late(cluster, fleet):
    with Gate(cluster) as gate:
        cluster.add_host("a", flags=("--etcd", gate.url))
        cluster.add_host("b")
        apply_herd(cluster)
        gate.close_at(host_call("cordon"))
        fleet.roll()
        fleet.wait_for("done")
        assert not fleet.hosts_that_are("cordoned")


@pytest.mark.parametrize("late", [False, True], ids=["at-once", "after-the-attempt"])
def test_a_roll_names_the_vms_that_a_source_loses_in_its_drain(cluster, fleet, late):
    fleet.add_site("oslo", full=1, spares=1)
    runner = fleet.roll("--bandwidth", "1mbit", "--resume-within", "1s")
    paused_drain(cluster, fleet)
    cluster.hosts["oslo0"].kill()
    if late:
        wait_until(lambda: fleet.steps()["oslo0"] == "pending", "the attempt to fail")
    cluster.hosts["oslo0"].start()
    wait_until(lambda: not runner.running(), "the roll to end")
    assert runner.exit_code() == FAILED and fleet.hooked() == ["oslo1"]
    assert "lost on oslo0: oslo0-0, oslo0-1, oslo0-2" in member(fleet.status(), "oslo0")["reason"]
    wait_until(lambda: cluster.hosts["oslo0"].show()["vms_lost"] == 3, "the host to count them")
    cluster.cli("fleet", "retry", "oslo0")
    assert "lost 3 of its VMs" in member(cluster.cli("fleet", "resume"), "oslo0")["reason"]


def roll_to_a_dying_spare(cluster, fleet):
    cluster.add_host("a")
    b = cluster.add_host("b", prefix=FAULT_POINTS)
    apply_herd(cluster)
    reached = b.stop_at("confirmed")
    runner = fleet.roll("--retries", 0, "--resume-within", "3s")
    reached()
    b.kill()
    wait_until(lambda: runner.exit_code() == FAILED, "the roll to end")
    return runner


def test_a_roll_says_that_its_drain_is_unconfirmed_and_gives_up_in_time(cluster, fleet):
    runner = roll_to_a_dying_spare(cluster, fleet)
    assert re.search(r"a: migration \S+ is unconfirmed", runner.log())
    assert "must not be switched off" in member(fleet.status(), "a")["reason"]
    assert fleet.hooked() == ["b"]


def test_its_vms_are_not_called_missing_once_they_are_revived(cluster, fleet):
    roll_to_a_dying_spare(cluster, fleet)
    id = member(fleet.status(), "a")["migration"]
    cluster.cli.run("migration", "cancel", id, expect=None)
    for vm in wait_until(lambda: cluster.migration(id)["quarantined_vms"], "the quarantine"):
        cluster.cli("vm", "revive", vm, "--host", "a", "--force")
    cluster.outcome(id)
    cluster.add_host("c")
    cluster.cli("fleet", "retry", "a")
    assert cluster.cli("fleet", "resume")["state"] == "done"


def test_a_roll_ends_beside_a_quarantine(cluster, fleet):
    cluster.add_host("a")
    b = cluster.add_host("b", prefix=FAULT_POINTS)
    apply_herd(cluster)
    reached = b.stop_at("confirmed")
    id = cluster.begin("drain", "a", "--to", "b")
    reached()
    b.kill()
    b.start()
    wait_until(lambda: cluster.migration(id)["quarantined_vms"], "the quarantine")
    runner = fleet.roll("--retries", 0, "--max-failures", 2)
    wait_until(lambda: runner.exit_code() == FAILED, "the roll to end")
    assert "quarantine" in member(fleet.status(), "a")["reason"]
    assert fleet.hooked() == ["b"]


def test_a_runner_whose_log_nobody_reads_goes_on(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1)
    reading, writing = os.pipe()
    with open(reading, "rb") as log, open(writing, "wb", 0) as full:
        full.write(b"\n" * fcntl.fcntl(full, fcntl.F_GETPIPE_SZ))
        command = cluster.cli.command("fleet", "roll", "--no-restart", "--exec", "echo hello")
        runner = subprocess.Popen(
            command, env=cluster.cli.environment, stdin=subprocess.DEVNULL, stdout=full, stderr=full
        )
        full.close()
        try:
            fleet.wait_for("done")
            assert log.read().count(b"| hello\n") == 2 and runner.wait() == DONE
        finally:
            runner.kill()
            runner.wait()


def test_an_outage_of_etcd_costs_a_host_no_attempt(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1)
    held = fleet.hold("oslo1")
    with Gate(cluster) as gate:
        runner = fleet.roll("--retries", 0, "--etcd", gate.url)
        wait_until(fleet.hooked, "the spare's hook")
        gate.close_at(rb"~provisos/edition")
        held.unlink()
        gate.wait_until_closed()
        wait_until(lambda: runner.log().count("did not answer") >= 2, "the runner to miss etcd")
        gate.open()
        wait_until(lambda: not runner.running(), "the roll to end")
    assert fleet.status()["state"] == "done"


def test_nor_does_it_count_towards_the_time_for_its_return(cluster, fleet):
    host = cluster.add_host("a")
    held = fleet.hold("a")
    with Gate(cluster) as gate:
        runner = fleet.roll("--return-timeout", "10s", "--etcd", gate.url)
        wait_until(fleet.hooked, "the hook")
        host.kill_agent()
        held.unlink()
        runner.wait_for_log("a: returning")
        gate.close_at(rb"/caravan/hosts/a/")
        gate.wait_until_closed()
        host.start()
        wait_until(lambda: runner.log().count("did not answer") >= 4, "over ten seconds of silence")
        gate.open()
        wait_until(lambda: not runner.running(), "the roll to end")
    assert fleet.status()["state"] == "done"


@pytest.mark.parametrize("fate", ["pruned", "replaced", "deleted in turn"])
def test_a_template_that_is_deleted_during_a_hook_is_not_lost(cluster, fleet, fate):
    def template(*words):
        cluster.cli("template", *words)

    cluster.add_hosts("a", "b")
    template("create", "old", "--host", "a", "--size", "1MiB")
    if fate == "deleted in turn":
        template("copy", "old", "--to", "b")
    held = fleet.hold("a")
    runner = fleet.roll()
    wait_until(fleet.hooked, "the hook")
    if fate == "deleted in turn":
        template("delete", "old", "--host", "a")
    template("prune", "--force")
    if fate == "replaced":
        template("create", "old", "--host", "b", "--size", "2MiB")
    held.unlink()
    wait_until(lambda: not runner.running(), "the roll to end")
    assert fleet.status()["state"] == "done"


def test_nor_is_one_that_is_deleted_between_an_uncordon_and_a_retry(cluster):
    cluster.add_host("a")
    cluster.cli("template", "create", "old", "--host", "a", "--size", "1MiB")
    fails_once = f"! mkdir {cluster.directory}/once"
    cluster.cli("fleet", "roll", "--no-restart", "--exec", fails_once, expect=FAILED)
    cluster.cli("host", "uncordon", "a")
    cluster.cli("template", "delete", "old", "--host", "a", "--force")
    cluster.cli("fleet", "retry", "a")
    assert cluster.cli("fleet", "resume")["state"] == "done"


def test_but_the_removal_of_a_damaged_file_hides_no_loss(cluster, fleet):
    host = cluster.add_host("a")
    image = cluster.directory / "image"
    image.write_bytes(os.urandom(1 << 20))
    cluster.cli("template", "create", "web", "--host", "a", "--from", image)
    held = fleet.hold("a")
    runner = fleet.roll()
    wait_until(fleet.hooked, "the hook")
    power_off(host)
    flip_bit(file_of(host), 200_000)
    host.start()
    wait_until(lambda: b"damaged" in cluster.cli.run("template", "list").stdout, "the verdict")
    cluster.cli("template", "delete", "web", "--host", "a")
    held.unlink()
    wait_until(lambda: not runner.running(), "the roll to end")
    assert "last copy of template web" in member(fleet.status(), "a")["reason"]


def test_a_retry_finds_the_roll_of_its_host_behind_a_later_one(cluster, fleet):
    for name in "ab":
        cluster.add_host(name, flags=("--label", f"rack={name}"))
    roll = ("fleet", "roll", "--no-restart", "--selector")
    first = cluster.cli(*roll, "rack=a", "--exec", "false", expect=FAILED)
    cluster.cli(*roll, "rack=b", "--exec", "true")
    assert cluster.cli("fleet", "retry", "a")["id"] == first["id"]
    assert "c is in no roll" in cluster.cli.error("fleet", "retry", "c")
