"""An agent that is told to stop takes no template's last copy with it."""

import os
import signal

import pytest
from harness import wait_until
from test_templates import draft_of, file_of, generate, make_vm

WAITS = "the agent stops once template web is on a disk"


@pytest.fixture
def obstacle(cluster):
    """Host `a` has `web` in memory alone, and cannot write its file while this folder is there."""
    a = cluster.add_host("a")
    generate(cluster, "web", "a")
    file = file_of(a)
    draft_of(file).mkdir()
    file.unlink()
    wait_until(lambda: not cluster.cli("template", "list")[0]["on_disk"], "the loss to be noticed")
    return draft_of(file)


def has_aborted(status):
    return status["state"] == "aborted"


def begin_stop(host):
    host.ended_on_purpose = True
    os.kill(host.pid, signal.SIGTERM)
    wait_until(lambda: WAITS in host.log() or not host.running(), "the agent to hear")
    assert host.running()


def test_it_waits_until_it_has_written_the_file(cluster, obstacle):
    a = cluster.hosts["a"]
    begin_stop(a)
    obstacle.rmdir()
    wait_until(lambda: not a.running(), "the agent to end")
    assert a.exit_code() == 0
    a.start()
    make_vm(cluster)


@pytest.mark.parametrize("order", [("copy", "--to", "b"), ("delete", "--host", "a", "--force")])
def test_or_until_an_operator_has_seen_to_the_template(cluster, obstacle, order):
    a, _ = cluster.hosts["a"], cluster.add_host("b")
    begin_stop(a)
    cluster.cli("template", order[0], "web", *order[1:])
    wait_until(lambda: not a.running(), "the agent to end")
    assert a.exit_code() == 0


def test_meanwhile_it_takes_no_vm(cluster, obstacle):
    a, _ = cluster.hosts["a"], cluster.add_host("b")
    generate(cluster, "big", "b", "16MiB")
    cluster.cli("vm", "create", "v", "--host", "b", "--template", "big")
    id = cluster.begin("migrate", "v", "--to", "a", "--mode", "precopy", "--bandwidth", "1mbit")
    wait_until(a.copies, "the VM to be on its way")
    begin_stop(a)
    assert (a.show()["state"], a.show()["closed_because"]) == (
        "closed",
        "the agent on a is stopping",
    )
    assert "was stopped" in cluster.wait_for_migration(id, has_aborted)["reason"]
    assert "is stopping" in cluster.cli("migrate", "v", "--to", "a", expect=None)["reason"]
    creation = ("vm", "create", "w", "--host", "a", "--template", "web")
    assert "is stopping" in cluster.cli(*creation, expect=None)["error"]
    assert a.running()


def test_it_does_not_wait_while_a_vm_keeps_the_memory_for_the_next_agent(cluster, obstacle):
    make_vm(cluster)
    cluster.hosts["a"].kill_agent(signal.SIGTERM)
    cluster.hosts["a"].start()
    make_vm(cluster, "web-1")
