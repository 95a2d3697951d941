"""Labels on VMs, and the rules that drains and rolls keep."""

import os
import signal

import pytest
from harness import DONE, FAILED, REFUSED, wait_until


@pytest.fixture
def databases(cluster, fleet):
    """Three hosts with room to spare. A rule keeps oslo0-0 and oslo1-0 apart."""
    fleet.add_site("oslo", full=3, spares=0, memory="16MiB")
    cluster.cli("vm", "label", "oslo0-0", "oslo1-0", "role=db")
    rule = cluster.cli("rule", "create", "databases", "--apart", "role=db")
    assert (rule["vms"], rule["broken_on"]) == (["oslo0-0", "oslo1-0"], [])


def broken(cluster):
    return [host for rule in cluster.cli("rule", "list") for host in rule["broken_on"]]


def test_labels_follow_a_vm_and_end_with_it(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1, memory="16MiB")
    create = ("vm", "create", "db", "--host", "oslo0", "--template", "web")
    assert cluster.cli(*create, "--label", "role=db")["labels"] == {"role": "db"}
    cluster.cli("vm", "label", "db", "tier=1", "owner=ada")
    cluster.cli("vm", "label", "db", "--remove", "owner")
    assert cluster.cli("vm", "clone", "db", "copy")["labels"] == {}
    cluster.cli("migrate", "db", "--to", "oslo1")
    (found,) = cluster.cli("vm", "list", "--label", "role=db", "--limit", 1)
    assert (found["host"], found["labels"]) == ("oslo1", {"role": "db", "tier": "1"})

    assert "no VM is named" in cluster.cli.error("vm", "label", "copy", "nobody", "a=b")
    assert cluster.vms()["copy"]["labels"] == {}
    cluster.cli("vm", "delete", "db")
    assert cluster.cli(*create)["labels"] == {}


@pytest.mark.sanitize
def test_no_command_brings_together_vms_that_are_to_be_apart(cluster, databases):
    before = cluster.inventory()
    for command in (("drain", "oslo0"), ("migrate", "oslo0-0")):
        refusal = cluster.cli(*command, "--to", "oslo1", expect=REFUSED)
        assert "rule databases keeps oslo0-0 apart from oslo1-0" in refusal["reason"]
    create = ("vm", "create", "db", "--host", "oslo1", "--template", "web", "--label", "role=db")
    assert "rule databases" in cluster.cli.error(*create, expect=FAILED)
    plan = cluster.cli("drain", "oslo0", "--dry-run")
    fits = {each["host"]: each["fits"] for each in plan["candidates"]}
    assert fits == {"oslo1": False, "oslo2": True} and cluster.inventory() == before

    cluster.cli("migrate", "oslo0-1", "--to", "oslo1")
    assert cluster.cli("drain", "oslo0")["destination"] == "oslo2"
    assert "rule databases" in cluster.cli("drain", "oslo1", expect=REFUSED)["reason"]
    cluster.cli("drain", "oslo1", "--ignore-rules")
    assert broken(cluster) == ["oslo2"]


def test_of_two_drains_that_race_for_a_host_one_is_refused(cluster, databases):
    def drain(host):
        return cluster.cli("drain", host, "--to", "oslo2", expect=(DONE, REFUSED))["state"]

    assert sorted(cluster.each(drain, ["oslo0", "oslo1"]).values()) == ["committed", "refused"]
    assert not broken(cluster)


@pytest.mark.parametrize("fullest", ["oslo0", "oslo2"])
def test_a_roll_without_a_spare_never_has_them_on_one_host(cluster, fleet, databases, fullest):
    cluster.cli("vm", "create", "ballast", "--host", fullest, "--template", "web")
    before = fleet.groups()
    cluster.cli("fleet", "roll")
    drains = cluster.cli("migration", "list")
    assert {drain["state"] for drain in drains} == {"committed"}
    assert not any({"oslo0-0", "oslo1-0"} <= set(drain["vms"]) for drain in drains)
    assert fleet.groups() == before


@pytest.mark.sanitize
def test_a_vm_that_must_stay_does_and_its_host_is_not_serviced(cluster, fleet):
    fleet.add_site("oslo", full=2, spares=1)
    cluster.cli("vm", "label", "oslo0-0", "licence=usb")
    cluster.cli("rule", "create", "dongle", "--stay", "licence=usb")
    for command in (("drain", "oslo0"), ("migrate", "oslo0-0", "--to", "oslo2")):
        assert "rule dongle keeps oslo0-0" in cluster.cli(*command, expect=REFUSED)["reason"]
    assert cluster.cli("drain", "oslo0", "--except", "oslo0-0", "--dry-run")["state"] == "fits"
    assert cluster.cli("fleet", "roll", "--dry-run")["skipped"] == ["oslo0"]

    roll = cluster.cli("fleet", "roll", "--no-restart", "--exec", fleet.hook, expect=FAILED)
    assert roll["state"] == "incomplete" and "rule dongle" in roll["hosts"][0]["reason"]
    assert fleet.steps() == {"oslo0": "skipped", "oslo1": "done", "oslo2": "done"}
    assert fleet.hooked() == ["oslo2", "oslo1"] and fleet.moves() == {1: 3}

    cluster.cli("rule", "delete", "dongle")
    cluster.cli("fleet", "retry", "oslo0")
    assert cluster.cli("fleet", "resume")["state"] == "done"


def test_a_rule_that_is_set_during_a_roll_is_kept(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1)
    held = fleet.hold("oslo1")
    fleet.roll("--backoff", "1s")
    cluster.cli("vm", "label", "oslo0-0", "licence=usb")
    cluster.cli("rule", "create", "dongle", "--stay", "licence=usb")
    held.unlink()
    fleet.wait_for("incomplete")
    assert fleet.steps()["oslo0"] == "skipped" and not fleet.moves()


def lose(cluster, vm):
    os.kill(cluster.vms()[vm]["pid"], signal.SIGKILL)
    host = cluster.hosts[cluster.vms()[vm]["host"]]
    wait_until(lambda: host.show()["vms_lost"], f"{vm} to be lost")


@pytest.mark.parametrize("to", [(), ("--to", "oslo1")], ids=["placed", "named"])
@pytest.mark.parametrize("but", [(), ("--except", "oslo0-0")], ids=["all", "except"])
def test_a_lost_vm_keeps_no_other_on_its_host(cluster, fleet, to, but):
    fleet.add_site("oslo", full=1, spares=1)
    cluster.cli("vm", "label", "oslo0-0", "licence=usb")
    cluster.cli("rule", "create", "dongle", "--stay", "licence=usb")
    lose(cluster, "oslo0-0")
    assert "no VM named" in cluster.cli.error(
        "drain", "oslo0", *to, "--except", "x", "--ignore-rules"
    )
    done = cluster.cli("drain", "oslo0", *to, *but)
    assert done["committed_vms"] and done["lost_vms"] == ["oslo0-0"]


def test_nor_does_it_keep_another_away(cluster, databases):
    lose(cluster, "oslo1-0")
    cluster.cli("host", "cordon", "oslo2")
    wait_until(lambda: cluster.cli("rule", "list")[0]["vms"] == ["oslo0-0"], "its host's report")
    assert cluster.cli("drain", "oslo0")["destination"] == "oslo1"
