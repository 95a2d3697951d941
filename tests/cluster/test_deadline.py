"""A drain with a deadline moves the most important VMs first, and says which will be in time."""

from harness import ABORTED, BAD_INPUT, MIB, UNSETTLED, apply_herd, wait_until
from test_placement import add
from test_reports import in_background


def apply_ranked_herd(cluster):
    """Eight VMs, of which the last two come first."""
    names = apply_herd(cluster, writes_per_s=0)
    cluster.cli("vm", "label", "web-7", "priority=9")
    cluster.cli("vm", "label", "web-6", "priority=1")
    cluster.cli("vm", "label", "web-0", "priority=-1")
    return names


def seconds_for_one_vm(dry_run):
    """By what it has measured, which on a busy machine is far less than the limit allows."""
    (leg,) = dry_run["groups"]
    rate = min(leg["rate_bytes_per_s"], leg["bandwidth_bits_per_s"] / 8)
    return 4 * MIB / (0.8 * max(rate, 1)) + 20 * leg["round_trip_ms"] / 1000 + 1


def test_vms_leave_by_priority_and_go_on_after_the_deadline(cluster):
    cluster.add_hosts("a", "b")
    names = apply_ranked_herd(cluster)
    cluster.cli("drain", "a", "--deadline", "0s", expect=BAD_INPUT)
    roomy = cluster.cli("drain", "a", "--deadline", "1h", "--dry-run")
    assert roomy["vms_in_time"] == names and roomy["vms_late"] == []
    tight = cluster.cli("drain", "a", "--deadline", "30s", "--bandwidth", "2mbit", "--dry-run")
    assert "web-0" in tight["vms_late"]
    assert "web-7" in tight["vms_in_time"] or seconds_for_one_vm(tight) > 30

    cluster.cli("vm", "label", "web-3", "priority=high")
    cluster.cli("vm", "label", "web-4", "Priority=9")
    assert (
        "counts as 0: web-3, web-4"
        in cluster.cli.run("drain", "a", "--deadline", "1h", "--dry-run").stderr
    )

    done = cluster.cli("drain", "a", "--deadline", "1ms")
    assert [wave["vms"] for wave in done["groups"][:2]] == [["web-7"], ["web-6"]]
    assert done["groups"][-1]["vms"] == ["web-0"]
    assert done["source_empty"] and done["vms_late"] == names
    assert sum(wave["shared_frames_sent"] for wave in done["groups"]) <= 1024
    cluster.assert_no_leaks()


def test_what_is_reported_as_moved_survives_the_source(cluster):
    a, _ = cluster.add_hosts("a", "b")
    apply_ranked_herd(cluster)
    cluster.cli("drain", "a", "--deadline", "10s", "--bandwidth", "20mbit", "--detach")

    def moved():
        return [vm for wave in cluster.cli("migration", "list") for vm in wave["committed_vms"]]

    reported = wait_until(moved, "a VM to move")
    a.kill()
    assert reported[0] == "web-7"
    for name in reported:
        assert cluster.cli("vm", "show", name)["host"] == "b"
        wait_until(lambda: cluster.cli("vm", "show", name)["state"] == "running", name)


def test_too_little_room_goes_to_the_highest_priorities(cluster):
    add(cluster, "a")
    add(cluster, "b", "8MiB")
    apply_ranked_herd(cluster)
    done = cluster.cli("drain", "a", "--deadline", "1m", expect=ABORTED)
    assert done["committed_vms"][:2] == ["web-7", "web-6"] and "web-0" in done["vms_late"]


def test_a_host_under_notice_turns_away_what_is_on_its_way(cluster):
    add(cluster, "a")
    add(cluster, "b", "1GiB")
    add(cluster, "c")
    apply_herd(cluster, count=2, writes_per_s=0)
    first = cluster.cli("drain", "a", "--deadline", "1m", "--bandwidth", "1mbit", "--detach")
    assert first["destination"] == "b"
    cluster.cli.run("drain", "b", "--deadline", "1m")

    def latest():
        return cluster.cli("migration", "list", "--host", "a")[-1]

    wait_until(lambda: latest()["destination"] == "c", "the next leg")
    assert "b has a deadline" in cluster.migration(first["id"])["reason"]
    cluster.cli("migration", "cancel", latest()["id"])


def test_a_deadline_takes_the_place_of_a_slow_drain(cluster, herd):
    slow = cluster.begin_slow_drain(bandwidth="1mbit")
    assert cluster.cli("drain", "a", "--deadline", "1h")["vms_in_time"] == herd
    assert "has a deadline" in cluster.migration(slow)["reason"]


def test_a_vm_that_needs_its_command_holds_up_no_other(cluster):
    """A rule binds web-1, so it cannot start once the command has given its turns back."""
    cluster.add_hosts("a", "b")
    apply_herd(cluster, count=3, size="2MiB", writes_per_s=0)
    cluster.cli("vm", "label", "web-0", "priority=2")
    cluster.cli("vm", "label", "web-1", "priority=1", "role=db")
    cluster.cli("rule", "create", "databases", "--apart", "role=db")
    cluster.begin("drain", "a", "--deadline", "1h", "--bandwidth", "4mbit")
    wait_until(lambda: cluster.vms()["web-2"]["host"] == "b", "the last wave")
    assert cluster.vms()["web-1"]["host"] == "a"


def test_a_wave_that_stays_unconfirmed_lets_its_other_vms_go_elsewhere(cluster):
    cluster.add_hosts("a", "c")
    b = cluster.add_host("b", "1GiB", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    names = apply_herd(cluster, count=3, size="1MiB", writes_per_s=0)
    reached = b.stop_at("confirmed")
    wave = cluster.cli("drain", "a", "--deadline", "1h", "--bandwidth", "1mbit", "--detach")
    reached()

    def on_c():
        return {name for name, vm in cluster.vms().items() if vm["host"] == "c"}

    def held():
        return set(cluster.migration(wave["id"])["quarantined_vms"])

    wait_until(lambda: on_c() and on_c() | held() == set(names), "the others to reach c")
    assert held() and not held() & on_c()
    b.thaw()
    wait_until(lambda: cluster.placement() == {("b", "running"), ("c", "running")}, "its word")
    wait_until(lambda: not cluster.hosts["a"].copies(), "the source to free its copies")


def lift_limits(cluster):
    for leg in cluster.cli("migration", "list"):
        if leg["state"] == "copying":
            cluster.cli.run("migration", "set", leg["id"], "--bandwidth", "unlimited", expect=None)


def test_a_deadline_outlives_its_agent(cluster):
    a, _ = cluster.add_hosts("a", "b")
    names = apply_ranked_herd(cluster)
    it, result = in_background(cluster, "drain", "a", "--deadline", "1h", "--bandwidth", "1mbit")
    (first,) = wait_until(lambda: cluster.cli("migration", "list"), "its first wave")
    cluster.wait_for_migration(first["id"], lambda leg: leg["state"] == "copying")
    a.kill_agent()
    a.start()
    wait_until(lambda: lift_limits(cluster) or it.poll() is not None, "the command to end")
    code, done = result()
    assert code == 0 and done["source_empty"] and done["vms_in_time"] == names
    for group in done["groups"]:
        shown = cluster.migration(group["id"])
        assert (shown["state"], shown["vms"]) == (group["state"], group["vms"])


def test_no_vm_is_called_in_time_that_its_dead_source_still_had(cluster):
    a, _ = cluster.add_hosts("a", "b")
    apply_ranked_herd(cluster)
    flags = ("--deadline", "1h", "--bandwidth", "1mbit", "--resume-within", "0")
    with cluster.cli.daemon(cluster.directory / "it", "drain", "a", *flags) as it:
        it.wait_for_log("All VMs will be in time")
        a.kill()
        wait_until(lambda: not it.running(), "the command to end")
        assert it.exit_code() == UNSETTLED and "None of the VMs" in it.log()
