"""Templates are the fleet's: a host fetches one that it lacks, and unused copies can be pruned."""

import os
import random
import re
import signal
import subprocess

import pytest
from harness import FAILED, MIB, PAGE, frames_of, wait_until
from harness.gate import Gate
from harness.intruder import WireStream, connect, data_address
from test_templates import file_of

pytestmark = pytest.mark.sanitize

NOISE_BYTES = 4 * MIB


@pytest.fixture
def image(cluster, tmp_path):
    """What `a` holds as `web`: noise, zeros, text, and a last few pages that fill no slice."""
    path = tmp_path / "image"
    contents = random.Random(1).randbytes(NOISE_BYTES) + bytes(MIB) + b"text" * (MIB // 4 + 3072)
    path.write_bytes(contents)
    cluster.add_hosts("a", "b")
    cluster.cli("template", "create", "web", "--host", "a", "--from", path)
    return contents


def create(name, host, template="web"):
    flags = ("--private-fraction", 0, "--paused")
    return ("vm", "create", name, "--host", host, "--template", template, *flags)


def copy(*hosts):
    return ("template", "copy", "web", "--to", *hosts)


def holders(cluster, name="web"):
    listed = cluster.cli("template", "list")
    return [each["host"] for each in listed if each["name"] == name and each["held"]]


def assert_gives(cluster, host, image):
    cluster.cli(*create(f"on-{host}", host))
    # A guest's first pages are its own.
    assert cluster.cli.run("vm", "dump", f"on-{host}").stdout[MIB // 2 :] == image[MIB // 2 :]


def begin_slow_copy(cluster, host):
    """It would take over half a minute."""
    command = cluster.cli.command(*copy(host), "--bandwidth", "1mbit")
    process = subprocess.Popen(command, env=cluster.cli.environment, stderr=subprocess.PIPE)
    wait_until(lambda: cluster.hosts[host].show()["frames_used"] > 0, "the first pages")
    return process


def damage_memory(host, frames):
    with open(host.show()["store_path"], "r+b") as arena:
        for frame in frames:
            os.pwrite(arena.fileno(), b"damage", frame * PAGE)


def test_creating_a_vm_fetches_its_template_for_good(cluster, image):
    assert_gives(cluster, "b", image)
    cluster.cli("vm", "delete", "on-b")
    cluster.cli("template", "delete", "web", "--host", "a")
    cluster.hosts["b"].kill()
    wait_until(lambda: not cluster.hosts["b"].running(), "the agent to end")
    cluster.hosts["b"].start()
    assert_gives(cluster, "b", image)
    cluster.assert_no_leaks()


def test_a_template_crosses_into_each_site_of_a_selector_once(cluster, image):
    names = ("oslo0", "oslo1", "oslo2", "rome0", "rome1")
    for name in names:
        cluster.add_host(name, flags=("--label", f"site={name[:-1]}", "--label", "tier=edge"))
    copies = cluster.cli("template", "copy", "web", "--selector", "tier=edge")
    assert tuple(each["host"] for each in copies) == names

    def giver(name):
        return wait_until(
            lambda: re.findall(r"fetched from (\w+)", cluster.hosts[name].log()), name
        )[0]

    assert [name for name in names if giver(name)[:-1] != name[:-1]] == ["oslo0", "rome0"]
    assert "no host has" in cluster.cli.error("template", "copy", "web", "--selector", "tier=x")
    assert "--selector" in cluster.cli.error("template", "copy", "web")


def test_a_drains_destination_fetches_only_the_pages_that_it_lacks(cluster, image):
    cluster.cli(*create("old", "a"))
    cluster.cli("drain", "a", "--to", "b")
    # At this rate the whole template would take 33 s, and the test would wait for it.
    slow = cluster.cli.command(*copy("b"), "--bandwidth", "1mbit")
    subprocess.run(slow, env=cluster.cli.environment, check=True, timeout=25)
    assert_gives(cluster, "b", image)
    shared = frames_of(cluster, ["old"]) & frames_of(cluster, ["on-b"])
    assert len(shared) >= (NOISE_BYTES + MIB // 2) // PAGE
    cluster.assert_no_leaks()


def test_frames_that_went_bad_after_a_drain_are_fetched_again(cluster, image):
    cluster.cli(*create("old", "a"))
    cluster.cli("drain", "a", "--to", "b")
    damage_memory(cluster.hosts["b"], frames_of(cluster, ["old"]))
    assert_gives(cluster, "b", image)
    cluster.assert_no_leaks()


def test_a_holder_whose_copy_is_wrong_is_not_believed(cluster, image):
    cluster.add_host("c")
    cluster.cli(*copy("b"))
    cluster.cli(*create("probe", "b"))
    damage_memory(cluster.hosts["b"], frames_of(cluster, ["probe"]))
    cluster.hosts["a"].freeze()
    error = cluster.cli.error(*copy("c"), expect=FAILED)
    assert "b: its bytes do not match its digest" in error
    cluster.hosts["c"].wait_for_frames(0)
    cluster.hosts["a"].thaw()
    wait_until(lambda: cluster.hosts["a"].show()["state"] == "ready", "a to be back")
    assert_gives(cluster, "c", image)


def test_a_generated_template_travels_as_its_seed(cluster):
    cluster.add_hosts("a", "b")
    flags = ("--size", "64MiB", "--zero-fraction", 0.2, "--seed", 7)
    original = cluster.cli("template", "create", "web", "--host", "a", *flags)
    (made,) = cluster.cli(*copy("b"), "--bandwidth", "1mbit")
    assert made == original | {"host": "b"}
    assert file_of(cluster.hosts["b"]).stat().st_size == PAGE


def test_more_hosts_than_one_holder_serves_all_get_their_copy(cluster, image):
    others = ["b", *(host.name for host in cluster.add_hosts(*"cdefg", memory="16MiB"))]
    made = cluster.cli(*copy(*others), "--bandwidth", "30mbit")
    assert [(each["host"], each["held"], each["on_disk"]) for each in made] == [
        (host, True, True) for host in others
    ]
    assert cluster.cli(*copy(*others)) == made
    assert_gives(cluster, "g", image)
    cluster.assert_no_leaks()


def test_vms_that_are_created_at_once_share_one_fetch(cluster, image):
    cluster.each(lambda name: cluster.cli(*create(name, "b")), ["v0", "v1", "v2", "v3"])
    assert cluster.hosts["b"].wait_for_log("fetched from").count("fetched from") == 1
    cluster.assert_no_leaks()


def test_a_command_that_fails_leaves_no_copy(cluster, image):
    cluster.add_host("small", "2MiB")
    cluster.cli(*create("taken", "a"))
    before = cluster.inventory()
    assert "already exists" in cluster.cli.error(*create("taken", "b"))
    assert "too full" in cluster.cli.error(*create("new", "small"), expect=FAILED)
    assert "no host is named" in cluster.cli.error(*copy("b", "nowhere"))
    assert cluster.inventory() == before
    assert "1 of 2 hosts" in cluster.cli.error(*copy("b", "small"), expect=FAILED)
    cluster.cli(*copy("b"))
    assert "1 of 2 hosts" in cluster.cli.error(*copy("b", "small"), expect=FAILED)
    assert holders(cluster) == ["a", "b"]


def test_nor_does_a_copy_that_fails_on_another_host(cluster, image):
    cluster.add_host("c")
    cluster.add_host("small", "2MiB")
    said = cluster.cli.error(*copy("a", "b", "c", "small"), expect=FAILED)
    assert holders(cluster) == ["a"]
    assert "3 of 4 hosts" in said and "stays on a; it was taken back from b, c" in said
    cluster.assert_no_leaks()


def fail_a_copy_beside(cluster, other):
    c = cluster.add_host("c")
    c.freeze_agent()
    command = cluster.cli.command(*copy("b", "c"))
    with subprocess.Popen(command, env=cluster.cli.environment) as failing:
        try:
            wait_until(lambda: "fetched from" in cluster.hosts["b"].log(), "the copy on b")
            cluster.cli(*other)
        finally:
            c.kill_agent()
    assert failing.returncode == FAILED


@pytest.mark.parametrize(
    "other",
    [
        copy("b"),
        create("user", "b"),
        ("template", "prune", "--host", "a", "--dry-run"),
        ("template", "delete", "web", "--host", "a"),
    ],
    ids=["copy", "create", "check", "delete"],
)
def test_a_copy_that_fails_leaves_what_another_command_has_confirmed(cluster, image, other):
    fail_a_copy_beside(cluster, other)
    assert holders(cluster) == (["b"] if "delete" in other else ["a", "b"])


def test_but_not_what_another_has_only_shown(cluster, image):
    fail_a_copy_beside(cluster, ("host", "show", "b"))
    assert holders(cluster) == ["a"]


def test_a_holder_that_dies_halfway_costs_nothing(cluster, image):
    process = begin_slow_copy(cluster, "b")
    cluster.hosts["a"].kill()
    assert b"cannot fetch template web" in process.communicate()[1]
    assert process.returncode == FAILED
    cluster.hosts["b"].wait_for_frames(0)
    assert cluster.hosts["b"].show()["templates"] == []


def test_a_copy_ends_with_its_command(cluster, image):
    process = begin_slow_copy(cluster, "b")
    process.kill()
    process.communicate()
    cluster.hosts["b"].wait_for_frames(0)
    assert holders(cluster) == ["a"]
    cluster.assert_no_leaks()


@pytest.mark.parametrize("request_bytes", [b"\xff\xff", b"\n\x03web", b"\n\x05../..", b""])
def test_a_hostile_fetcher_is_sent_no_page_and_does_no_harm(cluster, image, request_bytes):
    connection = connect(data_address(cluster, "a"), cluster.certs / "host-b")
    assert WireStream(connection).greet("b", stream="TEMPLATE") == ""
    connection.sendall(len(request_bytes).to_bytes(8, "little") + request_bytes)
    assert len(connection.makefile("rb").read()) < PAGE
    assert_gives(cluster, "b", image)


def test_a_copy_on_a_host_that_is_down_does_not_count(cluster, image):
    cluster.cli(*copy("b"))
    cluster.hosts["b"].kill_agent(signal.SIGTERM)
    assert "last copy" in cluster.cli.error(
        "template", "delete", "web", "--host", "a", expect=FAILED
    )
    pruning = cluster.cli("template", "prune", expect=FAILED)
    assert pruning["pruned"] == [] and "host b does not answer" in pruning["failures"][0]
    assert holders(cluster) == ["a"]


def test_pruning_spares_what_is_used_and_the_last_copy(cluster, image):
    cluster.add_host("c")
    cluster.cli("template", "create", "idle", "--host", "a", "--size", "1MiB")
    for name in ("web", "idle"):
        cluster.cli("template", "copy", name, "--to", "b,c")
    cluster.cli(*create("user", "c"))
    cluster.cli("host", "cordon", "a")

    before = cluster.inventory()
    plan = cluster.cli("template", "prune", "--dry-run")
    assert cluster.inventory() == before
    assert cluster.cli("template", "prune") == plan
    assert (holders(cluster), holders(cluster, "idle")) == (["c"], ["b"])
    assert [each["name"] for each in plan["last_copies"]] == ["idle"]

    assert cluster.cli("template", "prune", "--host", "a", "--force")["pruned"] == []
    cluster.cli("template", "prune", "--force")
    assert (holders(cluster), holders(cluster, "idle")) == (["c"], [])
    cluster.assert_no_leaks()


def test_not_even_force_prunes_the_last_copy_of_what_vms_map_elsewhere(cluster, image):
    cluster.cli(*copy("b"))
    cluster.add_host("c")
    cluster.cli(*create("user", "a"))
    cluster.cli("drain", "a", "--to", "c")
    pruning = cluster.cli("template", "prune", "--force")
    assert [each["host"] for each in pruning["last_copies"]] == holders(cluster) == ["b"]
    assert_gives(cluster, "c", image)


def test_nor_if_the_vm_moves_while_the_hosts_are_asked(cluster, image):
    cluster.cli(*create("user", "a"))
    cluster.cli("migrate", "user", "--to", "b")
    with Gate(cluster) as gate:
        gate.close_at(rb"/caravan/templates/web")
        words = ("template", "prune", "--host", "a", "--force", "--etcd", gate.url)
        with cluster.cli.daemon(cluster.directory / "prune", *words) as prune:
            gate.wait_until_closed()
            gate.close_after(rb"/caravan/hosts/\xff")  # It lists the hosts to know whom to ask.
            gate.open()
            gate.wait_until_closed()
            prune.freeze()
            gate.open()
            cluster.add_host("c")
            cluster.cli("migrate", "user", "--to", "c")
            cluster.hosts["b"].wait_for_frames(0)
            prune.thaw()
            wait_until(lambda: not prune.running(), "the command to end")
    assert holders(cluster) == ["a"]


def test_prunes_at_once_leave_a_copy(cluster, image):
    def prune(host):
        cluster.cli("template", "prune", "--host", host, expect=None)

    for _ in range(5):
        cluster.cli(*copy("a", "b"))
        cluster.each(prune, ["a", "b"])
        assert len(holders(cluster)) == 1


def roll_to_a_spare(cluster, fleet, *flags):
    """Starts a roll of `a`, with a VM, and of `c`, whose hook keeps the spare `b` waiting."""
    cluster.add_host("c", "1MiB", flags=("--label", "rolled=yes"))
    a = cluster.hosts["a"]
    a.kill_agent(signal.SIGTERM)
    a.command += ["--label", "rolled=yes"]
    a.start()
    cluster.cli(*create("old", "a"))
    hold = fleet.hold("c")
    return fleet.roll("--selector", "rolled=yes", *flags), hold


def test_a_roll_gives_a_spare_its_templates_while_it_waits(cluster, fleet, image):
    _, hold = roll_to_a_spare(cluster, fleet)
    wait_until(lambda: holders(cluster) == ["a", "b"], "the spare to get the template")
    assert fleet.steps()["a"] == "pending"
    hold.unlink()
    fleet.wait_for("done")
    (drain,) = cluster.cli("migration", "list")
    assert drain["linked_bytes"] > NOISE_BYTES and drain["wire_bytes"] < MIB
    cluster.assert_no_leaks()


def test_a_drain_that_falls_due_in_mid_fetch_does_not_send_the_template_again(
    cluster, fleet, image
):
    _, hold = roll_to_a_spare(cluster, fleet, "--bandwidth", "5mbit")
    wait_until(lambda: cluster.hosts["b"].show()["frames_used"] > 0, "the first pages")
    hold.unlink()
    fleet.wait_for("done")
    assert cluster.cli("migration", "list")[0]["wire_bytes"] < MIB


@pytest.mark.parametrize("order", ["pause", "cancel"])
def test_a_roll_that_is_stopped_stops_its_fetches(cluster, fleet, image, order):
    roll_to_a_spare(cluster, fleet, "--bandwidth", "1mbit")
    wait_until(lambda: cluster.hosts["b"].show()["frames_used"] > 0, "the first pages")
    fleet.start(order)
    cluster.hosts["b"].wait_for_frames(0)
    assert holders(cluster) == ["a"]


def test_a_roll_sends_a_seed_ahead_of_a_drain_on_a_slow_link(cluster):
    cluster.add_hosts("a", "b")
    cluster.cli("template", "create", "web", "--host", "a", "--size", "16MiB")
    cluster.cli(*create("old", "a"))
    assert cluster.cli("fleet", "roll", "--bandwidth", "10mbit")["state"] == "done"
    assert cluster.cli("migration", "list")[0]["wire_bytes"] < MIB
