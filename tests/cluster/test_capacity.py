"""The cap holds: admission, growth, residents, and memory that goes back to the system."""

import contextlib

import pytest
from faults.network import Namespace, why_unavailable
from harness import (
    ABORTED,
    DONE,
    FAILED,
    MIB,
    PAGE,
    REFUSED,
    SCENARIOS,
    SPLITTER,
    Writers,
    apply_herd,
    frames_of,
    snapshot,
    wait_until,
)


def assert_cap_held(host):
    shown = host.show()
    assert shown["frames_peak"] * PAGE <= shown["memory_cap_bytes"]
    assert host.store_bytes() <= shown["memory_cap_bytes"]


def test_admission_is_exact_to_the_frame(cluster, way):
    cluster.add_hosts("a", "b")
    names = apply_herd(cluster, writes_per_s=0)
    footprint = len(frames_of(cluster, names)) * PAGE
    short, exact = cluster.add_host("short", footprint - PAGE), cluster.add_host("exact", footprint)

    status = cluster.cli("drain", "a", "--to", "short", *way, expect=REFUSED)
    assert status["state"] == "refused"
    assert str(footprint) in status["reason"] and str(footprint - PAGE) in status["reason"]
    assert status["wire_bytes"] < PAGE
    assert (short.show()["frames_peak"], short.store_bytes()) == (0, 0)

    cluster.cli("drain", "a", "--to", "exact", *way)
    exact.wait_for_frames(footprint // PAGE)
    assert_cap_held(exact)


@pytest.mark.sanitize
def test_of_two_sources_that_race_for_room_for_one_the_other_is_refused(cluster, mode):
    cluster.add_hosts("a", "b")
    spare = cluster.add_host("spare", "12MiB")
    for host in "ab":
        cluster.cli("template", "create", host, "--host", host, "--size", "8MiB")
        cluster.cli("vm", "create", f"on-{host}", "--host", host, "--template", host)

    def drain(host):
        return cluster.cli("drain", host, "--to", "spare", *mode, expect=(DONE, REFUSED))["state"]

    states = cluster.each(drain, "ab")
    assert sorted(states.values()) == ["committed", "refused"]
    for host, state in states.items():
        assert cluster.vms()[f"on-{host}"]["host"] == ("spare" if state == "committed" else host)
        assert cluster.hosts[host].show()["state"] == (
            "cordoned" if state == "committed" else "ready"
        )
    assert_cap_held(spare)
    cluster.assert_no_leaks()


def test_a_group_that_outgrows_the_destination_never_passes_its_cap(cluster, mode):
    cluster.add_host("a")
    b = cluster.add_host("b", "76MiB")
    names = cluster.apply(SCENARIOS / "outgrowing.toml", "--scale", "1/1024", "--paused")
    cluster.cli("vm", "resume", *names)
    drain = ("drain", "a", "--to", "b", "--bandwidth", "200mbit", *mode)
    status = cluster.cli(*drain, expect=(REFUSED, ABORTED))
    assert "grow" in status["reason"]
    assert cluster.placement() == {("a", "running")}
    assert_cap_held(b)
    b.wait_for_frames(0)


def crowd_a_destination(cluster, growing):
    """Host `c` has 8 MiB to spare beside a group of 64 MiB, which takes 27 s at 20mbit. Either the
    group or a resident is to grow by 1 MiB a second. Returns the VMs that will, paused."""
    cluster.add_hosts("a", "b")
    splitter = {"private_fraction": 0, "reads_per_s": 0}
    rate = 32 if growing == "group" else 0
    names = apply_herd(cluster, "--paused", size="64MiB", writes_per_s=rate, **splitter)
    if growing == "group":
        cluster.add_host("c", "72MiB")
        return names
    cluster.add_host("c", "200MiB")
    cluster.cli("template", "create", "own", "--host", "c", "--size", "128MiB")
    hungry = (*SPLITTER, "--writes-per-s", 256, "--paused")
    cluster.cli("vm", "create", "resident", "--host", "c", "--template", "own", *hungry)
    return ["resident"]


def grow(cluster, growing):
    cluster.cli("vm", "resume", *crowd_a_destination(cluster, growing))
    wait_until(lambda: sum(vm["steps"] for vm in cluster.vms().values()) > 300, "a rate to show")


@pytest.mark.parametrize("growing", ["group", "resident"])
@pytest.mark.parametrize("dry_run", [(), ("--dry-run",)])
def test_measured_growth_that_will_not_fit_is_refused(cluster, growing, dry_run):
    grow(cluster, growing)
    drain = ("drain", "a", "--to", "c", "--bandwidth", "20mbit", *dry_run)
    status = cluster.cli(*drain, expect=REFUSED)
    assert "growth" in status["reason"] and status["shared_frames_sent"] == 0


@pytest.fixture
def slow_network():
    """Whatever the test starts talks at 20 Mbit/s, which no agent is told."""
    if reason := why_unavailable():
        pytest.skip(reason)
    with contextlib.closing(Namespace()) as namespace, namespace.entered():
        namespace.run("ip link set lo mtu 1500")
        namespace.run("tc qdisc add dev lo root tbf rate 20mbit burst 16kb latency 50ms")
        yield


@pytest.mark.parametrize("growing", ["group", "resident"])
@pytest.mark.parametrize("flags, ending", [(("--dry-run",), REFUSED), ((), ABORTED)])
def test_growth_is_forecast_on_the_measured_link(slow_network, cluster, growing, flags, ending):
    grow(cluster, growing)
    status = cluster.cli("drain", "a", "--to", "c", "--mode", "precopy", *flags, expect=ending)
    assert "would add at least" in status["reason"]
    assert cluster.vms()["web-0"]["host"] == "a"


@pytest.mark.parametrize("spare_frames, ending", [(32, "aborted"), (1024, "committed")])
def test_growth_that_admission_could_not_see(cluster, mode, spare_frames, ending):
    cluster.add_hosts("a", "b")
    names = apply_herd(cluster, writes_per_s=0)
    footprint = len(frames_of(cluster, names))
    c = cluster.add_host("c", (footprint + spare_frames) * PAGE)
    writers = Writers(cluster, names)  # They will split every client page.
    id = cluster.begin("drain", "a", "--to", "c", "--bandwidth", "30mbit", *mode)
    cluster.wait_for_migration(id, lambda status: status["state"] != "admitting")
    with writers:
        status = cluster.outcome(id)

    assert status["state"] == ending and (ending == "committed" or "growth" in status["reason"])
    writers.assert_nothing_lost()
    c.wait_for_frames(len(frames_of(cluster, names)) if ending == "committed" else 0)
    assert_cap_held(c)


@pytest.mark.sanitize
def test_a_drain_gives_way_to_a_resident_that_grows(cluster, mode):
    cluster.add_host("a")
    b = cluster.add_host("b", "36MiB")
    apply_herd(cluster)
    cluster.cli("template", "create", "own", "--host", "b", "--size", "16MiB")
    hungry = (*SPLITTER, "--writes-per-s", 4000, "--max-steps", 4000, "--paused")
    cluster.cli("vm", "create", "resident", "--host", "b", "--template", "own", *hungry)

    id = cluster.begin_slow_drain(*mode)
    cluster.cli("vm", "resume", "resident")
    status = cluster.outcome(id)
    assert status["state"] == "aborted" and "grow" in status["reason"]
    cluster.wait_for_steps(4000)
    assert {vm["host"] for name, vm in cluster.vms().items() if name != "resident"} == {"a"}
    assert_cap_held(b)
    cluster.assert_no_leaks()


def fill_host_until_a_guest_waits(cluster):
    a = cluster.add_host("a", "10MiB")
    for template in ("web", "ballast"):
        cluster.cli("template", "create", template, "--host", "a", "--size", "4MiB")
    hungry = (*SPLITTER, "--writes-per-s", 2000, "--max-steps", 1000)
    cluster.cli("vm", "create", "hungry", "--host", "a", "--template", "web", *hungry)
    wait_until(lambda: cluster.vms()["hungry"]["waiting_for_memory"], "the guest to wait")
    assert a.show()["frames_used"] * PAGE == 10 * MIB
    return a


@pytest.mark.sanitize
def test_a_guest_on_a_full_host_waits_visibly_until_there_is_room(cluster):
    a = fill_host_until_a_guest_waits(cluster)
    assert b"waiting for memory" in cluster.cli.run("vm", "list").stdout
    assert a.show()["vms_waiting_for_memory"] == 1
    assert cluster.vms()["hungry"]["steps"] < 1000

    cluster.cli("template", "delete", "ballast", "--host", "a", "--force")
    cluster.wait_for_steps(1000)
    assert not cluster.vms()["hungry"]["waiting_for_memory"]
    assert_cap_held(a)


def test_a_paused_guest_waits_for_no_memory(cluster):
    a = fill_host_until_a_guest_waits(cluster)
    assert not cluster.cli("vm", "pause", "hungry")[0]["waiting_for_memory"]
    assert a.show()["vms_waiting_for_memory"] == 0
    cluster.cli("vm", "resume", "hungry")
    wait_until(lambda: cluster.vms()["hungry"]["waiting_for_memory"], "the guest to wait again")
    cluster.cli("template", "delete", "ballast", "--host", "a", "--force")
    cluster.wait_for_steps(1000)


def test_a_source_with_no_free_frame_is_drained(make_cluster, way):
    full, roomy = make_cluster(), make_cluster()
    a = fill_host_until_a_guest_waits(full)
    fill_host_until_a_guest_waits(roomy)
    roomy.cli("template", "delete", "ballast", "--host", "a", "--force")
    full.add_host("b")

    full.cli("drain", "a", "--to", "b", *way)
    for cluster in (full, roomy):
        cluster.wait_for_steps(1000)
    snapshot(full, ["hungry"]).assert_equals(snapshot(roomy, ["hungry"]))
    assert_cap_held(a)
    full.assert_no_leaks()


def test_what_does_not_fit_a_host_is_not_made(cluster):
    a, _ = cluster.add_hosts("a", "b", memory="5MiB")
    cluster.cli("template", "create", "web", "--host", "a", "--size", "4MiB")
    before = cluster.inventory()
    for command in [
        ("template", "create", "big", "--host", "a", "--size", "2MiB"),
        ("vm", "create", "big", "--host", "a", "--template", "web"),
    ]:
        assert "MiB" in cluster.cli.error(*command, expect=FAILED)
        assert cluster.inventory() == before
    assert_cap_held(a)
    cluster.assert_no_leaks()


def test_a_shared_frame_is_one_real_frame_and_goes_back_to_the_system(cluster, way):
    a, b = cluster.add_hosts("a", "b")
    frames = len(frames_of(cluster, apply_herd(cluster, writes_per_s=0)))
    assert a.store_bytes() == a.show()["frames_used"] * PAGE
    cluster.cli("drain", "a", "--to", "b", *way)
    wait_until(lambda: a.store_bytes() == 4 * MIB, "the source to keep only its template")
    wait_until(lambda: b.store_bytes() == frames * PAGE, "the destination to hold the footprint")
    cluster.assert_no_leaks()


@pytest.mark.hungry
@pytest.mark.xdist_group("large")  # Side by side, these would use up the machine's process ids.
def test_a_group_of_over_a_thousand_commits(cluster, way):
    cluster.add_hosts("a", "b")
    tiny = {"size": "256KiB", "private_fraction": 0.1, "writes_per_s": 1, "reads_per_s": 0}
    names = apply_herd(cluster, count=1001, **tiny)
    status = cluster.cli("drain", "a", "--to", "b", *way)
    assert (len(status["vms"]), status["pages_verified"]) == (1001, 1001 * 64)
    assert cluster.placement() == {("b", "running")} and list(cluster.vms()) == names
    cluster.cli("vm", "delete", names[0])  # One command deletes at most a thousand.
    cluster.assert_no_leaks()


def test_a_refused_vm_is_not_counted_in_what_its_host_uses(cluster):
    cluster.add_host("a", memory="32MiB")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "20MiB")
    create = ("vm", "create", "v", "--host", "a", "--template", "t", "--private-fraction", 1)
    assert "20 MiB of its 32 MiB" in cluster.cli.error(*create, expect=None).replace(".0", "")
