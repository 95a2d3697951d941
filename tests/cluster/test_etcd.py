"""etcd over TLS, down, and with a member replaced, all as docs/etcd.md describes it."""

import json

import pytest
from harness import FAILED, REFUSED, Daemon, GuestClient, Writers
from harness import apply_herd, free_address, wait_until
from harness.etcd_guide import DocumentedEtcd, commands_under
from harness.intruder import etcdctl

DRAIN = ("drain", "a", "--to", "b")


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(make_etcd=DocumentedEtcd)


def wait_for_hosts(cluster):
    """A listing alone would not do: it can show a sign of life that etcd is about to revoke."""

    def ask(*words):
        return json.loads(etcdctl(cluster, "operator", *words, "-w", "json").stdout or "{}")

    def has_time_left(host):
        keys = ask("get", f"/caravan/hosts/{host}/alive").get("kvs")
        return keys and ask("lease", "timetolive", f"{keys[0]['lease']:x}").get("ttl", 0) >= 2

    def listed_as_reachable():
        hosts = cluster.cli("host", "list", expect=None)
        return isinstance(hosts, list) and all(host["state"] != "unreachable" for host in hosts)

    wait_until(lambda: all(map(has_time_left, cluster.hosts)), "every host to be back in touch")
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

        # By now the agents' signs of life have lapsed. A first write needs the agent, for a frame.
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
    member = cluster.etcd.settings["one"]["CLIENT_URL"].removeprefix("https://")
    command = ["etcd", "gateway", "start", "--endpoints", member, "--listen-addr", address]
    with Daemon(command, cluster.directory / "gateway"):
        cluster.add_host("a")
        cluster.add_host("b", flags=("--etcd", f"https://{address}"))
        apply_herd(cluster)
    # The second is for when the drain is slower to start than b's sign of life is to lapse.
    reason = cluster.cli(*DRAIN, expect=REFUSED)["reason"]
    assert "b cannot reach etcd" in reason or "b is unreachable" in reason
    assert cluster.hosts["a"].show()["state"] == "ready"


def test_a_member_that_lost_its_disk_is_replaced(cluster, herd):
    etcd = cluster.etcd
    with Writers(cluster, herd) as writers:
        etcd.lose_disk("one")
        wait_for_hosts(cluster)
        assert cluster.cli(*DRAIN)["state"] == "committed"

        etcd.follow("Replacing a member that lost its disk", **etcd.settings["one"])
        etcd.start_member("one", "existing")
        etcd.wait_until_healthy()

        # From here on nothing can be written without the new member.
        etcd.lose_disk("two")
        wait_for_hosts(cluster)
        assert cluster.placement() == {("b", "running")}
        cluster.cli("host", "uncordon", "a")
        assert cluster.cli("drain", "b", "--to", "a")["state"] == "committed"
    writers.assert_nothing_lost()
    cluster.assert_no_leaks()


def test_another_operator_admits_a_host_once_the_first_has_been_revoked(cluster):
    ada = cluster.cli("certs", "issue", cluster.certs, "--operator", "ada")["certs"]
    cluster.etcd.admit()
    cluster.cli("certs", "revoke", cluster.certs, "--operator", "operator", "--certs", ada)
    cluster.cli("certs", "issue", cluster.certs, "--host", "new")
    assert cluster.cli("etcd", "secure", cluster.certs, "--certs", ada)["new_hosts"] == ["new"]


def test_a_snapshot_is_restored_without_its_migrations(cluster, herd, tmp_path):
    etcd, file = cluster.etcd, {"SNAPSHOT": str(tmp_path / "snapshot")}
    cluster.cli("migrate", herd[0], "--to", "b")
    etcd.follow("Taking a snapshot", **etcd.settings["one"], **file)
    cluster.cli("migrate", herd[1], "--to", "b")
    before = {name: (vm["host"], vm["pid"]) for name, vm in cluster.vms().items()}
    for host in cluster.hosts.values():
        host.kill_agent()
    for name in ("one", "two"):
        etcd.lose_disk(name)
    etcd.members["three"].kill()

    etcd.follow("Cleaning the snapshot", LOCAL=free_address(), LOCAL_PEER=free_address(), **file)
    for name, settings in etcd.settings.items():
        script = "chown() { :; }\n" + commands_under("Restoring each member")
        restored = etcd.run(script, **settings, **file)
        assert restored.returncode == 0, restored.stderr
        etcd.start_member(name, "existing")
    etcd.wait_until_healthy()
    assert etcdctl(cluster, "operator", "get", "--prefix", "/caravan/vms/").stdout
    assert not etcdctl(cluster, "operator", "get", "--prefix", "/caravan/migrations/").stdout
    etcd.admit()
    for host in cluster.hosts.values():
        host.start()
    assert {name: (vm["host"], vm["pid"]) for name, vm in cluster.vms().items()} == before


def test_a_snapshot_is_restored_for_an_operator_whom_it_does_not_know(cluster, tmp_path):
    etcd, file = cluster.etcd, {"SNAPSHOT": str(tmp_path / "snapshot")}
    etcd.follow("Taking a snapshot", **etcd.settings["one"], **file)
    ada = cluster.cli("certs", "issue", cluster.certs, "--operator", "ada")["certs"]
    etcd.admit()
    cluster.cli("certs", "revoke", cluster.certs, "--operator", "operator", "--certs", ada)
    etcd.close()

    ports = {"LOCAL": free_address(), "LOCAL_PEER": free_address()}
    etcd.follow("Cleaning the snapshot", SUCCESSOR="ada", **ports, **file)
    for name, settings in etcd.settings.items():
        script = "chown() { :; }\n" + commands_under("Restoring each member")
        restored = etcd.run(script, **settings, **file)
        assert restored.returncode == 0, restored.stderr
        etcd.start_member(name, "existing")
    health = f"ETCDCTL_CERT={ada}/operator.crt ETCDCTL_KEY={ada}/operator.key etcdctl get none"
    wait_until(lambda: etcd.run(health).returncode == 0, "etcd to answer ada")
    cluster.cli("etcd", "secure", cluster.certs, "--certs", ada)
    assert cluster.cli("vm", "list", "--certs", ada) == []
