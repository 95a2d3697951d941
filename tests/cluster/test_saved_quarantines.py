"""A host shuts down with what a failed move has left there."""

import os
import shutil
import signal

import pytest
import test_second_copies
from harness import FAILED, Writers, apply_herd, wait_until
from harness.daemon import PATIENCE_S
from test_amnesia import drain_until_leave, restore, start_agents
from test_fates import reboot
from test_saves import files, shut_down
from test_second_copies import drain_until, give_up_on_b, wait_for_quarantine

hosts, vm = test_second_copies.hosts, test_second_copies.vm


def shut_down_and_boot(host):
    shut_down(host)
    host.start()


def test_the_only_copy_comes_back_in_quarantine_and_is_revived_with_its_writes(cluster, hosts, vm):
    a, b = hosts
    with Writers(cluster, [vm]) as writers:
        pass
    id = drain_until(cluster, "confirmed")
    reboot(b)
    wait_for_quarantine(a, vm)
    cluster.cli("host", "uncordon", "a")
    cluster.cli("vm", "create", "own", "--host", "a", "--template", "web")
    for _ in range(2):
        shut_down_and_boot(a)
        wait_until(lambda: cluster.vms()["own"]["state"] == "running", "the other VM to resume")
        assert a.show()["vms_set_aside"] == [vm]
        assert cluster.vms()[vm]["state"] == "unknown"
        assert cluster.migration(id)["quarantined_vms"] == [vm]
    cluster.cli.error("vm", "resume", vm, "--force", expect=FAILED)

    cluster.cli("vm", "revive", vm, "--host", "a")
    assert cluster.placement() == {("a", "running")}
    writers.assert_nothing_lost()
    wait_until(lambda: not files(a), "the file to go")
    cluster.assert_no_leaks()


def test_a_copy_on_an_old_disk_is_not_revived_again_unless_by_force(cluster, hosts, vm):
    a, b = hosts
    drain_until(cluster, "confirmed")
    reboot(b)
    wait_for_quarantine(a, vm)
    shut_down(a)
    old_disk = shutil.copytree(a.state_dir, cluster.directory / "old")
    a.start()
    revival = ("vm", "revive", vm, "--host", "a")
    cluster.cli(*revival)

    a.kill()
    shutil.rmtree(a.state_dir)
    old_disk.rename(a.state_dir)
    a.start()
    assert "has been revived since" in cluster.cli.error(*revival, expect=FAILED)
    cluster.cli(*revival, "--force")
    assert cluster.placement() == {("a", "running")}


def test_a_copy_that_waits_for_a_silent_destination_is_saved_and_freed_by_its_word(
    cluster, hosts, vm
):
    a, b = hosts
    drain_until(cluster, "confirmed")
    shut_down_and_boot(a)
    assert a.show()["vms_set_aside"] == [vm] and len(files(a)) == 1
    b.thaw()
    wait_until(lambda: not a.show()["vms_set_aside"] and not files(a), "b's word to free the copy")
    assert cluster.placement() == {("b", "running")}


def test_a_copy_whose_file_is_cut_short_is_not_revived_but_can_be_discarded(cluster, hosts, vm):
    a, _ = hosts
    give_up_on_b(cluster, drain_until(cluster, "confirmed"))
    shut_down(a)
    (file,) = files(a)
    file.write_bytes(file.read_bytes()[: file.stat().st_size // 2])
    a.start()
    said = cluster.cli.error("vm", "revive", vm, "--host", "a", "--force", expect=FAILED)
    assert f"{file} is damaged" in said
    cluster.cli("vm", "discard", vm, "--host", "a")
    wait_until(lambda: not files(a), "the file to go")


@pytest.mark.parametrize("chosen, other", ["ab", "ba"])
def test_of_two_saved_copies_either_will_do(cluster, chosen, other):
    a = cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    (name,) = apply_herd(cluster, count=1)
    with Writers(cluster, [name]) as writers:
        drain_until_leave(cluster, "--mode", "postcopy", "--bandwidth", "80mbit")
        restore(cluster)
        start_agents(cluster)
        for host in (a, b):
            wait_for_quarantine(host, name)
            shut_down_and_boot(host)
        cluster.cli("vm", "revive", name, "--host", chosen)
        assert "has VM" in cluster.cli.error("vm", "revive", name, "--host", other, expect=FAILED)
        cluster.cli("vm", "discard", name, "--host", other)
    writers.assert_nothing_lost()
    assert cluster.placement() == {(chosen, "running")}


def lose_the_registry_at(point, cluster, a, b):
    """Both agents are left frozen."""
    a.stop_at("reclaiming")  # Or it would take the VM back if `b` were slow to get there.
    reached = b.stop_at(point, also=[a])
    with cluster.cli.daemon(cluster.directory / "drain", "drain", "a", "--to", "b"):
        reached()
    (a.directory / "reclaiming").unlink(missing_ok=True)
    cluster.etcd.kill()


def shut_down_together(*hosts):
    for host in hosts:
        host.ended_on_purpose = True
        os.kill(host.pid, signal.SIGPWR)
        host.thaw()
    for host in hosts:
        wait_until(lambda: not host.running(), f"{host.name}'s agent to end", 3 * PATIENCE_S)
        host.kill()


@pytest.mark.parametrize(
    "point, saved, chosen",
    [
        ("confirming", "a", "a"),
        ("confirming", "ab", "b"),
        pytest.param("proposing", "ab", "b", marks=pytest.mark.thorough),
        pytest.param("proposing", "a", "a", marks=pytest.mark.thorough),
        pytest.param("proposing", "b", "b", marks=pytest.mark.thorough),
        pytest.param("confirming", "b", "b", marks=pytest.mark.thorough),
        pytest.param("confirming", "ab", "a", marks=pytest.mark.thorough),
    ],
)
def test_a_shutdown_saves_a_vm_whose_commit_no_member_settles(
    cluster, hosts, vm, point, saved, chosen
):
    """A host that is not `saved` loses its power."""
    with Writers(cluster, [vm]) as writers:
        pass
    lose_the_registry_at(point, cluster, *hosts)
    for host in hosts:
        if host.name not in saved:
            host.kill()
    shut_down_together(*(cluster.hosts[name] for name in saved))
    assert {host.name for host in hosts if files(host)} == set(saved)

    cluster.etcd.start()
    for host in hosts:
        host.start()
    for name in saved:
        wait_for_quarantine(cluster.hosts[name], vm)
    cluster.cli("vm", "revive", vm, "--host", chosen)
    assert cluster.placement() == {(chosen, "running")}
    writers.assert_nothing_lost()


@pytest.mark.thorough
def test_so_does_that_of_an_agent_that_has_taken_the_commit_up(cluster, hosts, vm):
    a, b = hosts
    lose_the_registry_at("confirming", cluster, a, b)
    a.kill()
    b.kill_agent()
    cluster.etcd.start()
    reached = b.stop_at("confirming")
    b.begin_start()
    reached()
    cluster.etcd.kill()
    shut_down_together(b)

    cluster.etcd.start()
    for host in hosts:
        host.start()
    wait_for_quarantine(b, vm)
    cluster.cli("vm", "revive", vm, "--host", "b")
    assert cluster.placement() == {("b", "running")}


def test_a_source_takes_back_what_a_destination_has_saved_beside_its_own_vms(cluster, hosts, vm):
    a, b = hosts
    cluster.cli("template", "create", "other", "--host", "b", "--size", "1MiB")
    cluster.cli("vm", "create", "own", "--host", "b", "--template", "other")
    lose_the_registry_at("confirming", cluster, a, b)
    a.thaw()
    shut_down_together(b)
    assert len(files(b)) == 2
    cluster.etcd.start()
    b.start()
    both = {("a", "running"), ("b", "running")}
    wait_until(lambda: cluster.placement() == both, "each VM to run at its home")
    wait_until(lambda: not files(b), "a's word to free the copy")


def test_a_destination_takes_over_what_a_source_has_saved(cluster, hosts, vm):
    a, b = hosts
    lose_the_registry_at("confirming", cluster, a, b)
    b.thaw()
    shut_down_together(a)
    assert len(files(a)) == 1
    cluster.etcd.start()
    wait_until(lambda: cluster.placement() == {("b", "running")}, "b to take the VM over")
    a.start()
    wait_until(lambda: not files(a), "b's word to free the copy")
