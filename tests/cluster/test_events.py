"""`caravan events`, with etcd's access control on."""

import json
import signal

import pytest
from harness import BAD_INPUT, DONE, FAILED, REFUSED, wait_until
from harness.gate import Gate
from harness.intruder import put


def as_operator(cluster, name):
    folder = cluster.cli("certs", "issue", cluster.certs, "--operator", name)["certs"]
    return "--certs", folder


def deeds(cluster, *flags):
    return [(e["who"], e["action"], *e["hosts"]) for e in cluster.cli("events", *flags)]


def wait_for(cluster, *deed):
    wait_until(lambda: deed in deeds(cluster), f"the event {deed}")


@pytest.mark.sanitize
def test_they_say_who_did_what_across_the_fleet(cluster, herd):
    ada, bob = as_operator(cluster, "ada"), as_operator(cluster, "bob")
    cluster.cli("vm", "pause", herd[0], *ada)
    cluster.cli("template", "delete", "absent", "--host", "b", *bob, expect=BAD_INPUT)
    id = cluster.cli("drain", "a", "--to", "b", *ada)["id"]
    wait_for(cluster, "a", "migration-committed", "a", "b")
    cluster.cli("host", "uncordon", "a", *bob)

    assert deeds(cluster, "--limit", 5) == [
        ("ada", "pause", "a"),
        ("bob", "delete-template", "b"),
        ("ada", "drain", "a", "b"),
        ("a", "migration-committed", "a", "b"),
        ("bob", "uncordon", "a"),
    ]
    assert deeds(cluster, "--who", "ada", "--host", "b") == [("ada", "drain", "a", "b")]
    assert [bool(event["error"]) for event in cluster.cli("events", "--who", "bob")] == [
        True,
        False,
    ]
    _, ending = cluster.cli("events", "--migration", id[2:8])
    assert ending["what"].startswith("8 of 8 VMs moved from a to b")
    assert deeds(cluster, "--since", "1h") == deeds(cluster) and not deeds(
        cluster, "--since", "1ms"
    )
    assert ("b", "agent-started", "b") in deeds(cluster)


def test_a_roll_and_its_rules_are_told_of(cluster, fleet):
    fleet.add_site("oslo", full=1, spares=1)
    ada = as_operator(cluster, "ada")
    cluster.cli("vm", "label", "oslo0-0", "role=db", *ada)
    cluster.cli("rule", "create", "pinned", "--stay", "role=db", *ada)
    cluster.cli("migrate", "oslo0-0", "--to", "oslo1", *ada, expect=REFUSED)
    cluster.cli("rule", "delete", "pinned", *ada)
    hook = 'test "$1" = oslo1 # secret'
    cluster.cli("fleet", "roll", "--no-restart", "--exec", hook, *ada, expect=FAILED)
    cluster.cli("fleet", "accept", "oslo0", *ada)
    cluster.cli("fleet", "resume", *ada)

    events = cluster.cli("events", "--who", "ada")
    told = [(e["action"], *e["hosts"], bool(e["error"])) for e in events if e["action"] != "drain"]
    assert told == [
        ("label", False),
        ("create-rule", False),
        ("migrate", "oslo0", "oslo1", True),
        ("delete-rule", False),
        ("roll", False),
        ("begin-hook", "oslo1", False),
        ("end-hook", "oslo1", False),
        ("roll-host-done", "oslo1", False),
        ("begin-hook", "oslo0", False),
        ("end-hook", "oslo0", False),
        ("roll-host-failed", "oslo0", True),
        ("roll-incomplete", True),
        ("accept-roll", "oslo0", False),
        ("resume-roll", False),
        ("roll-host-done", "oslo0", False),
        ("roll-done", False),
    ]
    assert "secret" not in json.dumps(events)


def test_the_end_of_a_host_and_of_its_vms_is_told_of(cluster, herd):
    cluster.cli("template", "copy", "web", "--to", "b")
    cluster.cli("host", "cordon", "a", "b", "--reason", "fans")
    cluster.hosts["a"].kill()
    wait_until(lambda: cluster.cli("host", "list", expect=None)[0]["state"] == "unreachable", "a")
    cluster.cli("vm", "delete", herd[0], "--force")
    wait_until(
        lambda: "deleted" in cluster.cli("host", "delete", "a", "--force", expect=None), "it"
    )

    copy, cordon, vm, host = cluster.cli("events", "--who", "operator", "--limit", 4)
    assert (copy["action"], copy["hosts"]) == ("copy-template", ["b"])
    assert (cordon["action"], cordon["hosts"], cordon["what"]) == ("cordon", ["a", "b"], "fans")
    assert (vm["action"], vm["hosts"], vm["what"]) == ("delete", ["a"], f"VMs {herd[0]}")
    assert host["action"] == "delete-host" and herd[1] in host["what"]


def test_a_destination_tells_of_a_migration_whose_source_died(cluster, herd):
    id = cluster.begin_slow_drain("--resume-within", "1s")
    cluster.hosts["a"].kill()
    wait_for(cluster, "b", "arrival-aborted", "b", "a")
    assert cluster.cli("events", "--migration", id)[-1]["error"]


def test_a_follower_outlasts_etcd_and_gets_what_happened_meanwhile(cluster, herd, tmp_path):
    with (
        cluster.cli.daemon(tmp_path / "text", "events", "--follow") as text,
        cluster.cli.daemon(tmp_path / "json", "events", "--follow", "-o", "json") as as_json,
    ):
        id = cluster.begin_slow_drain("--timeout", "6s")
        wait_until(lambda: id in text.log() and id in as_json.log(), "the drain's event")
        cluster.etcd.kill()
        wait_until(lambda: "still trying" in text.log(), "the follower to miss etcd")
        wait_until(lambda: "state=aborted" in cluster.hosts["b"].log(), "the drain to time out")
        cluster.etcd.start()
        wait_for(cluster, "a", "migration-aborted", "a", "b")
        wait_for(cluster, "b", "arrival-aborted", "b", "a")
        cluster.hosts["b"].kill_agent(signal.SIGTERM)
        for follower in (text, as_json):
            wait_until(lambda: "agent-stopped" in follower.log(), "the last event")
            follower.interrupt()
            assert follower.exit_code() == DONE

    printed = [line for line in as_json.log().splitlines() if not line.startswith("caravan: ")]
    followed = json.loads("\n".join(printed))
    assert sorted(e["id"] for e in followed) == sorted(e["id"] for e in cluster.cli("events"))


def test_a_forged_event_reaches_no_terminal_and_stops_no_other(cluster):
    cluster.add_host("a")
    for key, event in {"0": r'who: "\033[2J"', "01": 'hosts: "../x"', "z": 'who: "future"'}.items():
        assert put(cluster, f"/caravan/events/{'0' * 16}{key}", event, "api.Event", "host-a")
    assert put(cluster, "/caravan/events/z", b"\xff", identity="host-a")
    cluster.cli("host", "cordon", "a")
    shown = cluster.cli.run("events").stdout.decode()
    assert "?[2J" in shown and "\033" not in shown and "../x" not in shown
    assert deeds(cluster)[-1] == ("operator", "cordon", "a")


def test_a_change_of_settings_names_only_what_was_changed(cluster, herd):
    id = cluster.cli("drain", "a", "--to", "b", "--bandwidth", "1mbit", "--detach")["id"]
    cluster.cli("migration", "set", id, "--max-stall", "2s")
    cluster.cli("migration", "set", id, "--bandwidth", "unlimited")

    def changes():
        return [event["what"] for event in cluster.cli("events") if event["action"] == "set"]

    wait_until(lambda: len(changes()) == 2, "both events")
    assert changes() == [
        "the migration's longest stall to 2000 ms",
        "the migration's bandwidth to unlimited",
    ]


def test_an_event_that_meets_silence_is_recorded_once_the_members_answer(cluster, herd, tmp_path):
    with Gate(cluster) as gate:
        gate.close_at(rb"/caravan/events/")
        words = ("vm", "label", herd[0], "role=db", "--etcd", gate.url)
        with cluster.cli.daemon(tmp_path / "label", *words) as command:
            wait_until(lambda: "may not show this" in command.log(), "the first attempt to fail")
            gate.open()
            wait_until(lambda: not command.running(), "the command to end")
            code = command.exit_code()
    assert code == FAILED or deeds(cluster).count(("operator", "label")) == 1


def test_an_order_that_has_left_no_event_does_not_exit_with_0(cluster):
    cluster.cli("rule", "create", "dongle", "--stay", "licence=usb")
    with Gate(cluster) as gate:
        gate.close_at(rb"/caravan/events/")
        done = cluster.cli.run("rule", "delete", "dongle", "--etcd", gate.url, expect=FAILED)
    assert "has been carried out all the same" in done.stderr
    assert cluster.cli("rule", "list") == []
