"""Each key of a scenario does what scenarios/README.md says, as memory and page maps show it."""

import os
from collections import Counter

import pytest
from harness import CLIENT_PAGES, PAGE, apply_herd, page_map, write_scenario
from pytest import approx

PAGES = 1024
SLACK = CLIENT_PAGES  # A share of "its pages" may or may not count the client pages.
WRITER = {"count": 1, "writes_per_s": 5000, "reads_per_s": 0, "zipf": 0}


@pytest.fixture(autouse=True)
def hosts(cluster):
    cluster.add_hosts("a", "b")


def pages_of(cluster, name):
    memory = cluster.cli.run("vm", "dump", name).stdout
    return [memory[start : start + PAGE] for start in range(0, len(memory), PAGE)]


def unlike(these, those):
    return {page for page, (this, that) in enumerate(zip(these, those)) if this != that}


def template_frames(cluster):
    pristine = ("--private-fraction", 0, "--paused")
    cluster.cli("vm", "create", "pristine", "--host", "a", "--template", "web", *pristine)
    return page_map(cluster, "pristine")


def run_writer(cluster, steps, **keys):
    """Returns a guest's pages before and after its steps, and the pages that it split."""
    apply_herd(cluster, "--paused", max_steps=steps, **WRITER | keys)
    before, frames = pages_of(cluster, "web-0"), page_map(cluster, "web-0")
    cluster.cli("vm", "resume", "web-0")
    cluster.wait_for_steps(steps)
    return before, pages_of(cluster, "web-0"), unlike(frames, page_map(cluster, "web-0"))


def test_private_fraction_and_overlap(cluster):
    names = apply_herd(cluster, "--paused", private_fraction=0.25, private_overlap=0.5)
    template = template_frames(cluster)
    private = [unlike(template, page_map(cluster, name)) for name in names]
    assert [len(pages) for pages in private] == [approx(PAGES / 4, abs=SLACK)] * len(names)
    assert len(set.intersection(*private)) == approx(PAGES / 8, abs=SLACK)
    assert min(set.union(*private)) >= CLIENT_PAGES


def test_merged_fraction(cluster):
    names = apply_herd(cluster, "--paused", private_fraction=0, merged_fraction=0.25)
    template = set(template_frames(cluster))
    maps = [[frame for frame in page_map(cluster, name) if frame not in template] for name in names]
    assert [len(merged) for merged in maps] == [approx(PAGES / 4, abs=SLACK)] * len(names)
    users = Counter(frame for merged in maps for frame in merged)
    assert len(users) == approx(users.total() / 8, abs=1)
    assert any(len(set(merged)) < len(merged) for merged in maps)


def test_a_set_may_have_more_merged_pages_than_one_message_holds(cluster, tmp_path):
    template = {"name": "web", "size": "4GiB", "zero_fraction": 1}
    guests = {"name": "big", "count": 1, "template": "web"}
    guests |= {"merged_fraction": 0.9, "private_fraction": 0}
    cluster.add_host("large", "1GiB")
    scenario = write_scenario(tmp_path / "big.toml", [template], [guests])
    cluster.apply(scenario, "--paused", source="large")
    assert "big-0" in [vm["name"] for vm in cluster.cli("vm", "list")]


def test_zero_fraction_and_on_destination(cluster, tmp_path):
    template = {"name": "web", "size": "8MiB", "zero_fraction": 0.5, "on_destination": True}
    cluster.apply(write_scenario(tmp_path / "zeros.toml", [template], []), "--scale", "1/2")
    frames, pages = template_frames(cluster), pages_of(cluster, "pristine")
    zeros = pages.count(bytes(PAGE))
    assert zeros == approx(PAGES / 2, rel=0.15)
    assert len(set(frames)) == len(set(pages)) == PAGES - zeros + 1
    for host in cluster.hosts.values():
        host.wait_for_frames(PAGES - zeros)


def test_content_from_a_file_is_cycled(cluster, tmp_path):
    image = [os.urandom(PAGE) for _ in range(100)]
    (tmp_path / "image").write_bytes(b"".join(image))
    template = {"name": "web", "size": "4MiB", "content": "file"}
    scenario = write_scenario(tmp_path / "file.toml", [template], [])
    cluster.apply(scenario, "--content-file", tmp_path / "image")
    assert len(set(template_frames(cluster))) == PAGES
    assert not unlike(pages_of(cluster, "pristine"), image * 11)


def test_private_bytes(cluster):
    apply_herd(cluster, "--paused", count=1, private_fraction=0.25, private_bytes=64)
    template_frames(cluster)
    pairs = zip(pages_of(cluster, "web-0"), pages_of(cluster, "pristine"))
    changes = [len(unlike(page, base)) for page, base in pairs if page != base]
    assert len(changes) == approx(PAGES / 4, abs=SLACK)
    assert 56 <= min(changes) and max(changes) <= 64


def test_cow_fraction(cluster):
    *_, split = run_writer(cluster, 1000, cow_fraction=0.1)
    assert len(split) == approx(100, rel=0.3)


def test_split_limit(cluster):
    before, after, split = run_writer(cluster, 1000, private_fraction=0, split_limit=0.125)
    assert len(split) == approx(PAGES / 8, abs=SLACK)
    assert unlike(before, after) == split


def test_working_set(cluster):
    keys = {"private_fraction": 0.5, "working_set": 0.25, "cow_fraction": 0}
    before, after, split = run_writer(cluster, 3000, **keys)
    assert len(unlike(before, after)) == approx(PAGES / 8, abs=SLACK) and not split


def test_write_bytes(cluster):
    before, after, _ = run_writer(cluster, 1, write_bytes=100)
    (page,) = unlike(before, after)
    assert 90 < len(unlike(before[page], after[page])) <= 100


@pytest.mark.parametrize("keys, touched", [({}, range(1, 60)), ({"drift_s": 0.01}, range(80, 400))])
def test_zipf_keeps_writes_on_a_few_pages_until_they_drift(cluster, keys, touched):
    before, after, _ = run_writer(cluster, 1000, zipf=2, cow_fraction=0, **keys)
    assert len(unlike(before, after)) in touched


def test_burst(cluster):
    always = {"every_s": 1, "for_s": 1, "factor": 9}
    keys = {"writes_per_s": 1000, "reads_per_s": 9000, "cow_fraction": 1, "burst": always}
    *_, split = run_writer(cluster, 400, **keys)
    assert len(split) == approx(200, rel=0.2)


def test_one_that_fails_takes_back_a_template_whose_frames_an_older_vm_maps(cluster, tmp_path):
    template = {"name": "web", "size": "32MiB"}
    old = {"name": "old", "count": 1, "template": "web", "writes_per_s": 0}
    cluster.apply(write_scenario(tmp_path / "old.toml", [template], [old]))
    for each in cluster.cli("template", "list"):
        cluster.cli("template", "delete", "web", "--host", each["host"], "--force")
    large = {"name": "large", "count": 12, "template": "web", "private_fraction": 0.9}
    scenario = write_scenario(tmp_path / "large.toml", [template], [large])
    hosts = ("--source", "a", "--destination", "b")
    assert "too full" in cluster.cli("scenario", "apply", scenario, *hosts, expect=None)["error"]
    assert not any(each["held"] for each in cluster.cli("template", "list"))
