"""Drains that name no destination, and what else keeps a large fleet manageable."""

import pytest
from harness import FAILED, MIB, PAGE, REFUSED, apply_herd, wait_until, write_scenario

STILL = {"writes_per_s": 0, "reads_per_s": 0}


def add(cluster, name, memory="256MiB", site="oslo"):
    return cluster.add_host(name, memory, flags=("--label", f"site={site}"))


def apply_two_families(cluster):
    """On `a`: 6 MiB or so each of web guests, and of a database with its clones."""
    guests = [
        {"name": "web", "template": "web", "count": 3, "private_fraction": 0.2},
        {"name": "db", "template": "db", "count": 1},
        {"name": "replica", "clone_of": "db-0", "count": 2, "private_fraction": 0.2},
    ]
    templates = [{"name": name, "size": "4MiB"} for name in ("web", "db")]
    path = cluster.directory / "families.toml"
    return cluster.apply(write_scenario(path, templates, [STILL | keys for keys in guests]))


def test_the_neighbour_that_holds_the_template_is_chosen(cluster):
    for name in ("a", "b", "closed"):
        add(cluster, name)
    add(cluster, "roomy", "1GiB")
    add(cluster, "small", "4MiB")
    add(cluster, "far", "1GiB", site="lima")
    cluster.cli("host", "cordon", "closed")
    templates = [{"name": "web", "size": "4MiB", "on_destination": True}]
    guests = [STILL | {"name": "web", "template": "web", "count": 4, "merged_fraction": 0.1}]
    cluster.apply(write_scenario(cluster.directory / "held.toml", templates, guests))

    plan = cluster.cli("drain", "a", "--dry-run")
    verdicts = [(host["host"], host["fits"]) for host in plan["candidates"]]
    assert verdicts == [("b", True), ("roomy", True), ("small", False), ("closed", False)]
    for host in plan["candidates"][:2]:
        exact = cluster.cli("drain", "a", "--to", host["host"], "--dry-run")
        assert host["need_bytes"] == exact["footprint_bytes"]
    assert cluster.placement() == {("a", "running")}

    assert cluster.cli("drain", "a")["destination"] == "b"
    assert cluster.placement() == {("b", "running")}


@pytest.mark.sanitize
def test_a_group_that_fits_nowhere_whole_is_split_along_its_sharing(cluster):
    a = add(cluster, "a")
    add(cluster, "b", "8MiB")
    add(cluster, "c", "8MiB")
    names = apply_two_families(cluster)
    families = {frozenset(n for n in names if ("web" in n) == web) for web in (True, False)}

    refusal = cluster.cli("drain", "a", expect=REFUSED)
    assert refusal["footprint_bytes"] > 8 * MIB and "--split" in refusal["reason"]
    assert {frozenset(group["vms"]) for group in refusal["split"]} == families
    assert a.show()["state"] == "ready"

    done = cluster.cli("drain", "a", "--split")
    assert {frozenset(group["committed_vms"]) for group in done["groups"]} == families
    for group in done["split"]:
        assert (
            cluster.hosts[group["destination"]].show()["frames_used"] * PAGE == group["need_bytes"]
        )
    assert a.show()["state"] == "cordoned"
    cluster.assert_no_leaks()


def add_growing_vms(cluster, *hosts):
    """Each host gets 4 MiB of template, and four VMs with 6.4 MiB that could come to 16 MiB."""
    cluster.cli("template", "create", "t", "--host", hosts[0], "--size", "4MiB")
    for host in hosts:
        for i in range(4):
            still = ("--writes-per-s", 0, "--reads-per-s", 0)
            cluster.cli("vm", "create", f"{host}{i}", "--host", host, "--template", "t", *still)


def test_a_drain_leaves_room_for_growth_and_warns_of_a_tight_fit(cluster):
    for name in "abc":
        add(cluster, name, "18MiB")
    add_growing_vms(cluster, "a", "b")

    assert cluster.cli("drain", "a", "--to", "b", "--dry-run")["tight_fits"] == ["b"]
    roomy = cluster.cli("drain", "a")
    assert roomy["destination"] == "c" and "tight_fits" not in roomy
    assert "a tight fit: b has" in cluster.cli.run("drain", "c").stderr
    assert cluster.placement() == {("b", "running")}


def test_a_split_is_preferred_to_a_tight_fit(cluster):
    add(cluster, "a")
    for name in "bc":
        add(cluster, name, "11MiB")
    add_growing_vms(cluster, "a")

    plan = cluster.cli("drain", "a", "--dry-run")
    assert plan["tight_fits"] and len(plan["split"]) == 2
    done = cluster.cli("drain", "a", "--split")
    assert len(done["groups"]) == 2 and "tight_fits" not in done


def test_drains_that_race_each_find_a_host_of_their_own(cluster):
    sources = [f"full{i}" for i in range(4)]
    for number, name in enumerate(sources):
        add(cluster, name, "6MiB")
        add(cluster, f"spare{number}", f"{7168 - 512 * number}KiB")
        cluster.cli("template", "create", name, "--host", name, "--size", "4MiB")
        cluster.cli("vm", "create", name, "--host", name, "--template", name, "--writes-per-s", 0)
        cluster.cli("host", "cordon", name)

    drains = cluster.each(lambda name: cluster.cli("drain", name, "--bandwidth", "50mbit"), sources)
    assert len({drain["destination"] for drain in drains.values()}) == 4
    for host in cluster.cli("host", "list"):
        assert host["frames_peak"] * PAGE <= host["memory_cap_bytes"]


def test_a_lone_host_drains_only_if_it_is_empty(cluster):
    a = add(cluster, "a")
    add(cluster, "b", site="lima")
    apply_herd(cluster)
    assert "--to" in cluster.cli("drain", "a", expect=REFUSED)["reason"]
    cluster.cli("vm", "delete", *cluster.vms())
    assert cluster.cli("drain", "a")["state"] == "committed"
    assert a.show()["state"] == "cordoned"


def test_hosts_without_a_site_are_neighbours_only_if_no_host_has_one(cluster):
    cluster.add_hosts("a", "b")
    apply_herd(cluster, count=1)
    assert cluster.cli("drain", "a", "--dry-run")["destination"] == "b"
    add(cluster, "c")
    assert "`site` label" in cluster.cli("drain", "a", expect=REFUSED)["reason"]
    assert cluster.cli("drain", "a", "--to", "b")["state"] == "committed"


def test_a_roll_that_can_service_no_host_fails_its_dry_run_and_names_whole_commands(cluster, fleet):
    fleet.add_site("oslo", full=2, spares=0)
    plan = cluster.cli.run("fleet", "roll", "--dry-run", expect=REFUSED).stdout.decode()
    assert "can service no host" in plan and "about" not in plan
    roll = cluster.cli("fleet", "roll", "--retries", 0, "--max-failures", 2, expect=FAILED)
    for host in roll["hosts"]:
        assert f"`caravan drain {host['name']} --to HOST`" in host["reason"]


def test_lists_are_filtered(cluster):
    for name, site in (("a", "oslo"), ("b", "lima"), ("c", "lima")):
        add(cluster, name, site=site)
    apply_herd(cluster, count=3)
    for vm, host in (("web-0", "b"), ("web-1", "c")):
        cluster.cli("migrate", vm, "--to", host)

    def listed(kind, *flags, field="name"):
        return [each[field] for each in cluster.cli(kind, "list", *flags)]

    assert listed("host", "--selector", "site=lima") == ["b", "c"]
    assert listed("host", "--limit", 1) == ["a"]
    assert listed("vm", "--selector", "site=lima", "--limit", 1) == ["web-0"]
    assert listed("migration", "--host", "b", field="vms") == [["web-0"]]
    assert listed("migration", "--limit", 1, field="vms") == [["web-1"]]


def test_a_migration_is_forgotten_only_when_both_hosts_are_done_with_it(cluster):
    cluster.add_host("a", flags=("--history", "1s"))
    cluster.add_host("c", flags=("--history", "1s"))
    b = cluster.add_host("b")
    apply_herd(cluster, count=3)
    kept = cluster.cli("migrate", "web-0", "web-1", "--to", "b", "--commit", "each")["id"]
    cluster.cli("migrate", "web-2", "--to", "c")

    def ids():
        return [migration["id"] for migration in cluster.cli("migration", "list")]

    wait_until(lambda: ids() == [kept], "the later migration to expire")
    b.kill_agent()
    b.command += ["--history", "1s"]
    b.start()
    wait_until(lambda: not ids(), "the earlier one to expire")
    wait_until(
        lambda: "error" in cluster.cli("migration", "show", f"{kept}.1", expect=None), "its rounds"
    )
    assert cluster.placement() == {("b", "running"), ("c", "running")}


def test_a_group_without_a_link_gives_way_to_a_drain_that_has_nowhere_else_to_go(cluster):
    a, _, b = add(cluster, "a"), add(cluster, "c"), add(cluster, "b", "12MiB")
    for host in "ac":
        cluster.cli("template", "create", host, "--host", host, "--size", "8MiB")
        cluster.cli("vm", "create", f"on-{host}", "--host", host, "--template", host)
    cluster.cli("migration", "pause", cluster.begin_slow_drain("--resume-within", "1h"))
    a.freeze()
    by_name = ("drain", "c", "--to", "b", "--dry-run")
    wait_until(lambda: cluster.cli(*by_name, expect=None)["state"] == "fits", "room to be had")
    assert cluster.cli("drain", "c")["destination"] == b.name
