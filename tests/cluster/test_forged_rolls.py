"""Nothing in etcd runs a hook unless an operator has signed it, and nothing does so twice."""

import base64
import json
import re
import shutil

import pytest
from harness import FAILED, ROOT, wait_until
from harness.intruder import etcdctl, put
from test_known_defects import known_defect, promise

ROLLS = "/caravan/roll/"


def saved_rolls(cluster):
    found = json.loads(etcdctl(cluster, "operator", "get", "--prefix", ROLLS, "-w", "json").stdout)
    return {
        base64.b64decode(each["key"]).decode(): base64.b64decode(each["value"])
        for each in found["kvs"]
        if "value" in each
    }


def put_back(cluster, saved):
    etcdctl(cluster, "operator", "del", "--prefix", ROLLS)
    for key, value in saved.items():
        assert put(cluster, key, value)


def delete_as_the_guide_says(cluster):
    guide = (ROOT / "docs/etcd.md").read_text()
    for keys in re.search(r"^for keys in (.*?);", guide, re.M)[1].split():
        etcdctl(cluster, "operator", "del", "--prefix", f"/caravan/{keys}/")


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


def test_a_planted_roll_is_not_taken_over(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1)
    fleet.add_site("lima", full=0, spares=1)
    selector = 'selector { key: "site" value: "oslo" }'
    options = f"{selector} exec: {json.dumps(fleet.hook)} max_parallel: 1 return_timeout_ms: 60000"
    cluster.cli("certs", "issue", cluster.certs, "--host", "h1")
    assert put(cluster, f"{ROLLS}heads/r-1", f'id: "r-1" options {{ {options} }}', "api.Roll")
    assert put(cluster, f"{ROLLS}members/r-1", b"lima0\n")
    roll = ("fleet", "roll", "--selector", "site=oslo", "--exec", fleet.hook)
    assert "is not trusted" in cluster.cli.error(*roll, expect=FAILED)
    assert fleet.hooked() == []
    cluster.cli("fleet", "cancel")
    cluster.cli(*roll)
    assert fleet.hooked() == ["oslo0"]


def test_an_earlier_state_that_is_put_back_runs_no_hook_again(cluster, fleet):
    roll_that_stands_after_one_host(cluster, fleet)
    cluster.cli("certs", "issue", cluster.certs, "--host", "h1")
    saved = saved_rolls(cluster)
    cluster.cli("fleet", "resume")
    put_back(cluster, saved)
    assert fleet.status()["state"] == "paused"
    for words in (("resume",), ("resume", "--detach"), ("roll", "--exec", fleet.hook)):
        assert "is not trusted" in cluster.cli.error("fleet", *words, expect=FAILED)
    assert fleet.hooked() == ["oslo0", "oslo1"]


def test_a_host_whose_progress_is_erased_gets_no_second_hook(cluster, fleet):
    id = roll_that_stands_after_one_host(cluster, fleet)
    etcdctl(cluster, "operator", "del", f"{ROLLS}hosts/{id}/oslo0")
    assert "is not trusted" in cluster.cli.error("fleet", "resume", expect=FAILED)
    assert fleet.hooked() == ["oslo0"]


def test_a_host_that_has_the_selectors_label_only_in_etcd_gets_no_hook(cluster, fleet):
    fleet.add_site("lima", full=0, spares=1)
    cluster.cli("certs", "issue", cluster.certs, "--host", "h1")
    key = "/caravan/hosts/lima0/record"
    record = etcdctl(cluster, "operator", "get", "--print-value-only", key).stdout[:-1]
    assert put(cluster, key, record.replace(b"site\x12\x04lima", b"site\x12\x04oslo"))
    flags = ("--selector", "site=oslo", "--exec", fleet.hook, "--retries", 0)
    roll = cluster.cli("fleet", "roll", *flags, expect=FAILED)
    assert "labels" in roll["hosts"][0]["reason"] and fleet.hooked() == []


def test_the_guides_restore_leaves_no_roll_to_go_on_with(cluster, fleet):
    """A snapshot may be from the middle of a roll that has since ended."""
    roll_that_stands_after_one_host(cluster, fleet)
    delete_as_the_guide_says(cluster)
    assert fleet.status()["state"] == "none"


def forget_a_roll_in_its_hook(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1)
    held = fleet.hold("oslo0")
    runner = fleet.roll()
    wait_until(fleet.hooked, "the first hook")
    delete_as_the_guide_says(cluster)
    cluster.cli("host", "uncordon", "oslo0")
    return runner, held


def restart_agent(cluster, name, without_claims=False):
    cluster.hosts[name].kill_agent()
    if without_claims:
        shutil.rmtree(cluster.hosts[name].state_dir / "hooks")
    cluster.hosts[name].start()


def roll_beside_the_hook(fleet):
    second = fleet.start("roll", "--exec", fleet.hook)
    wait_until(lambda: len(fleet.hooked()) > 1 or not second.running(), "the second roll")
    promise(fleet.hooked() == ["oslo0"], "the host has two hooks at once")


@pytest.mark.parametrize("order, hooks", [("retry", 2), ("accept", 1)])
def test_a_roll_that_follows_a_restore_begins_no_hook_beside_one_that_still_runs(
    cluster, fleet, order, hooks
):
    first, held = forget_a_roll_in_its_hook(cluster, fleet)
    restart_agent(cluster, "oslo0")
    roll_beside_the_hook(fleet)
    (host,) = fleet.status()["hosts"]
    assert host["step"] == "interrupted" and "may still run" in host["reason"]

    first.kill()  # So only the operator can say that its hook has ended.
    held.unlink()
    cluster.cli("fleet", order, "oslo0")
    cluster.cli("fleet", "resume")
    cluster.cli("fleet", "roll", "--exec", fleet.hook)
    assert len(fleet.hooked()) == hooks + 1


def test_but_it_begins_one_once_that_has_ended(cluster, fleet):
    first, held = forget_a_roll_in_its_hook(cluster, fleet)
    held.unlink()
    wait_until(lambda: not first.running(), "the first runner to exit")
    cluster.cli("fleet", "roll", "--exec", fleet.hook)
    assert fleet.hooked() == ["oslo0", "oslo0"]


def test_a_hook_whose_end_only_etcd_knows_holds_up_no_later_roll(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1)
    host, held = cluster.hosts["oslo0"], fleet.hold("oslo0")
    first = fleet.start("roll", "--exec", fleet.hook + "; false")
    wait_until(fleet.hooked, "the first hook")
    host.kill_agent()
    held.unlink()
    wait_until(lambda: not first.running(), "the first roll to fail")
    host.start()
    cluster.cli("fleet", "cancel")
    cluster.cli("fleet", "roll", "--exec", fleet.hook)
    assert fleet.hooked() == ["oslo0", "oslo0"]


@known_defect("nothing is left that knows of the hook")
def test_a_new_roll_begins_no_hook_beside_one_that_has_wiped_the_state_folder(cluster, fleet):
    forget_a_roll_in_its_hook(cluster, fleet)
    restart_agent(cluster, "oslo0", without_claims=True)
    roll_beside_the_hook(fleet)


def restore_a_roll_that_has_gone_on(cluster, fleet):
    roll_that_stands_after_one_host(cluster, fleet)
    etcd, saved = cluster.etcd, cluster.directory / "saved"
    etcd.kill()
    shutil.copytree(etcd.directory, saved, ignore=shutil.ignore_patterns("peers:*"))
    etcd.start()
    cluster.cli("fleet", "resume")

    for each in (etcd, *cluster.hosts.values()):
        each.kill()
    shutil.rmtree(etcd.directory)
    saved.rename(etcd.directory)
    for each in (etcd, *cluster.hosts.values()):
        each.start()


@pytest.mark.parametrize("wiped", [False, True], ids=["disk kept", "disk wiped"])
def test_a_restore_that_keeps_the_snapshots_rolls_runs_no_hook_again(cluster, fleet, wiped):
    if wiped:
        fleet.hook += f'; rm -rf "{cluster.directory}/$1"/*/hooks'
    restore_a_roll_that_has_gone_on(cluster, fleet)
    cluster.cli("fleet", "resume", expect=None)
    assert fleet.hooked() == ["oslo0", "oslo1"]
    assert fleet.steps()["oslo1"] == "interrupted"

    cluster.cli("fleet", "retry", "oslo1")
    cluster.cli("fleet", "resume")
    assert fleet.hooked() == ["oslo0", "oslo1", "oslo1"]


def test_nor_if_the_host_has_lost_its_state_folder_since_it_returned(cluster, fleet):
    restore_a_roll_that_has_gone_on(cluster, fleet)
    restart_agent(cluster, "oslo1", without_claims=True)
    restart_agent(cluster, "oslo1")
    cluster.cli("fleet", "resume", expect=None)
    promise(fleet.hooked() == ["oslo0", "oslo1"], "the hook has run again")
    assert fleet.steps()["oslo1"] == "interrupted"

    cluster.cli("fleet", "retry", "oslo1")
    cluster.cli("fleet", "resume")
    assert fleet.hooked() == ["oslo0", "oslo1", "oslo1"]


def retry_a_hook_that_wiped_its_host_and_failed(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1)
    host, held = cluster.hosts["oslo0"], fleet.hold("oslo0")
    mended = cluster.directory / "mended"
    first = fleet.start("roll", "--exec", f"{fleet.hook}; test -e {mended}")
    wait_until(fleet.hooked, "the first hook")
    host.kill_agent()
    shutil.rmtree(host.state_dir / "hooks")
    held.unlink()
    wait_until(lambda: not first.running(), "the roll to fail")
    host.start()
    mended.touch()
    cluster.cli("fleet", "retry", "oslo0")


def test_one_retry_runs_the_hook_of_a_host_that_it_had_wiped(cluster, fleet):
    retry_a_hook_that_wiped_its_host_and_failed(cluster, fleet)
    cluster.cli("fleet", "resume")
    assert fleet.hooked() == ["oslo0", "oslo0"]


def test_unless_the_host_may_have_forgotten_the_hook_of_that_retry_too(cluster, fleet):
    """A restore to just after the retry leaves the same."""
    retry_a_hook_that_wiped_its_host_and_failed(cluster, fleet)
    restart_agent(cluster, "oslo0", without_claims=True)
    cluster.cli("fleet", "resume", expect=FAILED)
    assert fleet.hooked() == ["oslo0"] and fleet.steps()["oslo0"] == "interrupted"
