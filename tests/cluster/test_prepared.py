"""`drain --prepare`, on real processes. Its races and its figures are judged in simulated time."""

import signal
from datetime import datetime, timedelta, timezone

import pytest
from harness import (
    ABORTED,
    FAILED,
    PAGE,
    REFUSED,
    Twins,
    Writers,
    apply_herd,
    family,
    snapshot,
    wait_until,
)
from harness.http import metrics
from test_audit import flip_a_bit, frames_in


def frames_sent(status):
    return status["shared_frames_sent"] + status["private_pages_sent"]


def await_step(cluster, id, vms):
    """For guests that write nothing."""

    def in_step(status):
        kept = cluster.hosts["b"].show()["prepared_frames"].get("a", 0) * PAGE
        whole = status["state"] == "prepared" and status["remaining_bytes"] == 0
        return whole and status["vms"] == sorted(vms) and kept == status["footprint_bytes"]

    return cluster.wait_for_migration(id, in_step)


@pytest.mark.sanitize
def test_a_drain_finishes_it_on_the_host_that_has_it(make_cluster, tmp_path):
    twins = Twins(make_cluster, family(tmp_path))
    cluster = twins.cluster
    cluster.add_host("roomier", memory="1GiB")
    with Writers(cluster, twins.names[::3]) as writers:
        copy = cluster.cli("drain", "a", "--prepare", "--to", "b")
        assert (copy["state"], copy["source_empty"]) == ("prepared", False)
        assert cluster.placement() == {("a", "running")}
        assert cluster.hosts["a"].show()["state"] == "ready"
        writers.wait_for_answers()
        status = cluster.cli("drain", "a")
    assert (status["destination"], status["source_empty"]) == ("b", True)
    assert status["prepared_bytes"] > 0
    assert status["pages_verified"] * PAGE == status["unshared_bytes"]
    assert cluster.migration(copy["id"])["state"] == "committed"
    writers.assert_nothing_lost()
    twins.assert_alike()


def test_it_follows_commands_and_restarts_and_serves_a_deadline(cluster):
    a, b = cluster.add_hosts("a", "b")
    apply_herd(cluster, writes_per_s=0)
    id = cluster.cli("drain", "a", "--prepare")["id"]
    assert cluster.cli("drain", "a", "--prepare")["id"] == id
    cluster.cli("vm", "clone", "web-0", "child", "--writes-per-s", 0)
    cluster.cli("vm", "create", "new", "--host", "a", "--template", "web", "--writes-per-s", 0)
    cluster.cli("vm", "pause", "web-1")
    cluster.cli("vm", "delete", "web-2")
    names = list(cluster.vms())
    for host in b, a:
        await_step(cluster, id, names)
        host.kill_agent()
        host.start()
    await_step(cluster, id, names)
    before = snapshot(cluster, names)
    # From cold, that would take two minutes.
    status = cluster.cli("drain", "a", "--deadline", "1m", "--bandwidth", "1mbit")
    assert status["source_empty"] and frames_sent(status) == 0
    snapshot(cluster, names).assert_equals(before)
    assert cluster.vms()["web-1"]["state"] == "paused"
    cluster.assert_no_leaks()


def test_it_gives_way_and_a_flipped_bit_is_never_committed(cluster):
    _, b = cluster.add_hosts("a", "b", memory="32MiB")
    names = apply_herd(cluster, writes_per_s=0)
    before = snapshot(cluster, names)
    id = cluster.cli("drain", "a", "--prepare")["id"]
    cluster.cli("template", "create", "ballast", "--host", "b", "--size", "28MiB")
    status = cluster.wait_for_migration(id, lambda status: status["waits_for"] == "room")
    assert status["state"] == "suspended" and not status["seconds_left"]
    cluster.cli("template", "delete", "ballast", "--host", "b", "--force")
    await_step(cluster, id, names)

    flip_a_bit(b, dict([min(frames_in(b).items())]))
    assert "audit" in cluster.cli("drain", "a", expect=ABORTED)["reason"]
    assert cluster.migration(id)["state"] == "aborted"
    b.wait_for_frames(0)
    assert cluster.cli("drain", "a")["prepared_bytes"] == 0
    snapshot(cluster, names).assert_equals(before)


def test_it_is_shown_refused_and_ended(cluster, http):
    cluster.add_host("small", memory="4MiB")
    prepare = ("drain", "a", "--prepare", "--to")
    assert "no room" in cluster.cli(*prepare, "small", expect=REFUSED)["reason"]
    assert "excludes" in cluster.cli.error(*prepare, "b", "--dry-run")
    id = cluster.cli(*prepare, "b", "--bandwidth", "400mbit")["id"]
    assert id in cluster.cli.error(*prepare, "small", expect=FAILED)
    assert "would take about" in cluster.cli.run("migration", "show", id).stdout.decode()
    shown = {name.split("{")[0] for name in metrics(http["a"])}
    assert "prepared_drain_seconds" in shown
    assert "migration_remaining_bytes" not in shown  # An alert would call it stuck.
    assert cluster.cli("migration", "cancel", id)["state"] == "aborted"
    cluster.hosts["b"].wait_for_frames(0)

    id = cluster.cli(*prepare, "b")["id"]
    assert cluster.cli("drain", "b")["source_empty"]
    cluster.wait_for_migration(id, lambda status: "cordoned" in status["reason"])
    cluster.hosts["b"].wait_for_frames(0)


def test_a_shutdown_uses_it(cluster):
    a = cluster.add_host("a")
    cluster.add_host("b", memory="24MiB")
    cluster.add_host("roomier", memory="1GiB")
    apply_herd(cluster, writes_per_s=0)
    cluster.cli("drain", "a", "--prepare", "--to", "b")
    a.kill_agent(signal.SIGPWR)
    wait_until(lambda: cluster.placement() == {("b", "running")}, "the VMs to run on b")


def test_a_roll_prepares_before_its_window_and_leaves_no_copy(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1, memory="64MiB")
    cluster.add_host("a", flags=("--label", "site=oslo", "--label", "due=yes"))
    cluster.add_host("b")
    apply_herd(cluster, writes_per_s=0)
    later = datetime.now(timezone.utc) + timedelta(hours=2)
    roll = ("--selector", "due=yes", "--prepare", "--window")

    def prepared():
        return [each for each in cluster.cli("migration", "list") if each["state"] == "prepared"]

    def begin():
        runner = fleet.roll(*roll, f"{later:%H:%M}-{later + timedelta(hours=1):%H:%M}")
        assert wait_until(prepared, "the copy")[0]["destination"] == "oslo0"
        assert not fleet.hosts_that_are("cordoned")
        return runner

    runner = begin()
    cluster.cli("fleet", "cancel")
    wait_until(lambda: runner.exit_code() is not None, "the runner to end")
    assert not prepared()
    cluster.hosts["oslo0"].wait_for_frames(0)

    begin()
    cluster.cli("fleet", "roll", "--no-restart", "--exec", fleet.hook, *roll, "always")
    (drain,) = [each for each in cluster.cli("migration", "list") if each["committed_vms"]]
    assert frames_sent(drain) == 0 and fleet.hooked() == ["a"] and not prepared()
