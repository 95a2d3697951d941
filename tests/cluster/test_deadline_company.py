"""`drain --deadline` beside other commands: migrations under way, other notices and `uncordon`."""

import pytest
from harness import ABORTED, REFUSED, UNSETTLED, Writers, wait_until
from test_deadline import BY_PRIORITY, copying, hosts_of, populate

CRAWL = ("--bandwidth", "1mbit")  # The six VMs take a minute.


@pytest.mark.sanitize
def test_it_replaces_a_migration_that_would_be_late_or_is_paused(cluster):
    populate(cluster, b="64MiB")
    paused = cluster.begin("migrate", *BY_PRIORITY[:3], "--to", "b", *CRAWL)
    cluster.cli("migration", "pause", paused)
    late = cluster.begin("migrate", *BY_PRIORITY[3:], "--to", "b", *CRAWL)
    with Writers(cluster, BY_PRIORITY) as writers:
        assert cluster.cli("drain", "a", "--deadline", "1s")["source_empty"]
    writers.assert_nothing_lost()
    assert [cluster.outcome(id)["state"] for id in (paused, late)] == ["aborted"] * 2


def test_it_adopts_a_migration_that_will_be_in_time(cluster):
    populate(cluster, b="64MiB")
    id = cluster.begin("migrate", *BY_PRIORITY[1:], "--to", "b", *CRAWL)
    cluster.wait_for_migration(id, lambda status: status["seconds_left"])
    status = cluster.cli("drain", "a", "--deadline", "10h")
    assert status["source_empty"] and sorted(status["vms_in_time"]) == sorted(BY_PRIORITY)
    assert cluster.outcome(id)["state"] == "committed"


@pytest.mark.sanitize
def test_a_second_deadline_takes_the_place_of_an_interrupted_first(cluster):
    populate(cluster, b="64MiB")
    drain = ("drain", "a", "--deadline", "10m", *CRAWL)
    with cluster.cli.daemon(cluster.directory / "drain", *drain) as command:
        (first,) = wait_until(lambda: copying(cluster), "the drain to begin")
        command.interrupt()
        assert command.exit_code() == UNSETTLED
    status = cluster.cli("drain", "a", "--deadline", "1ms")
    assert (status["id"], status["source_empty"]) == (first["id"], True)
    assert BY_PRIORITY[-1] in status["vms_late"]


def test_a_replica_that_is_on_its_way_bars_only_its_fellow(cluster):
    populate(cluster, b="64MiB", c="64MiB")
    cluster.cli("migrate", "vm-2", "--to", "b")
    cluster.cli("vm", "label", "vm-2", "vm-4", "role=db")
    cluster.cli("rule", "create", "db", "--apart", "role=db")
    cluster.cli(
        "migration", "pause", cluster.begin("drain", "b", "--to", "c", "--deadline", "10m", *CRAWL)
    )
    status = cluster.cli("drain", "a", "--deadline", "10m", expect=ABORTED)
    assert status["vms_refused"] == ["vm-4"] and hosts_of(cluster) == "accccb"


@pytest.mark.parametrize("own", [[], ["vm-2"]])
def test_vms_on_their_way_in_are_left_to_their_source(cluster, own):
    populate(cluster, b="64MiB", c="3MiB")
    if own:
        cluster.cli("migrate", *own, "--to", "b")
    id = cluster.begin_slow_drain(bandwidth="1mbit")
    wait_until(lambda: cluster.hosts["b"].copies() == 6, "the copies to be made")
    cluster.wait_for_migration(id, lambda status: status["wire_bytes"] > 256 * 1024)
    status = cluster.cli("drain", "b", "--deadline", "10m")
    assert (status["vms"], status["source_empty"]) == (own, True)
    assert "deadline of its own" in cluster.outcome(id)["reason"]


def test_vms_that_died_with_their_source_are_not_reported_as_in_time(cluster):
    populate(cluster, b="64MiB")
    drain = ("drain", "a", "--deadline", "10m", "--resume-within", "0", *CRAWL)
    with cluster.cli.daemon(cluster.directory / "drain", *drain) as command:
        wait_until(lambda: "In time (6)" in command.log(), "the forecast")
        cluster.hosts["a"].kill()
        wait_until(lambda: not command.running(), "the command to end")
        assert command.exit_code() == ABORTED
        assert BY_PRIORITY[-1] in command.log().partition("Late (")[2]


def test_uncordon_lifts_the_deadline_of_a_refused_drain(cluster):
    populate(cluster, b="64MiB", tiny="64KiB")
    cluster.cli("migrate", "vm-2", "--to", "b")
    cluster.cli("drain", "a", "--to", "tiny", "--deadline", "10m", expect=REFUSED)
    assert "uncordon a" in cluster.cli("migrate", "vm-2", "--to", "a", expect=REFUSED)["reason"]
    cluster.cli("host", "uncordon", "a")
    cluster.cli("migrate", "vm-2", "--to", "a")
