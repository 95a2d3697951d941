"""A secured cluster of the last release opens whole by docs/upgrade.md, while its VMs serve."""

import shutil
import signal

import pytest
from harness import FAILED, Cli, Members, Writers, apply_herd, wait_until
from harness.package import LAST_RELEASE

OLD = LAST_RELEASE.resolve() / "caravan"


def released_members(cluster):
    old = Cli(program=OLD)
    shutil.rmtree(cluster.certs)
    old("certs", "init", cluster.certs)
    members = Members(cluster)
    ips = {member.address.rpartition(":")[0] for member in members}
    old("certs", "issue", cluster.certs, "--etcd-address", ",".join(ips))
    for member in members:
        member.use(old)
    return members


@pytest.fixture
def cluster(make_cluster):
    """Its members, its command line and its hosts are those of the release."""
    assert OLD.exists(), f"{LAST_RELEASE} lacks the release's programs"
    cluster = make_cluster(make_etcd=released_members)
    cluster.new_cli = cluster.cli
    cluster.cli = Cli(program=OLD, CARAVAN_ETCD=cluster.etcd.url, CARAVAN_CERTS=cluster.certs)
    return cluster


def wait_until_all_members_work(cluster):
    def states():
        status = cluster.cli("etcd", "status", expect=None)
        return [member["state"] for member in status.get("members", ())]

    wait_until(lambda: states() == ["working"] * 3, "every member")


def upgrade_members(cluster, after_each=lambda: None):
    cluster.cli = cluster.new_cli
    for member in cluster.etcd:
        member.interrupt()
        member.use(Cli())
        member.start()
        member.wait_until_it_serves()
        wait_until_all_members_work(cluster)
        after_each()


def upgrade_host(cluster, host):
    host.kill_agent(signal.SIGTERM)
    host.use(cluster.cli)
    host.start()


def populate(cluster):
    """Gives the herd's names, and the folder of a revoked operator."""
    cli = cluster.cli
    for host in "abc":
        cluster.add_host(host, flags=("--label", f"rack={host}"))
    issued = cli("certs", "issue", cluster.certs, "--operator", "ada")["certs"]
    stolen = shutil.copytree(issued, cluster.directory / "stolen")
    cli("certs", "revoke", cluster.certs, "--operator", "ada")
    herd = apply_herd(cluster)
    cli("migrate", herd[0], "--to", "b")
    cli("vm", "label", herd[1], "tier=gold")
    cli("rule", "create", "apart", "--stay", "tier=none")
    image = cluster.directory / "image"
    image.write_bytes(bytes(range(256)) * 4096)
    cli("template", "create", "imported", "--host", "c", "--from", image)
    cli("vm", "create", "asleep", "--host", "c", "--template", "imported", "--paused")
    cli("host", "cordon", "c", "--reason", "a fan")
    return herd, stolen


def stored(cluster):
    cli = cluster.cli
    kept = ("id", "state", "vms", "seconds", "wire_bytes", "stall_ms")
    return {
        "vms": {n: (vm["host"], vm["pid"], vm["labels"]) for n, vm in cluster.vms().items()},
        "hosts": [(h["name"], h["labels"], h["cordon_reason"]) for h in cli("host", "list")],
        "templates": [(t["name"], t["host"], t["held"]) for t in cli("template", "list")],
        "rules": [rule["name"] for rule in cli("rule", "list")],
        "migrations": [[each[key] for key in kept] for each in cli("migration", "list")],
    }


def test_a_secured_cluster_opens_whole_and_its_vms_are_drained(cluster, mode):
    herd, stolen = populate(cluster)
    old, new = cluster.cli, cluster.new_cli
    before, memory = stored(cluster), old.run("vm", "dump", "asleep").stdout
    history = [event["what"] for event in old("events")]

    with Writers(cluster, herd) as writers:
        cluster.cli = new
        cluster.snapshot()

        def old_agents_are_served():
            old("vm", "create", "brief", "--host", "a", "--template", "web", "--paused")
            old("vm", "delete", "brief")

        upgrade_members(cluster, after_each=old_agents_are_served)
        for host in cluster.hosts.values():
            upgrade_host(cluster, host)
            writers.wait_for_answers()
        assert {host["version"] for host in new("host", "list")} == {new("--version")["version"]}
        assert stored(cluster) == before
        assert [event["what"] for event in new("events")][: len(history)] == history
        assert "revoked" in new.error("host", "list", "--certs", stolen, expect=FAILED)

        assert new("drain", "a", "--to", "b", *mode)["state"] == "committed"
        assert new("drain", "c", "--to", "b", *mode)["state"] == "committed"
        writers.wait_for_answers()
    writers.assert_nothing_lost()
    assert new.run("vm", "dump", "asleep").stdout == memory
    assert cluster.placement() == {("b", "running"), ("b", "paused")}
    cluster.assert_no_leaks()


def test_a_drain_to_a_host_that_is_not_upgraded_yet_costs_no_vm(cluster):
    a, b = cluster.add_hosts("a", "b")
    herd = apply_herd(cluster, count=2)
    upgrade_members(cluster)
    upgrade_host(cluster, a)
    with Writers(cluster, herd) as writers:
        assert "upgrade" in cluster.cli.error("drain", "a", "--to", "b", expect=(1, 3))
        assert cluster.placement() == {("a", "running")}
        upgrade_host(cluster, b)
        assert cluster.cli("drain", "a", "--to", "b")["state"] == "committed"
        writers.wait_for_answers()
    writers.assert_nothing_lost()
