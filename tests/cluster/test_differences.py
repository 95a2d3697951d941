"""Private pages that are much like what the destination has cross the link as differences."""

import pytest
from harness import PAGE, apply_herd, frames_of, snapshot, write_scenario

SIZE = "16MiB"


def touched_herd(cluster, *flags, **keys):
    keys = {"count": 4, "private_fraction": 0.5, "private_bytes": 64} | keys
    return apply_herd(cluster, *flags, size=SIZE, **keys)


def give_b_the_template(cluster):
    cluster.cli("template", "copy", "web", "--to", "b")


def drain_and_compare(cluster, names, *flags):
    """Returns the bytes sent besides the shared frames, over those of the private pages."""
    before, frames = snapshot(cluster, names), len(frames_of(cluster, names))
    status = cluster.cli("drain", "a", "--to", "b", *flags)
    snapshot(cluster, names).assert_equals(before)
    if status["linked_bytes"] == 0:
        cluster.hosts["b"].wait_for_frames(frames)  # No frame stays for having been a base.
    cluster.assert_no_leaks()
    rest = status["wire_bytes"] - status["shared_frames_sent"] * PAGE
    return rest / (status["private_pages_sent"] * PAGE)


def test_they_differ_from_a_template_that_the_destination_holds(cluster, mode):
    cluster.add_hosts("a", "b")
    names = touched_herd(cluster, "--paused")
    give_b_the_template(cluster)
    assert drain_and_compare(cluster, names, *mode) < 0.1


def test_or_from_one_that_arrives_ahead_of_them(cluster):
    cluster.add_hosts("a", "b")
    names = touched_herd(cluster, "--paused", private_overlap=0, count=8)
    assert drain_and_compare(cluster, names, "--mode", "precopy", "--bandwidth", "40mbit") < 0.5


def test_its_pages_that_every_vm_has_split_are_sent_once_if_that_pays(cluster):
    cluster.add_hosts("a", "b")
    names = touched_herd(cluster, "--paused", private_overlap=1, count=8)
    assert drain_and_compare(cluster, names, "--mode", "precopy", "--bandwidth", "80mbit") < 0.5


def test_those_of_forks_differ_from_the_frames_of_their_parent(cluster):
    cluster.add_hosts("a", "b")
    idle = {"writes_per_s": 0, "reads_per_s": 0}
    parent = {"name": "parent", "count": 1, "template": "web", "private_fraction": 0.99}
    forks = {"name": "fork", "count": 8, "clone_of": "parent-0", "private_fraction": 0.4}
    forks |= {"private_bytes": 64, "private_overlap": 0}
    templates = [{"name": "web", "size": SIZE}]
    path = write_scenario(
        cluster.directory / "forks.toml", templates, [parent | idle, forks | idle]
    )
    names = cluster.apply(path, "--paused")
    assert drain_and_compare(cluster, names, "--mode", "precopy", "--bandwidth", "40mbit") < 0.5


def test_without_compression_no_size_depends_on_the_contents(cluster):
    cluster.add_hosts("a", "b")
    names = touched_herd(cluster, "--paused")
    give_b_the_template(cluster)
    assert drain_and_compare(cluster, names, "--compress", "off") > 1


def test_a_destination_with_no_room_to_spare_gets_whole_pages(cluster):
    cluster.add_host("a")
    cluster.add_host("b", memory="56MiB")
    names = touched_herd(cluster, "--paused", private_overlap=0)
    assert drain_and_compare(cluster, names) > 1


@pytest.mark.parametrize("ending", ["commit", "cancel"])
def test_the_template_may_be_deleted_there_meanwhile(cluster, ending):
    _, b = cluster.add_hosts("a", "b")
    names = touched_herd(cluster, "--paused", private_bytes=2048)
    give_b_the_template(cluster)
    before = snapshot(cluster, names)
    id = cluster.begin_slow_drain("--mode", "precopy")
    cluster.cli("template", "delete", "web", "--host", "b")
    if ending == "commit":
        cluster.cli("migration", "set", id, "--bandwidth", "1gbit")
        assert cluster.outcome(id)["state"] == "committed"
    else:
        cluster.cli("migration", "cancel", id)
        b.wait_for_frames(0)
    snapshot(cluster, names).assert_equals(before)
    cluster.assert_no_leaks()


def test_four_sources_bring_one_template_in_the_room_of_one_copy(cluster):
    sources = ["a", "c", "d", "e"]
    cluster.add_hosts(*sources)
    b = cluster.add_host("b", memory="28MiB")
    cluster.cli("template", "create", "web", "--host", "a", "--size", SIZE)
    idle = ("--private-fraction", 0.05, "--writes-per-s", 0, "--reads-per-s", 0)
    for host in sources:
        if host != "a":
            cluster.cli("template", "copy", "web", "--to", host)
        cluster.cli("vm", "create", f"on-{host}", "--host", host, "--template", "web", *idle)

    ids = [cluster.begin_slow_drain(bandwidth="1mbit")]
    for host in sources[1:]:
        ids.append(cluster.begin("drain", host, "--to", "b", "--bandwidth", "1mbit"))
        cluster.wait_for_migration(ids[-1], lambda status: "template 'web'" in status["reason"])
    for id in reversed(ids):
        cluster.cli("migration", "set", id, "--bandwidth", "1gbit")
    ends = [cluster.outcome(id) for id in ids]
    assert [end["state"] for end in ends] == ["committed"] * 4
    assert sum(end["shared_frames_sent"] for end in ends) <= 4096
    b.wait_for_frames(len(frames_of(cluster, [f"on-{host}" for host in sources])))
