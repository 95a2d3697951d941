"""A migration's timeline, as the page and `migration show` draw it, and a host in a hurry.

tests/sim/timeline_test.cc has the exact times.
"""

from harness import apply_herd, fetch, wait_until
from harness.intruder import etcdctl
from test_generations import wait_until_it_remembers
from test_page import browser  # noqa: F401


def test_a_drain_says_afterwards_where_its_time_went(cluster, web, browser):  # noqa: F811
    cluster.add_hosts("a", "b")
    apply_herd(cluster, size="8MiB", count=3, writes_per_s=0)
    id = cluster.begin_slow_drain(bandwidth="1mbit")
    cluster.cli("migration", "pause", id)
    cluster.wait_for_migration(id, lambda status: "a pause" in status["timeline"]["cause"])
    cluster.cli("migration", "set", id, "--bandwidth", "unlimited")
    cluster.cli("migration", "resume", id)
    end = cluster.outcome(id)

    key = f"/caravan/migrations/{id}/final"
    wait_until(lambda: etcdctl(cluster, "operator", "get", key).stdout, "the record to close")
    cluster.hosts["a"].kill()
    timeline = cluster.migration(id)["timeline"]
    assert timeline == end["timeline"] and timeline["spans"][0]["state"] == "admitting"
    pauses = {span["reason"] for span in timeline["spans"] if span["waits_for"] == "operator"}
    assert pauses == {"paused by operator"}
    shown = cluster.cli.run("migration", "show", id).stdout.decode()
    assert "paused by operator" in shown and timeline["cause"] in shown
    assert [each["timeline"] for each in cluster.cli("migration", "list")] == [None]
    assert "spans" not in fetch(web.address, "/api/overview")[1]
    browser.open(web.address, f"migrations/{id}")
    browser.wait_for("p.reason", timeline["cause"])
    browser.wait_for(".chart .paused", "paused by operator")
    browser.wait_for(".chart text", "bit/s")


def test_the_page_shows_a_deadline_and_what_has_been_saved(cluster, web, browser):  # noqa: F811
    cluster.add_hosts("a", "b")
    apply_herd(cluster, size="8MiB", count=3, writes_per_s=0)
    flags = ("--deadline", "1h", "--bandwidth", "1mbit", "--detach")
    id = cluster.cli("drain", "a", *flags)["id"]
    cluster.cli("migration", "pause", id)
    browser.open(web.address, "")
    browser.wait_for("td", "Deadline in")
    browser.open(web.address, "hosts/a")
    browser.wait_for("p.notice", "Deadline in")
    cluster.cli("migration", "cancel", id)
    wait_until(lambda: not cluster.hosts["a"].show()["deadline_unix_ms"], "the drain to end")
    cluster.cli("drain", "a", "--to-disk")
    browser.wait_for("p.notice", "saved, and not running")
    browser.wait_for("dd.note", "going by the last one")


def test_the_page_says_that_it_may_lack_an_awaited_host(cluster, web, browser):  # noqa: F811
    a = cluster.add_host("a")
    snapshot = cluster.snapshot()
    late = cluster.add_host("late")
    wait_until_it_remembers(a, "late")
    late.kill_agent()
    cluster.restore(snapshot, disks_lost=True)
    cluster.await_recovery(but=["late"])
    browser.open(web.address)
    browser.wait_for("p.notice", "has yet to hear from late")
