"""A roll of a site in which no host's VMs fit on any one other."""

import signal

import pytest
from harness import FAILED, wait_until


def crowd(fleet):
    fleet.add_site("oslo", full=3, spares=0, memory="4MiB", vms=4)
    return fleet.groups()


def test_a_roll_splits_a_host_as_its_dry_run_says_and_gathers_the_group(cluster, fleet):
    before = crowd(fleet)
    plan = cluster.cli("fleet", "roll", "--dry-run")
    assert (plan["hosts_serviced"], plan["stranded"], plan["not_refilled"]) == (3, [], [])
    moves = [move for wave in plan["waves"] for move in wave["moves"]]
    assert [len(move["vms"]) for move in moves[:2]] == [2, 2]

    cluster.cli("fleet", "roll", "--retries", 0, "--no-restart", "--exec", fleet.hook)
    made = [(each["source"], each["destination"]) for each in cluster.cli("migration", "list")]
    assert made == [(move["host"], move["destination"]) for move in moves]
    assert fleet.groups() == before and fleet.moves() == {1: 8, 3: plan["vms_moved_again"]}
    assert sorted(fleet.hooked()) == sorted(fleet.hosts_that_are("ready")) == sorted(cluster.hosts)
    cluster.assert_no_leaks()


@pytest.mark.sanitize
def test_runners_die_in_the_split_and_in_the_gathering(cluster, fleet):
    before = crowd(fleet)
    runner = fleet.roll("--bandwidth", "10mbit", "--retries", 0)
    for begun in (1, 5):
        wait_until(
            lambda n=begun: len(cluster.cli("migration", "list")) >= n, "a move", within_s=90
        )
        runner.kill()
        runner = fleet.start("resume")
    fleet.wait_for("done")
    assert fleet.groups() == before and fleet.moves() == {1: 8, 3: 4}
    assert sorted(fleet.hooked()) == sorted(cluster.hosts)


def test_a_split_that_fails_halfway_runs_no_hook_and_is_finished_by_a_retry(cluster, fleet):
    before = crowd(fleet)
    runner = fleet.roll("--bandwidth", "1mbit", "--retries", 0, "--max-failures", 0)
    first = fleet.wait_for_drain()["id"]
    cluster.cli("migration", "set", first, "--bandwidth", "unlimited")
    cluster.cli("migration", "cancel", fleet.wait_for_drain(other_than={first})["id"])
    wait_until(lambda: not runner.running(), "the roll to halt")
    assert runner.exit_code() == FAILED and not fleet.hooked()

    cluster.cli("fleet", "retry")
    cluster.cli("fleet", "resume", "--detach")
    cluster.cli("fleet", "roll", "--no-restart", "--exec", fleet.hook, "--bandwidth", "1gbit")
    assert fleet.groups() == before and sorted(fleet.hooked()) == sorted(cluster.hosts)


def test_a_host_that_dies_in_its_split_and_is_deleted_leaves_no_refill_to_wait_for(cluster, fleet):
    crowd(fleet)
    runner = fleet.roll("--bandwidth", "1mbit", "--retries", 0, "--max-failures", 0)
    first = fleet.wait_for_drain()
    cluster.cli("migration", "set", first["id"], "--bandwidth", "unlimited")
    cluster.cli("migration", "cancel", fleet.wait_for_drain(other_than={first["id"]})["id"])
    wait_until(lambda: not runner.running(), "the roll to halt")
    cluster.hosts[first["source"]].kill_agent(signal.SIGTERM)
    cluster.cli("host", "delete", first["source"], "--force")

    cluster.add_host("spare", flags=("--label", "site=oslo"))
    cluster.cli("fleet", "resume", "--detach")
    cluster.cli("fleet", "roll", "--no-restart", "--exec", fleet.hook, "--bandwidth", "1gbit")
    assert fleet.status()["state"] == "done" and len(fleet.hooked()) == 2
