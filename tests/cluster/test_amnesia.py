"""Agents restart while etcd is down, or after it has lost data. No guest may pay for that."""

import os
import shutil
import signal

import pytest
from harness import FAILED, GuestClient, Writers, apply_herd, free_address, wait_until
from harness.daemon import process_state
from harness.intruder import etcdctl

pytestmark = pytest.mark.sanitize


def processes(cluster):
    return {name: (vm["host"], vm["state"], vm["pid"]) for name, vm in cluster.vms().items()}


def held_templates(cluster):
    return [template for template in cluster.cli("template", "list") if template["held"]]


def back_up(cluster, folder):
    cluster.etcd.freeze()
    cluster.etcd.copy_data(folder)
    cluster.etcd.thaw()
    return folder


def restore(cluster, backup=None):
    """Ends the agents, and gives etcd the backup's data, or none."""
    for host in cluster.hosts.values():
        if host.running():
            host.kill_agent()
    cluster.etcd.close()
    if backup:
        shutil.copytree(backup, cluster.etcd.directory / "data")
    cluster.etcd.start()


def forget_migrations(cluster):
    for prefix in ("moving", "open", "migrations", "claims", "ports", "roll"):
        etcdctl(cluster, "operator", "del", "--prefix", f"/caravan/{prefix}/").check_returncode()


def start_agents(cluster):
    for host in cluster.hosts.values():
        host.start()


def drain_until_leave(cluster, *flags):
    """Both agents stop as `b` is about to commit, perhaps before the command has had its answer."""
    has_leave = cluster.hosts["b"].stop_at("proposing", also=[cluster.hosts["a"]])
    with cluster.cli.daemon(cluster.directory / "drain", "drain", "a", "--to", "b", *flags):
        has_leave()


def lose_b_after_its_leave(cluster):
    """`a` is left with lent copies. Without leave, its next agent would run them after a lease."""
    b = cluster.hosts["b"]
    b.kill()
    b.command[:0] = ("env", "CARAVAN_FAULT_POINTS=.")
    b.start()
    drain_until_leave(cluster, "--mode", "postcopy")
    cluster.hosts["a"].kill_agent()
    b.kill()


def create(cluster, name, host, template="small", seed=1):
    cluster.cli("template", "create", template, "--host", host, "--size", "1MiB", "--seed", seed)
    flags = ("--host", host, "--template", template, "--writes-per-s", 0)
    return cluster.cli("vm", "create", name, *flags)


def test_guests_and_templates_outlive_all_of_etcd(cluster, herd):
    cluster.cli("migrate", herd[0], "--to", "b")
    before, templates = processes(cluster), held_templates(cluster)
    with Writers(cluster, herd) as writers:
        restore(cluster)
        start_agents(cluster)
        assert (processes(cluster), held_templates(cluster)) == (before, templates)
        flags = ("--host", "b", "--size", "1MiB")
        assert "other bytes" in cluster.cli.error(
            "template", "create", templates[0]["name"], *flags
        )
        assert cluster.cli("drain", "a", "--to", "b")["state"] == "committed"
    writers.assert_nothing_lost()
    cluster.assert_no_leaks()


def test_an_old_snapshot_is_brought_up_to_date(cluster, herd, tmp_path):
    moved, returned, deleted = herd[:3]
    create(cluster, "reborn", "a")
    backup = back_up(cluster, tmp_path / "backup")
    cluster.cli("migrate", moved, returned, "--to", "b")
    cluster.cli("migrate", returned, "--to", "a")
    cluster.cli("vm", "delete", deleted, "reborn")
    create(cluster, "reborn", "a")
    create(cluster, "new", "b")
    before = processes(cluster)

    restore(cluster, backup)
    start_agents(cluster)
    assert cluster.vms()[deleted]["state"] == "lost"
    cluster.cli("vm", "delete", deleted)
    assert processes(cluster) == before
    assert cluster.cli("drain", "a", "--to", "b")["state"] == "committed"
    cluster.cli("host", "uncordon", "a")
    assert cluster.cli("drain", "b", "--to", "a")["state"] == "committed"
    cluster.assert_no_leaks()


def test_a_guest_whose_name_is_taken_runs_on_until_the_name_is_free(cluster):
    a, b = cluster.add_hosts("a", "b")
    first = create(cluster, "twin", "a")
    restore(cluster)
    b.start()
    cluster.cli.run("etcd", "recovery", "--give-up", "a", expect=None)  # If b remembers it.
    second = create(cluster, "twin", "b", seed=2)
    a.start()
    a.wait_for_log("VM twin runs on")
    a.wait_for_log("is kept untagged")
    assert GuestClient(first["address"])("SET", 0, "still here")
    assert cluster.vms()["twin"]["pid"] == second["pid"]

    cluster.cli("vm", "delete", "twin", "--host", "b")
    wait_until(cluster.vms, "the first to be recorded")
    assert processes(cluster) == {"twin": ("a", "running", first["pid"])}
    cluster.assert_no_leaks()


def test_a_lent_copy_whose_migration_is_forgotten_is_quarantined(cluster, herd):
    a = cluster.hosts["a"]
    home = cluster.vms()[herd[0]]
    lose_b_after_its_leave(cluster)
    restore(cluster)
    start_agents(cluster)
    a.wait_for_log(f"VM {herd[0]} is kept, stopped")
    assert process_state(home["pid"]) not in (None, "Z")
    assert "etcd has forgotten" in cluster.cli.error("drain", "a", "--to", "b", expect=FAILED)


@pytest.mark.parametrize("chosen, other", ["ab", "ba"])
def test_of_two_copies_in_quarantine_either_will_do(cluster, chosen, other):
    cluster.add_host("a")
    cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    (name,) = apply_herd(cluster, count=1)
    with Writers(cluster, [name]) as writers:
        drain_until_leave(cluster, "--mode", "postcopy", "--bandwidth", "80mbit")
        restore(cluster)
        start_agents(cluster)
        cluster.cli("vm", "revive", name, "--host", chosen)
        assert "has VM" in cluster.cli.error("vm", "revive", name, "--host", other, expect=FAILED)
        cluster.cli("vm", "discard", name, "--host", other)
    writers.assert_nothing_lost()
    assert cluster.placement() == {(chosen, "running")}
    # Its frames are still known to be the template's.
    assert [each["name"] for each in cluster.hosts[chosen].show()["templates"]] == ["web"]
    cluster.assert_no_leaks()


@pytest.mark.parametrize("source_knows", [True, False], ids=["kept", "in-doubt"])
def test_a_commit_that_etcd_forgets_leaves_one_copy_running(cluster, tmp_path, source_knows):
    """A source that saw the commit is safe even if the operator skips the guide's first step."""
    a = cluster.add_host("a", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    apply_herd(cluster)
    herd = sorted(cluster.vms())
    has_won = b.stop_at("won")
    drain_until_leave(cluster)
    a.freeze_agent()
    backup = back_up(cluster, tmp_path / "backup")
    os.kill(b.pid, signal.SIGCONT)
    has_won()
    if source_knows:
        has_heard = a.stop_at("reclaiming")
        os.kill(a.pid, signal.SIGCONT)
        has_heard()
    a.kill_agent()
    os.kill(b.pid, signal.SIGCONT)
    wait_until(lambda: cluster.placement() == {("b", "running")}, "b to take over")

    restore(cluster, backup)
    if not source_knows:
        forget_migrations(cluster)
    start_agents(cluster)
    a.wait_for_log(f"VM {herd[0]} is kept, stopped")
    assert a.show()["vms_set_aside"] == herd
    assert cluster.placement() == {("b", "running")}
    assert "host b has" in cluster.cli.error("vm", "revive", herd[0], "--host", "a", expect=FAILED)
    assert "in quarantine" in cluster.cli.error(
        "vm", "discard", herd[0], "--host", "b", expect=FAILED
    )
    for vm in herd:
        cluster.cli("vm", "discard", vm, "--host", "a")
    assert a.copies() == 0
    cluster.assert_no_leaks()


def test_an_agent_that_restarts_without_etcd_serves_its_residents_and_nothing_else(cluster, herd):
    a = cluster.hosts["a"]
    resident = GuestClient(create(cluster, "resident", "a")["address"])
    id = cluster.begin_slow_drain("--mode", "postcopy", "--except", "resident")
    a.kill_agent()
    cluster.etcd.kill()
    a.begin_start()
    assert resident("SET", 0, "a first write, which needs a frame")
    wait_until(lambda: "adopted" in a.log(), "the log, which a thread of its own writes")
    assert "listening on" not in a.log().rpartition("adopted")[2]

    cluster.etcd.start()
    a.wait_until_it_answers()
    assert cluster.outcome(id)["state"] == "aborted"
    assert cluster.placement() == {("a", "running")}
    cluster.assert_no_leaks()


def test_etcd_overrules_a_state_folder_from_an_earlier_life(cluster, tmp_path):
    a = cluster.add_host("a")
    stray = create(cluster, "stray", "a")
    restore(cluster)
    a.state_dir.rename(tmp_path / "old")
    # With the same path, address or name for etcd it would find its token again, and adopt the VM.
    a.state_dir = a.command[a.command.index("--state-dir") + 1] = tmp_path / "state"
    a.command[a.command.index("--listen") + 1] = free_address()
    a.command += ["--etcd", cluster.etcd.url + "/"]
    a.start()
    create(cluster, "known", "a")
    before = processes(cluster)

    a.kill_agent()
    shutil.rmtree(a.state_dir)
    (tmp_path / "old").rename(a.state_dir)
    a.begin_start()
    wait_until(lambda: not a.running(), "the agent to give way")
    assert "the state folder was out of date" in a.log()
    a.start()
    assert processes(cluster) == before
    assert GuestClient(stray["address"])("PING")


def test_a_forced_deletion_holds_although_the_vm_has_moved_since_the_snapshot(cluster, tmp_path):
    a, _ = cluster.add_hosts("a", "b")
    create(cluster, "vm", "a")
    backup = back_up(cluster, tmp_path / "backup")
    for host in "ba":
        cluster.cli("migrate", "vm", "--to", host)
    restore(cluster, backup)
    cluster.cli("vm", "delete", "vm", "--force")
    a.start()
    assert not cluster.vms()
    assert a.show()["vms_set_aside"] == ["vm"]


def record_on_b_what_a_has_in_quarantine(cluster, herd, tmp_path):
    a = cluster.hosts["a"]
    cluster.cli("migrate", *herd, "--to", "b")
    backup = back_up(cluster, tmp_path / "backup")
    cluster.cli("migrate", *herd, "--to", "a")
    lose_b_after_its_leave(cluster)
    restore(cluster, backup)
    forget_migrations(cluster)
    start_agents(cluster)
    assert herd[0] in a.show()["vms_set_aside"]
    wait_until(lambda: cluster.placement() == {("b", "unknown")}, "a to publish its figures")


def test_a_vm_is_not_lost_while_a_host_has_it_in_quarantine(cluster, herd, tmp_path):
    record_on_b_what_a_has_in_quarantine(cluster, herd, tmp_path)
    assert not cluster.cli("drain", "b", "--to", "a")["lost_vms"]
    cluster.cli("vm", "discard", herd[0], "--host", "a")
    assert cluster.vms()[herd[0]]["state"] == "lost"
    assert cluster.cli("drain", "b", "--to", "a")["lost_vms"] == [herd[0]]


def test_a_drain_names_a_vm_that_its_source_lacks_and_another_host_keeps(cluster, herd, tmp_path):
    record_on_b_what_a_has_in_quarantine(cluster, herd, tmp_path)
    assert cluster.cli("drain", "b", "--to", "a")["unknown_vms"] == sorted(herd)
    assert herd[0] in cluster.cli.run("drain", "b", "--to", "a").stdout.decode()


def test_a_deletion_is_not_reported_that_has_hit_an_earlier_vms_record(cluster):
    cluster.add_hosts("a", "b")
    create(cluster, "x", "a")
    create(cluster, "y", "b")
    earlier = etcdctl(cluster, "operator", "get", "/caravan/vms/x", "--print-value-only").stdout
    cluster.cli("vm", "delete", "x")
    create(cluster, "x", "a")
    pid = cluster.vms()["x"]["pid"]
    for key in ("/caravan/vms/x", "/caravan/vms-on/a/x"):  # As a restore would.
        etcdctl(cluster, "operator", "put", key, input=earlier[:-1])
    if "deleted" in cluster.cli("vm", "delete", "x", "y", expect=None):
        wait_until(lambda: process_state(pid) in (None, "Z"), "the VM to end")
    else:
        assert "y" in cluster.vms() and process_state(pid) not in (None, "Z")
