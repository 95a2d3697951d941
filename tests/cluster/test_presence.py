"""What the members make of heartbeats."""

import json
import time

import pytest
from harness import Members, wait_until
from harness.intruder import etcdctl

SILENCE_S = 5


def life_of(cluster, host):
    """The revision since which the host has been alive without a break."""

    def ask():
        key = f"/caravan/hosts/{host}/alive"
        return etcdctl(cluster, "operator", "get", key, "-w", "json").stdout

    return json.loads(wait_until(ask, "etcd")).get("kvs", [{}])[0].get("create_revision")


@pytest.mark.parametrize("fault, repair", [("freeze", "thaw"), ("kill", "start")])
def test_members_that_have_been_away_give_up_only_the_host_that_has_died(
    make_cluster, fault, repair
):
    cluster = make_cluster(make_etcd=Members)
    cluster.add_host("a")
    b = cluster.add_host("b")
    since = life_of(cluster, "a")
    assert since
    for member in cluster.etcd:
        getattr(member, fault)()
    b.kill()
    time.sleep(2 * SILENCE_S)
    for member in cluster.etcd:
        getattr(member, repair)()
    wait_until(lambda: not life_of(cluster, "b"), "b to be given up")
    assert life_of(cluster, "a") == since
