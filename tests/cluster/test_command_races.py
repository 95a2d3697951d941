"""A command that waits, stands still or meets another acts only on what is still true."""

import contextlib
import os
import signal
import socket
import time
from pathlib import Path

import pytest
from harness import DONE, FAILED, REFUSED, UNSETTLED, wait_until
from harness.gate import Gate, host_call
from harness.intruder import etcdctl

EDITION = "/caravan/hosts/~provisos/edition"
OPEN = "/caravan/open/"


@pytest.fixture
def start(cluster):
    """Runs a command in the background. Hosts `a` and `b` have the template `web`."""
    cluster.add_hosts("a", "b")
    for host in "ab":
        cluster.cli("template", "create", "web", "--host", host, "--size", "1MiB")
    with contextlib.ExitStack() as closing:

        def start(*words):
            directory = cluster.directory / f"command-{words[0]}"
            return closing.enter_context(cluster.cli.daemon(directory, *words))

        yield start


def create(name, host, label):
    return ("vm", "create", name, "--host", host, "--template", "web", "--label", label)


def ending_of(command):
    wait_until(lambda: not command.running(), "the command to end")
    return command.exit_code()


def turns(cluster):
    return etcdctl(cluster, "operator", "get", "--prefix", "/caravan/placing/").stdout


def edition(cluster):
    return etcdctl(cluster, "operator", "get", EDITION).stdout


@contextlib.contextmanager
def made_but_not_labelled(cluster, start, *words):
    """A `vm create` that stands still for the length of the block, and so loses its turn."""
    with Gate(cluster) as gate:
        gate.close_at(rb"/caravan/vms/new")
        command = start(*words, "--etcd", gate.url)
        gate.wait_until_closed()
        command.freeze()
        gate.open()
        wait_until(lambda: not turns(cluster), "its turn to end")
        yield command
        command.thaw()
        ending_of(command)


def test_a_vm_that_has_left_before_it_was_told_to_stay_is_not_made(cluster, start):
    cluster.cli("rule", "create", "dongle", "--stay", "licence=usb")
    with made_but_not_labelled(cluster, start, *create("new", "a", "licence=usb")) as command:
        cluster.cli("drain", "a", "--to", "b")
    assert command.exit_code() == FAILED and not cluster.vms()


def test_a_creation_that_stands_still_leaves_a_later_vm_of_its_name_alone(cluster, start):
    cluster.cli("rule", "create", "dongle", "--stay", "licence=usb")
    with made_but_not_labelled(cluster, start, *create("new", "a", "licence=usb")) as command:
        cluster.cli("vm", "delete", "new")
        cluster.cli(*create("new", "b", "role=db"))
    assert command.exit_code() != DONE
    assert cluster.vms()["new"]["labels"] == {"role": "db"}


def test_a_command_that_has_lost_its_turn_brings_no_vms_together(cluster, start):
    cluster.cli("rule", "create", "db", "--apart", "role=db")
    cluster.cli(*create("old", "a", "role=db"))
    with made_but_not_labelled(cluster, start, *create("new", "b", "role=db")) as command:
        cluster.cli("migrate", "old", "--to", "b")
    assert command.exit_code() == FAILED and list(cluster.vms()) == ["old"]


def test_a_command_that_has_stood_still_does_not_blame_etcd(cluster, start):
    with Gate(cluster) as gate:
        gate.close_at(rb"/caravan/rules/")
        command = start("rule", "list", "--etcd", gate.url)
        gate.wait_until_closed()
        command.freeze()
        time.sleep(4.5)  # Its patience with etcd is 3.5 s.
        command.thaw()
        time.sleep(0.2)
        gate.open()
        assert ending_of(command) == DONE, command.log()


def wait_for_a_turn_at_b(cluster, start, gate):
    """A drain of `a` that has read the rules, and waits until the key `placing/b` is erased."""
    cluster.cli("rule", "create", "db", "--apart", "role=db")
    cluster.cli(*create("old", "a", "role=db"))
    etcdctl(cluster, "operator", "put", "/caravan/placing/b", "taken")
    gate.close_at(rb"/caravan/placing/b")
    drain = start("drain", "a", "--to", "b", "--etcd", gate.url)
    gate.wait_until_closed()
    gate.open()
    return drain


def test_a_drain_that_has_waited_for_its_turn_reads_the_rules_again(cluster, start):
    with Gate(cluster) as gate:
        drain = wait_for_a_turn_at_b(cluster, start, gate)
        cluster.cli("rule", "create", "dongle", "--stay", "role=db")
        etcdctl(cluster, "operator", "del", "/caravan/placing/b")
        assert ending_of(drain) == REFUSED


@pytest.mark.parametrize(
    "change",
    [("vm", "label", "old", "licence=usb"), ("rule", "create", "pinned", "--stay", "role=db")],
    ids=["label", "rule"],
)
def test_a_drain_heeds_what_is_changed_after_it_has_read_the_rules(cluster, start, change):
    cluster.cli("rule", "create", "db", "--apart", "role=db")
    cluster.cli("rule", "create", "dongle", "--stay", "licence=usb")
    cluster.cli(*create("old", "a", "role=db"))
    before = edition(cluster)
    with Gate(cluster) as gate:
        gate.close_at(rb"/caravan/open/b/")  # It has read what binds the source's VMs.
        drain = start("drain", "a", "--to", "b", "--etcd", gate.url)
        gate.wait_until_closed()
        changing = start(*change)
        wait_until(lambda: edition(cluster) != before or not changing.running(), "the change")
        gate.open()
        assert ending_of(drain) != DONE and ending_of(changing) == DONE
    assert cluster.vms()["old"]["host"] == "a"


def unread_bytes(host):
    """What has reached its agent's API, and has not been read."""
    ip, port = host.address.split(":")
    address = f"{socket.inet_aton(ip)[::-1].hex().upper()}:{int(port):04X}"
    tables = (Path("/proc/net", table).read_text() for table in ("tcp", "tcp6"))
    rows = (line.split() for table in tables for line in table.splitlines()[1:])
    return sum(int(row[4].partition(":")[2], 16) for row in rows if row[1].endswith(address))


def overtake_a_call(cluster, start):
    """A command stands still with its call to move `old` on its way, and another uses its turn."""
    ping_bytes = 64
    a = cluster.hosts["a"]
    cluster.add_host("c")
    cluster.cli("rule", "create", "db", "--apart", "role=db")
    cluster.cli(*create("old", "a", "role=db"))
    cluster.cli(*create("other", "c", "role=db"))
    etcdctl(cluster, "operator", "put", "/caravan/placing/b", "taken")
    first = start("migrate", "old", "--to", "b", "--mode", "precopy", "--bandwidth", "1mbit")
    wait_until(lambda: b"placing/a" in turns(cluster), "the command to wait for its turn")
    a.freeze_agent()
    before = unread_bytes(a)
    etcdctl(cluster, "operator", "del", "/caravan/placing/b")
    wait_until(lambda: unread_bytes(a) > before + ping_bytes, "its call")
    first.freeze()
    cluster.cli("migrate", "other", "--to", "b")
    a.thaw()
    return first


def moves_of_old(cluster):
    return [each for each in cluster.cli("migration", "list") if each["source"] == "a"]


def test_a_command_takes_back_a_call_that_has_outlasted_its_turn(cluster, start):
    first = overtake_a_call(cluster, start)
    wait_until(lambda: moves_of_old(cluster), "the call to be served")
    first.thaw()
    # If it stood still with a ping on its way, it may give the agent up before it reads the answer.
    if (code := ending_of(first)) != UNSETTLED:
        assert code == REFUSED and cluster.vms()["old"]["host"] == "a"


def test_a_call_that_outlasts_its_turn_and_its_command_breaks_no_rule(cluster, start):
    overtake_a_call(cluster, start)
    answers = wait_until(
        lambda: {each["state"] for each in moves_of_old(cluster)} - {"admitting"}, "an answer"
    )
    assert answers == {"refused"}


@pytest.mark.parametrize("first_rule", [True, False], ids=["first rule", "later rule"])
def test_a_rule_stops_a_migration_whose_record_is_on_its_way(cluster, start, first_rule):
    with Gate(cluster) as gate:
        cluster.add_host("c", flags=("--etcd", gate.url))
        cluster.cli(*create("old", "c", "role=db"))
        if not first_rule:
            cluster.cli("rule", "create", "db", "--apart", "role=db")
        before = edition(cluster)
        gate.close_at(host_call("open_migration"))
        drain = start("drain", "c", "--to", "b")
        gate.wait_until_closed()
        rule = start("rule", "create", "pinned", "--stay", "role=db")
        wait_until(lambda: edition(cluster) != before or not rule.running(), "the rule")
        gate.open()
        assert (ending_of(drain), ending_of(rule)) == (REFUSED, DONE)
        assert cluster.vms()["old"]["host"] == "c"


def test_a_label_that_forbids_nothing_fails_no_migration_whose_record_is_on_its_way(cluster, start):
    with Gate(cluster) as gate:
        cluster.add_host("c", flags=("--etcd", gate.url))
        cluster.cli(*create("old", "c", "role=db"))
        cluster.cli("rule", "create", "db", "--apart", "role=db")
        gate.close_at(host_call("open_migration"))
        drain = start("drain", "c", "--to", "b")
        gate.wait_until_closed()
        etcdctl(cluster, "operator", "put", EDITION, "as after a new label")
        gate.open()
        assert ending_of(drain) == DONE


def test_a_drain_that_is_interrupted_as_it_waits_starts_nothing(cluster, start):
    with Gate(cluster) as gate:
        drain = wait_for_a_turn_at_b(cluster, start, gate)
        os.kill(drain.pid, signal.SIGTERM)
        etcdctl(cluster, "operator", "del", "/caravan/placing/b")
        assert ending_of(drain) == FAILED
    assert cluster.cli("migration", "list") == []


def test_a_drain_of_a_host_whose_agent_cannot_start_ends(cluster, start):
    a = cluster.hosts["a"]
    a.kill_agent()
    with Gate(cluster) as gate:
        gate.close_at(rb"")
        a.command += ["--etcd", gate.url]
        a.begin_start()
        gate.wait_until_closed()
        commands = start("drain", "a"), start("host", "check", "a")
        assert [ending_of(command) for command in commands] == [FAILED, FAILED]


def test_a_dry_run_makes_no_command_fail(cluster, start):
    cluster.cli(*create("old", "a", "role=db"))
    cluster.hosts["b"].freeze()  # So the dry run lasts for seconds.
    dry_run = start("drain", "a", "--to", "b", "--dry-run")
    wait_until(lambda: cluster.vms()["old"]["state"] == "migrating" or not dry_run.running(), "it")
    assert cluster.cli("vm", "pause", "old", expect=DONE)[0]["state"] == "paused"


def test_a_dry_run_does_not_keep_one_of_several_hosts_from_agreeing(cluster, start):
    cluster.cli(*create("one", "a", "role=db"))
    cluster.cli(*create("two", "b", "role=db"))
    cluster.add_host("c").freeze()  # So the dry run lasts for seconds.
    dry_run = start("drain", "a", "--to", "c", "--dry-run")
    wait_until(lambda: cluster.vms()["one"]["state"] == "migrating" or not dry_run.running(), "it")
    cluster.cli("vm", "delete", "one", "two")
    assert not cluster.vms()


def test_a_deletion_spares_a_vm_that_has_begun_to_move_since_its_host_agreed(cluster, start):
    cluster.cli("template", "create", "large", "--host", "a", "--size", "16MiB")
    cluster.cli("vm", "create", "one", "--host", "a", "--template", "large")
    cluster.cli(*create("two", "b", "role=db"))
    with Gate(cluster) as gate:
        gate.close_at(rb"/caravan/hosts/a/struck/")
        deletion = start("vm", "delete", "one", "two", "--etcd", gate.url)
        gate.wait_until_closed()
        deletion.freeze()  # So it does not give up on etcd.
        start("migrate", "one", "--to", "b", "--mode", "precopy", "--bandwidth", "1mbit")
        wait_until(lambda: etcdctl(cluster, "operator", "get", "--prefix", OPEN).stdout, "a record")
        gate.open()
        deletion.thaw()
        assert ending_of(deletion) == FAILED
    assert sorted(cluster.vms()) == ["one", "two"]


def test_a_label_for_several_vms_outlives_the_deletion_of_one(cluster, start):
    for name in ("first", "second"):
        cluster.cli(*create(name, "a", "role=old"))
    with Gate(cluster) as gate:
        gate.close_at(rb"/caravan/labels/first")
        command = start("vm", "label", "first", "second", "role=new", "--etcd", gate.url)
        gate.wait_until_closed()
        cluster.cli("vm", "delete", "second")
        gate.open()
        assert ending_of(command) == DONE
    assert cluster.vms()["first"]["labels"] == {"role": "new"}
