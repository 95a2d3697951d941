"""`up` and `down` erase only what they have made, and what was asked for."""

import os
import signal
from pathlib import Path

import pytest
from harness import BAD_INPUT, Cli, wait_until
from harness.daemon import process_state

UP = ("up", "--hosts", 1, "--memory", "64MiB")


@pytest.fixture
def local(tmp_path):
    """The command line and the folder of a local cluster, which has the template `web`."""
    cli = Cli(CARAVAN_HOME=tmp_path)
    folder = Path(cli(*UP)["directory"])
    try:
        cli("template", "create", "web", "--host", "h1", "--size", "1MiB")
        yield cli, folder
    finally:
        cli("down")


def has_ended(pid):
    return process_state(pid) in (None, "Z")


def test_up_leaves_the_templates_of_a_cluster_that_has_died(local):
    cli, folder = local
    for file in folder.glob("*/pid"):
        os.killpg(int(file.read_text()), signal.SIGKILL)
    wait_until(lambda: "has left templates" in cli.error(*UP, expect=BAD_INPUT), "its end")
    assert list(folder.glob("host-h1/state/templates/web@*"))
    cli("down")
    cli(*UP)


def test_down_ends_an_agent_that_was_restarted_by_hand_and_its_vms(local):
    cli, folder = local
    first = cli("host", "show", "h1")["pid"]
    words = Path(f"/proc/{first}/cmdline").read_text().split("\0")[1:-1]
    os.kill(first, signal.SIGTERM)
    wait_until(lambda: has_ended(first), "the first agent to end")
    with cli.daemon(folder.parent / "by-hand", *words) as agent:
        agent.wait_for_log("listening on")
        vm = cli("vm", "create", "v", "--host", "h1", "--template", "web")
        cli("down")
        wait_until(lambda: not agent.running() and has_ended(vm["pid"]), "both to end")
    assert not folder.exists()


def test_down_leaves_a_persons_files_among_the_certificates(local):
    cli, folder = local
    certs = folder / "certs"
    cli("certs", "issue", certs, "--operator", "second")
    cli("certs", "init", certs / "fleet")
    (certs / "notes.txt").write_text("mine")
    own = {certs / "notes.txt", certs / "fleet", *(certs / "fleet").rglob("*")}
    cli("down")
    assert set(folder.rglob("*")) == {certs, *own}
