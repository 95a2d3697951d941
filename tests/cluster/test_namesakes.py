"""A command acts on what it has made or found, and not on something else of the same name."""

import random
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import grpc
import pytest
from harness import FAILED, MIB, write_scenario
from harness.daemon import PATIENCE_S
from harness.gate import Gate, host_call
from harness.intruder import api_channel
from test_template_copies import holders


def create(name, host, *flags):
    return ("vm", "create", name, "--host", host, "--template", "web", *flags)


@contextmanager
def failing_scenario(cluster):
    """It has made `web` and `x-0` on `a`, and goes on to fail on `b` once the block has ended."""
    guests = [
        {"name": "x", "template": "web", "count": 1},
        {"name": "parent", "template": "web", "count": 1, "host": "destination"},
        {"name": "child", "clone_of": "parent-0", "count": 1, "host": "destination"},
        {"name": "big", "clone_of": "child-0", "count": 4, "host": "destination"},
    ]
    for each in guests:
        each["private_fraction"] = 0.9 if each["name"] == "big" else 0
    templates = [{"name": "web", "size": "4MiB", "content": "file"}]
    (cluster.directory / "image").write_bytes(random.Random(1).randbytes(4 * MIB))
    path = write_scenario(cluster.directory / "s.toml", templates, guests)
    words = ("scenario", "apply", path, "--source", "a", "--destination", "b")
    words += ("--content-file", cluster.directory / "image")
    with Gate(cluster) as gate:
        cluster.add_host("a")
        cluster.add_host("b", memory="8MiB", flags=("--etcd", gate.url))
        gate.close_at(host_call("check_names_free", b"child"))
        with subprocess.Popen(cluster.cli.command(*words), env=cluster.cli.environment) as command:
            try:
                gate.wait_until_closed()
                command.send_signal(signal.SIGSTOP)
                gate.open()
                yield
            finally:
                command.send_signal(signal.SIGCONT)
            assert command.wait(PATIENCE_S) == FAILED


def test_a_failed_scenario_takes_back_all_that_is_its_own(cluster):
    with failing_scenario(cluster):
        pass
    assert not cluster.vms() and not holders(cluster)


def test_a_scenario_that_fails_leaves_no_template_though_somebody_has_looked(cluster):
    with failing_scenario(cluster):
        assert "a" in holders(cluster)
        cluster.cli("host", "list")
        cluster.cli("host", "show", "a")
    assert not holders(cluster)


def test_it_spares_a_later_vm_of_the_same_name(cluster):
    with failing_scenario(cluster):
        cluster.cli("vm", "delete", "x-0")
        cluster.cli(*create("x-0", "a"))
    assert cluster.vms()["x-0"]["state"] == "running"


@pytest.mark.parametrize(
    "other",
    [
        ("template", "create", "web", "--host", "a", "--from", "image"),
        ("template", "copy", "web", "--to", "a"),
        ("template", "delete", "web", "--host", "b"),
    ],
    ids=lambda words: words[1],
)
def test_and_a_template_on_which_another_command_has_counted(cluster, other, monkeypatch):
    monkeypatch.chdir(cluster.directory)
    with failing_scenario(cluster):
        cluster.cli(*other)
    assert "a" in holders(cluster)


def test_a_vm_whose_name_is_taken_is_not_even_begun(cluster):
    """Or it would keep the real one off its host meanwhile."""
    cluster.add_host("a")
    cluster.add_host("b", memory="6MiB")
    cluster.cli("template", "create", "web", "--host", "a", "--size", "4MiB")
    cluster.cli(*create("x", "a"))
    said = cluster.cli.run(*create("x", "b", "--private-fraction", 0.9), expect=None).stderr
    assert "already exists" in said


def test_a_drain_says_that_a_vm_is_being_created(cluster):
    with Gate(cluster) as gate, ThreadPoolExecutor() as pool:
        cluster.add_host("a", flags=("--etcd", gate.url))
        cluster.cli("template", "create", "web", "--host", "a", "--size", "4MiB")
        with api_channel(cluster, "a", "operator") as channel:
            grpc.channel_ready_future(channel).result(PATIENCE_S)
            gate.close_at(host_call("add_vms"))
            pool.submit(cluster.cli.run, *create("x", "a"), expect=None)
            gate.wait_until_closed()
            # A drain that names no destination is judged without etcd.
            drain = channel.unary_unary("/caravan.api.Agent/StartMigration").future(b"\x10\x01")
            refusal = drain.exception(PATIENCE_S)
        gate.open()
    assert "x is being created" in refusal.details()
