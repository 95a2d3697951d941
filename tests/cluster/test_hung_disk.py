"""Commands end although an agent that answers them cannot finish its work."""

import os

from harness import FAILED, UNSETTLED, wait_until
from test_templates import draft_of, file_of

TEMPLATES = [f"t{i}" for i in range(4)]


def add_host_whose_disk_hangs(cluster):
    """It is `a`, and `b` has its templates too. To open a pipe that nobody reads never ends."""
    a, _ = cluster.add_hosts("a", "b")
    for name in TEMPLATES:
        cluster.cli("template", "create", name, "--host", "a", "--size", "1MiB")
        cluster.cli("template", "copy", name, "--to", "b")
    cluster.cli("vm", "create", "vm", "--host", "a", "--template", "t0")
    for name in TEMPLATES:
        os.mkfifo(draft_of(file_of(a, name)))
        os.truncate(file_of(a, name), 0)


def run_to_end(cluster, *words):
    """Returns the exit code and the log. It is held to the patience of every wait."""
    with cluster.cli.daemon(cluster.directory / words[0], *words) as command:
        wait_until(lambda: not command.running(), "the command to end")
        return command.exit_code(), command.log()


def test_a_drain_ends(cluster):
    add_host_whose_disk_hangs(cluster)
    code, log = run_to_end(cluster, "drain", "a", "--to", "b", "--timeout", "15s")
    assert code == UNSETTLED and "disk hangs" in log, log
    assert cluster.placement() == {("b", "running")}


def test_a_roll_runs_no_hook_and_names_the_disk(cluster, fleet):
    add_host_whose_disk_hangs(cluster)
    roll = ("fleet", "roll", "--no-restart", "--exec", fleet.hook, "--retries", 0)
    code, log = run_to_end(cluster, *roll)
    assert code == FAILED and "disk hangs" in log
    assert fleet.hooked() == ["b"]


def test_a_prune_waits_for_the_host_only_once(cluster):
    add_host_whose_disk_hangs(cluster)
    code, log = run_to_end(cluster, "template", "prune")
    assert code == FAILED and log.count("disk hangs") == 1
    assert [
        each["name"] for each in cluster.cli("template", "list") if each["host"] == "b"
    ] == TEMPLATES
