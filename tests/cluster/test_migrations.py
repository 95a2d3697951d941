"""Starting, following and stopping a migration."""

import json
import os
import pty
import re
import signal
import subprocess
import termios
from unittest.mock import ANY

import pytest
from harness import (
    ABORTED,
    FAILED,
    PAGE,
    REFUSED,
    Writers,
    apply_herd,
    frames_of,
    snapshot,
    wait_until,
)
from harness.helm import Helm

DRAIN = ("drain", "a", "--to", "b")
PHASES = ("admitting", "copying", "lent", "auditing", "committing", "releasing")


def assert_back_as_before(cluster):
    assert cluster.placement() == {("a", "running")}
    cluster.hosts["b"].wait_for_frames(0)


def test_json_has_the_fields_of_the_interface(cluster, herd, mode):
    status = cluster.cli(*DRAIN, *mode)
    of_the_host = ("source_empty", "remaining_vms", "inbound_migrations", "lost_vms")
    assert [status.pop(field) for field in of_the_host] == [True, [], [], []]
    of_the_order = ("candidates", "split", "saves", "saved_vms")
    assert [status.pop(field) for field in of_the_order] == [[], [], [], []]
    assert status.pop("groups") == [status]
    assert cluster.migration(status["id"]) == status
    assert cluster.cli("migration", "list") == [status | {"timeline": ANY}]
    assert (status["state"], status["source"], status["destination"]) == ("committed", "a", "b")
    assert status["mode"] in (("precopy", "postcopy", "relay") if "auto" in mode else mode)
    assert (status["vms"], status["committed_vms"], status["reason"]) == (herd, herd, "")
    assert status["seconds"] > 0 and 0 < status["stall_ms"]["median"] <= status["stall_ms"]["max"]
    for counter in (
        "footprint_bytes unshared_bytes wire_bytes reverse_wire_bytes shared_frames_sent "
        "shared_frames_resent faults fault_requests pages_verified"
    ).split():
        assert type(status[counter]) is int

    for host in cluster.cli("host", "list"):
        assert host["state"] == {"a": "cordoned", "b": "ready"}[host["name"]]
        assert host["memory_cap_bytes"] == 256 << 20 and os.path.exists(host["store_path"])
        assert 0 < host["frames_used"] <= host["frames_peak"] and host["frames_reserved"] == 0
    for name, vm in cluster.vms().items():
        assert (vm["host"], vm["state"], vm["pages"]) == ("b", "running", 1024)
        assert os.getpgid(vm["pid"]) == cluster.hosts["b"].pid and type(vm["steps"]) is int
        assert re.fullmatch(r"[\d.]+:\d+", vm["address"])
        assert cluster.cli("vm", "show", name).keys() == vm.keys()


@pytest.mark.sanitize
def test_cancel_brings_guests_back_with_every_write(cluster, herd, mode):
    before = cluster.vms()
    with Writers(cluster, herd[:3]) as writers:
        id = cluster.begin_slow_drain(*mode)
        writers.wait_for_answers()
        status = cluster.cli("migration", "cancel", id)
        writers.wait_for_answers()
    assert status["state"] == "aborted" and "cancel" in status["reason"]
    assert cluster.cli("migration", "watch", id, expect=ABORTED)["state"] == "aborted"
    assert all(vm["address"] == before[name]["address"] for name, vm in cluster.vms().items())
    writers.assert_nothing_lost()
    assert_back_as_before(cluster)
    cluster.assert_no_leaks()


def test_cancel_after_the_commit_is_too_late(cluster, herd):
    id = cluster.cli(*DRAIN)["id"]
    assert cluster.cli("migration", "cancel", id, expect=FAILED)["state"] == "committed"
    assert cluster.placement() == {("b", "running")}


def test_timeout_aborts(cluster, herd, mode):
    status = cluster.cli(*DRAIN, *mode, "--bandwidth", "2mbit", "--timeout", "1s", expect=ABORTED)
    assert status["state"] == "aborted" and "timed out" in status["reason"]
    assert status["seconds"] >= 1
    assert_back_as_before(cluster)


def test_a_detached_drain_goes_on_within_its_bandwidth(cluster, herd, mode):
    started = cluster.cli(*DRAIN, *mode, "--bandwidth", "50mbit", "--detach")
    assert started["state"] in PHASES
    status = cluster.cli("migration", "watch", started["id"])
    assert status["state"] == "committed"
    assert status["wire_bytes"] * 8 / status["seconds"] <= 1.03 * 50e6


def test_guests_that_outrun_the_link_are_slowed_until_precopy_ends(cluster):
    cluster.add_hosts("a", "b")
    apply_herd(cluster, count=4, writes_per_s=5000, zipf=0)
    with Helm(cluster) as helm:
        id = cluster.begin(*DRAIN, "--mode", "precopy", "--bandwidth", "50mbit")
        helm.wait_for(id, lambda status: status.vms_throttled > 0)
    assert cluster.outcome(id)["state"] == "committed"
    cluster.assert_no_leaks()


def test_a_dry_run_says_whether_it_fits_and_changes_nothing(cluster):
    cluster.add_hosts("a", "b")
    cluster.add_host("small", "8MiB")
    footprint = len(frames_of(cluster, apply_herd(cluster, writes_per_s=0))) * PAGE
    before = cluster.inventory()

    status = cluster.cli(*DRAIN, "--dry-run", "--bandwidth", "10mbit")
    assert status["footprint_bytes"] == footprint
    assert 0.9 < status["seconds_left"] / (footprint * 8 / 10e6) < 2
    said = cluster.cli.run(*DRAIN, "--dry-run")
    assert b"fits" in said.stdout and "measures the link" in said.stderr
    refusal = cluster.cli("drain", "a", "--to", "small", "--dry-run", expect=REFUSED)
    assert str(footprint) in refusal["reason"]
    assert cluster.inventory() == before
    assert cluster.hosts["b"].show()["frames_peak"] == 0


def test_a_dry_run_gives_way_to_a_real_drain(cluster, herd):
    cluster.add_host("slow").freeze()  # So the dry run lasts for seconds.
    command = cluster.cli.command("drain", "a", "--to", "slow", "--dry-run", "-o", "json")
    dry_run = subprocess.Popen(command, env=cluster.cli.environment, stdout=subprocess.PIPE)
    wait_until(lambda: cluster.placement() == {("a", "migrating")}, "the dry run to begin")
    id = cluster.cli(*DRAIN)["id"]
    assert json.loads(dry_run.communicate()[0])["reason"].endswith(f"ended for migration {id}")
    assert cluster.placement() == {("b", "running")}


def test_the_beginning_of_an_id_will_do_if_no_other_has_it(cluster, herd):
    cluster.cli("migrate", "web-0", "--to", "b")
    id = cluster.begin_slow_drain("--timeout", "1h30m", bandwidth="2Mbps")
    assert "2 migrations" in cluster.cli.error("migration", "cancel", "m-")
    assert "no migration has" in cluster.cli.error("migration", "show", id + "0")
    for words in (["show"], ["pause"], ["resume"], ["set", "--bandwidth", "3Mbps"], ["cancel"]):
        assert cluster.cli("migration", *words, id[2:9])["id"] == id
    assert cluster.migration(id[:9])["state"] == "aborted"


def test_only_an_admitted_drain_cordons_and_a_cordon_keeps_vms_out(cluster, herd):
    a, b = cluster.hosts.values()
    cluster.cli("migrate", "web-0", "--to", "b")
    assert a.show()["state"] == "ready"

    cluster.cli("host", "cordon", "b")
    assert "cordon" in cluster.cli(*DRAIN, expect=REFUSED)["reason"]
    assert a.show()["state"] == "ready"
    cluster.cli("host", "cordon", "a")
    cluster.cli(*DRAIN, expect=REFUSED)
    assert a.show()["state"] == "cordoned"
    create = ("vm", "create", "late", "--host", "a", "--template", "web")
    assert "cordon" in cluster.cli.error(*create, expect=FAILED)

    for host in "ab":
        assert cluster.cli("host", "uncordon", host)["state"] == "ready"
    cluster.cli(*DRAIN)
    assert (a.show()["state"], b.show()["state"]) == ("cordoned", "ready")
    assert cluster.cli(*DRAIN)["vms"] == []


@pytest.mark.sanitize
def test_groups_that_share_frames_cross_in_both_directions_at_once(cluster, way):
    cluster.add_hosts("a", "b", "c")
    names = apply_herd(cluster, count=9, writes_per_s=0)
    contents = snapshot(cluster, names).contents
    cluster.cli("migrate", *names[:3], "--to", "b")
    moves = {"a": names[:3], "b": names[3:6], "c": names[6:]}
    flags = ("--bandwidth", "50mbit", *way)
    ids = [cluster.begin("migrate", *group, "--to", host, *flags) for host, group in moves.items()]
    assert [cluster.outcome(id)["state"] for id in ids] == ["committed"] * 3
    assert snapshot(cluster, names).contents == contents
    cluster.assert_no_leaks()


def test_a_drain_to_a_dead_host_is_refused(cluster, herd):
    a, b = cluster.hosts.values()
    b.kill()
    assert "reach" in cluster.cli(*DRAIN, expect=REFUSED)["reason"]
    assert (a.show()["state"], b.show()["state"]) == ("ready", "unreachable")
    assert cluster.placement() == {("a", "running")}


def test_paused_and_running_guests_keep_their_states(cluster, herd, way):
    cluster.cli("vm", "pause", *herd[:3])
    before = cluster.vms()
    cluster.cli(*DRAIN, *way)
    for name, vm in cluster.vms().items():
        assert (vm["host"], vm["state"]) == ("b", before[name]["state"])
        assert name not in herd[:3] or vm["steps"] == before[name]["steps"]


@pytest.mark.sanitize
def test_a_migrating_vm_refuses_commands_with_the_migrations_id(cluster, herd, mode):
    cluster.add_host("c")
    id = cluster.begin_slow_drain(*mode)
    assert cluster.placement() == {("a", "migrating")}
    for command in [
        *(("vm", verb, "web-0") for verb in ("pause", "resume", "delete", "dump", "pagemap")),
        ("vm", "clone", "web-0", "fork"),
        ("migrate", "web-0", "--to", "c"),
        ("drain", "a", "--to", "c"),
    ]:
        assert id in cluster.cli.error(*command, expect=FAILED)
    assert cluster.migration(id)["state"] in PHASES


def test_a_lent_vm_is_described_where_it_executes(cluster):
    _, b = cluster.add_hosts("a", "b")
    apply_herd(cluster, writes_per_s=0)
    id = cluster.begin_slow_drain("--mode", "postcopy", bandwidth="4mbit")

    def on_loan(vm):
        """A stall of the machine brings it home for a moment."""
        assert (vm["host"], vm["state"]) == ("a", "migrating")
        return vm["pid"] in b.children() and cluster.migration(id)["state"] == "lent" and vm

    shown = wait_until(lambda: on_loan(cluster.cli("vm", "show", "web-0")), "the loan")
    wait_until(
        lambda: (vm := on_loan(cluster.vms()["web-0"])) and vm["steps"] > shown["steps"],
        "its steps to grow",
    )


def on_terminal(cluster, *words):
    """Starts the command as a shell would, and returns it with the terminal's other end."""
    ours, theirs = pty.openpty()
    termios.tcsetwinsize(theirs, (24, 120))
    command = ["env", "--default-signal=HUP,INT", "setsid", "--ctty", *cluster.cli.command(*words)]
    streams = dict.fromkeys(("stdin", "stdout", "stderr"), theirs)
    process = subprocess.Popen(command, env=cluster.cli.environment, **streams)
    os.close(theirs)
    return process, open(ours, "rb", buffering=0)


def read_until(terminal, pattern):
    shown = b""
    while not re.search(pattern, shown):
        shown += terminal.read(4096)
    return shown


def hasten(cluster):
    """Lets the one drain end, unless it was quicker than this test, and returns its id."""
    (status,) = cluster.cli("migration", "list")
    done = cluster.cli.run("migration", "set", status["id"], "--bandwidth", "50mbit", expect=None)
    assert done.returncode == 0 or "has ended: it was committed" in done.stderr, done.stderr
    return status["id"]


def test_progress_is_one_live_line_on_a_terminal(cluster, herd):
    process, terminal = on_terminal(cluster, *DRAIN, "--mode", "precopy", "--bandwidth", "8mbit")
    with terminal:
        shown = read_until(terminal, rb"(\r\x1b\[Kcopying [^\r]* left [^\r]* MiB saved.*){4}")
        hasten(cluster)
        shown += read_until(terminal, rb"stall.*\n")
        assert process.wait() == 0
    lines = shown.decode().split("\r\x1b[K")[1:-1]
    figures = r"copying .* MiB .*bit/s .* left .* MiB saved.*"
    assert sum(bool(re.fullmatch(figures, line)) for line in lines) > 3, lines
    assert not any("\n" in line for line in lines)


def test_progress_is_plain_lines_elsewhere(cluster, herd):
    done = cluster.cli.run(*DRAIN, "--mode", "precopy", "--bandwidth", "20mbit")
    assert re.search(r"^copying", done.stderr, re.MULTILINE)
    assert not set("\r\x1b") & set(done.stderr)
    assert done.stdout.startswith(b"Committed")


@pytest.mark.parametrize("ending", ["hang up", signal.SIGINT, signal.SIGKILL], ids=str)
def test_closing_the_terminal_does_not_stop_a_drain(cluster, herd, ending):
    process, terminal = on_terminal(cluster, *DRAIN, "--bandwidth", "2mbit")
    with terminal:
        read_until(terminal, rb"copying|lent")
        if ending != "hang up":
            process.send_signal(ending)
    assert process.wait() != 0
    assert cluster.outcome(hasten(cluster))["state"] == "committed"
