"""A roll keeps to its limits and its plan, whatever befalls its runner."""

import subprocess
from datetime import datetime, timedelta, timezone

from harness import DONE, FAILED, wait_until
from harness.gate import Gate


def test_a_drain_that_the_runner_cannot_follow_still_counts(cluster, fleet):
    fleet.add_site("oslo", full=2, spares=2)
    first = fleet.roll("--bandwidth", "1mbit", "--retries", 0, "--max-failures", 4)
    drain = fleet.wait_for_drain()
    cluster.cli("migration", "pause", drain["id"])
    first.kill()
    with Gate(cluster) as gate:
        gate.close_at(rb"/caravan/migrations/" + drain["id"].encode())
        second = fleet.start("resume", "--etcd", gate.url)
        gate.wait_until_closed()
        wait_until(lambda: "etcd" in second.log(), "the runner to miss etcd")
        gate.open()
        cluster.cli("migration", "set", drain["id"], "--bandwidth", "unlimited")
        cluster.cli("migration", "resume", drain["id"])
        wait_until(lambda: fleet.steps()[drain["source"]] in ("done", "failed"), "its turn to end")
        assert fleet.steps()[drain["source"]] == "done"


def test_a_host_whose_turn_is_recorded_too_late_waits_for_the_next_window(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1)
    # A window is in whole minutes, but a zone's offset can bring its end to any second.
    now = datetime.now(timezone.utc)
    closes = now.replace(microsecond=0) + timedelta(seconds=8)
    local = closes.replace(second=0)
    window = f"{local - timedelta(hours=1):%H:%M}-{local:%H:%M} Fixed/UTC-00:00:{closes:%S}"
    with Gate(cluster) as gate:
        gate.close_at(rb"/caravan/roll/hosts/r-\w+/oslo0\x12")
        fleet.start(
            "roll", "--no-restart", "--exec", fleet.hook, "--etcd", gate.url, "--window", window
        )
        wait_until(lambda: datetime.now(timezone.utc) > closes, "the window to close")
        gate.open()
        wait_until(lambda: fleet.hooked() or fleet.status().get("opens_unix_ms"), "its decision")
    assert fleet.hooked() == [] and not fleet.hosts_that_are("cordoned")


def test_a_template_that_no_vm_maps_keeps_nobody_from_a_spare(cluster, fleet):
    fleet.add_site("oslo", full=2, spares=0, memory="64MiB")
    cluster.add_host("spare", "8MiB", flags=("--label", "site=oslo"))
    for host in ("oslo0", "oslo1"):
        cluster.cli("template", "create", "unused", "--host", host, "--size", "16MiB")
    assert cluster.cli("fleet", "roll", "--dry-run")["vms_moved_again"] == 0
    cluster.cli("fleet", "roll")
    assert fleet.moves() == {1: 6}


def test_flags_are_not_changed_under_a_standby_that_has_become_the_runner(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=2)
    cluster.cli("certs", "issue", cluster.certs, "--operator", "bo")
    later = datetime.now(timezone.utc) + timedelta(hours=2)
    first = fleet.roll("--window", f"{later:%H:%M}-{later + timedelta(hours=1):%H:%M}")
    standby = fleet.roll("--certs", cluster.certs / "operator-bo")
    wait_until(lambda: "standing by" in standby.log(), "the standby")
    first.interrupt()
    wait_until(lambda: f":{standby.pid}:" in fleet.status()["runner"], "the takeover")
    change = ("fleet", "roll", "--no-restart", "--exec", fleet.hook, "--window", "always")
    assert "another operator" in cluster.cli.error(*change, expect=FAILED)
    cluster.cli(*change, "--certs", cluster.certs / "operator-bo")
    wait_until(lambda: standby.exit_code() == DONE, "the standby to end the roll")


def test_a_hook_that_reopens_its_output_loses_no_line(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1)
    hook = "echo patching the kernel; echo full >/dev/stderr; exit 1"
    roll = cluster.cli("fleet", "roll", "--no-restart", "--exec", hook, expect=FAILED)
    assert roll["hosts"][0]["hook_output"] == ["patching the kernel", "full"]


def test_a_runner_whose_parent_ignores_its_children_sees_its_hook_end(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1)
    command = [
        "env",
        "--ignore-signal=CHLD",
        *cluster.cli.command("fleet", "roll", "--no-restart", "--exec", ":"),
    ]
    subprocess.run(command, env=cluster.cli.environment, stdin=subprocess.DEVNULL, check=True)
