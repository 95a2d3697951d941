"""Evening a site out. src/plan/balance_test.cc has the search."""

from harness import ABORTED, PAGE, REFUSED, wait_until
from harness.scenarios import SPLITTER

STILL = ("--writes-per-s", 0, "--reads-per-s", 0)


def add(cluster, name, vms=0, memory="16MiB", site="oslo", workload=STILL):
    """Each VM has 0.4 MiB of its own, and shares a template of 1 MiB."""
    host = cluster.add_host(name, memory, flags=("--label", f"site={site}"))
    if vms:
        cluster.cli("template", "create", "t", "--host", name, "--size", "1MiB")
    for i in range(vms):
        cluster.cli("vm", "create", f"{name}{i}", "--host", name, "--template", "t", *workload)
    return host


def owners(cluster):
    return {name: vm["host"] for name, vm in cluster.vms().items()}


def spread(*hosts):
    """How far the share of any of these hosts, which have one cap, is from that of all."""
    shown = [host.show() for host in hosts]
    shares = [each["frames_used"] * PAGE / each["memory_cap_bytes"] for each in shown]
    return max(abs(share - sum(shares) / len(shares)) for share in shares)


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
    assert done["balanced"]
    wait_until(lambda: spread(*hosts) <= 0.05, "the source to free its copies")
    assert cluster.cli("fleet", "rebalance")["moves"] == []
    cluster.assert_no_leaks()


def test_the_room_that_saved_vms_will_need_is_not_filled(cluster):
    for name in "ab":
        add(cluster, name, 9, "8MiB")
    cluster.cli("drain", "a", "--to-disk")
    cluster.cli("host", "uncordon", "a")
    done = cluster.cli("fleet", "rebalance")
    assert (done["moves"], done["left_out"]) == ([], ["a"])


def test_a_rebalance_relieves_vms_that_wait_for_memory(cluster):
    a = add(cluster, "a", 0, "4MiB")
    add(cluster, "b", 0, "4MiB")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    flags = ("--host", "a", "--template", "t", *SPLITTER, "--writes-per-s", 100)
    for i in range(4):  # Paused, or the first would take the room of the last.
        cluster.cli("vm", "create", f"v{i}", *flags, "--paused")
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
