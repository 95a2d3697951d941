"""What crosses the wire, and what shares a frame afterwards."""

import os

import pytest
from harness import (
    PAGE,
    REFUSED,
    SCENARIOS,
    GuestClient,
    apply_herd,
    frames_of,
    page_map,
    snapshot,
    wait_until,
)

TEMPLATE_PAGES = 1024


@pytest.mark.sanitize
def test_a_template_that_the_destination_holds_is_linked(cluster, way):
    _, b = cluster.add_hosts("a", "b")
    for host in "ab":
        cluster.cli("template", "create", "web", "--host", host, "--size", "4MiB")
    idle = ("--template", "web", "--paused")
    cluster.cli("vm", "create", "resident", "--host", "b", *idle, "--private-fraction", 0)
    cluster.cli("vm", "create", "mover", "--host", "a", *idle, "--private-fraction", 0.25)
    before = snapshot(cluster, ["mover"])
    private = cluster.hosts["a"].show()["frames_used"] - TEMPLATE_PAGES

    status = cluster.cli("migrate", "mover", "--to", "b", *way)
    assert (status["footprint_bytes"], status["shared_frames_sent"]) == (private * PAGE, 0)
    assert status["wire_bytes"] < 1.05 * private * PAGE
    assert len(frames_of(cluster, ["mover"]) - frames_of(cluster, ["resident"])) == private
    snapshot(cluster, ["mover"]).assert_equals(before)
    b.wait_for_frames(TEMPLATE_PAGES + private)
    cluster.assert_no_leaks()


def test_a_template_that_arrives_in_parts_is_put_together(cluster, mode):
    _, b = cluster.add_hosts("a", "b")
    names = apply_herd(cluster, "--paused", count=3, private_overlap=0)
    before = snapshot(cluster, names)
    frames = {name: frames_of(cluster, [name]) for name in names}

    arrived = set()
    for name in names:
        status = cluster.cli("migrate", name, "--to", "b", *mode)
        assert status["footprint_bytes"] == len(frames[name] - arrived) * PAGE
        assert status["wire_bytes"] < 1.05 * status["footprint_bytes"]
        arrived |= frames[name]
        b.wait_for_frames(len(arrived))
    snapshot(cluster, names).assert_equals(before)

    cluster.cli("vm", "delete", *names)
    b.wait_for_frames(0)  # Nothing but the guests kept those frames alive.


@pytest.mark.parametrize("point", ["proposing", "won", "confirming", "confirmed"])
def test_a_template_that_arrived_is_known_to_the_next_agent(cluster, point):
    a = cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    names = apply_herd(cluster, "--paused", count=3, private_overlap=0)
    before, used = snapshot(cluster, names), a.show()["frames_used"]
    reached = b.stop_at(point, also=[a])  # Or `a` might take the guests back.
    words = ("drain", "a", "--to", "b", "--bandwidth", "80mbit", "--detach")
    with cluster.cli.daemon(cluster.directory / "drain", *words):  # It may be held up with `a`.
        reached()
    b.kill_agent()
    b.start()
    wait_until(lambda: not b.show()["vms_in_doubt"], "b to take over")
    a.thaw()
    (status,) = cluster.cli("migration", "list")
    assert cluster.outcome(status["id"])["state"] == "committed"

    cluster.cli("host", "uncordon", "a")
    for name in names:
        cluster.cli("migrate", name, "--to", "a")
    snapshot(cluster, names).assert_equals(before)
    a.wait_for_frames(used)


def test_creating_a_template_completes_the_part_that_arrived(cluster):
    _, b = cluster.add_hosts("a", "b")
    create = ("template", "create", "web", "--size", "4MiB", "--host")
    cluster.cli(*create, "a")
    cluster.cli("vm", "create", "web-0", "--host", "a", "--template", "web", "--paused")
    used = cluster.hosts["a"].show()["frames_used"]
    cluster.cli("migrate", "web-0", "--to", "b")
    cluster.cli(*create, "b")
    b.wait_for_frames(used)
    cluster.assert_no_leaks()


def test_equal_bytes_stay_in_separate_frames(cluster, tmp_path, mode):
    _, b = cluster.add_hosts("a", "b")
    image = tmp_path / "image"
    image.write_bytes(os.urandom(PAGE) * 64)
    for template, host in (("ours", "a"), ("theirs", "b")):
        cluster.cli("template", "create", template, "--host", host, "--from", image)
    idle = ("--private-fraction", 0, "--writes-per-s", 0)
    cluster.cli("vm", "create", "vm", "--host", "a", "--template", "ours", *idle)

    cluster.cli("migrate", "vm", "--to", "b", *mode)
    assert cluster.cli.run("vm", "dump", "vm").stdout == image.read_bytes()
    assert len(set(page_map(cluster, "vm"))) == 64
    b.wait_for_frames(128)


def test_a_clone_has_its_parents_workload_unless_told_otherwise(cluster):
    cluster.add_hosts("a", "b")
    apply_herd(cluster, count=1, writes_per_s=0, max_steps=100)
    cluster.cli("vm", "clone", "web-0", "fork", "--max-steps", 2000)
    wait_until(lambda: cluster.vms()["fork"]["steps"] == 2000, "the clone to take its steps")
    assert page_map(cluster, "fork") == page_map(cluster, "web-0")


def test_a_live_clone_shares_everything_until_either_writes(cluster, way):
    cluster.add_hosts("a", "b")
    apply_herd(cluster, count=1, writes_per_s=0)
    parent = GuestClient(cluster.vms()["web-0"]["address"])
    parent("SET", 0, "common")
    child = GuestClient(cluster.cli("vm", "clone", "web-0", "fork", "--writes-per-s", 0)["address"])
    cluster.cli("drain", "a", "--to", "b", *way)
    assert page_map(cluster, "web-0") == page_map(cluster, "fork")

    parent("SET", 0, "parent")
    assert child("GETRANGE", 0, 0, 5) == b"common"
    assert len(frames_of(cluster, ["web-0", "fork"])) == TEMPLATE_PAGES + 1


def test_writing_an_absent_shared_frame_leaves_it_intact_for_the_others(cluster, herd):
    writer, reader = (GuestClient(cluster.vms()[name]["address"]) for name in herd[:2])
    originals = [reader("GET", page) for page in range(16)]
    id = cluster.begin("drain", "a", "--to", "b", "--mode", "postcopy", "--bandwidth", "2mbit")
    cluster.wait_for_migration(id, lambda status: status["vms_lent"] == len(herd))
    for page, original in reversed(list(enumerate(originals))):
        writer("SETRANGE", page, 0, "mine")
        assert (writer("GET", page), reader("GET", page)) == (b"mine" + original[4:], original)


def test_stayers_and_residents_are_left_alone(cluster, way):
    a, _ = cluster.add_hosts("a", "b")
    names = cluster.apply(SCENARIOS / "lineage.toml", "--scale", "1/1024", "--paused")
    stayers = ["pinned-0", "pinned-1"]
    residents = [name for name in names if name.startswith("resident")]
    movers = sorted(set(names) - {*stayers, *residents})
    before = [snapshot(cluster, group) for group in (stayers, residents, movers)]
    pids = {name: vm["pid"] for name, vm in cluster.vms().items() if name not in movers}

    status = cluster.cli("drain", "a", "--to", "b", "--except", ",".join(stayers), *way)
    assert sorted(status["vms"]) == movers
    assert {name for name, vm in cluster.vms().items() if vm["host"] == "a"} == set(stayers)
    assert {name: vm["pid"] for name, vm in cluster.vms().items() if name in pids} == pids
    for group, expected in zip((stayers, residents, movers), before):
        snapshot(cluster, group).assert_equals(expected)
    for template in ("web", "db"):
        cluster.cli("template", "delete", template, "--host", "a", "--force")
    a.wait_for_frames(len(frames_of(cluster, stayers)))
    cluster.assert_no_leaks()


@pytest.mark.sanitize
def test_a_fault_storm_fetches_each_shared_frame_once(cluster):
    cluster.add_hosts("a", "b")
    names = cluster.apply(SCENARIOS / "storm.toml", "--scale", "1/1024")
    # At full speed the template crosses in 0.1 s, which may be before any guest has run there.
    id = cluster.begin("drain", "a", "--to", "b", "--mode", "postcopy", "--bandwidth", "2mbit")
    cluster.wait_for_migration(
        id,
        lambda so_far: so_far["shared_fault_requests"]
        and so_far["fault_requests"] < so_far["faults"],
    )
    cluster.cli("migration", "set", id, "--bandwidth", "300mbit")
    status = cluster.outcome(id)
    assert (status["state"], status["shared_frames_resent"]) == ("committed", 0)
    assert 0 < status["shared_fault_requests"] <= status["shared_frames_sent"] <= TEMPLATE_PAGES
    assert status["fault_requests"] < status["faults"]
    written = status["pages_dirtied"] * PAGE
    assert status["wire_bytes"] <= 1.03 * status["footprint_bytes"] + written
    sent = status["shared_frames_sent"] + status["private_pages_sent"]
    assert sent * PAGE <= status["footprint_bytes"] + written
    assert status["pages_verified"] == len(names) * TEMPLATE_PAGES


def test_without_sharing_every_page_takes_a_frame(cluster):
    cluster.add_host("a")
    b, small = cluster.add_host("b"), cluster.add_host("small", "24MiB")
    names = apply_herd(cluster, "--paused")
    contents = snapshot(cluster, names).contents
    cluster.cli("drain", "a", "--to", small.name, "--no-sharing", expect=REFUSED)
    cluster.cli("drain", "a", "--to", small.name, "--dry-run")

    status = cluster.cli("drain", "a", "--to", "b", "--no-sharing")
    assert status["wire_bytes"] >= status["unshared_bytes"] == len(names) * TEMPLATE_PAGES * PAGE
    assert snapshot(cluster, names).contents == contents
    b.wait_for_frames(len(names) * TEMPLATE_PAGES)
