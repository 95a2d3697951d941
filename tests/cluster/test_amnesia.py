"""Agents restart while etcd is down, or after it has lost data. No guest may pay for that."""

import os
import re
import shutil
import signal
import subprocess

import pytest
from harness import FAILED, GuestClient, Writers, apply_herd, free_address, wait_until
from harness.daemon import process_state
from harness.etcd_guide import commands_under
from harness.intruder import decoded, etcdctl

pytestmark = pytest.mark.sanitize


def processes(cluster):
    return {name: (vm["host"], vm["state"], vm["pid"]) for name, vm in cluster.vms().items()}


def held_templates(cluster):
    return [template for template in cluster.cli("template", "list") if template["held"]]


def back_up(cluster, folder):
    cluster.etcd.freeze()
    shutil.copytree(cluster.etcd.directory / "data", folder)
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
    guide = commands_under("Cleaning the snapshot").splitlines()
    (deletion,) = (line for line in guide if " del " in line)
    environment = os.environ | {"ETCDCTL_API": "3", "ETCDCTL_ENDPOINTS": cluster.etcd.url}
    subprocess.run(["sh", "-ec", deletion], env=environment, check=True)


def start_agents(cluster):
    for host in cluster.hosts.values():
        host.start()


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
    second = create(cluster, "twin", "b", seed=2)
    a.start()
    assert "VM twin runs on" in a.log() and "template small is kept" in a.log()
    assert GuestClient(first["address"])("SET", 0, "still here")
    assert cluster.vms()["twin"]["pid"] == second["pid"]

    cluster.cli("vm", "delete", "twin")
    wait_until(cluster.vms, "the first to be recorded")
    assert processes(cluster) == {"twin": ("a", "running", first["pid"])}
    cluster.assert_no_leaks()


def test_a_lent_copy_whose_migration_is_forgotten_is_quarantined(cluster, herd):
    a = cluster.hosts["a"]
    home = cluster.vms()[herd[0]]
    cluster.begin_slow_drain("--mode", "postcopy")
    restore(cluster)
    start_agents(cluster)
    assert f"VM {herd[0]} is kept, stopped" in a.log()
    assert process_state(home["pid"]) not in (None, "Z")
    assert "etcd has forgotten" in cluster.cli.error("drain", "a", "--to", "b", expect=FAILED)


def test_a_copy_is_not_revived_past_a_host_that_etcd_has_forgotten(cluster, herd):
    a, b = cluster.hosts["a"], cluster.hosts["b"]
    cluster.begin_slow_drain("--mode", "postcopy")
    restore(cluster)
    a.start()
    assert a.show()["vms_set_aside"] == sorted(herd)

    assert "--force" in cluster.cli.error("vm", "revive", herd[0], "--host", "a", expect=FAILED)
    cluster.cli("vm", "revive", herd[0], "--host", "a", "--force")
    b.start()
    cluster.cli("vm", "revive", herd[1], "--host", "a")
    b.kill_agent(signal.SIGTERM)
    cluster.cli("host", "delete", "b", "--force")
    # It may have sent the VM on, and can no longer be asked where.
    assert "--force" in cluster.cli.error("vm", "revive", herd[2], "--host", "a", expect=FAILED)
    cluster.cli("vm", "revive", herd[2], "--host", "a", "--force")


def test_a_copy_in_quarantine_is_revived_unless_a_host_is_silent(cluster, herd):
    a, b = cluster.hosts["a"], cluster.hosts["b"]
    home = GuestClient(cluster.vms()[herd[0]]["address"])
    assert home("SET", 0, "before")
    cluster.begin_slow_drain("--mode", "postcopy")
    restore(cluster)
    start_agents(cluster)
    assert a.show()["vms_set_aside"] == sorted(herd)

    b.kill()
    assert "--force" in cluster.cli.error("vm", "revive", herd[0], "--host", "a", expect=FAILED)
    cluster.cli("vm", "revive", herd[0], "--host", "a", "--force")
    b.start()
    cluster.each(lambda vm: cluster.cli("vm", "revive", vm, "--host", "a"), herd[1:])
    assert home("GETRANGE", 0, 0, 5) == b"before"
    assert cluster.cli("drain", "a", "--to", "b")["state"] == "committed"
    cluster.assert_no_leaks()


@pytest.mark.parametrize("chosen, other", ["ab", "ba"])
def test_of_two_copies_in_quarantine_either_will_do(cluster, chosen, other):
    cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    (name,) = apply_herd(cluster, count=1)
    (b.directory / "proposing").touch()
    with Writers(cluster, [name]) as writers:
        cluster.begin("drain", "a", "--to", "b", "--mode", "postcopy", "--bandwidth", "80mbit")
        wait_until(lambda: process_state(b.pid) == "T", "b to be about to commit")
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
    a = cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    apply_herd(cluster)
    herd = sorted(cluster.vms())
    for point in ("proposing", "won"):
        (b.directory / point).touch()
    cluster.begin("drain", "a", "--to", "b")
    wait_until(lambda: process_state(b.pid) == "T", "b to be about to commit")
    a.freeze_agent()
    backup = back_up(cluster, tmp_path / "backup")
    os.kill(b.pid, signal.SIGCONT)
    wait_until(
        lambda: not (b.directory / "won").exists() and process_state(b.pid) == "T", "the commit"
    )
    if source_knows:
        os.kill(a.pid, signal.SIGCONT)
        wait_until(lambda: "etcd says commit" in a.log(), "a to hear of it")
    a.kill_agent()
    os.kill(b.pid, signal.SIGCONT)
    wait_until(lambda: cluster.placement() == {("b", "running")}, "b to take over")

    restore(cluster, backup)
    if not source_knows:
        forget_migrations(cluster)
    start_agents(cluster)
    assert f"VM {herd[0]} is kept, stopped" in a.log()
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


def restore_a_replaced_template(cluster, tmp_path):
    """etcd is left with the older bytes on both hosts, and only `a` has the newer. It starts."""
    a, b = cluster.add_hosts("a", "b")
    generate = ("template", "create", "web", "--host", "a", "--size", "1MiB", "--seed")
    cluster.cli(*generate, 1)
    cluster.cli("template", "copy", "web", "--to", "b")
    backup = back_up(cluster, tmp_path / "backup")
    for name in "ab":
        cluster.cli("template", "delete", "web", "--host", name, "--force")
    cluster.cli(*generate, 2)
    newer = held_templates(cluster)
    restore(cluster, backup)
    a.start()
    assert not held_templates(cluster)
    return a, b, newer


def test_a_template_gets_its_name_back_from_a_holder_that_has_no_copy(cluster, tmp_path):
    a, b, newer = restore_a_replaced_template(cluster, tmp_path)
    a.kill_agent()
    a.start()
    b.start()
    assert wait_until(lambda: held_templates(cluster), "the template") == newer
    cluster.cli("vm", "create", "vm", "--host", "b", "--template", "web")


def test_a_host_is_not_deleted_with_the_only_file_of_a_refused_template(cluster, tmp_path):
    a, _, _ = restore_a_replaced_template(cluster, tmp_path)
    figures = ("get", "--print-value-only", "/caravan/hosts/a/figures")
    wait_until(lambda: b"other bytes" in etcdctl(cluster, "operator", *figures).stdout, "figures")
    a.kill_agent(signal.SIGTERM)
    assert "last copy" in cluster.cli.error("host", "delete", "a", expect=FAILED)


def test_a_second_refusal_under_one_name_keeps_the_first_file(cluster, tmp_path):
    a = cluster.add_host("a")
    generate = ("template", "create", "web", "--host", "a", "--size", "1MiB", "--seed")
    delete = ("template", "delete", "web", "--host", "a", "--force")
    file = a.state_dir / "templates" / "web"
    digests = set()
    for seed in (2, 3):
        cluster.cli(*generate, seed)
        digests.add(held_templates(cluster)[0]["digest"])
        older = file.read_bytes()
        cluster.cli(*delete)
        cluster.cli(*generate, 1)
        a.kill_agent()
        file.write_bytes(older)
        a.start()
    a.kill_agent()
    a.start()
    assert {template["digest"] for template in cluster.cli("template", "list")} == digests
    for _ in digests:
        cluster.cli(*delete)
    assert not list((a.state_dir / "templates").glob("*~refused"))


def test_prunes_at_once_leave_a_refused_file(cluster):
    a = cluster.add_host("a")
    generate = ("template", "create", "web", "--host", "a", "--size", "1MiB", "--seed")
    cluster.cli(*generate, 1)
    a.kill_agent()
    (a.state_dir / "templates/web").rename(a.state_dir / "templates/web~refused")
    a.start()
    cluster.cli(*generate, 2)

    # Each waits for this host after it has found the template unused, and before it deletes that.
    slow = cluster.add_host("slow")
    slow.freeze_agent()
    prune = ("template", "prune", "--host", "a", "--force")
    cluster.each(lambda _: cluster.cli.run(*prune, expect=None), range(2))
    assert [file.name for file in (a.state_dir / "templates").iterdir()] == ["web~refused"]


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
    cluster.begin_slow_drain("--mode", "postcopy")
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


def forget_moves(cluster, tmp_path, *route, dies=False):
    """etcd is left with the VM on `a`, which starts. It does not know of `c`."""
    a, _ = cluster.add_hosts("a", "b")
    create(cluster, "vm", "a")
    cluster.cli("vm", "label", "vm", "role=db")
    backup = back_up(cluster, tmp_path / "backup")
    if "c" in route:
        cluster.add_host("c")
    for host in route:
        cluster.cli("migrate", "vm", "--to", host)
    if dies:
        os.kill(cluster.vms()["vm"]["pid"], signal.SIGKILL)
        wait_until(lambda: cluster.vms()["vm"]["state"] == "lost", "the VM to be lost")
    restore(cluster, backup)
    a.start()


@pytest.mark.parametrize("route", ["b", "bc"])
def test_a_vm_is_not_lost_before_its_host_has_rejoined(cluster, tmp_path, route):
    forget_moves(cluster, tmp_path, *route)
    for name in route:
        assert cluster.vms()["vm"]["state"] == "unknown"
        assert f"moved to host {name}" in cluster.cli.error("vm", "delete", "vm", expect=FAILED)
        cluster.hosts[name].start()
    assert cluster.placement() == {(route[-1], "running")}


def forget_a_commit_that_the_source_missed(cluster, tmp_path, failure="power"):
    """etcd is left with the VM on `a`. It runs on `b`, and neither has an agent."""
    a = cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    create(cluster, "vm", "a")
    backup = back_up(cluster, tmp_path / "backup")
    (b.directory / "confirmed").touch()
    cluster.begin("drain", "a", "--to", "b", "--mode", "postcopy")
    wait_until(lambda: process_state(b.pid) == "T", "b to take the VM over")
    trails = a.state_dir / "a.trails"
    wait_until(lambda: trails.exists() and "open" in trails.read_text(), "a to note its offer")
    if failure in ("agent", "agent, then power"):
        a.kill_agent()
    if failure == "agent, then power":
        a.start()
    if failure != "agent":
        a.kill()
    b.thaw()
    wait_until(lambda: cluster.placement() == {("b", "running")}, "the VM to run on b")
    if failure == "power, for a while":
        still_open = ("operator", "get", "--prefix", "/caravan/open/")
        wait_until(lambda: not etcdctl(cluster, *still_open).stdout, "b to close the record")
        a.start()
        wait_until(lambda: "ended" in trails.read_text(), "a to note the end of its offer")
    restore(cluster, backup)
    return a, b


@pytest.mark.parametrize("failure", ["power", "power, for a while", "agent, then power"])
def test_nor_is_it_if_its_old_host_failed_before_it_heard_of_the_commit(cluster, tmp_path, failure):
    a, b = forget_a_commit_that_the_source_missed(cluster, tmp_path, failure)
    a.start()
    assert cluster.vms()["vm"]["state"] == "unknown"
    b.start()
    assert cluster.placement() == {("b", "running")}


def test_nor_is_it_once_its_old_host_is_away_again(cluster, tmp_path):
    forget_moves(cluster, tmp_path, "b")
    cluster.vms()
    cluster.hosts["a"].kill_agent()
    assert cluster.vms()["vm"]["state"] == "unknown"


@pytest.mark.parametrize("route", ["b", "bc"])
def test_one_that_has_died_there_stays_lost_while_its_hosts_are_away(cluster, tmp_path, route):
    forget_moves(cluster, tmp_path, *route, dies=True)
    for name in cluster.hosts.keys() - {"a"}:
        cluster.hosts[name].start()
    for host in cluster.hosts.values():
        # A denial waits only a moment for etcd to take its note.
        while_away = f"/caravan/hosts/{host.name}/lacks/"
        wait_until(
            lambda: cluster.vms()["vm"]["state"] == "lost"
            and etcdctl(cluster, "operator", "get", "--prefix", while_away).stdout,
            f"{host.name} to deny the VM",
        )
    for host in cluster.hosts.values():
        host.kill_agent()
        assert cluster.vms()["vm"]["state"] == "lost"


def test_the_host_that_it_has_moved_to_is_deleted_only_by_force_and_with_it(cluster, tmp_path):
    forget_moves(cluster, tmp_path, "b")
    assert "may have the VMs vm" in cluster.cli.error("host", "delete", "b", expect=FAILED)
    assert cluster.vms()["vm"]["state"] == "unknown"
    assert cluster.cli("host", "delete", "b", "--force")["lost_vms"] == ["vm"]
    assert not cluster.vms()
    cluster.hosts["b"].start()
    assert not cluster.vms() and cluster.hosts["b"].copies() == 0


def test_a_vm_that_only_passed_through_a_deleted_host_keeps_its_labels(cluster, tmp_path):
    forget_moves(cluster, tmp_path, "b", "c")
    cluster.cli("host", "delete", "b", "--force")
    cluster.hosts["c"].start()
    assert cluster.vms()["vm"]["labels"] == {"role": "db"}


def test_nor_is_it_given_up_if_the_next_host_has_it_in_quarantine(cluster, tmp_path):
    a, b = cluster.add_hosts("a", "b")
    c = cluster.add_host("c", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    create(cluster, "passer", "a")
    backup = back_up(cluster, tmp_path / "backup")
    cluster.cli("migrate", "passer", "--to", "b")
    (c.directory / "proposing").touch()
    cluster.begin("drain", "b", "--to", "c", "--mode", "postcopy")
    wait_until(lambda: process_state(c.pid) == "T", "c to be about to commit")
    b.kill()
    restore(cluster, backup)
    a.start()
    c.start()
    figures = ("operator", "get", "/caravan/hosts/c/figures")
    wait_until(lambda: b"passer" in etcdctl(cluster, *figures).stdout, "c to publish its copy")
    assert not cluster.cli("host", "delete", "b", "--force")["lost_vms"]
    assert cluster.vms()["passer"]["state"] == "unknown"


def test_a_host_is_not_taken_for_empty_if_a_vms_source_missed_its_commit(cluster, tmp_path):
    a, _ = forget_a_commit_that_the_source_missed(cluster, tmp_path, "agent")
    a.start()
    assert "may have the VMs vm" in cluster.cli.error("host", "delete", "b", expect=FAILED)
    assert not cluster.cli("host", "delete", "b", "--force")["lost_vms"]
    assert a.show()["vms_set_aside"] == ["vm"]


def test_a_deletion_of_that_host_before_the_move_does_not_make_it_lost(cluster, tmp_path):
    a, b = cluster.add_hosts("a", "b")
    b.kill_agent(signal.SIGTERM)
    cluster.cli("host", "delete", "b")
    create(cluster, "vm", "a")
    backup = back_up(cluster, tmp_path / "backup")
    b.start()
    cluster.cli("migrate", "vm", "--to", "b")
    restore(cluster, backup)
    a.start()
    assert cluster.vms()["vm"]["state"] == "unknown"
    assert "moved to host b" in cluster.cli.error("vm", "delete", "vm", expect=FAILED)
    b.start()
    assert cluster.placement() == {("b", "running")}


def test_a_forced_deletion_reaches_a_host_that_has_yet_to_rejoin(cluster, tmp_path):
    forget_moves(cluster, tmp_path, "c")
    cluster.cli("vm", "delete", "vm", "--force")
    cluster.hosts["c"].start()
    assert not cluster.vms() and cluster.hosts["c"].copies() == 0


def wipe(host):
    if host.running():
        host.kill_agent()
    shutil.rmtree(host.state_dir)
    host.start()


def test_a_host_that_has_forgotten_where_it_sent_a_vm_does_not_make_it_lost(cluster, tmp_path):
    forget_moves(cluster, tmp_path, "b", "c")
    wipe(cluster.hosts["b"])
    assert cluster.vms()["vm"]["state"] == "unknown"
    assert "cannot say" in cluster.cli.error("vm", "delete", "vm", expect=FAILED)
    cluster.hosts["c"].start()
    assert cluster.placement() == {("c", "running")}


def test_nor_does_it_take_back_its_denial(cluster, tmp_path):
    forget_moves(cluster, tmp_path, "b", dies=True)
    b = cluster.hosts["b"]
    b.start()
    denials = ("operator", "get", "--prefix", "/caravan/hosts/b/lacks/")
    wait_until(
        lambda: cluster.vms()["vm"]["state"] == "lost" and etcdctl(cluster, *denials).stdout,
        "b to deny the VM",
    )
    wipe(b)
    assert cluster.vms()["vm"]["state"] == "lost"
    b.kill_agent()
    assert cluster.vms()["vm"]["state"] == "lost"


class ItIsUntrue(AssertionError):
    """A defect of journal/open.md."""


@pytest.mark.xfail(strict=True, raises=ItIsUntrue, reason="nothing leads to its new host")
def test_a_vm_is_not_lost_though_its_old_host_has_no_note_of_the_move(cluster, tmp_path):
    a, b = forget_a_commit_that_the_source_missed(cluster, tmp_path)
    (a.state_dir / "a.trails").unlink()  # As if the power had gone before the disk took it.
    a.start()
    state = cluster.vms()["vm"]["state"]
    b.start()
    assert cluster.placement() == {("b", "running")}
    if state == "lost":
        raise ItIsUntrue("it was called lost while it ran")


@pytest.mark.xfail(strict=True, raises=ItIsUntrue, reason="the offer passes for its arrival")
def test_nor_if_a_host_on_its_way_has_forgotten_it_and_was_offered_it_again(cluster, tmp_path):
    a, b, c = cluster.add_hosts("a", "b", "c")
    cluster.cli("template", "create", "large", "--host", "a", "--size", "8MiB")
    cluster.cli("vm", "create", "vm", "--host", "a", "--template", "large", "--writes-per-s", 0)
    backup = back_up(cluster, tmp_path / "backup")
    for host in "bc":
        cluster.cli("migrate", "vm", "--to", host)
    b.kill()
    wipe(b)
    id = cluster.begin("migrate", "vm", "--to", "b", "--bandwidth", "1mbit", "--mode", "precopy")
    trails = b.state_dir / "b.trails"
    wait_until(lambda: trails.exists() and "open" in trails.read_text(), "b to note the offer")
    cluster.cli("migration", "cancel", id)
    wait_until(lambda: b.copies() == 0, "b to end its copy")
    restore(cluster, backup)
    a.start()
    b.start()
    state = cluster.vms()["vm"]["state"]
    c.start()
    assert cluster.placement() == {("c", "running")}
    if state == "lost":
        raise ItIsUntrue("it was called lost while it ran")


@pytest.mark.xfail(strict=True, raises=ItIsUntrue, reason="only that host knows of the VM")
def test_a_host_is_deleted_only_by_force_with_a_vm_made_since_the_snapshot(cluster, tmp_path):
    cluster.add_hosts("a", "b")
    create(cluster, "old", "a")
    backup = back_up(cluster, tmp_path / "backup")
    vm = create(cluster, "new", "b")
    restore(cluster, backup)
    cluster.hosts["a"].start()
    said = cluster.cli("host", "delete", "b", expect=None)
    assert GuestClient(vm["address"])("PING")
    if said.get("lost_vms") == []:
        raise ItIsUntrue("it was deleted as a host that has no VM")


def test_a_template_gets_its_name_back_from_its_own_hosts_record(cluster, tmp_path):
    a = cluster.add_host("a")
    generate = ("template", "create", "web", "--host", "a", "--size", "1MiB", "--seed")
    cluster.cli(*generate, 1)
    backup = back_up(cluster, tmp_path / "backup")
    cluster.cli("template", "delete", "web", "--host", "a", "--force")
    cluster.cli(*generate, 2)
    newer = held_templates(cluster)
    restore(cluster, backup)
    a.start()
    assert held_templates(cluster) == newer


def test_so_does_one_that_was_copied_to_the_host(cluster, tmp_path):
    a, _ = cluster.add_hosts("a", "b")
    generate = ("template", "create", "web", "--size", "1MiB", "--host")
    cluster.cli(*generate, "a", "--seed", 1)
    backup = back_up(cluster, tmp_path / "backup")
    cluster.cli("template", "delete", "web", "--host", "a", "--force")
    cluster.cli(*generate, "b", "--seed", 2)
    cluster.cli("template", "copy", "web", "--to", "a")
    newer = [each for each in held_templates(cluster) if each["host"] == "a"]
    restore(cluster, backup)
    a.start()
    assert held_templates(cluster) == newer


@pytest.mark.parametrize("mishap", ["restored-twice", "unwritable", "wiped"])
def test_and_one_that_had_two_holders_after_a_mishap(cluster, tmp_path, mishap):
    a, b = cluster.add_hosts("a", "b")
    generate = ("template", "create", "web", "--host", "a", "--size", "1MiB", "--seed")
    marks = a.state_dir / "a.template-marks"
    if mishap == "unwritable":
        marks.touch()
    cluster.cli(*generate, 1)
    cluster.cli("template", "copy", "web", "--to", "b")
    if mishap == "unwritable":
        marks.unlink()
        wait_until((marks / "web").exists, "the mark to be noted")
    backup = back_up(cluster, tmp_path / "backup")
    cluster.cli("template", "delete", "web", "--host", "b")
    if mishap == "wiped":
        a.kill()
        wipe(a)
    else:
        cluster.cli("template", "delete", "web", "--host", "a", "--force")
    cluster.cli(*generate, 2)
    newer = held_templates(cluster)
    for _ in range(2 if mishap == "restored-twice" else 1):
        restore(cluster, backup)
        a.start()
    b.start()
    assert wait_until(lambda: held_templates(cluster), "the template") == newer


def put_back(host, folder):
    host.kill()
    shutil.rmtree(host.state_dir)
    shutil.copytree(folder, host.state_dir)
    host.start()


def test_but_not_from_a_record_that_was_written_after_its_folder_was_put_aside(cluster, tmp_path):
    """The later of two folders is stale too, once the host has gone on from the earlier."""
    a = cluster.add_host("a")
    for seed in (1, 2):
        cluster.cli("template", "create", "web", "--host", "a", "--size", "1MiB", "--seed", seed)
        a.kill()
        shutil.copytree(a.state_dir, tmp_path / f"folder-{seed}")
        a.start()
        cluster.cli("template", "delete", "web", "--host", "a", "--force")
    put_back(a, tmp_path / "folder-1")
    assert held_templates(cluster)
    put_back(a, tmp_path / "folder-2")
    assert not held_templates(cluster)


def test_nor_do_the_old_folders_of_both_holders(cluster, tmp_path):
    def give_both(seed):
        cluster.cli("template", "create", "web", "--host", "a", "--size", "1MiB", "--seed", seed)
        cluster.cli("template", "copy", "web", "--to", "b")

    hosts = cluster.add_hosts("a", "b")
    give_both(1)
    for host in hosts:
        host.kill()
        shutil.copytree(host.state_dir, tmp_path / f"folder-{host.name}")
        host.start()
        cluster.cli("template", "delete", "web", "--host", host.name, "--force")
    give_both(2)
    hosts[1].kill()
    for host in hosts:
        put_back(host, tmp_path / f"folder-{host.name}")
        # An open dispute would give the file the name, once both records had been withdrawn.
        assert os.listdir(host.state_dir / "templates") == ["web~refused"]
    assert not held_templates(cluster)


def test_nor_does_a_file_that_is_older_than_the_restored_record(cluster, tmp_path):
    a = cluster.add_host("a")
    generate = ("template", "create", "web", "--host", "a", "--size", "1MiB", "--seed")
    file = a.state_dir / "templates" / "web"
    cluster.cli(*generate, 1)
    oldest = file.read_bytes()
    for seed in (2, 3):
        if seed == 3:
            backup = back_up(cluster, tmp_path / "backup")
        cluster.cli("template", "delete", "web", "--host", "a", "--force")
        cluster.cli(*generate, seed)
    restore(cluster, backup)
    file.write_bytes(oldest)
    a.start()
    assert not held_templates(cluster)


def test_a_file_from_before_etcd_lost_its_data_takes_no_name_from_a_newer_template(cluster):
    a = cluster.add_host("a")
    generate = ("template", "create", "web", "--host", "a", "--size", "1MiB", "--seed")
    for _ in range(40):  # So the old etcd's revisions are ahead of the new one's.
        etcdctl(cluster, "operator", "put", "/caravan/padding", "")
    cluster.cli(*generate, 1)
    file = a.state_dir / "templates" / "web"
    older = file.read_bytes()
    restore(cluster)
    a.start()
    cluster.cli("template", "delete", "web", "--host", "a", "--force")
    cluster.cli(*generate, 2)
    a.kill()
    file.write_bytes(older)
    a.start()
    assert not held_templates(cluster)
    assert file.with_name("web~refused").read_bytes() == older


@pytest.mark.xfail(strict=True, raises=ItIsUntrue, reason="the folder may be the older one")
def test_a_template_gets_its_name_back_from_a_record_of_an_earlier_release(cluster, tmp_path):
    a = cluster.add_host("a")
    generate = ("template", "create", "web", "--host", "a", "--size", "1MiB", "--seed")
    cluster.cli(*generate, 1)
    etcdctl(cluster, "operator", "put", "/caravan/hosts/a/templates/web", "")  # It has no mark.
    backup = back_up(cluster, tmp_path / "backup")
    cluster.cli("template", "delete", "web", "--host", "a", "--force")
    cluster.cli(*generate, 2)
    restore(cluster, backup)
    a.start()
    if not held_templates(cluster):
        raise ItIsUntrue("the newer file has been refused")


@pytest.mark.xfail(strict=True, raises=ItIsUntrue, reason="the file may be the older one")
def test_and_if_its_host_has_no_note_of_the_newer_bytes(cluster, tmp_path):
    a = cluster.add_host("a")
    generate = ("template", "create", "web", "--host", "a", "--size", "1MiB", "--seed")
    cluster.cli(*generate, 1)
    marks = a.state_dir / "a.template-marks" / "web"
    earlier = marks.read_bytes()
    backup = back_up(cluster, tmp_path / "backup")
    cluster.cli("template", "delete", "web", "--host", "a", "--force")
    cluster.cli(*generate, 2)
    restore(cluster, backup)
    marks.write_bytes(earlier)  # As an agent of an earlier release would have left them.
    a.start()
    if not held_templates(cluster):
        raise ItIsUntrue("the newer file has been refused")


@pytest.mark.xfail(strict=True, raises=ItIsUntrue, reason="the name may have had later bytes")
def test_and_if_its_agent_has_once_started_without_the_file(cluster, tmp_path):
    a = cluster.add_host("a")
    generate = ("template", "create", "web", "--host", "a", "--size", "1MiB", "--seed")
    cluster.cli(*generate, 1)
    backup = back_up(cluster, tmp_path / "backup")
    cluster.cli("template", "delete", "web", "--host", "a", "--force")
    cluster.cli(*generate, 2)
    a.kill()
    (a.state_dir / "templates").rename(tmp_path / "aside")
    a.start()
    restore(cluster, backup)
    shutil.copytree(tmp_path / "aside", a.state_dir / "templates", dirs_exist_ok=True)
    a.start()
    if not held_templates(cluster):
        raise ItIsUntrue("the newer file has been refused")


@pytest.mark.xfail(strict=True, raises=ItIsUntrue, reason="etcd has forgotten the latest bytes")
def test_a_file_that_wins_over_a_restored_record_has_the_latest_bytes(cluster, tmp_path):
    a, b = cluster.add_hosts("a", "b")
    generate = ("template", "create", "web", "--size", "1MiB", "--host")
    delete = ("template", "delete", "web", "--host", "a", "--force")
    cluster.cli(*generate, "a", "--seed", 1)
    backup = back_up(cluster, tmp_path / "backup")
    cluster.cli(*delete)
    cluster.cli(*generate, "a", "--seed", 2)
    a.kill()
    shutil.copytree(a.state_dir, tmp_path / "folder")
    a.start()
    cluster.cli(*delete)
    cluster.cli(*generate, "b", "--seed", 3)
    latest = held_templates(cluster)
    restore(cluster, backup)
    put_back(a, tmp_path / "folder")
    b.start()
    if any(each not in latest for each in held_templates(cluster)):
        raise ItIsUntrue("bytes that had been replaced have the name")


@pytest.mark.parametrize("middle", ["restarted", "rebooted", "wiped", "deleted", "backup"])
def test_a_copy_is_not_revived_past_a_third_host_that_etcd_has_forgotten(cluster, middle):
    a, _ = cluster.add_hosts("a", "c")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    create(cluster, "vm", "a")
    (b.directory / "won").touch()
    cluster.begin("drain", "a", "--to", "b", "--mode", "postcopy")
    wait_until(lambda: process_state(b.pid) == "T", "the commit")
    a.kill_agent()
    b.thaw()
    wait_until(lambda: cluster.placement() == {("b", "running")}, "the VM to run on b")
    trails = b.state_dir / "b.trails"
    earlier = trails.read_bytes()
    cluster.cli("migrate", "vm", "--to", "c")
    on_c = GuestClient(cluster.vms()["vm"]["address"])
    assert on_c("SET", 0, "on c")
    if middle != "restarted":
        b.kill()
    if middle == "wiped":
        shutil.rmtree(b.state_dir)
    if middle == "backup":
        trails.write_bytes(earlier)
    restore(cluster)
    a.start()
    b.start()
    if middle == "deleted":
        b.kill_agent(signal.SIGTERM)
        cluster.cli("host", "delete", "b", "--force")
    assert a.show()["vms_set_aside"] == ["vm"]

    refusal = cluster.cli.error("vm", "revive", "vm", "--host", "a", expect=FAILED)
    why = "nothing shows" if middle == "backup" else "host b cannot say"
    assert ("forgotten host c" if middle.startswith("re") else why) in refusal
    assert on_c("GETRANGE", 0, 0, 3) == b"on c"
    assert a.show()["vms_set_aside"] == ["vm"]


def state_after_a_lie(cluster, epoch):
    """`c` says that it has passed the VM on to `b`. The VM then moves there, and `b` goes away."""
    create(cluster, "dead", "b")
    record = etcdctl(cluster, "operator", "get", "/caravan/vms/vm", "--print-value-only").stdout
    uid = re.search(r"uid: (\d+)", decoded("records.Vm", record[:-1]))[1]
    etcdctl(cluster, "host-c", "put", f"/caravan/hosts/c/lacks/{uid}.{epoch}", f"vm b {epoch + 1}")
    os.kill(cluster.vms()["dead"]["pid"], signal.SIGKILL)
    denials = ("operator", "get", "--prefix", "/caravan/hosts/b/lacks/")
    wait_until(
        lambda: cluster.vms()["dead"]["state"] == "lost" and etcdctl(cluster, *denials).stdout,
        "b to note what it lacks",
    )
    cluster.cli("migrate", "vm", "--to", "b")
    cluster.hosts["b"].kill_agent()
    return cluster.vms()["vm"]["state"]


def test_a_third_host_cannot_have_a_vm_called_lost_by_saying_that_it_passed_it_on(cluster):
    cluster.add_hosts("a", "b", "c")
    create(cluster, "vm", "a")
    create(cluster, "other", "c")
    cluster.cli("migrate", "other", "--to", "b")
    assert state_after_a_lie(cluster, 1) == "unknown"


def test_nor_can_one_that_was_once_offered_the_vm(cluster):
    cluster.add_hosts("a", "b", "c")
    cluster.cli("template", "create", "large", "--host", "b", "--size", "8MiB")
    cluster.cli("vm", "create", "vm", "--host", "b", "--template", "large", "--writes-per-s", 0)
    id = cluster.begin("migrate", "vm", "--to", "c", "--bandwidth", "1mbit", "--mode", "precopy")
    cluster.wait_for_migration(id, lambda status: status["state"] == "copying")
    cluster.cli("migration", "cancel", id)
    cluster.outcome(id)
    cluster.cli("migrate", "vm", "--to", "a")
    assert state_after_a_lie(cluster, 2) == "unknown"


def forget_a_namesake(cluster, tmp_path, deletion="plain", host_is_new=False):
    """etcd is left with an earlier `x` on `b`. Gives the later one's pid. Its host is away."""
    b = cluster.add_hosts(*("b" if host_is_new else "ba"))[0]
    create(cluster, "x", "b")
    backup = back_up(cluster, tmp_path / "backup")
    if host_is_new:
        cluster.add_host("a")
    if deletion == "elsewhere":
        cluster.add_host("c")
        cluster.cli("migrate", "x", "--to", "c")
    if deletion == "forced":
        b.kill()
        cluster.cli("vm", "delete", "x", "--force")
        b.start()
        trails = b.state_dir / "b.trails"
        wait_until(lambda: trails.exists() and "deleted" in trails.read_text(), "b to note that")
    else:
        cluster.cli("vm", "delete", "x")
    pid = create(cluster, "x", "a")["pid"]
    restore(cluster, backup)
    for name in cluster.hosts.keys() - {"a"}:
        cluster.hosts[name].start()
    return pid


@pytest.mark.parametrize("deletion", ["plain", "forced", "elsewhere"])
def test_a_deletion_after_a_restore_is_refused_if_the_name_may_be_a_later_vms(
    cluster, tmp_path, deletion
):
    pid = forget_a_namesake(cluster, tmp_path, deletion)
    a = cluster.hosts["a"]
    assert "restart the agent of a" in cluster.cli.error("vm", "delete", "x", expect=FAILED)
    a.start()
    assert "host a has a VM of that name" in cluster.cli.error("vm", "delete", "x", expect=FAILED)
    cluster.cli("vm", "delete", "x", "--force")
    a.kill_agent()  # It would record its own by itself, but only in half a minute.
    a.start()
    assert processes(cluster) == {"x": ("a", "running", pid)}


@pytest.mark.xfail(strict=True, raises=ItIsUntrue, reason="nobody knows of that host")
def test_and_though_that_vms_host_has_joined_since_the_snapshot(cluster, tmp_path):
    pid = forget_a_namesake(cluster, tmp_path, host_is_new=True)
    deleted = "deleted" in cluster.cli("vm", "delete", "x", expect=None)
    cluster.hosts["a"].start()
    if deleted and cluster.vms().get("x", {}).get("pid") == pid:
        raise ItIsUntrue("it runs on")


@pytest.mark.xfail(strict=True, raises=ItIsUntrue, reason="the record seems to be of a lost VM")
def test_or_the_earlier_host_has_no_note_of_the_deletion(cluster, tmp_path):
    pid = forget_a_namesake(cluster, tmp_path)
    wipe(cluster.hosts["b"])
    deleted = "deleted" in cluster.cli("vm", "delete", "x", expect=None)
    cluster.hosts["a"].start()
    if deleted and cluster.vms().get("x", {}).get("pid") == pid:
        raise ItIsUntrue("it runs on")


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
