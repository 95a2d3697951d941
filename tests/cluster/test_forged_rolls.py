"""Nothing in etcd runs a hook unless an operator has signed it, and nothing does so twice."""

import base64
import json
import re
import shutil

import pytest
from harness import FAILED, ROOT, wait_until
from harness.intruder import etcdctl, put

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
    guide = (ROOT / "docs/etcd.md").read_text()
    for keys in re.search(r"^for keys in (.*?);", guide, re.M)[1].split():
        etcdctl(cluster, "operator", "del", "--prefix", f"/caravan/{keys}/")
    assert fleet.status()["state"] == "none"


@pytest.mark.parametrize("wiped", [False, True], ids=["disk kept", "disk wiped"])
def test_a_restore_that_keeps_the_snapshots_rolls_runs_no_hook_again(cluster, fleet, wiped):
    if wiped:
        fleet.hook += f'; rm -rf "{cluster.directory}/$1"/*/hooks'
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
    cluster.cli("fleet", "resume", expect=None)
    assert fleet.hooked() == ["oslo0", "oslo1"]
    assert fleet.steps()["oslo1"] == "interrupted"

    cluster.cli("fleet", "retry", "oslo1")
    cluster.cli("fleet", "resume")
    assert fleet.hooked() == ["oslo0", "oslo1", "oslo1"]
