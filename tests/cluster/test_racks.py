"""Emptying several hosts with one command, and evening a site out again."""

import pytest
from harness import ABORTED, BAD_INPUT, FAILED, PAGE, REFUSED, wait_until
from harness.scenarios import SPLITTER

STILL = ("--writes-per-s", 0, "--reads-per-s", 0)


def add(cluster, name, vms=0, memory="16MiB", rack="r2", site="oslo", workload=STILL):
    """Each VM has 0.4 MiB of its own, and shares a template of 1 MiB."""
    host = cluster.add_host(
        name, memory, flags=("--label", f"site={site}", "--label", f"rack={rack}")
    )
    if vms:
        cluster.cli("template", "create", "t", "--host", name, "--size", "1MiB")
    for i in range(vms):
        cluster.cli("vm", "create", f"{name}{i}", "--host", name, "--template", "t", *workload)
    return host


def owners(cluster):
    return {name: vm["host"] for name, vm in cluster.vms().items()}


def states(cluster):
    return [host["state"] for host in cluster.cli("host", "list")]


def spread(*hosts):
    """How far the share of any of these hosts, which have one cap, is from that of all."""
    shown = [host.show() for host in hosts]
    shares = [each["frames_used"] * PAGE / each["memory_cap_bytes"] for each in shown]
    return max(abs(share - sum(shares) / len(shares)) for share in shares)


@pytest.mark.sanitize
def test_a_rack_is_emptied_and_none_of_it_takes_anothers_vms(cluster):
    for name, vms in (("a", 2), ("b", 2), ("c", 0)):
        add(cluster, name, vms, "64MiB", rack="r1")
    for name in "de":
        add(cluster, name, memory="3MiB")

    done = cluster.cli("drain", "--selector", "rack=r1")
    assert (done["state"], done["emptied"], done["source_empty"]) == ("committed", [*"abc"], True)
    assert done["committed_vms"] == ["a0", "a1", "b0", "b1"]
    assert sorted(owners(cluster).values()) == [*"ddee"]
    assert states(cluster) == 3 * ["cordoned"] + 2 * ["ready"]

    assert len(cluster.cli("host", "uncordon", "--selector", "rack=r1")) == 3
    cluster.cli("host", "cordon", "--selector", "rack=r2")
    assert states(cluster) == 3 * ["ready"] + 2 * ["cordoned"]


def test_room_for_one_of_two_hosts_is_foreseen_and_reported(cluster):
    add(cluster, "a", 3)
    add(cluster, "b", 3)
    add(cluster, "c", memory="3MiB")

    plan = cluster.cli("drain", "a", "b", "--dry-run", "--bandwidth", "50mbit", expect=REFUSED)
    assert sorted(each["state"] for each in plan["drains"]) == ["fits", "refused"]
    half = cluster.cli("drain", "a", "b", "--to", "c", expect=ABORTED)
    ((emptied,), (full,)) = half["emptied"], half["not_emptied"]
    assert not half["source_empty"] and set(owners(cluster).values()) == {"c", full}
    assert half["committed_vms"] == [f"{emptied}{i}" for i in range(3)]
    assert cluster.hosts[full].show()["state"] == "ready"
    assert cluster.cli("drain", "a", "b", expect=REFUSED)["committed_vms"] == []


def test_a_dead_host_stops_no_other_and_is_not_called_empty(cluster):
    add(cluster, "a", 2)
    add(cluster, "b", 1).kill_agent()
    add(cluster, "c")
    report = cluster.cli("drain", "a", "b", expect=FAILED)
    assert (report["emptied"], report["not_emptied"]) == (["a"], ["b"])
    assert "error" in report["drains"][1]


def test_a_mistake_in_naming_several_hosts_moves_nothing(cluster):
    for name in "abc":
        add(cluster, name, 1)
    for *words, said in (
        ("drain", "--selector"),
        ("drain", "a", "typo", "typo"),
        ("drain", "a", "b", "--to", "b", "emptied too"),
        ("drain", "a", "b", "--except", "c0", "not drained"),
        ("drain", "--selector", "rack=r9", "no host matches"),
        ("drain", "a", "--selector", "rack=r2", "--selector"),
        ("host", "cordon", "--selector"),
        ("migrate", "--label", "role=none", "no VM has"),
        ("fleet", "rebalance", "--selector", "rack=r9", "no host matches"),
    ):
        assert said in cluster.cli.error(*words, expect=BAD_INPUT)
    assert "not leaving too" in cluster.cli("drain", "a", "b", "c", expect=REFUSED)["reason"]
    assert states(cluster) == 3 * ["ready"]
    assert cluster.cli("drain", "a", "b", "--except", "b0")["not_emptied"] == ["b"]
    assert owners(cluster) == {"a0": "c", "b0": "b", "c0": "c"}


def test_vms_move_by_their_label_and_to_a_host_that_is_chosen_for_them(cluster):
    add(cluster, "a", 2)
    add(cluster, "b", 2)
    add(cluster, "far", site="lima")
    assert cluster.cli("migrate", "a1")["destination"] == "b"
    add(cluster, "c")
    cluster.cli("vm", "label", "a0", "b0", "role=web")
    assert cluster.cli("migrate", "--label", "role=web")["committed_vms"] == ["a0", "b0"]
    assert owners(cluster) == {"a0": "c", "a1": "b", "b0": "c", "b1": "b"}
    assert cluster.cli("migrate", "--label", "role=web", "--to", "far")["vms"] == ["a0", "b0"]
    assert set(states(cluster)) == {"ready"}


@pytest.mark.sanitize
def test_a_rebalance_makes_the_moves_of_its_dry_run_and_a_second_makes_none(cluster):
    hosts = [
        add(cluster, "a", 9, "8MiB"),
        add(cluster, "b", 0, "8MiB"),
        add(cluster, "c", 0, "8MiB"),
    ]
    add(cluster, "closed")
    add(cluster, "far", site="lima")
    cluster.cli("host", "cordon", "closed")
    cluster.cli("vm", "label", "a0", "a8", "licence=usb")
    cluster.cli("rule", "create", "dongle", "--stay", "licence=usb")

    plan = cluster.cli("fleet", "rebalance", "--dry-run")
    before = owners(cluster)
    assert set(before.values()) == {"a"} and plan["left_out"] == ["closed"]
    done = cluster.cli("fleet", "rebalance")
    planned = {vm: move["destination"] for move in plan["moves"] for vm in move["vms"]}
    assert owners(cluster) == before | planned and not {"a0", "a8"} & set(planned)
    assert done["balanced"] and spread(*hosts) <= 0.05
    assert cluster.cli("fleet", "rebalance")["moves"] == []
    cluster.assert_no_leaks()


def test_a_rebalance_relieves_vms_that_wait_for_memory(cluster):
    a = add(cluster, "a", 0, "4MiB")
    add(cluster, "b", 0, "4MiB")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    cluster.cli(
        "vm", "create", "v0", "--host", "a", "--template", "t", *SPLITTER, "--writes-per-s", 100
    )
    cluster.cli("vm", "pause", "v0")
    for name in ("v1", "v2", "v3"):
        cluster.cli(
            "vm", "create", name, "--host", "a", "--template", "t", *SPLITTER, "--writes-per-s", 100
        )
        cluster.cli("vm", "pause", name)
    cluster.cli("vm", "resume", *cluster.vms())
    wait_until(lambda: a.show()["vms_waiting_for_memory"], "the host to fill")

    assert cluster.cli("fleet", "rebalance")["vms_moved"] >= 2
    wait_until(lambda: not a.show()["vms_waiting_for_memory"], "its VMs to go on")


def test_a_rebalance_stops_at_a_move_that_fails_and_keeps_off_a_site_in_a_roll(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1, memory="8MiB", vms=6)
    command = fleet.start("rebalance", "--bandwidth", "1mbit")
    cluster.cli("migration", "cancel", fleet.wait_for_drain()["id"])
    wait_until(lambda: not command.running(), "the rebalance to stop")
    assert command.exit_code() == ABORTED and cluster.placement() == {("oslo0", "running")}

    fleet.hold("oslo1")
    fleet.roll()
    (problem,) = cluster.cli("fleet", "rebalance", expect=REFUSED)["problems"]
    assert fleet.status()["id"] in problem
