"""Hosts are listed, cordoned and retired."""

import signal

import pytest
from harness import FAILED, Cli, Writers, apply_herd, wait_until

pytestmark = pytest.mark.sanitize


def names(cluster):
    return [host["name"] for host in cluster.cli("host", "list")]


def refusal(cluster, *words):
    return cluster.cli.error("host", "delete", *words, expect=FAILED)


def test_a_listing_has_versions_even_of_hosts_that_are_down(cluster):
    cluster.add_hosts("a", "b")[1].kill()
    version = Cli()("--version")["version"]
    assert [host["version"] for host in cluster.cli("host", "list")] == [version, version]
    assert version.encode() in cluster.cli.run("host", "list").stdout


@pytest.mark.parametrize("mode", ["precopy", "postcopy"])
def test_a_moving_vm_counts_on_one_host(cluster, herd, mode):
    cluster.begin_slow_drain("--mode", mode)
    wait_until(lambda: cluster.hosts["b"].copies() == len(herd), "the copies to be made")
    counts = [(host["vms"], host["vms_arriving"]) for host in cluster.cli("host", "list")]
    assert counts == [(len(herd), 0), (0, len(herd))]
    assert b"8 VMs arriving" in cluster.cli.run("host", "list").stdout


def test_several_hosts_are_cordoned_for_a_reason(cluster):
    def reasons():
        return [(host["state"], host["cordon_reason"]) for host in cluster.cli("host", "list")]

    cluster.add_hosts("a", "b", "c")
    cluster.cli.error("host", "cordon", "a", "nowhere")
    assert reasons() == [("ready", "")] * 3
    assert len(cluster.cli("host", "cordon", "a", "b", "--reason", "bad\nfan")) == 2
    cluster.cli("drain", "a")  # Its cordon replaces nobody's.
    cluster.cli("host", "cordon", "b", "--reason", "bad disk")
    assert reasons() == [("cordoned", "bad fan"), ("cordoned", "bad disk"), ("ready", "")]
    assert b"bad disk" in cluster.cli.run("host", "list").stdout
    cluster.cli("host", "uncordon", "a", "b")
    assert reasons() == [("ready", "")] * 3


def test_a_host_retires_with_nothing_lost(cluster, herd):
    a = cluster.hosts["a"]
    with Writers(cluster, herd) as writers:
        assert "is running" in refusal(cluster, "a", "--force")
        a.kill_agent(signal.SIGTERM)
        assert "the VMs web-0, web-1" in refusal(cluster, "a")
        a.start()
        cluster.cli("drain", "a", "--to", "b")
        writers.wait_for_answers()
        a.kill_agent(signal.SIGTERM)
        assert "the last copy of the templates web" in refusal(cluster, "a")
        a.start()
        cluster.cli("template", "copy", "web", "--to", "b")
        a.kill_agent(signal.SIGTERM)
        deleted = cluster.cli("host", "delete", "a")
    writers.assert_nothing_lost()
    assert deleted == {"deleted": "a", "lost_vms": [], "lost_templates": []}
    assert names(cluster) == ["b"] and cluster.placement() == {("b", "running")}
    assert "no host is named 'a'" in cluster.cli.error("host", "delete", "a")
    cluster.cli("vm", "create", "new", "--host", "b", "--template", "web")


def test_a_deleted_host_returns_cordoned_and_no_roll_lifts_that(cluster):
    hosts = cluster.add_hosts("a", "bad", "plain")[1:]
    cluster.cli("host", "cordon", "bad", "--reason", "bad RAM")
    for host in hosts:
        host.kill_agent(signal.SIGTERM)
        cluster.cli("host", "delete", host.name)
        host.start()
    cluster.cli("fleet", "roll")
    assert [(host.show()["state"], host.show()["cordon_reason"]) for host in hosts] == [
        ("cordoned", "bad RAM; it was deleted"),
        ("cordoned", "it was deleted"),
    ]
    assert cluster.cli("host", "uncordon", "plain")["state"] == "ready"


def test_a_roll_is_done_once_a_dead_host_is_deleted(cluster):
    cluster.add_hosts("a", "b", "dead")[2].kill()
    cluster.cli("host", "delete", "dead")  # While its sign of life is still there.
    apply_herd(cluster)
    assert cluster.cli("fleet", "roll", "--no-restart", "--exec", "true")["state"] == "done"


def test_a_roll_that_failed_on_a_dead_host_is_done_once_that_is_deleted(cluster):
    cluster.add_hosts("a", "dead")[1].kill_agent(signal.SIGTERM)
    roll = cluster.cli("fleet", "roll", "--retries", 0, expect=FAILED)
    cluster.cli("host", "delete", "dead")
    roll = cluster.cli("fleet", "resume", roll["id"][2:6])
    assert (roll["state"], roll["hosts"][1]["reason"]) == ("done", "it has been deleted")
    assert names(cluster) == ["a"]


def test_force_gives_up_a_hosts_vms_and_frees_their_names(cluster, herd):
    a = cluster.hosts["a"]
    a.freeze()
    before = list(cluster.vms())
    refusal(cluster, "a")
    assert list(cluster.vms()) == before
    deleted = cluster.cli("host", "delete", "a", "--force")
    assert (deleted["lost_vms"], deleted["lost_templates"]) == (herd, ["web"])
    assert (names(cluster), cluster.vms(), cluster.cli("template", "list")) == (["b"], {}, [])
    cluster.cli("template", "create", "web", "--host", "b", "--size", "1MiB")
    cluster.cli("vm", "create", "web-0", "--host", "b", "--template", "web")

    a.ended_on_purpose = True
    a.thaw()  # It was not dead after all.
    wait_until(lambda: not a.running(), "the agent to learn that it was deleted")
    assert "has been deleted" in a.log() and names(cluster) == ["b"]
    a.start()
    assert a.copies() == 0 and cluster.placement() == {("b", "running")}


def test_not_even_force_deletes_a_destination_whose_source_has_the_only_copies(cluster):
    cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    herd = apply_herd(cluster)
    has_confirmed = b.stop_at("confirmed")
    id = cluster.begin("drain", "a", "--to", "b")
    has_confirmed()
    b.kill()
    assert f"a has yet to settle migration {id}" in refusal(cluster, "b", "--force")

    cluster.cli("migration", "cancel", id, expect=FAILED)
    assert "has yet to settle" in refusal(cluster, "b", "--force")
    for name in herd:
        cluster.cli("vm", "revive", name, "--host", "a", "--force")
    wait_until(lambda: "settle" not in refusal(cluster, "b"), "the record")
    assert herd[0] in refusal(cluster, "b")  # It has never said that it lacks them.
    losses = cluster.cli("host", "delete", "b", "--force")
    assert (losses["lost_vms"], losses["discarded_copies"]) == ([], herd)
    assert cluster.placement() == {("a", "running")} and list(cluster.vms()) == herd


def test_a_migration_ends_when_both_of_its_hosts_are_deleted(cluster, herd):
    id = cluster.begin_slow_drain()
    for host in cluster.hosts.values():
        host.freeze()
    for host in cluster.hosts.values():
        host.kill()
    assert id in refusal(cluster, "b")
    for name in "ba":
        cluster.cli("host", "delete", name, "--force")
    assert cluster.migration(id)["state"] == "aborted" and names(cluster) == []
