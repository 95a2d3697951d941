"""A copy of a template counts only if its host has just said that its file is sound."""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from harness import DONE, FAILED, MIB, PAGE, wait_until, write_scenario
from harness.daemon import PATIENCE_S
from harness.gate import Gate
from harness.intruder import etcdctl
from test_templates import assert_gives_image, file_of, flip_bit, generate, host, image  # noqa
from test_templates import draft_of, make_vm, power_off, reboot, roll

# flake8: noqa: F811 (the fixtures are imported)

pytestmark = pytest.mark.sanitize

DELETE_ON_A = ("template", "delete", "web", "--host", "a")


@pytest.fixture
def other(cluster, host):
    """A second holder."""
    other = cluster.add_host("b")
    cluster.cli("template", "copy", "web", "--to", "b")
    return other


def spoil_file(host):
    """Only a reading of all of it shows the damage, and it cannot be written again."""
    draft_of(file_of(host)).mkdir()
    flip_bit(file_of(host), MIB // 2)


def test_a_holder_that_has_only_just_died_does_not_count(cluster, host, other):
    other.kill()
    cluster.cli("template", "prune", expect=FAILED)
    assert "last copy" in cluster.cli.error(*DELETE_ON_A, expect=FAILED)
    assert file_of(host).exists()


def test_a_holder_whose_file_is_damaged_does_not_count(cluster, host, other):
    spoil_file(other)
    assert "last copy" in cluster.cli.error(*DELETE_ON_A, expect=FAILED)
    assert "not on disk" in cluster.cli.error("template", "copy", "web", "--to", "b", expect=FAILED)
    draft_of(file_of(other)).rmdir()
    cluster.cli("template", "copy", "web", "--to", "b")
    cluster.cli(*DELETE_ON_A)


def test_an_earlier_agents_record_does_not_count(cluster, host):
    cluster.add_host("b")
    record = etcdctl(cluster, "operator", "get", "--print-value-only", "/caravan/templates/web/a")
    etcdctl(cluster, "operator", "put", "/caravan/templates/web/b", input=record.stdout[:-1])
    assert "last copy" in cluster.cli.error(*DELETE_ON_A, expect=FAILED)


def test_pruning_keeps_the_copy_whose_file_is_sound(cluster, host, other):
    spoil_file(host)
    assert [each["host"] for each in cluster.cli("template", "prune")["last_copies"]] == ["b"]


def test_pruning_by_force_keeps_what_a_vm_in_the_making_maps(cluster):
    host = cluster.add_host("a", memory="1GiB")
    generate(cluster, "web", "a", "128MiB")
    flags = ("--host", "a", "--template", "web", "--private-fraction", 0.9)
    with ThreadPoolExecutor() as pool:
        creation = pool.submit(cluster.cli, "vm", "create", "vm", *flags)
        with stopped_as_it_starts(host):
            cluster.cli.run("template", "prune", "--force", expect=None)
        creation.result()
    assert file_of(host).exists()


@contextmanager
def stopped_as_it_starts(host):
    """Stops the process of the host's first VM, which keeps that VM in the making."""
    agent = host.show()["pid"]
    deadline = time.monotonic() + PATIENCE_S
    while not (guests := guests_of(agent)):
        assert time.monotonic() < deadline
    os.kill(guests[0], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(guests[0], signal.SIGCONT)


def guests_of(agent):
    found = []
    for children in Path(f"/proc/{agent}/task").glob("*/children"):
        with suppress(OSError):
            for pid in children.read_text().split():
                if Path(f"/proc/{pid}/comm").read_text().strip() == "caravan-guest":
                    found.append(int(pid))
    return found


def test_a_host_is_not_deleted_on_the_strength_of_a_damaged_copy(cluster, host, other):
    spoil_file(other)
    host.ended_on_purpose = True
    host.interrupt()
    assert "last copy" in cluster.cli.error("host", "delete", "a", expect=FAILED)


def test_a_scenario_that_fails_leaves_a_copy_of_what_the_fleet_had(cluster, tmp_path):
    def apply(guests, count, source):
        guests = {"name": guests, "template": "web", "count": count, "private_fraction": 0.9}
        path = write_scenario(tmp_path / "s.toml", [{"name": "web", "size": "4MiB"}], [guests])
        return ("scenario", "apply", path, "--source", source, "--destination", "b")

    cluster.add_hosts("a", "b", memory="8MiB")
    c = cluster.add_host("c")
    cluster.cli(*apply("few", 1, "c"))
    cluster.cli("template", "delete", "web", "--host", "b", expect=None)
    c.kill()
    assert "still there" in cluster.cli.error(*apply("too-many", 4, "a"), expect=FAILED)
    assert any(file_of(cluster.hosts[name]).exists() for name in "ab")


def test_a_file_that_is_cut_short_is_written_again_unasked(cluster, host, image):
    file_of(host).write_bytes(file_of(host).read_bytes()[: 2 * PAGE])
    wait_until(lambda: "written again" in host.log(), "the file to be written")
    reboot(host)
    assert_gives_image(cluster, image)


def test_a_drained_host_is_not_empty_while_a_last_copy_is_only_in_its_memory(cluster, host):
    cluster.add_host("b")
    spoil_file(host)
    report = cluster.cli("drain", "a", "--to", "b", expect=FAILED)
    assert (report["source_empty"], report["unsaved_templates"]) == (False, ["web"])
    cluster.cli("template", "copy", "web", "--to", "b")
    assert cluster.cli("drain", "a", "--to", "b")["source_empty"]


def drain_whose_source_falls_silent(cluster, host):
    """Its agent stands still from the moment that the drain looks for what is left there."""
    cluster.add_host("b")
    with Gate(cluster) as gate, ThreadPoolExecutor() as pool:
        gate.close_at(rb"/caravan/open/a/")
        drain = pool.submit(cluster.cli, "drain", "a", "--to", "b", "--etcd", gate.url, expect=None)
        gate.wait_until_closed()
        host.freeze_agent()
        gate.open()
        return drain.result()


def test_a_silent_source_is_not_called_empty_even_if_another_host_has_its_template(cluster, host):
    cluster.add_host("c")
    cluster.cli("template", "copy", "web", "--to", "c")
    assert not drain_whose_source_falls_silent(cluster, host)["source_empty"]


def test_a_roll_mends_a_file_before_its_hook(cluster, host, image):
    flip_bit(file_of(host), MIB // 2)
    assert roll(cluster, reboot)["state"] == "done"
    assert_gives_image(cluster, image)


def test_nothing_counts_on_the_copy_of_a_host_in_a_rolls_hand(cluster, host, other):
    other.command += ["--label", "rolled=yes"]
    reboot(other)
    cluster.add_host("c")
    spoil_file(host)

    def service(held):
        assert cluster.cli("drain", "a", "--to", "c", expect=FAILED)["unsaved_templates"] == ["web"]
        host.kill_agent()
        assert "last copy" in cluster.cli.error("host", "delete", "a", expect=FAILED)
        reboot(held)

    assert roll(cluster, service, "--selector", "rolled=yes")["state"] == "done"
    cluster.cli("host", "delete", "a")


@pytest.mark.parametrize("fate", ["dead", "abandoned in its hook"])
def test_a_roll_does_not_count_the_copy_of_a_dead_host(cluster, host, other, fate):
    host.command += ["--label", "rolled=yes"]
    reboot(host)
    if fate == "dead":
        other.kill()
    else:
        other.command += ["--label", "site=lima"]
        reboot(other)
        hook = ("--no-restart", "--exec", "sleep 600", "--hook-timeout", "1s")
        cluster.cli("fleet", "roll", "--selector", "site=lima", *hook, expect=FAILED)
        cluster.cli("fleet", "cancel")

    def reinstall(host):
        power_off(host)
        shutil.rmtree(host.state_dir)
        host.start()

    status = roll(cluster, reinstall, "--selector", "rolled=yes")
    assert status["state"] == "incomplete"
    assert "last copy of template web" in status["hosts"][0]["reason"]


@pytest.mark.parametrize("forgotten", ["while its agent is down", "under its agent"])
def test_a_template_in_memory_is_untagged_once_its_name_means_other_bytes(cluster, host, forgotten):
    cluster.add_host("b")
    make_vm(cluster)  # Its process keeps the host's memory in existence.
    file = file_of(host)
    if forgotten != "under its agent":
        host.kill_agent()
    keys = etcdctl(cluster, "operator", "get", "--prefix", "--keys-only", "/caravan/").stdout
    for key in keys.decode().split():
        if "templates" in key:
            etcdctl(cluster, "operator", "del", key)
    generate(cluster, "web", "b", "4MiB")
    if forgotten != "under its agent":
        host.start()

    for name in "ab":
        make_vm(cluster, f"on-{name}", name)
    dumps = {cluster.cli.run("vm", "dump", f"on-{name}").stdout[MIB // 2 :] for name in "ab"}
    assert len(dumps) == 1
    assert any("other bytes" in each["problem"] for each in host.show()["templates"])
    assert file.with_name(file.name + "~untagged").exists()


def bytes_read(host):
    return int(Path(f"/proc/{host.pid}/io").read_text().split()[1])


@pytest.mark.parametrize("spoilt", [False, True])
def test_a_drain_reads_the_files_beside_its_copy_and_again_if_they_change(
    cluster, tmp_path, spoilt
):
    size = 32 * MIB
    a, _ = cluster.add_hosts("a", "b", memory="256MiB")
    (image := tmp_path / "large").write_bytes(os.urandom(size))
    cluster.cli("template", "create", "web", "--host", "a", "--from", image)
    generate(cluster, "small", "a", "4MiB")  # Its copy would take half a minute.
    cluster.cli("vm", "create", "vm", "--host", "a", "--template", "small", "--paused")
    before = bytes_read(a)
    with ThreadPoolExecutor() as pool:
        words = ("drain", "a", "--to", "b", "--bandwidth", "1mbit")
        report = pool.submit(cluster.cli, *words, expect=FAILED if spoilt else DONE)
        wait_until(lambda: bytes_read(a) >= before + size, "the file to be read")
        (drain,) = wait_until(lambda: cluster.cli("migration", "list"), "the drain's record")
        cluster.cli("migration", "pause", drain["id"])
        if spoilt:
            spoil_file(a)
        cluster.cli("migration", "set", drain["id"], "--bandwidth", "unlimited")
        cluster.cli("migration", "resume", drain["id"])
    assert report.result()["source_empty"] != spoilt
    assert (bytes_read(a) >= before + 2 * size) == spoilt
