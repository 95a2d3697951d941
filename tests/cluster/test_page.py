"""The web page, in a real browser."""

import json
import os
import signal
import socket

import pytest
from harness import BAD_INPUT, REFUSED, SCENARIOS, apply_herd, fetch, free_address, metrics
from harness import wait_until
from harness.certificates import age
from harness.gate import Gate
from harness.helm import Helm
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.support.select import Select

MARKUP = "<img/src=x/onerror=alert(1)>"


class Browser:
    def __init__(self, driver):
        self.driver = driver

    def open(self, address, view=""):
        self.driver.get(f"http://{address}/#/{view}")

    def texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent)"
        return self.driver.execute_script(script, selector)

    def wait_for(self, selector, text=""):
        """Waits until an element has the text, and returns those of all that match `selector`."""

        def found():
            texts = self.texts(selector)
            return any(text in each for each in texts) and texts

        return wait_until(found, f"{selector} to say '{text}'")

    def find(self, selector):
        self.wait_for(selector)
        return self.driver.find_element("css selector", selector)


@pytest.fixture
def browser(tmp_path):
    """Fails the test if the page throws, or tries to load anything from elsewhere."""
    options = webdriver.ChromeOptions()
    for flag in ("headless", "no-sandbox", "no-proxy-server", "disable-dev-shm-usage"):
        options.add_argument(f"--{flag}")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*")
    options.add_argument(f"--user-data-dir={tmp_path / 'browser'}")
    # Selenium would pick a port and let go of it, and another test's connection could take it.
    with socket.socket() as held:
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        held.bind(("127.0.0.1", 0))
        service = Service("chromedriver", port=held.getsockname()[1])
        with webdriver.Chrome(service=service, options=options) as driver:
            driver.set_window_size(1280, 900)
            yield Browser(driver)
            assert [
                entry for entry in driver.get_log("browser") if entry["source"] != "network"
            ] == []


def test_a_drain_is_shown_live_and_then_with_its_reason(cluster, web, browser):
    cluster.add_hosts("a", "b")
    herd = apply_herd(cluster, size="8MiB", writes_per_s=0)  # So they are lent one after another.
    id = cluster.begin_slow_drain("--mode", "relay")
    with Helm(cluster) as helm:
        helm.set_mbit(id, 16)
        helm.wait_for(id, lambda status: any(vm.phase == vm.VERIFIED for vm in status.guests))
        helm.set_mbit(id, 2)  # The others take over a minute.
    browser.open(web.address)
    browser.wait_for(".host", "0 VMs + 8")
    assert browser.texts(".stats dt + dd")[:2] == ["2", "8"]
    browser.find(".moves a").click()
    browser.wait_for("h1", "a → b")
    assert browser.wait_for(".guest") == herd
    for phase in ("waiting", "copying", "verified"):
        browser.wait_for(f".guest.{phase}")
    browser.wait_for(".chart text", "Mbit/s")
    browser.wait_for(".legend", "coming back")

    cluster.cli("migration", "pause", id)
    browser.wait_for(".notice.suspended", "paused by operator")
    assert browser.texts(".guest.stayed") == []

    cluster.cli("migration", "cancel", id)
    browser.wait_for(".notice.aborted", "cancelled by operator")
    assert browser.texts(".guest.stayed") == herd
    cluster.cli("host", "cordon", "b")
    cluster.cli("drain", "a", "--to", "b", expect=REFUSED)
    browser.find("nav a[href='#/migrations']").click()
    assert browser.wait_for(".reason", "b is cordoned")[1:] == ["cancelled by operator"]

    Select(browser.find("#state")).select_by_visible_text("aborted")
    assert browser.texts(".reason") == ["cancelled by operator"]
    browser.find("#search").send_keys("cordoned")
    browser.wait_for(".card", "No migration matches")
    Select(browser.find("#state")).select_by_visible_text("any outcome")
    assert browser.texts("tbody .pill") == ["refused"]


def test_vms_in_quarantine_are_nowhere_said_to_have_moved(cluster, web, browser):
    address = free_address()
    cluster.add_host("a", flags=("--http", address))
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    herd = apply_herd(cluster)
    trap = b.directory / "confirmed"
    trap.touch()
    id = cluster.begin("drain", "a", "--to", "b")
    wait_until(lambda: not trap.exists(), "b to list its arrivals")
    b.kill()
    b.start()
    cluster.wait_for_migration(id, lambda status: status["state"] == "committed")
    assert metrics(address)['migrated_vms_total{role="source"}'] == 0

    def endings():
        events = cluster.cli("events", "--migration", id)
        return [event for event in events if event["action"] == "migration-committed"]

    (ending,) = wait_until(endings, "the event of the end")
    assert ending["what"].startswith("0 of 8 VMs moved") and "in quarantine on a" in ending["error"]
    browser.open(web.address, f"migrations/{id}")
    browser.wait_for(".notice.bad", "in quarantine on a")
    assert browser.texts(".guest.quarantined") == herd
    browser.open(web.address)
    browser.wait_for(".reason", "in quarantine on a")
    browser.open(web.address, "hosts/a")
    browser.wait_for(".notice.bad", "copies in quarantine")

    for name in herd:
        cluster.cli("vm", "revive", name, "--host", "a")
    wait_until(lambda: len(cluster.migration(id)["resolved_vms"]) == len(herd), "the source to see")
    browser.open(web.address, f"migrations/{id}")
    browser.wait_for(".legend", "8 revived or discarded")
    assert metrics(address)['migrated_vms_total{role="source"}'] == 0
    assert endings() == [ending]


def test_a_host_that_has_lost_a_vm_is_not_shown_as_merely_ready(cluster, web, browser):
    cluster.add_hosts("a", "b")
    apply_herd(cluster, count=1)
    os.kill(cluster.vms()["web-0"]["pid"], signal.SIGKILL)
    browser.open(web.address)
    assert browser.wait_for(".host .notice.bad", "lost") == ["1 VM lost"]
    browser.wait_for(".stats", "1 with VMs in trouble")


def test_a_host_that_only_lacks_etcd_is_shown_with_its_troubles(cluster, web, browser):
    cluster.add_host("b")
    with Gate(cluster) as gate:
        cluster.add_host("a", flags=("--etcd", gate.url))
        apply_herd(cluster, count=2)
        pid = cluster.vms()["web-0"]["pid"]
        gate.close_at(b".")
        wait_until(lambda: cluster.hosts["a"].show()["state"] == "unreachable", "a to be missed")
        os.kill(pid, signal.SIGKILL)
        browser.open(web.address, "hosts/a")
        browser.wait_for(".notice.bad", "does not reach etcd")
        browser.wait_for(".notice.bad", "1 VM lost")


def test_hosts_are_grouped_by_site(cluster, web, browser):
    for name, site in {"a": "oslo", "b": None, "c": "bergen", "d": "oslo"}.items():
        cluster.add_host(name, "4MiB", flags=("--label", f"site={site}") if site else ())
    browser.open(web.address)
    browser.wait_for(".site h3", "oslo2 hosts")
    assert browser.texts(".site:nth-of-type(n+2) .host b") == ["c", "a", "d", "b"]
    assert [text[:4] for text in browser.texts(".site h3")] == ["berg", "oslo", "No s"]


def test_events_are_shown_live_and_can_be_filtered(cluster, web, browser):
    cluster.add_hosts("a", "b")
    browser.open(web.address, "events")
    browser.wait_for("tbody tr", "agent-started")
    cluster.cli("host", "cordon", "a")
    cluster.cli("template", "delete", "absent", "--host", "b", expect=BAD_INPUT)
    browser.wait_for("tbody tr", "delete-template")
    assert browser.texts("tbody .pill")[:2] == ["delete-template", "cordon"]
    browser.find("#search").send_keys("Operator")
    assert browser.texts("tbody .pill") == ["delete-template", "cordon"]
    Select(browser.find("#state")).select_by_visible_text("failed")
    assert browser.texts("tbody .pill") == ["delete-template"]


def test_a_certificate_near_its_end_is_pointed_out(cluster, web, browser):
    cluster.cli("certs", "issue", cluster.certs, "--host", "a")
    age(cluster, "host-a", days_left=10)
    cluster.add_host("a", issue=False)
    browser.open(web.address)
    browser.wait_for(".notice.due", "the certificate of host 'a' expires at")


def test_a_host_shows_who_shares_what(cluster, web, browser):
    cluster.add_host("a", flags=("--label", f"note={MARKUP}"))
    cluster.add_host("b")
    cluster.apply(SCENARIOS / "lineage.toml", "--scale", "1/1024", "--paused")
    browser.open(web.address)
    browser.wait_for(".host", MARKUP)
    browser.find(".host").click()
    pools = browser.wait_for(".pool .name")
    assert set(pools) == {"template web", "template db", "family of db-0", "family of web-0"}
    browser.wait_for(".pool", "4 MiB once, for 18 VMs")
    assert len(browser.texts(".guest-row")) == len(browser.texts("tbody tr")) == 38
    uses = [text.split()[-1] for text in browser.texts(".bar + .legend li")]
    assert uses == ["shared", "private", "reserved", "free"]
    assert MARKUP in browser.texts(".heading p")[0] and not browser.texts("main img")

    cluster.hosts["a"].kill()
    browser.wait_for(".notice", "does not answer")
    web.kill()
    browser.wait_for("#trouble", "The server does not answer")


def test_a_thousand_hosts_are_tiles_that_can_be_searched(cluster, web, browser):
    cluster.add_host("a")
    overview = json.loads(fetch(web.address, "/api/overview")[1])
    (real,) = overview["hosts"]
    hosts = [real | {"name": f"h{i}", "labels": {"site": f"s{i // 20}"}} for i in range(1000)]
    hosts[321]["state"] = "unreachable"
    browser.open(web.address)
    script = "const text = arguments[0]; window.fetch = async () => new Response(text)"
    browser.driver.execute_script(script, json.dumps(overview | {"hosts": hosts}))

    assert len(browser.wait_for(".tile")) == 1000 and len(browser.texts(".sites h3")) == 50
    browser.find("#search").send_keys("site=s16 unreach")
    assert browser.texts(".host b") == ["h321"]


def test_a_roll_shows_its_progress_but_not_its_hook(cluster, web, browser):
    cluster.add_hosts("a", "b", "c")
    # The second hook stays. A host that is slow to answer is put last, so that need not be b's.
    first, second = cluster.directory / "first", cluster.directory / "second"
    stay = f'ln -s "$1" {second}; while kill -0 $PPID; do sleep 0.1; done'
    hook = f"mkdir {first} || {{ {stay}; }} # secret"
    roll = ("fleet", "roll", "--max-unavailable", 1, "--no-restart", "--exec", hook)
    with cluster.cli.daemon(cluster.directory / "runner", *roll):
        browser.open(web.address)
        wait_until(second.is_symlink, "the second hook")
        browser.wait_for(".brief tr", f"{second.readlink()}servicing")
        assert browser.texts(".bar + .legend li") == ["1 done", "1 servicing", "1 pending"]
        assert "secret" not in fetch(web.address, "/api/overview")[1]


@pytest.mark.sanitize
def test_an_agent_shows_its_own_host_alone(cluster, http, browser):
    id = cluster.begin_slow_drain()
    for name, says in {"a": "Time left", "b": "Only the source"}.items():
        browser.open(http[name])
        assert browser.wait_for(".host b") == [name]
        browser.open(http[name], f"migrations/{id}")
        browser.wait_for("main", says)
        browser.open(http[name], "events")
        assert set(browser.wait_for("td:nth-child(4) a:first-child")) == {name}
    assert fetch(http["a"], "/api/hosts/b")[0] == 404


@pytest.mark.sanitize
def test_the_server_is_read_only_and_knows_its_names(cluster, web):
    cluster.add_host("a")
    names = {"localhost:1": 200, "OPS.example": 200, "evil.example": 403, "127.0.0.1.evil": 403}
    for name, status in names.items():
        assert fetch(web.address, "/api/hosts/a", Host=name)[0] == status, name
    assert fetch(web.address, "/api/overview", "POST")[0] == 405
    for path in ("/../CMakeLists.txt", "/api/hosts/nobody", "/api/migrations/m-0"):
        assert fetch(web.address, path)[0] == 404, path
    assert fetch(web.address, "/api/hosts/%00")[0] == 400

    whole = fetch(web.address, "/")
    assert fetch(web.address, "/", Range="bytes=0-1,999999-") == whole
    with socket.create_connection(web.address.split(":")) as stranger:
        stranger.sendall(b"GET /\xff")
        assert fetch(web.address, "/") == whole


def test_a_silent_host_is_not_shown_as_empty(cluster, web, browser):
    a = cluster.add_host("a", flags=("--label", "site=oslo"))
    cluster.add_host("b", flags=("--label", "site=lima"))
    apply_herd(cluster, count=3)
    a.kill_agent()
    for host in (cluster.cli("host", "list")[0], cluster.cli("host", "show", "a")):
        assert host["vms"] is None and host["frames_used"] is None
        assert {"vms", "templates", "vms_set_aside"} <= set(host["unknown_figures"])
    browser.open(web.address)
    assert browser.wait_for(".site h3", "unknown") == [
        "lima1 host · 0 VMs · " + browser.texts(".site h3")[0].split(" · ")[-1],
        "oslo1 host · VMs and memory unknown",
    ]
    browser.wait_for(".stats", "at least 0")
