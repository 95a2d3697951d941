"""Timelines, deadlines, prepared copies and saves, as the page and `migration show` draw them.

tests/sim/timeline_test.cc has the exact times.
"""

import json

from harness import FAILED, REFUSED, apply_herd, fetch, wait_until
from harness.intruder import etcdctl
from test_page import browser  # noqa: F401

# Those of the elements that a reader cannot see whole.
CLIPPED = """
return [...document.querySelectorAll(arguments[0])].filter((e) => {
  const [own, frame] = [e, e.closest("svg, .guest")].map((each) => each.getBoundingClientRect());
  const hidden = !e.closest("svg") && e.scrollWidth > e.clientWidth;
  return hidden || own.left < frame.left || own.right > frame.right;
}).map((e) => e.textContent)
"""


def test_a_drain_with_a_deadline_says_afterwards_where_its_time_went(
    cluster, web, browser  # noqa: F811
):
    cluster.add_hosts("a", "b")
    name = "payments-gateway-production"
    herd = apply_herd(cluster, size="8MiB", name=name, count=3, writes_per_s=0)
    browser.open(web.address, "hosts/a")
    assert browser.wait_for(".guest-row text") == herd
    assert browser.driver.execute_script(CLIPPED, ".sharing text") == []

    id = cluster.begin_slow_drain("--deadline", "1s", bandwidth="1mbit")
    cluster.wait_for_migration(id, lambda status: len(status["vms_late"]) == 3)
    cluster.cli("migration", "pause", id)
    browser.open(web.address)
    browser.wait_for(".moves .pill.bad", "ago, 3 late")
    browser.open(web.address, f"migrations/{id}")
    browser.wait_for(".stats", "0 VMs in time, 3 late")
    assert browser.texts(".guest.late") == herd
    assert browser.driver.execute_script(CLIPPED, ".guest span") == []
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
    assert "paused by operator" in str(cluster.cli.run("migration", "show", id))
    assert [each["timeline"] for each in cluster.cli("migration", "list")] == [None]
    assert "spans" not in fetch(web.address, "/api/overview")[1]
    browser.driver.refresh()
    browser.wait_for(".chart .paused", "paused by operator")
    browser.wait_for(".chart text", "bit/s")


def test_prepared_copies_saves_and_what_is_over_each_have_their_place(
    cluster, web, browser  # noqa: F811
):
    cluster.add_hosts("a", "b")
    cluster.add_host("c", "4MiB", flags=("--label", "site=oslo"))
    herd = apply_herd(cluster, count=2, writes_per_s=0)
    id = cluster.cli("drain", "a", "--prepare", "--to", "b")["id"]
    browser.open(web.address)
    browser.wait_for(".card:has(.moves) h2", "Prepared copies")
    assert browser.texts(".stats .note")[1::2] == ["0 on the move", "under way, 1 prepared"]
    browser.open(web.address, "hosts/b")
    browser.wait_for(".notice.prepared", "a prepared copy of a")
    browser.open(web.address, f"migrations/{id}")
    assert browser.wait_for(".guest.at_home") == herd
    cluster.cli("migration", "cancel", id)

    roll = ("--selector", "site=oslo", "--no-restart", "--exec", "false")
    cluster.cli("fleet", "roll", *roll, expect=FAILED)
    browser.open(web.address)
    browser.wait_for(".rolls .pill.failed")
    cluster.cli("fleet", "cancel")
    browser.wait_for("tbody tr", "cancelled1 host in oslo1 failed")
    assert browser.texts(".rolls *, .pill.failed") == []

    cluster.cli("host", "cordon", "b")
    cluster.cli("drain", "a", expect=REFUSED)
    browser.wait_for("td", "a → no host")
    assert browser.texts("a[href='#/hosts/']") == []

    save = cluster.cli("drain", "a", "--to-disk")["id"]
    browser.wait_for(".host .saved", "2 VMs saved")
    browser.open(web.address, "events")
    browser.wait_for("td > code", save)
    browser.open(web.address, "hosts/a")
    browser.wait_for(".notice.saved", "caravan vm resume")
    assert browser.wait_for("td:nth-child(2) .pill", "saved") == ["saved", "saved"]


def test_among_hundreds_of_sites_the_one_in_trouble_comes_first(
    cluster, web, browser  # noqa: F811
):
    cluster.add_host("a")
    browser.open(web.address)
    browser.wait_for(".host .ready")
    overview = json.loads(fetch(web.address, "/api/overview")[1])
    like = overview["hosts"][0] | {"state": "ready"}
    hosts = [like | {"name": f"h{i}", "labels": {"site": f"s{i}"}} for i in range(500)]
    hosts[321]["vms_lost"] = 1
    script = "const text = arguments[0]; window.fetch = async () => new Response(text)"
    browser.driver.execute_script(script, json.dumps(overview | {"hosts": hosts}))

    browser.wait_for(".card", "180 of 500 sites")
    assert browser.texts(".sites h3")[:2] == ["s321", "s0"]
    browser.find("#search").send_keys("site=s499")
    assert browser.texts(".host b") == ["h499"]
