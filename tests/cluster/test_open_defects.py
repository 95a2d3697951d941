"""Defects of journal/open.md that take a fleet to show. Each test is expected to fail."""

import test_rivals
import test_second_copies
from harness import FAILED, apply_herd, wait_until
from harness.gate import host_call
from harness.watched_members import WatchedMembers
from test_fates import reboot
from test_known_defects import known_defect, promise
from test_old_disks import flip_a_bit
from test_second_copies import drain_until, wait_for_quarantine
from test_strays import reinstall_alone

gate, gate_of_a, revived = test_rivals.gate, test_rivals.gate_of_a, test_rivals.vm
hosts, vm = test_second_copies.hosts, test_second_copies.vm


def comes_true(condition, within_s):
    try:
        return wait_until(condition, "it", within_s)
    except AssertionError:
        return False


@known_defect("etcd's database has no checksums, and it has nobody to ask")
def test_a_lone_member_does_not_answer_from_a_damaged_database(cluster):
    member = cluster.etcd
    flip_a_bit(cluster, member, [member])
    member.start()
    listing = cluster.cli.run("rule", "list", expect=None)
    promise(listing.returncode != 0 or b"dongle" in listing.stdout, "it hides a rule")


@known_defect("it cannot be told from a restore on fewer members")
def test_a_stray_member_that_was_restored_is_not_followed(make_cluster):
    cluster = make_cluster(make_etcd=WatchedMembers)
    _, two, three = etcd = cluster.etcd
    snapshot = cluster.snapshot()
    cluster.cli("rule", "create", "dongle", "--stay", "licence=usb")
    reinstall_alone(etcd, "one", snapshot)
    for member in (two, three):
        member.freeze_registry()
    listing = cluster.cli.run("rule", "list", expect=None)
    promise(listing.returncode != 0 or b"dongle" in listing.stdout, "it hides a rule")


@known_defect("neither host remembers the other")
def test_a_second_copy_stops_though_no_peer_links_its_host_to_the_first(cluster, revived):
    a, b = cluster.hosts.values()
    wait_until(
        lambda: cluster.cli.run("host", "delete", "b", "--force", expect=None).returncode == 0,
        "b's deletion",
    )
    cluster.add_host("c")
    cluster.cli("migrate", revived, "--to", "c")
    a.kill()
    test_rivals.let_b_run_its_copy(b)
    stops = comes_true(lambda: "runs it too" in b.log(), within_s=10)
    b.kill()  # Its agent would end as soon as it heard of its deletion.
    promise(stops, "both run")


@known_defect("only the agent's memory has the revival")
def test_a_revival_whose_reply_is_lost_outlives_its_agent(cluster, gate):
    a = cluster.add_host("a", flags=("--etcd", gate.url))
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    (vm,) = apply_herd(cluster, count=1)
    drain_until(cluster, "confirmed")
    reboot(b)
    wait_for_quarantine(a, vm)
    gate.close_after(host_call("revive_vm"))
    cluster.cli.error("vm", "revive", vm, "--host", "a", expect=FAILED)
    a.kill_agent()
    gate.open()
    a.start()
    runs = comes_true(lambda: cluster.placement() == {("a", "running")}, within_s=5)
    promise(runs, "the command must be repeated")


@known_defect("its source records it again only at its end")
def test_a_migration_that_a_restore_has_dropped_is_listed_before_its_end(cluster, hosts, vm):
    a, _ = hosts
    snapshot = cluster.snapshot()
    id = drain_until(cluster, "confirmed")
    cluster.restore(snapshot)
    a.wait_for_log("has not said whether it runs")
    listed = comes_true(lambda: id in str(cluster.cli("migration", "list")), within_s=5)
    promise(listed, "no listing has it")
