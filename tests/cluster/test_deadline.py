"""`drain --deadline`, on real processes. Its figures are judged in tests/outcomes."""

import re

import pytest
from harness import (
    ABORTED,
    REFUSED,
    SCENARIOS,
    Cli,
    Twins,
    Writers,
    family,
    snapshot,
    wait_until,
)
from harness.intruder import etcdctl, put

# Each VM has 1 MiB of its own, and they share another. At this rate that takes a second each.
SLOW = ("--bandwidth", "8mbit")
SCENARIO = """
[[template]]
name = "base"
size = "2MiB"

[[guests]]
name = "vm"
count = 6
template = "base"
private_fraction = 0.5
private_overlap = 1
writes_per_s = 0
reads_per_s = 100
"""
BY_PRIORITY = ["vm-4", "vm-1", "vm-5", "vm-0", "vm-3", "vm-2"]


def populate(cluster, **memory):
    cluster.add_host("a")
    for name, size in memory.items():
        cluster.add_host(name, memory=size)
    scenario = cluster.directory / "six.toml"
    scenario.write_text(SCENARIO)
    cluster.apply(scenario)
    for place, name in enumerate(BY_PRIORITY):
        cluster.cli("vm", "label", name, f"priority={3 - place}")


def hosts_of(cluster):
    vms = cluster.vms()
    return "".join(vms[name]["host"] for name in BY_PRIORITY)


def frames_sent(status):
    return status["shared_frames_sent"] + status["private_pages_sent"]


def copying(cluster):
    return [each for each in cluster.cli("migration", "list") if each["vms_in_time"]]


@pytest.mark.sanitize
def test_it_goes_on_past_its_deadline_and_keeps_all_sharing(make_cluster, tmp_path):
    twins = Twins(make_cluster, family(tmp_path))
    cluster = twins.cluster
    cluster.cli("vm", "label", *twins.names[::4], "priority=2")
    with Writers(cluster, twins.names[::3]) as writers:
        status = cluster.cli("drain", "a", "--deadline", "1ms")
    assert (status["state"], status["source_empty"]) == ("committed", True)
    assert status["vms_in_time"] == [] and sorted(status["vms_late"]) == sorted(twins.names)
    assert cluster.hosts["a"].show()["state"] == "cordoned"
    writers.assert_nothing_lost()
    twins.assert_alike()


def test_what_was_reported_as_moved_outlives_the_source(cluster):
    populate(cluster, b="64MiB")
    id = cluster.begin("drain", "a", "--deadline", "10m", *SLOW)
    cluster.wait_for_migration(id, lambda status: status["vms_in_time"] == BY_PRIORITY)
    with Writers(cluster, BY_PRIORITY[:2]) as writers:
        cluster.wait_for_migration(
            id, lambda status: set(BY_PRIORITY[:2]) <= set(status["committed_vms"])
        )
        writers.wait_for_answers()
        cluster.hosts["a"].kill()
        writers.wait_for_answers()
    writers.assert_nothing_lost()
    moved = cluster.outcome(id)["committed_vms"]
    assert sorted(moved) == sorted(BY_PRIORITY[: len(moved)])


def test_a_dry_run_names_the_late_and_moves_nothing(cluster):
    populate(cluster, b="64MiB")
    # Each takes 8 s, so the last would need 56.
    status = cluster.cli("drain", "a", "--deadline", "40s", "--bandwidth", "1mbit", "--dry-run")
    assert status["state"] == "fits" and status["vms_late"]
    assert status["vms_in_time"] + status["vms_late"] == BY_PRIORITY
    text = cluster.cli.run("drain", "a", "--deadline", "10m", "--dry-run").stdout.decode()
    assert "In time (6): " + ", ".join(BY_PRIORITY) in text
    assert hosts_of(cluster) == "aaaaaa" and cluster.hosts["a"].show()["state"] == "ready"


def test_the_lowest_are_refused_by_name_and_the_rest_go(cluster):
    populate(cluster, b="5632KiB")
    flags = ("drain", "a", "--deadline", "10m")
    foreseen = cluster.cli(*flags, "--dry-run", expect=REFUSED)
    status = cluster.cli(*flags, expect=ABORTED)
    for each in foreseen, status:
        assert each["vms_refused"] == each["vms_late"] == ["vm-2", "vm-3"]
        assert each["vms_in_time"] == BY_PRIORITY[:4]
    assert not status["source_empty"] and hosts_of(cluster) == "bbbbaa"
    assert "vm-2" in cluster.cli.run(*flags, expect=REFUSED).stdout.decode()


@pytest.mark.sanitize
def test_two_neighbours_take_turns_at_the_link(cluster):
    populate(cluster, b="4608KiB", c="4608KiB")
    before = snapshot(cluster, BY_PRIORITY[:3]), snapshot(cluster, BY_PRIORITY[3:])
    status = cluster.cli("drain", "a", "--deadline", "10m", "--bandwidth", "1mbit", "--detach")
    assert sorted(status["vms"]) == sorted(BY_PRIORITY)
    first, second = (group["id"] for group in status["groups"])
    waiting = cluster.wait_for_migration(second, lambda status: status["vms_in_time"])
    more = frames_sent(cluster.migration(first)) + 20
    cluster.wait_for_migration(first, lambda status: frames_sent(status) > more)
    assert frames_sent(cluster.migration(second)) == frames_sent(waiting)
    for id in second, first:
        cluster.cli("migration", "set", id, "--bandwidth", "unlimited")
    assert [cluster.outcome(id)["state"] for id in (first, second)] == ["committed"] * 2
    assert hosts_of(cluster) in ("bbbccc", "cccbbb")
    snapshot(cluster, BY_PRIORITY[:3]).assert_equals(before[0])
    snapshot(cluster, BY_PRIORITY[3:]).assert_equals(before[1])


@pytest.mark.sanitize
def test_a_destination_that_gets_a_deadline_is_left_for_another(cluster):
    populate(cluster, b="256MiB", c="16MiB")
    cluster.cli("vm", "create", "own", "--host", "b", "--template", "base")
    cluster.add_host("tiny", memory="64KiB")
    drain = ("drain", "a", "--deadline", "10m", "--bandwidth", "1mbit")
    with cluster.cli.daemon(cluster.directory / "drain", *drain) as command:
        (first,) = wait_until(lambda: copying(cluster), "the drain to begin")
        assert first["destination"] == "b"
        # This leaves no cordon, so only its agent knows.
        cluster.cli("drain", "b", "--to", "tiny", "--deadline", "10m", expect=REFUSED)
        assert "deadline of its own" in cluster.outcome(first["id"])["reason"]
        (second,) = wait_until(
            lambda: [each for each in copying(cluster) if each["destination"] == "c"], "another"
        )
        cluster.cli("migration", "set", second["id"], "--bandwidth", "unlimited")
        wait_until(lambda: not command.running(), "the command to end")
        assert command.exit_code() == 0
    assert hosts_of(cluster)[1:] == "ccccc"
    refusal = cluster.cli("migrate", "vm-2", "--to", "b", expect=REFUSED)
    assert "deadline of its own" in refusal["reason"]


def test_a_pinned_vm_holds_up_no_other_and_the_host_can_be_used_again(cluster):
    populate(cluster, b="64MiB")
    cluster.cli("vm", "label", "vm-4", "licence=usb")
    cluster.cli("rule", "create", "dongle", "--stay", "licence=usb")
    text = cluster.cli.run("drain", "a", "--deadline", "10m", expect=ABORTED).stdout.decode()
    assert "No place for vm-4" in text and "dongle" in text
    assert hosts_of(cluster) == "abbbbb"
    cluster.cli("host", "uncordon", "a")
    cluster.cli("drain", "b", "--deadline", "10m")
    assert hosts_of(cluster) == "aaaaaa"


def test_a_bad_priority_is_refused_and_an_old_one_stops_nothing(cluster):
    populate(cluster, b="64MiB")
    assert "whole number" in cluster.cli.error("vm", "label", "vm-0", "priority=high")
    creation = ("vm", "create", "new", "--host", "a", "--template", "base")
    assert "whole number" in cluster.cli.error(*creation, "--label", "priority=1.5")
    assert "--commit" in cluster.cli.error("drain", "a", "--deadline", "1m", "--commit", "group")
    assert sorted(cluster.vms()) == sorted(BY_PRIORITY)

    # Release 0.1.0 took any label.
    cluster.cli("vm", "label", "vm-0", "priority=7777")
    key = "/caravan/labels/vm-0"
    stored = etcdctl(cluster, "operator", "get", "--print-value-only", key).stdout[:-1]
    put(cluster, key, stored.replace(b"7777", b"high"))
    ended = cluster.cli.run("drain", "a", "--deadline", "10m")
    assert "vm-0 goes with priority 0" in ended.stderr
    assert "In time (6): " + ", ".join(BY_PRIORITY) in ended.stdout.decode()


def test_a_destination_that_dies_is_left_for_another_and_a_cancel_is_final(cluster):
    populate(cluster, b="256MiB", c="16MiB")
    drain = ("drain", "a", "--deadline", "10m", "--bandwidth", "1mbit")
    with cluster.cli.daemon(cluster.directory / "drain", *drain) as command:
        wait_until(lambda: copying(cluster), "the drain to begin")
        cluster.hosts["b"].kill()
        (second,) = wait_until(
            lambda: [each for each in copying(cluster) if each["destination"] == "c"], "another"
        )
        cluster.cli("migration", "cancel", second["id"])
        wait_until(lambda: not command.running(), "the command to end")
        assert command.exit_code() == ABORTED
        assert "In time (6): " + ", ".join(BY_PRIORITY) in command.log()
    assert hosts_of(cluster) == "aaaaaa"


def test_hosts_that_have_one_deadline_send_nothing_to_each_other(cluster):
    populate(cluster, b="256MiB", c="64MiB")
    cluster.cli("migrate", "vm-0", "vm-1", "--to", "b")
    assert cluster.cli("drain", "a", "b", "--deadline", "10m")["emptied"] == ["a", "b"]
    assert hosts_of(cluster) == "cccccc"
    assert cluster.cli("drain", "a", "--deadline", "10m")["source_empty"]
    status = cluster.cli("drain", "c", "--deadline", "10m", expect=REFUSED)
    assert status["vms_refused"] == BY_PRIORITY[::-1]
    status = cluster.cli("drain", "c", "--to", "a", "--deadline", "10m", expect=REFUSED)
    assert "cordoned" in status["reason"]


def bench(folder, name, *flags):
    """The hosts are roomy, since a small scale does not slow the VMs' growth. Each set of
    hundreds has a tenth of its VMs; tests/outcomes has them all."""
    text = re.sub(r'memory = ".*"', 'memory = "2048GiB"', (SCENARIOS / f"{name}.toml").read_text())
    (path := folder / "roomy.toml").write_text(re.sub(r"(count = \d\d)\d", r"\1", text))
    figures = Cli()("bench", path, "--scale", "1/1024", "--seed", "1", *flags)
    assert figures["verified"]
    return figures["deadline"]


def test_the_benchmark_kills_the_source_at_the_deadline(tmp_path):
    fate = bench(tmp_path, "lumenfield", "--mbit", "50", "--deadline", "7s", "--priority", "db-2=1")
    assert fate["source_killed"] and "db-2" in fate["vms_saved"] and fate["vms_lost"]
    assert len(fate["vms_saved"]) + len(fate["vms_lost"]) == 40


@pytest.mark.parametrize("name", ["counters", "dense", "sandboxes"])
def test_a_large_scenario_is_saved_whole(name, tmp_path):
    fate = bench(tmp_path, name, "--deadline", "10m")
    assert fate["vms_saved"] and not fate["vms_lost"]
