"""An address that was once one guest's is not given to another."""

import shutil
import time

import pytest
import redis
from harness import GuestClient, apply_herd, free_address, listening_addresses, wait_until
from harness.intruder import etcdctl, record_at


class Owners(dict):
    """The guest that each address was first seen to belong to."""

    def note(self, cluster):
        """Returns the addresses that the guests have now."""
        vms = cluster.vms()
        for name, vm in vms.items():
            assert self.setdefault(vm["address"], name) == name, vm["address"]
        return {vm["address"] for vm in vms.values()}

    def note_processes(self, cluster):
        """The same for the ports of the processes that execute them."""
        vms, addresses = cluster.vms(), listening_addresses()
        for name, vm in vms.items():
            assert self.setdefault(addresses[vm["pid"]], name) == name, addresses[vm["pid"]]
        return {addresses[vm["pid"]] for vm in vms.values()}


def test_retries_never_give_a_guest_the_address_of_another(cluster):
    cluster.add_hosts("a", "b")
    names = apply_herd(cluster, count=200, size="256KiB", writes_per_s=0, reads_per_s=0)
    home = {vm["address"] for vm in cluster.vms().values()}
    owners = Owners()
    for _ in range(8):
        id = cluster.begin_slow_drain("--mode", "postcopy")
        cluster.wait_for_migration(id, lambda status: status["vms_lent"] == len(names))
        # A busy machine can send a guest home for a moment.
        wait_until(lambda: home.isdisjoint(owners.note_processes(cluster)), "all to be seen away")
        cluster.cli("migration", "cancel", id)
        cluster.outcome(id)

    assert len(set(owners) - home) == 8 * len(names)
    wait_until(lambda: not cluster.hosts["b"].followers(), "the copies to end")
    with pytest.raises(redis.ConnectionError):
        GuestClient(min(set(owners) - home))("PING")


def test_deleted_guests_keep_their_addresses_across_agents_and_restarts(cluster):
    ip = free_address().partition(":")[0]
    hosts = [cluster.add_host(name, address=f"{ip}:{7400 + n}") for n, name in enumerate("ab")]
    owners = Owners()
    for turn in range(8):
        host = hosts[turn % 2]
        tiny = {"count": 150, "size": "256KiB", "writes_per_s": 0, "reads_per_s": 0}
        side = ["source", "destination"][turn % 2]
        names = apply_herd(cluster, name=f"turn{turn}", host=side, **tiny)
        owners.note(cluster)
        cluster.cli("vm", "delete", *names)
        host.kill_agent()
        host.start()


def test_addresses_are_kept_across_a_restore_and_a_restart(cluster):
    # Four blocks of ports, of which each agent uses one.
    host = cluster.add_host("a", flags=("--guest-ports", "20000-20063"))
    cluster.cli("template", "create", "t", "--host", "a", "--size", "256KiB")
    create, owners = ("vm", "create", "--host", "a", "--template", "t"), Owners()
    snapshot = cluster.snapshot()
    for turn in range(4):
        cluster.cli(*create, f"vm{turn}")
        owners.note(cluster)
        cluster.cli("vm", "delete", f"vm{turn}")
        host.kill_agent()
        cluster.restore(snapshot)
        host.start()
        cluster.await_recovery()
    assert "another VM's" in cluster.cli.error(*create, "one-too-many", expect=None)
    ip = host.address.partition(":")[0]
    cluster.add_host("b", address=f"{ip}:7399", flags=("--guest-ports", "20000-20063"))
    beside = ("vm", "create", "beside", "--host", "b", "--template", "t")
    cluster.cli("template", "copy", "t", "--to", "b")
    assert "another VM's" in cluster.cli.error(*beside, expect=None)


def test_a_host_takes_no_port_that_a_stopped_agent_may_have_closed_in_what_was_lost(cluster):
    ip, flags = free_address().partition(":")[0], ("--guest-ports", "20000-20031")
    a = cluster.add_host("a", address=f"{ip}:7400", flags=flags)
    cluster.add_host("b", address=f"{ip}:7401", flags=flags)
    cluster.cli("template", "create", "t", "--host", "a", "--size", "256KiB")
    cluster.cli("template", "copy", "t", "--to", "b")
    ports = ("operator", "get", f"/caravan/ports/{ip}", "--print-value-only")
    wait_until(lambda: b"\n\x01a" in etcdctl(cluster, *ports).stdout, "a to be on record")
    snapshot = cluster.snapshot()
    for block in range(2):  # Each agent uses one of the two.
        if block:
            a.start()
        cluster.cli("vm", "create", "first", "--host", "a", "--template", "t")
        cluster.cli("vm", "delete", "first")
        a.kill_agent()
    cluster.restore(snapshot)
    cluster.await_recovery(but=["a"])
    cluster.cli("etcd", "recovery", "--give-up", "a")
    second = ("vm", "create", "second", "--host", "b", "--template", "t")
    assert "another VM's" in cluster.cli.error(*second, expect=None)
    cluster.hosts["b"].wait_for_log("until host a has said")


@pytest.mark.parametrize("folder", ["old", "empty"])
def test_addresses_are_kept_whatever_happens_to_the_state_folder(cluster, tmp_path, folder):
    # Eight blocks of ports, of which each agent uses one.
    host = cluster.add_host("a", flags=("--guest-ports", "20000-20127"))
    owners = Owners()
    for turn in range(8):
        cluster.cli("template", "create", f"t{turn}", "--host", "a", "--size", "256KiB")
        cluster.cli("vm", "create", f"vm{turn}", "--host", "a", "--template", f"t{turn}")
        owners.note(cluster)
        host.kill()
        if turn == 0:
            shutil.copytree(host.state_dir, tmp_path / "old")
            (tmp_path / "empty").mkdir()
        shutil.rmtree(host.state_dir)
        shutil.copytree(tmp_path / folder, host.state_dir)
        host.start()
        cluster.cli("vm", "delete", f"vm{turn}", "--force")


def test_an_earlier_agents_ports_rest_until_ten_minutes_after_its_redirects_can_end(cluster):
    a, _ = cluster.add_hosts("a", "b")
    apply_herd(cluster, count=1)
    a.kill_agent()
    killed = time.clock_gettime(time.CLOCK_BOOTTIME)
    a.start()
    key = "/caravan/ports/" + a.address.split(":")[0]
    free_at = wait_until(
        lambda: record_at(cluster, key, "records.Ports").get("free_at_ms"), "the cooldown"
    )
    assert int(free_at) / 1000 >= killed + 75 + 600
