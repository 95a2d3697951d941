"""Three members, of which some are out of reach."""

import os

import pytest
from harness import FAILED, REFUSED, Daemon, GuestClient, Members, Writers
from harness import apply_herd, free_address, wait_until
from harness.intruder import etcdctl

DRAIN = ("drain", "a", "--to", "b")


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(make_etcd=Members)


def wait_for_hosts(cluster):
    """A listing alone would not do: it can show a host that the members are about to give up."""

    def has_a_keeper(host):
        get = ("operator", "get", "--print-value-only", f"/caravan/hosts/{host}/alive")
        keeper = etcdctl(cluster, *get).stdout.split()
        return (
            keeper
            and etcdctl(
                cluster, "operator", "get", f"/caravan/keepers/{os.fsdecode(keeper[0])}"
            ).stdout
        )

    def listed_as_reachable():
        hosts = cluster.cli("host", "list", expect=None)
        return isinstance(hosts, list) and all(host["state"] != "unreachable" for host in hosts)

    wait_until(lambda: all(map(has_a_keeper, cluster.hosts)), "every host to be back in touch")
    wait_until(listed_as_reachable, "the listing to say so")


@pytest.mark.parametrize("fault, repair", [("kill", "start"), ("freeze", "thaw")])
def test_without_a_majority_guests_run_on_and_a_drain_says_why_it_cannot_start(
    cluster, herd, fault, repair
):
    vms = cluster.vms()
    down = [cluster.etcd.members[name] for name in ("one", "two")]
    with Writers(cluster, herd[1:]) as writers:
        for member in down:
            getattr(member, fault)()
        for command in (DRAIN, ("migrate", herd[0], "--to", "b")):
            error = cluster.cli.error(*command, expect=FAILED)
            assert "etcd at https://" in error and "did not answer" in error

        # A first write needs the agent, for a frame.
        assert GuestClient(vms[herd[0]]["address"])("SET", 0, "without etcd")
        writers.wait_for_answers()
        for member in down:
            getattr(member, repair)()
        wait_for_hosts(cluster)
        assert {(name, vm["pid"]) for name, vm in cluster.vms().items()} == {
            (name, vm["pid"]) for name, vm in vms.items()
        }
        assert cluster.hosts["a"].show()["state"] == "ready"
        assert cluster.cli(*DRAIN)["state"] == "committed"
    writers.assert_nothing_lost()


def test_a_destination_that_alone_has_lost_etcd_refuses_and_says_so(cluster):
    address = free_address()
    member = cluster.etcd.members["one"].address
    command = ["etcd", "gateway", "start", "--endpoints", member, "--listen-addr", address]
    with Daemon(command, cluster.directory / "gateway"):
        cluster.add_host("a")
        cluster.add_host("b", flags=("--etcd", f"https://{address}"))
        apply_herd(cluster)
    # The second is for when the drain is slower to start than b's sign of life is to lapse.
    reason = cluster.cli(*DRAIN, expect=REFUSED)["reason"]
    assert "b cannot reach etcd" in reason or "b is unreachable" in reason
    assert cluster.hosts["a"].show()["state"] == "ready"
