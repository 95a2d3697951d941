"""A command ends unless its own work shows progress, and goes on for as long as that does."""

import os
import shutil
import signal
import time

import pytest
from harness import BIN, DONE, FAILED, MIB, Cli, output_of, wait_until
from harness.refusals import Delay
from test_hung_disk import add_host_whose_disk_hangs, run_to_end
from test_templates import draft_of, file_of


def test_a_creation_whose_process_stands_still_fails_and_blocks_no_drain(cluster, tmp_path):
    a, _ = cluster.add_hosts("a", "b")
    guest = tmp_path / "caravan-guest"
    guest.write_text("#!/bin/sh\nkill -STOP $$\n")
    guest.chmod(0o755)
    a.kill_agent()
    a.use(Cli(program=shutil.copy(BIN / "caravan", tmp_path), **cluster.cli.environment))
    a.start()
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    code, log = run_to_end(cluster, "vm", "create", "vm", "--host", "a", "--template", "t")
    assert code == FAILED and "stood still" in log, log
    cluster.cli("drain", "a", "--to", "b")


def test_a_creation_ends_when_its_file_hangs_and_not_when_the_disk_is_slow(cluster, tmp_path):
    a, b = cluster.add_hosts("a", "b")
    for name in ("hung", "slow"):
        cluster.cli("template", "create", name, "--host", "b", "--size", "1MiB")
    folder = a.state_dir / "templates"
    folder.mkdir(exist_ok=True)
    os.mkfifo(draft_of(folder / file_of(b, "hung").name))
    syncs = len(folder.parents) + 2
    create = ("vm", "create", "--host", "a", "--template")

    def waits_at_the_pipe():
        waits = output_of("ps", "-L", "-o", "wchan:32=", "-p", str(a.pid))
        return "wait_for_partner" in waits or "fifo_open" in waits or not hung.running()

    with cluster.cli.daemon(tmp_path / "hung", *create, "hung", "unmade") as hung:
        wait_until(waits_at_the_pipe, "the write to hang")
        with Delay("fsync", f"{36_000 // syncs}ms").within(a.pid, tmp_path / "trace"):
            cluster.cli(*create, "slow", "made")
        wait_until(lambda: not hung.running(), "the other creation to end")
        assert hung.exit_code() == FAILED and "its disk hangs" in hung.log(), hung.log()


def test_a_creation_ends_as_soon_when_the_sync_of_a_large_file_hangs(cluster, tmp_path):
    a, b = cluster.add_hosts("a", "b")
    (tmp_path / "image").write_bytes(os.urandom(32 * MIB))
    cluster.cli("template", "create", "t", "--host", "b", "--from", tmp_path / "image")
    draft = draft_of(a.state_dir / "templates" / file_of(b, "t").name)
    with Delay("fsync", "1000s", path=draft).within(a.pid, tmp_path / "trace"):
        code, log = run_to_end(cluster, "vm", "create", "vm", "--host", "a", "--template", "t")
    assert code == FAILED and "its disk hangs" in log, log


@pytest.fixture
def narrow(own_network):
    """A function that gives the test's own network a rate, and a queue of some length."""
    shaper = "tc qdisc add dev lo root tbf rate {} burst 32kb latency {}"
    return lambda rate, queue: own_network.run(shaper.format(rate, queue))


def test_a_slow_upload_is_not_taken_for_a_dead_agent(narrow, cluster, tmp_path):
    cluster.add_host("a")
    narrow("768kbit", "500ms")
    (tmp_path / "image").write_bytes(os.urandom(MIB))
    cluster.cli("template", "create", "t", "--host", "a", "--from", tmp_path / "image")


def test_nor_is_one_whose_packets_are_lost_for_five_seconds(own_network, narrow, cluster, tmp_path):
    a = cluster.add_host("a")
    narrow("4mbit", "10ms")
    (tmp_path / "image").write_bytes(os.urandom(2 * MIB))
    words = ("template", "create", "t", "--host", "a", "--from", tmp_path / "image")
    chain = "chain input { type filter hook input priority 0; meta length >= 1500 drop; }"
    with cluster.cli.daemon(tmp_path / "upload", *words) as upload:
        wait_until(lambda: a.show()["frames_used"] > 0, "the upload to begin")
        own_network.run("nft -f -", ["table ip losses {", chain, "}"])
        time.sleep(5)
        own_network.run("nft delete table ip losses")
        wait_until(lambda: not upload.running(), "the upload to end")
        assert upload.exit_code() == DONE, upload.log()


def test_an_upload_ends_when_its_agent_freezes(narrow, cluster, tmp_path):
    a = cluster.add_host("a")
    narrow("2mbit", "10ms")
    (tmp_path / "image").write_bytes(os.urandom(32 * MIB))
    words = ("template", "create", "t", "--host", "a", "--from", tmp_path / "image")
    with cluster.cli.daemon(tmp_path / "upload", *words) as upload:
        wait_until(lambda: a.show()["frames_used"] > 0, "the upload to begin")
        a.freeze()
        wait_until(lambda: not upload.running(), "the upload to end")
        assert upload.exit_code() == FAILED and "does not answer" in upload.log()


def test_a_hung_disk_holds_up_no_command_about_another_host(cluster):
    """A call that waited for `a` would take over 30 s."""
    add_host_whose_disk_hangs(cluster)
    for host in cluster.add_hosts("c", "d"):
        cluster.cli("template", "copy", "t1", "--to", host.name)
    cluster.hosts["d"].kill_agent(signal.SIGTERM)
    for words in (("template", "prune", "--host", "c"), ("host", "delete", "d")):
        began = time.monotonic()
        cluster.cli(*words)
        assert time.monotonic() - began < 25
