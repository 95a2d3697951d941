"""A roll splits a host whose VMs fit on no one neighbour, and puts them together again."""

import pytest
from harness import FAILED, UNSETTLED, wait_until

OVER_HALF_FULL = {"spares": 0, "memory": "5MiB", "vms": 6}


def frames_used(cluster):
    return sum(host["frames_used"] for host in cluster.cli("host", "list"))


def wait_for_frames(cluster, before):
    """The last source may still be freeing its copies."""
    wait_until(lambda: frames_used(cluster) <= 1.02 * before, "the frames to be as few as before")


@pytest.mark.parametrize("hosts", [3, 6])
def test_every_host_is_serviced_and_every_group_ends_by_itself(cluster, fleet, hosts):
    fleet.add_site("oslo", full=hosts, **OVER_HALF_FULL)
    groups, frames = fleet.groups(), frames_used(cluster)
    plan = cluster.cli("fleet", "roll", "--dry-run")
    assert plan["hosts_serviced"] == hosts and plan["not_refilled"] == []
    assert all(move["part"] for move in plan["waves"][0]["moves"])

    roll = cluster.cli("fleet", "roll", "--exec", fleet.hook, "--no-restart", "--retries", 0)
    assert roll["state"] == "done" and sorted(fleet.hooked()) == sorted(cluster.hosts)
    assert fleet.groups() == groups
    wait_for_frames(cluster, frames)


def test_a_runner_that_is_killed_between_two_parts_is_taken_over(cluster, fleet):
    fleet.add_site("oslo", full=3, **OVER_HALF_FULL)
    groups = fleet.groups()
    runner = fleet.roll("--bandwidth", "2mbit")
    first = fleet.wait_for_drain()
    runner.kill()
    assert len(first["vms"]) < 6
    again = ("--exec", fleet.hook, "--no-restart", "--bandwidth", "unlimited")
    assert cluster.cli("fleet", "roll", *again)["state"] == "done"
    assert fleet.groups() == groups and sorted(fleet.hooked()) == sorted(cluster.hosts)


def test_hosts_that_can_never_be_emptied_are_not_tried_and_halt_nothing(cluster, fleet):
    fleet.add_site("lima", full=2, **OVER_HALF_FULL)
    fleet.add_site("oslo", full=1, spares=1)
    why = cluster.cli("fleet", "roll", "--dry-run")["why_stranded"]
    assert set(why) == {"lima0", "lima1"} and "short" in why["lima0"]

    roll = cluster.cli("fleet", "roll", expect=FAILED)
    assert roll["state"] == "incomplete"
    assert fleet.steps() == {
        "lima0": "skipped",
        "lima1": "skipped",
        "oslo0": "done",
        "oslo1": "done",
    }
    assert [move["source"] for move in cluster.cli("migration", "list")] == ["oslo0"]


def test_a_host_that_fails_its_check_gets_no_vms(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1)
    check = 'echo "$1 is unwell"; test "$1" != oslo1'
    roll = cluster.cli("fleet", "roll", "--check", check, expect=FAILED)
    spare = roll["hosts"][1]
    assert spare["step"] == "failed" and spare["hook_output"] == ["oslo1 is unwell"]
    assert fleet.hosts_that_are("cordoned") == {"oslo1"}
    assert cluster.placement() == {("oslo0", "running")}

    cluster.cli("fleet", "accept", "oslo1")
    assert cluster.cli("fleet", "resume")["state"] == "done"


def test_a_host_that_is_skipped_keeps_its_vms(cluster, fleet):
    fleet.add_site("oslo", full=2, spares=1)
    held = fleet.hold("oslo2")
    runner = fleet.roll()
    wait_until(fleet.hooked, "the first hook")
    assert "its turn has come" in cluster.cli.error("fleet", "skip", "oslo2", expect=FAILED)
    cluster.cli("fleet", "skip", "oslo0")
    held.unlink()
    wait_until(lambda: not runner.running(), "the roll to end")
    assert fleet.steps() == {"oslo0": "skipped", "oslo1": "done", "oslo2": "done"}
    assert {vm["host"] for name, vm in cluster.vms().items() if "oslo0" in name} == {"oslo0"}


def test_a_host_whose_neighbour_is_dead_is_saved_after_its_retries(cluster, fleet):
    fleet.add_site("oslo", full=3, **OVER_HALF_FULL)
    cluster.hosts["oslo2"].kill()
    wait_until(lambda: fleet.hosts_that_are("unreachable"), "the host to be missed")
    limits = ("--retries", 1, "--backoff", "10ms", "--max-failures", 1)
    cluster.cli("fleet", "roll", "--to-disk", *limits, expect=FAILED)
    assert fleet.steps() == {"oslo0": "done", "oslo1": "done", "oslo2": "failed"}
    assert {("oslo0", "running"), ("oslo1", "running")} < cluster.placement()


def test_a_pair_saves_only_what_does_not_fit_next_door(cluster, fleet):
    fleet.add_site("oslo", full=2, **OVER_HALF_FULL)
    cluster.cli("vm", "label", "oslo0-5", "oslo1-5", "priority=1")
    before, frames = {name: vm["host"] for name, vm in cluster.vms().items()}, frames_used(cluster)
    plan = cluster.cli("fleet", "roll", "--to-disk", "--dry-run")
    assert plan["hosts_serviced"] == 2 and plan["not_refilled"] == []
    hook = fleet.hold("oslo0")
    fleet.roll("--to-disk", "--retries", 0)
    wait_until(lambda: "oslo0" in fleet.hooked(), "its hook")
    own = {name: vm for name, vm in cluster.vms().items() if before[name] == "oslo0"}
    places = {(vm["host"], vm["state"]) for vm in own.values()}
    assert places == {("oslo0", "saved"), ("oslo1", "running")}
    assert own["oslo0-5"]["host"] == "oslo1"
    hook.unlink()
    fleet.wait_for("done")
    assert {name: vm["host"] for name, vm in cluster.vms().items()} == before
    wait_for_frames(cluster, frames)


def ended_with_a_refusal(cluster):
    legs = cluster.cli("migration", "list")
    return any(leg["state"] == "refused" for leg in legs) and legs


def test_a_split_that_is_cancelled_while_its_agent_stands_still_goes_no_further(cluster, fleet):
    fleet.add_site("oslo", full=3, **OVER_HALF_FULL)
    runner = fleet.roll("--bandwidth", "1mbit", "--resume-within", "5m")
    first = fleet.wait_for_drain()
    cluster.cli("migration", "pause", first["id"])
    source = cluster.hosts[first["source"]]
    runner.kill()
    source.freeze_agent()
    cluster.cli("fleet", "cancel", expect=UNSETTLED)
    source.thaw()
    wait_until(lambda: source.show()["state"] == "ready", "the source")
    cluster.cli.run("migration", "resume", first["id"], expect=None)
    cluster.outcome(first["id"])
    legs = wait_until(lambda: ended_with_a_refusal(cluster), "the order to end")
    assert [leg["id"] for leg in legs if leg["state"] != "refused"] == [first["id"]]
