"""P9: an exit code or a report claims no more, and no less, than is known."""

import json
import re
import signal
import subprocess

import pytest
from harness import ABORTED, DONE, FAILED, PAGE, UNSETTLED, apply_herd, wait_until
from harness.gate import Gate, host_call
from harness.helm import Helm
from harness.quota import fill, nearly_fill, small_etcd

DRAIN = ("drain", "a", "--to", "b")
WARNING = "a may hold the only copies of the VMs, and must not be switched off"


@pytest.fixture
def hosts(cluster):
    """`a` with a herd, and `b`, which stops at the fault points that `stop_at` sets."""
    a = cluster.add_host("a")
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    apply_herd(cluster)
    return a, b


def in_background(cluster, *words):
    """Returns the process, and a function that waits for its exit code and its one JSON value."""
    command = cluster.cli.command(*words, "-o", "json")
    # A shell's background job ignores SIGINT, and its children would inherit that.
    command = ["env", "--default-signal=INT", *command]
    process = subprocess.Popen(command, env=cluster.cli.environment, stdout=subprocess.PIPE)

    def result():
        output = process.communicate()[0]
        return process.returncode, json.loads(output)

    return process, result


def owned_by(cluster, host):
    return sorted(name for name, vm in cluster.vms().items() if vm["host"] == host)


def test_a_drain_whose_destination_dies_as_it_wins_does_not_exit_0(cluster):
    with Gate(cluster) as gate:
        cluster.add_host("a", flags=("--etcd", gate.url))
        b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
        apply_herd(cluster)
        reached = b.stop_at("won")
        # Otherwise the source would take the VMs back before the command gives up.
        gate.close_at(host_call("list_arrivals"))
        _, result = in_background(cluster, *DRAIN)
        reached()
        b.kill()
        code, status = result()
        assert (code, status["state"], status["committed_vms"]) == (UNSETTLED, "unconfirmed", [])
        assert not status["source_empty"]
        gate.wait_until_closed()
        gate.open()
        assert cluster.outcome(status["id"])["state"] == "aborted"
        assert cluster.placement() == {("a", "running")}


def stop_both_as_the_commit_wins(cluster, a, b):
    """Or `a` would take the VMs back at the end of their lease."""
    reached = b.stop_at("won", also=[a])
    with cluster.cli.daemon(cluster.directory / "drain", *DRAIN, "--detach"):
        reached()


def test_without_the_source_a_commit_is_unconfirmed_until_the_destination_has_its_say(
    cluster, hosts
):
    a, b = hosts
    stop_both_as_the_commit_wins(cluster, a, b)
    a.kill_agent()
    b.kill()
    (id,) = (each["id"] for each in cluster.cli("migration", "list"))
    for status in (cluster.migration(id), *cluster.cli("migration", "list")):
        assert (status["state"], status["committed_vms"]) == ("unconfirmed", [])
    for verb in ("watch", "cancel"):
        assert WARNING in cluster.cli.run("migration", verb, id, expect=UNSETTLED).stdout.decode()
    assert cluster.placement() == {("b", "unknown")}

    b.start()
    status = cluster.outcome(id)
    assert (status["state"], status["committed_vms"]) == ("aborted", [])
    assert cluster.placement() == {("b", "unknown")}
    # The record that is left open for `a` must hold up nothing on `b`.
    cluster.cli("host", "uncordon", "a")
    cluster.add_host("c")
    cluster.cli("fleet", "roll", "--retries", 0, "--max-failures", 1, expect=FAILED)
    steps = {host["name"]: host["step"] for host in cluster.cli("fleet", "status")["hosts"]}
    assert steps == {"a": "failed", "b": "done", "c": "done"}

    a.start()
    wait_until(lambda: cluster.placement() == {("a", "running")}, "the guests to come home")
    assert cluster.outcome(id)["state"] == "aborted"


def test_a_commit_that_both_hosts_die_with_is_not_called_committed(cluster, hosts):
    a, b = hosts
    stop_both_as_the_commit_wins(cluster, a, b)
    a.kill()
    b.kill()
    (id,) = (each["id"] for each in cluster.cli("migration", "list"))
    a.start()
    assert cluster.cli("migration", "watch", id, expect=UNSETTLED)["state"] == "unconfirmed"
    assert cluster.placement() == {("b", "unknown")}
    b.start()
    status = cluster.outcome(id)
    assert (status["state"], status["committed_vms"]) == ("aborted", [])
    wait_until(lambda: cluster.placement() == {("b", "lost")}, "the loss to be known")


@pytest.mark.parametrize("commit", ["group", "each"])
def test_copies_are_kept_if_the_destination_dies_with_its_confirmation(cluster, hosts, commit):
    a, b = hosts
    reached = b.stop_at("confirmed")
    _, result = in_background(cluster, *DRAIN, "--commit", commit)
    reached()
    b.kill()
    code, status = result()
    assert (code, status["state"], status["source_empty"]) == (UNSETTLED, "unconfirmed", False)

    b.start()
    arrived = owned_by(cluster, "b")
    status = cluster.wait_for_migration(status["id"], lambda status: status["quarantined_vms"])
    assert sorted(status["quarantined_vms"]) == arrived
    watched = cluster.cli.run("migration", "watch", status["id"], expect=None)
    assert watched.returncode != DONE and b"may lack the last few writes" in watched.stdout
    assert {cluster.vms()[name]["state"] for name in arrived} == {"unknown"}
    for name in arrived:
        cluster.cli("vm", "revive", name, "--host", "a")
    assert cluster.placement() == {("a", "running")}
    wait_until(lambda: not cluster.migration(status["id"])["quarantined_vms"], "the source to see")
    assert sorted(cluster.migration(status["id"])["resolved_vms"]) == arrived
    assert cluster.cli.run("migration", "watch", status["id"], expect=None).returncode != DONE


def test_a_late_word_does_not_hide_a_vm_that_a_silent_source_has_revived(cluster, hosts):
    a, b = hosts
    reached = b.stop_at("confirmed")
    id = cluster.begin(*DRAIN)
    reached()
    cancel = ("migration", "cancel", id)  # It does nothing while the source still counts on b.
    wait_until(lambda: cluster.cli(*cancel, expect=None)["quarantined_vms"], "a quarantine")
    cluster.cli("vm", "revive", "web-0", "--host", "a", "--force")
    a.kill_agent()
    b.thaw()
    status = cluster.wait_for_migration(id, lambda status: status["committed_vms"])
    assert status["resolved_vms"] == ["web-0"]
    assert cluster.vms()["web-0"]["host"] == "a"
    assert cluster.cli.run("migration", "watch", id, expect=None).returncode != DONE


def test_a_silent_source_is_not_called_empty_once_its_destination_has_died(cluster, hosts):
    a, b = hosts
    command, result = in_background(cluster, *DRAIN, "--bandwidth", "2mbit")
    id = wait_until(lambda: cluster.cli("migration", "list"), "the drain")[0]["id"]
    cluster.wait_for_migration(id, lambda status: status["wire_bytes"] > 128 * 1024)
    reached = b.stop_at("confirmed", also=[a, command])
    with Helm(cluster) as helm:
        helm.order_mbit(id, 0)
        reached()
    a.freeze()
    b.thaw()
    cluster.wait_for_migration(id, lambda status: status["state"] == "committed")
    b.kill()
    command.send_signal(signal.SIGCONT)
    code, status = result()
    assert (code, status["state"], status["source_empty"]) == (UNSETTLED, "committed", False)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_cancel_ends_the_wait_for_a_destination_that_is_gone_for_good(cluster, hosts, restarts):
    a, b = hosts
    reached = b.stop_at("confirmed")
    id = cluster.begin(*DRAIN)
    reached()
    if restarts:
        a.kill_agent()
    b.kill()
    if restarts:
        assert cluster.cli("migration", "watch", id, expect=UNSETTLED)["state"] == "unconfirmed"
        a.start()
    cluster.wait_for_migration(id, lambda status: "keeps their copies" in status["reason"])
    status = cluster.cli("migration", "cancel", id, expect=FAILED)
    assert sorted(status["quarantined_vms"]) == sorted(status["vms"])
    for name in status["vms"]:
        cluster.cli("vm", "revive", name, "--host", "a", "--force")
    assert cluster.placement() == {("a", "running")}


def test_copies_are_freed_once_a_restarted_destination_has_answered_for_its_vms(cluster, hosts):
    a, b = hosts
    reached = b.stop_at("confirmed")
    id = cluster.begin(*DRAIN)
    reached()
    b.kill_agent()
    cluster.wait_for_migration(id, lambda status: status["state"] == "unconfirmed")
    b.start()
    status = cluster.outcome(id)
    assert (status["state"], status["quarantined_vms"]) == ("committed", [])
    assert cluster.placement() == {("b", "running")} and a.copies() == 0


def test_a_restarted_source_claims_no_figure_that_it_does_not_know(cluster, hosts):
    a, b = hosts
    reached = b.stop_at("confirmed")
    id = cluster.begin(*DRAIN)
    reached()
    a.kill_agent()
    b.thaw()
    cluster.wait_for_migration(id, lambda status: status["state"] == "committed")
    a.start()
    wait_until(lambda: a.copies() == 0, "the copies to be freed")
    status = cluster.outcome(id)
    assert {"seconds", "stall_ms", "wire_bytes"}.isdisjoint(status)
    assert {"shared_frames_resent", "faults", "fault_requests"} <= set(status)
    assert status["pages_verified"] * PAGE == status["unshared_bytes"] > 0
    for verb in ("show", "watch"):
        text = cluster.cli.run("migration", verb, id).stdout.decode()
        assert "had its figures" in text and " ms" not in text


def test_a_source_that_is_stopped_records_the_end_that_it_has_reported(cluster):
    a, _ = (cluster.add_host(name) for name in "ab")
    apply_herd(cluster, count=1)
    id = cluster.begin_slow_drain(bandwidth="1mbit")
    a.interrupt()
    state = cluster.cli("migration", "show", id, expect=None)["state"]
    a.start()
    assert state == "aborted"


def last_round_won(host):
    """Its id. A stall of the machine can abort a round, so the rounds cannot just be counted."""
    return re.findall(r"migration=(\S+) .*etcd says commit", host.log())[-1]


def test_rounds_are_reported_without_the_source(cluster, hosts):
    a, b = hosts
    with Helm(cluster) as helm:
        id = cluster.begin(*DRAIN, "--commit", "each", "--bandwidth", "20mbit")
        helm.wait_for(id, lambda status: len(status.committed_vms) >= 2)
        reached = b.stop_at("confirmed")
    reached()
    a.kill_agent()
    b.kill_agent()
    moved = owned_by(cluster, "b")
    # The last round has its list of arrivals, but no host has said that it runs those VMs.
    status, last_round = cluster.migration(id), cluster.migration(last_round_won(b))
    assert len(moved) > 2 and status["state"] == "unconfirmed"
    assert sorted(status["committed_vms"] + last_round["vms"]) == moved
    b.start()
    assert sorted(cluster.outcome(id)["committed_vms"]) == moved
    assert cluster.placement() - {("a", "unknown")} == {("b", "running")}


def test_a_vm_whose_agent_is_down_is_unknown(cluster, herd):
    cluster.hosts["a"].kill_agent()
    assert cluster.placement() == {("a", "unknown")}
    assert "unknown" in cluster.cli.error("vm", "pause", herd[0], expect=FAILED)
    cluster.hosts["a"].start()
    assert cluster.placement() == {("a", "running")}


def test_an_interrupted_wait_settles_nothing(cluster, herd):
    process, result = in_background(cluster, *DRAIN, "--bandwidth", "2mbit")
    wait_until(lambda: cluster.cli("migration", "list"), "the drain")
    process.send_signal(signal.SIGINT)
    code, status = result()
    assert code == UNSETTLED and status["vms"] == herd


def test_a_drain_that_is_in_doubt_does_not_outwait_its_timeout(cluster, hosts):
    a, b = hosts
    reached = b.stop_at("proposing", also=[cluster.etcd])
    _, result = in_background(cluster, *DRAIN, "--timeout", "5s")
    reached()
    cluster.etcd.freeze()
    code, status = result()
    assert code == UNSETTLED and status["in_doubt"]
    cluster.etcd.thaw()
    b.kill()
    cluster.cli("migration", "watch", status["id"], expect=ABORTED)


def test_no_leave_is_given_while_etcd_refuses_writes(make_cluster):
    """At its quota etcd still answers reads, but could record no outcome."""
    cluster = make_cluster(make_etcd=small_etcd)
    a = cluster.add_host("a")
    b = cluster.add_host("b")
    apply_herd(cluster)
    nearly_fill(cluster)
    id = cluster.begin_slow_drain("--mode", "postcopy", bandwidth="4mbit")
    cluster.wait_for_migration(id, lambda status: status["state"] == "lent")
    fill(cluster)
    with Helm(cluster) as helm:
        helm.set_mbit(id, 30)
    refused = re.compile(f"migration={id} .*space exceeded")
    wait_until(lambda: refused.search(a.log() + b.log()), "the migration to need a write")
    b.kill()
    assert cluster.outcome(id)["state"] == "aborted"
    assert cluster.placement() == {("a", "running")}


def test_a_cancel_that_reaches_nobody_settles_nothing(cluster, herd):
    id = cluster.begin_slow_drain()
    for host in cluster.hosts.values():
        host.freeze_agent()
    assert (
        "not have been cancelled"
        in cluster.cli("migration", "cancel", id, expect=UNSETTLED)["reason"]
    )


def test_a_drain_says_what_it_leaves_behind(cluster, herd):
    stays, dies = herd[0], herd[1]
    subprocess.run(["kill", "-KILL", str(cluster.vms()[dies]["pid"])], check=True)
    wait_until(lambda: cluster.vms()[dies]["state"] == "lost", "the guest's end")
    assert not cluster.cli(*DRAIN, "--dry-run")["source_empty"]

    report = cluster.cli(*DRAIN, "--except", stays)
    assert (report["remaining_vms"], report["lost_vms"]) == ([stays], [dies])
    assert not report["source_empty"]
    assert b"must not be switched off" in cluster.cli.run(*DRAIN, "--except", stays).stdout
    assert b"a is empty, and may be switched off" in cluster.cli.run(*DRAIN).stdout
    assert cluster.cli(*DRAIN, expect=DONE)["source_empty"]
