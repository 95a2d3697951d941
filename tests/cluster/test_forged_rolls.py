"""Neither a host's false labels nor a restore of etcd runs a hook that should not run."""

import shutil

import pytest
from harness import FAILED, wait_until
from harness.intruder import etcdctl, put


def roll_that_stands_after_one_host(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=2)
    held = fleet.hold("oslo0")
    runner = fleet.roll()
    wait_until(fleet.hooked, "the first hook")
    id = cluster.cli("fleet", "pause")["id"]
    held.unlink()
    wait_until(lambda: fleet.steps()["oslo0"] == "done", "the first host")
    runner.interrupt()
    return id


def test_a_host_that_has_the_selectors_label_only_in_etcd_gets_no_hook(cluster, fleet):
    fleet.add_site("lima", full=0, spares=1)
    cluster.cli("certs", "issue", cluster.certs, "--host", "h1")
    key = "/caravan/hosts/lima0/record"
    record = etcdctl(cluster, "operator", "get", "--print-value-only", key).stdout[:-1]
    assert put(cluster, key, record.replace(b"site\x12\x04lima", b"site\x12\x04oslo"))
    flags = ("--selector", "site=oslo", "--no-restart", "--exec", fleet.hook, "--retries", 0)
    roll = cluster.cli("fleet", "roll", *flags, expect=FAILED)
    assert "labels" in roll["hosts"][0]["reason"] and fleet.hooked() == []


def test_the_guides_restore_leaves_no_roll_to_go_on_with(cluster, fleet):
    """A snapshot may be from the middle of a roll that has since ended."""
    roll_that_stands_after_one_host(cluster, fleet)
    cluster.restore(cluster.snapshot())
    assert fleet.status()["state"] == "none"


def forget_a_roll_in_its_hook(cluster, fleet, agent="runs"):
    fleet.add_site("oslo", full=0, spares=1)
    host, held, snapshot = cluster.hosts["oslo0"], fleet.hold("oslo0"), cluster.snapshot()
    runner = fleet.roll()
    wait_until(fleet.hooked, "the first hook")
    if agent != "runs":
        host.kill_agent()
    if agent == "wiped":
        shutil.rmtree(host.state_dir)
    cluster.restore(snapshot)
    if agent != "runs":
        host.start()
    cluster.await_recovery()
    return runner, held


def roll_beside_the_hook(fleet):
    second = fleet.start("roll", "--no-restart", "--exec", fleet.hook)
    wait_until(lambda: len(fleet.hooked()) > 1 or not second.running(), "the second roll")
    assert fleet.hooked() == ["oslo0"], "the host has two hooks at once"


@pytest.mark.parametrize("agent", ["runs", "restarted", "wiped"])
@pytest.mark.parametrize("order, hooks", [("retry", 2), ("accept", 1)])
def test_a_roll_that_follows_a_restore_begins_no_hook_beside_one_that_still_runs(
    cluster, fleet, order, hooks, agent
):
    first, held = forget_a_roll_in_its_hook(cluster, fleet, agent)
    roll_beside_the_hook(fleet)
    (host,) = fleet.status()["hosts"]
    assert host["step"] == "interrupted" and "may still run" in host["reason"]

    first.kill()  # So only the operator can say that its hook has ended.
    held.unlink()
    cluster.cli("fleet", order, "oslo0")
    cluster.cli("fleet", "resume")
    cluster.cli("fleet", "roll", "--no-restart", "--exec", fleet.hook)
    assert len(fleet.hooked()) == hooks + 1


def test_but_it_begins_one_once_that_has_ended(cluster, fleet):
    first, held = forget_a_roll_in_its_hook(cluster, fleet)
    held.unlink()
    wait_until(lambda: not first.running(), "the first runner to exit")
    assert first.exit_code() == FAILED
    cluster.cli("fleet", "roll", "--no-restart", "--exec", fleet.hook)
    assert fleet.hooked() == ["oslo0", "oslo0"]


def test_a_hook_whose_end_only_etcd_knows_holds_up_no_later_roll(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1)
    host, held = cluster.hosts["oslo0"], fleet.hold("oslo0")
    first = fleet.start("roll", "--no-restart", "--exec", fleet.hook + "; false")
    wait_until(fleet.hooked, "the first hook")
    host.kill_agent()
    held.unlink()
    wait_until(lambda: not first.running(), "the first roll to fail")
    host.start()
    cluster.cli("fleet", "cancel")
    cluster.cli("fleet", "roll", "--no-restart", "--exec", fleet.hook)
    assert fleet.hooked() == ["oslo0", "oslo0"]


def test_no_hook_begins_while_a_host_is_awaited(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1)
    cluster.add_host("away").kill()
    cluster.restore(cluster.snapshot())
    cluster.await_recovery(but=["away"])
    roll = ("fleet", "roll", "--selector", "site=oslo", "--no-restart", "--exec", fleet.hook)
    assert "hear from away" in cluster.cli.error(*roll, expect=FAILED) and not fleet.hooked()
    cluster.cli("etcd", "recovery", "--give-up", "away")
    cluster.cli(*roll)
    assert fleet.hooked() == ["oslo0"]


@pytest.mark.parametrize("wiped", [False, True], ids=["disk kept", "disk wiped"])
def test_an_old_folder_of_etcd_runs_no_hook_again(cluster, fleet, wiped):
    roll_that_stands_after_one_host(cluster, fleet)
    etcd, saved = cluster.etcd, cluster.directory / "saved"
    etcd.kill()
    etcd.copy_data(saved)
    etcd.start()
    cluster.cli("fleet", "resume")

    for each in (etcd, *cluster.hosts.values()):
        each.kill()
    shutil.rmtree(etcd.data)
    saved.rename(etcd.data)
    for host in cluster.hosts.values() if wiped else ():
        shutil.rmtree(host.state_dir)
    for each in (etcd, *cluster.hosts.values()):
        each.start()
    cluster.cli("fleet", "resume", expect=None)
    assert fleet.hooked() == ["oslo0", "oslo1"] and fleet.status()["state"] == "none"


def test_one_retry_runs_the_hook_of_a_host_that_it_had_wiped(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1)
    host, held = cluster.hosts["oslo0"], fleet.hold("oslo0")
    mended = cluster.directory / "mended"
    first = fleet.start("roll", "--no-restart", "--exec", f"{fleet.hook}; test -e {mended}")
    wait_until(fleet.hooked, "the first hook")
    host.kill_agent()
    shutil.rmtree(host.state_dir)
    held.unlink()
    wait_until(lambda: not first.running(), "the roll to fail")
    host.start()
    mended.touch()
    cluster.cli("fleet", "retry", "oslo0")
    cluster.cli("fleet", "resume")
    assert fleet.hooked() == ["oslo0", "oslo0"]
