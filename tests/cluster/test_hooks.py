"""A roll never guesses whether its hook reboots the host, and waits for no hook for ever."""

import subprocess
import time

from harness.cli import FAILED
from harness.daemon import process_state, wait_until


def test_a_hook_needs_a_word_on_whether_it_reboots(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1)
    roll = ("fleet", "roll", "--exec", fleet.hook)
    for more in ((), ("--dry-run",), ("--expect-restart", "--no-restart")):
        said = cluster.cli.error(*roll, *more)
        assert "--expect-restart" in said and "--no-restart" in said
    assert fleet.status()["state"] == "none" and not fleet.hooked()
    assert cluster.cli(*roll, "--no-restart")["state"] == "done"


def test_a_hook_that_outlasts_its_limit_is_stopped_and_its_host_takes_no_vms(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1)
    child = cluster.directory / "child"
    hook = f'{fleet.hook}; (trap "" TERM; exec sleep 600) & echo $! >{child}; wait'
    flags = ("--no-restart", "--hook-timeout", "3s", "--max-failures", 9)
    roll = cluster.cli("fleet", "roll", "--exec", hook, *flags, expect=FAILED)

    assert roll["state"] == "halted" and "--hook-timeout" in roll["hosts"][1]["reason"]
    assert fleet.steps() == {"oslo0": "pending", "oslo1": "interrupted"}
    wait_until(lambda: process_state(int(child.read_text())) in (None, "Z"), "its child to end")
    assert "in hand" in cluster.cli.error("host", "uncordon", "oslo1", expect=FAILED)
    assert fleet.hooked() == ["oslo1"] and not fleet.moves()
    cluster.cli("fleet", "accept", "oslo1")
    cluster.cli("fleet", "resume", expect=FAILED)
    assert fleet.steps() == {"oslo0": "interrupted", "oslo1": "done"}


def test_a_cancel_does_not_make_a_roll_forget_a_hook_that_may_still_run(cluster, fleet):
    fleet.add_site("oslo", full=0, spares=1)
    roll = ("fleet", "roll", "--no-restart", "--exec")
    cluster.cli(*roll, "sleep 600", "--hook-timeout", "1s", expect=FAILED)
    cluster.cli("fleet", "cancel")

    cluster.cli("fleet", "roll")
    assert fleet.hosts_that_are("cordoned") == {"oslo0"}
    create = ("template", "create", "t", "--host", "oslo0", "--size", "1MiB")
    assert "roll" in cluster.cli.error(*create, expect=FAILED)
    again = cluster.cli(*roll, fleet.hook, expect=FAILED)
    assert "may still run" in again["hosts"][0]["reason"] and not fleet.hooked()

    cluster.cli("fleet", "cancel")
    cluster.cli("host", "uncordon", "oslo0")
    cluster.restore(cluster.snapshot())
    cluster.await_recovery()
    assert cluster.cli(*roll, fleet.hook)["state"] == "done" and fleet.hooked() == ["oslo0"]
    assert fleet.hosts_that_are("ready") == {"oslo0"}


def test_a_script_that_the_hook_runs_has_time_to_tidy_up(cluster, fleet):
    """The hook's own shell ends at the first signal."""
    fleet.add_site("oslo", full=0, spares=1)
    script = cluster.directory / "patch"
    script.write_text("trap 'sleep 0.5; echo tidied; exit 1' TERM; sleep 600 & wait")
    flags = ("--no-restart", "--hook-timeout", "3s")
    roll = cluster.cli("fleet", "roll", "--exec", f"sh {script}; true", *flags, expect=FAILED)
    assert roll["hosts"][0]["hook_output"] == ["tidied"]


def test_a_hook_is_stopped_in_time_although_its_log_is_read_slowly(cluster):
    cluster.add_host("a")
    ended = cluster.directory / "ended"
    hook = f"yes {'x' * 999} | head -c 40000000; sleep 5; touch {ended}"
    roll = ("fleet", "roll", "--no-restart", "--hook-timeout", "2s", "--exec", hook)
    streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
    command = cluster.cli.command(*roll)
    with subprocess.Popen(command, env=cluster.cli.environment, **streams) as runner:
        while runner.stderr.read(100_000):
            time.sleep(0.025)
    assert runner.returncode == FAILED and not ended.exists()
    assert cluster.cli("fleet", "status")["hosts"][0]["step"] == "interrupted"
