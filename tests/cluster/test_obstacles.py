"""A drain goes on past a neighbour that cannot take its VMs, and cordons only if one can."""

import contextlib
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from faults.network import Namespace, why_unavailable
from harness import ABORTED, BIN, FAILED, REFUSED, Cli, wait_until
from harness.gate import Gate
from test_networks import usual_port_for_migrations
from test_placement import add, apply_two_families

RESET = "reject with tcp reset"
UNROUTABLE = "reject with icmp type host-unreachable"


class Firewall:
    """Of the test's own network. It acts on the hosts' data ports alone."""

    def __init__(self, namespace):
        self._namespace = namespace

    def block(self, host, verdict="drop"):
        ip, port = usual_port_for_migrations(host.address)
        chain = "table ip cuts { chain input { type filter hook input priority 0;"
        rule = f"ip daddr {ip} tcp dport {port} {verdict}; }}"
        self._namespace.run("nft -f -", [chain, rule, "}"])

    def heal(self):
        self._namespace.run("nft flush ruleset")


@pytest.fixture
def firewall():
    """It must come before `cluster`."""
    if reason := why_unavailable():
        pytest.skip(reason)
    with contextlib.closing(Namespace()) as namespace, namespace.entered():
        yield Firewall(namespace)


def add_site(cluster, **memory):
    """Host `a` has two families of 6 MiB or so. Returns the other hosts."""
    add(cluster, "a")
    neighbours = [add(cluster, name, size) for name, size in memory.items()]
    apply_two_families(cluster)
    return neighbours


def hosts_of_vms(cluster):
    return {host for host, _ in cluster.placement()}


def is_suspended(cluster):
    return any(status["state"] == "suspended" for status in cluster.cli("migration", "list"))


@pytest.mark.parametrize("verdict", ["drop", "meta length > 576 drop"], ids=["cut", "mtu"])
def test_a_silent_neighbour_is_passed_over_without_a_wait(firewall, cluster, verdict):
    b, _ = add_site(cluster, b="256MiB", c="64MiB")
    firewall.block(b, verdict)
    done = cluster.cli("drain", "a", "--resume-within", "1h")
    assert done["destination"] == "c" and "cannot reach host b" in done["candidates"][-1]["reason"]


@pytest.mark.parametrize(
    "flags, verdict", [(("--to", "b"), "drop"), (("--to", "b"), UNROUTABLE), ((), "drop")]
)
def test_a_cut_at_the_start_is_waited_out(firewall, cluster, tmp_path, flags, verdict):
    for host in add_site(cluster, b="256MiB", c="64MiB"):
        firewall.block(host, verdict)
    with cluster.cli.daemon(tmp_path / "it", "drain", "a", "--resume-within", "1h", *flags) as it:
        wait_until(lambda: not it.running() or is_suspended(cluster), "the drain to wait")
        assert cluster.hosts["a"].show()["state"] == "ready"
        firewall.heal()
        wait_until(lambda: not it.running(), "the drain to end")
        assert it.exit_code() == 0, it.log()
    assert hosts_of_vms(cluster) == {"b"}


@pytest.mark.parametrize("large", ["256MiB", "9MiB"], ids=["the-whole", "a-part"])
def test_what_a_neighbour_refuses_is_split_among_the_others(firewall, cluster, large):
    b, *_ = add_site(cluster, b=large, c="8MiB", d="8MiB")
    firewall.block(b, RESET)
    for flags in (("--dry-run",), ()):
        done = cluster.cli("drain", "a", "--split", *flags)
        assert {group["destination"] for group in done["groups"]} == {"c", "d"}
        assert {group["destination"] for group in done["split"]} == {"c", "d"}
    assert hosts_of_vms(cluster) == {"c", "d"} and done["quarantined_vms"] == []


def test_a_split_cordons_its_host_only_if_a_part_is_admitted(firewall, cluster):
    b, c = add_site(cluster, b="8MiB", c="8MiB")
    for host in (b, c):
        firewall.block(host, "meta length > 576 drop")
    cluster.cli("drain", "a", "--split", "--resume-within", "1s", expect=REFUSED)
    assert cluster.hosts["a"].show()["state"] == "ready"

    firewall.heal()
    firewall.block(b, RESET)
    half = cluster.cli("drain", "a", "--split", expect=ABORTED)
    assert [group["state"] for group in half["groups"]] == ["committed", "refused"]
    assert hosts_of_vms(cluster) == {"a", "c"} and cluster.hosts["a"].show()["state"] == "cordoned"


def test_the_cordon_of_a_split_does_not_wait_for_its_last_part(firewall, cluster, tmp_path):
    b, _ = add_site(cluster, b="8MiB", c="8MiB")
    firewall.block(b)
    with cluster.cli.daemon(tmp_path / "it", "drain", "a", "--split", "--resume-within", "1h"):
        wait_until(lambda: "c" in hosts_of_vms(cluster), "a part to move")
    wait_until(lambda: cluster.hosts["a"].show()["state"] == "cordoned", "the cordon")


def test_no_part_of_a_split_moves_while_a_vm_is_in_another_migration(cluster):
    add_site(cluster, b="8MiB", c="8MiB")
    add(cluster, "z", site="lima")
    for vm in ("web-0", "db-0"):
        id = cluster.begin("migrate", vm, "--to", "z", "--bandwidth", "1mbit")
        cluster.cli("migration", "pause", id)
        assert id in cluster.cli.error("drain", "a", "--split", expect=FAILED)
        cluster.cli("migration", "cancel", id)
    assert hosts_of_vms(cluster) == {"a"} and cluster.hosts["a"].show()["state"] == "ready"


@pytest.mark.parametrize("which", ["web-0", "web", ""], ids=["a-vm", "a-part", "all"])
def test_a_split_goes_on_without_vms_that_are_deleted_after_its_survey(cluster, which):
    add_site(cluster, b="8MiB", c="8MiB")
    vms = set(cluster.vms())
    deleted = {vm for vm in vms if vm.startswith(which)}
    with ThreadPoolExecutor() as pool, Gate(cluster) as gate:
        gate.close_at(rb"/caravan/rules/")
        drain = pool.submit(cluster.cli, "drain", "a", "--split", "--etcd", gate.url)
        gate.wait_until_closed()
        cluster.cli("vm", "delete", *deleted)
        gate.open()
        done = drain.result()
    assert done["source_empty"] and set(done["committed_vms"]) == vms - deleted


def test_a_host_whose_guests_program_cannot_start_is_passed_over(cluster, tmp_path):
    b, _ = add_site(cluster, b="256MiB", c="64MiB")
    b.kill_agent()
    (tmp_path / "caravan-guest").symlink_to("/bin/false")
    b.use(Cli(program=shutil.copy(BIN / "caravan", tmp_path), **cluster.cli.environment))
    b.start()
    done = cluster.cli("drain", "a")
    os.unlink(tmp_path / "caravan")
    assert done["destination"] == "c"


def test_a_host_without_the_guests_program_is_closed_until_it_has_one(cluster, tmp_path):
    b, _ = add_site(cluster, b="256MiB", c="64MiB")
    b.kill_agent()
    b.use(Cli(program=shutil.copy(BIN / "caravan", tmp_path), **cluster.cli.environment))
    b.start()
    assert b.show()["state"] == "closed"
    assert "caravan-guest" in cluster.cli("host", "check", "b", expect=FAILED)["problems"][0]
    assert "can start no VM" in cluster.cli("drain", "a", "--to", "b", expect=REFUSED)["reason"]
    assert cluster.cli("drain", "a")["destination"] == "c"

    (tmp_path / "caravan-guest").symlink_to(BIN / "caravan-guest")
    assert cluster.cli("drain", "c")["destination"] == "b"
    os.unlink(tmp_path / "caravan")
