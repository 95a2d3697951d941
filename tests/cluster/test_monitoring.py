"""Metrics, health and logs, against docs/monitoring.md and a real Prometheus."""

import json
import re
import shlex
import subprocess
from urllib.parse import quote

import pytest
from harness import BAD_INPUT, FAILED, MIB, PAGE, REFUSED, ROOT, Daemon, Etcd, fetch
from harness import apply_herd, free_address, metrics, wait_until
from harness.gate import Gate, host_call

RULES = ROOT / "packaging/prometheus"
DASHBOARD = ROOT / "packaging/grafana/caravan.json"
FIRING = 'ALERTS{alertstate="firing"}'


class Prometheus(Daemon):
    def __init__(self, directory, targets):
        self.address = free_address()
        flags = ["--config.file=config.yml", f"--web.listen-address={self.address}"]
        super().__init__(["prometheus", "--storage.tsdb.path=data", *flags], directory)
        job = {"job_name": "caravan", "static_configs": [{"targets": targets}]}
        config = {
            "global": {"scrape_interval": "500ms", "evaluation_interval": "500ms"},
            "rule_files": [str(RULES / "alerts.yml")],
            "scrape_configs": [job],
        }
        (directory / "config.yml").write_text(json.dumps(config))

    def query(self, expression):
        status, text = fetch(self.address, f"/api/v1/query?query={quote(expression)}")
        return json.loads(text)["data"]["result"] if status == 200 else []

    def wait_for(self, expression):
        return wait_until(lambda: self.query(expression), expression)


def names_in(text):
    return set(re.findall(r"caravan_\w+", text))


def events(host):
    """Its log, which must be logfmt."""
    *lines, _unfinished = host.log().split("\n")
    return [dict(field.split("=", 1) for field in shlex.split(line)) for line in lines]


def test_the_alert_rules():
    subprocess.run(["promtool", "test", "rules", RULES / "alerts_test.yml"], check=True)


def test_prometheus_follows_a_drain(cluster, http, tmp_path):
    with Prometheus(tmp_path / "prometheus", [*http.values()]) as prometheus:
        id = cluster.begin_slow_drain()
        remaining = f'caravan_migration_remaining_bytes{{migration="{id}",destination="b"}}'
        prometheus.wait_for(f"delta({remaining}[1m]) < 0")
        prometheus.wait_for(f'caravan_frames_reserved{{instance="{http["b"]}"}} > 0')
        prometheus.wait_for("sum(caravan_migrations_running) == 2")

        cluster.cli("migration", "cancel", id)
        cluster.outcome(id)
        cluster.cli("drain", "a", "--to", "b")
        for outcome in ("aborted", "committed"):
            prometheus.wait_for(f'sum(caravan_migrations_total{{outcome="{outcome}"}}) == 2')
        prometheus.wait_for(f'caravan_vms{{state="running",instance="{http["b"]}"}} == 8')
        assert not prometheus.query(remaining) and not prometheus.query(FIRING)
        assert not prometheus.query("resets(caravan_wire_bytes_total[1h]) > 0")


def test_each_query_of_the_dashboard_finds_something(cluster, http, web, tmp_path):
    dashboard = json.loads(DASHBOARD.read_text())
    variables = {"$instance": "|".join(http.values()), "$__rate_interval": "1m"}
    queries = [
        re.sub(r"\$\w+", lambda name: variables[name[0]], target["expr"])
        for panel in dashboard["panels"]
        for target in panel.get("targets", [])
    ]
    assert len(queries) > 20
    cluster.add_host("c", flags=("--label", "site=lima"))
    with Prometheus(tmp_path / "prometheus", [*http.values(), web.address]) as prometheus:
        prometheus.wait_for("count(caravan_agent_info) == 2")
        cluster.cli("fleet", "roll", "--selector", "site=lima")
        cluster.cli("migrate", "web-0", "--to", "b")
        cluster.begin_slow_drain(bandwidth="1mbit")
        for query in queries:
            prometheus.wait_for(f"({query}) >= 0")  # That leaves out NaN.
        prometheus.wait_for("sum(caravan_cordoned) == 1")
        _, agents = (variable["query"] for variable in dashboard["templating"]["list"])
        metric, label = re.fullmatch(r"label_values\((\w+), (\w+)\)", agents).groups()
        assert {each["metric"][label] for each in prometheus.query(metric)} == {*http.values()}


def test_a_cordon_is_a_metric(cluster, http, web):
    for order, value in {"cordon": 1, "uncordon": 0}.items():
        cluster.cli("host", order, "b")
        wait_until(lambda: metrics(http["b"])["cordoned"] == value, f"b to see the {order}")
        assert metrics(http["a"])["cordoned"] == 0
        own_page = json.loads(fetch(http["b"], "/api/hosts/b")[1])["host"]
        assert own_page["state"] == ("cordoned" if value else "ready")
        assert own_page["cordoned_by"] == ("operator" if value else "")

    cluster.cli("host", "cordon", "b", "--reason", "fans")
    cluster.hosts["b"].kill()
    wait_until(lambda: metrics(web.address)['fleet_hosts{state="unreachable"}'], "b to be missed")
    cordons = [name for name in metrics(web.address) if "cordon_info" in name]
    assert cordons == ['fleet_cordon_info{host="b",by="operator",reason="fans"}']


def test_a_metric_says_whether_a_host_can_be_emptied(cluster, fleet, web):
    fleet.add_site("oslo", full=1, spares=1)
    fits = 'fleet_host_can_be_emptied{host="oslo0",site="oslo"}'
    size = fits.replace("can_be_emptied", "drain_bytes")
    wait_until(lambda: metrics(web.address)[size] > MIB, "the VMs to be published")
    assert metrics(web.address)[fits] == 1
    cluster.cli("host", "cordon", "oslo1")
    assert metrics(web.address)[fits] == 0


def test_metrics_count_a_split_and_say_how_long_a_drain_and_a_save_would_take(cluster, web):
    for name, memory in {"a": "256MiB", "b": "56MiB", "c": "56MiB"}.items():
        cluster.add_host(name, memory=memory, flags=("--label", "site=oslo"))
    apply_herd(cluster, size="16MiB", count=8, private_fraction=0.5, writes_per_s=0)

    def figure(name):
        return metrics(web.address).get(f'fleet_host_{name}{{host="a",site="oslo"}}')

    wait_until(lambda: (figure("drain_bytes") or 0) >= 64 * MIB, "the VMs to be published")
    wait_until(lambda: figure("can_be_saved") == figure("can_be_emptied") == 1, "room for them")
    assert (figure("up"), figure("drain_seconds"), figure("save_seconds")) == (1, None, None)
    cluster.cli("host", "cordon", "c")
    assert figure("can_be_emptied") == 0

    cluster.cli("drain", "a", "--to-disk", "--dry-run")
    cluster.cli("migrate", "web-0", "--to", "b")
    wait_until(lambda: figure("save_seconds") and figure("drain_seconds"), "the two times")


def test_prometheus_follows_a_roll(cluster, fleet, web, tmp_path):
    fleet.add_site("oslo", full=0, spares=3)
    held = fleet.hold("oslo1")
    with Prometheus(tmp_path / "prometheus", [web.address]) as prometheus:
        runner = fleet.roll()
        roll = f'roll="{fleet.status()["id"]}"'
        for step in ("done", "servicing", "pending"):
            prometheus.wait_for(f'caravan_roll_hosts{{{roll},step="{step}"}} == 1')
        prometheus.wait_for(f"caravan_roll_runner_up{{{roll}}} == 1")

        runner.kill()
        held.unlink()
        prometheus.wait_for(f'ALERTS{{alertname="CaravanRollHasNoRunner",{roll}}}')
        cluster.cli("fleet", "resume", expect=FAILED)
        prometheus.wait_for(f'ALERTS{{alertname="CaravanRollNeedsAttention",{roll}}}')
        cluster.cli("fleet", "accept", "oslo1")
        cluster.cli("fleet", "resume")
        prometheus.wait_for(f'caravan_roll_state{{{roll},state="done"}} == 1 unless on () ALERTS')


def test_every_metric_is_well_formed_and_documented(cluster, http, web):
    cluster.add_host("c", flags=("--label", "site=lima"))
    cluster.cli("fleet", "roll", "--selector", "site=lima")
    cluster.cli("template", "create", "small", "--host", "c", "--size", "1MiB")
    cluster.cli("vm", "create", "scout", "--host", "c", "--template", "small")
    cluster.cli("drain", "c", "--to-disk", "--dry-run")
    cluster.cli("migrate", "scout", "--to", "b")
    times = {f'fleet_host_{way}_seconds{{host="c",site="lima"}}' for way in ("drain", "save")}
    wait_until(lambda: times <= metrics(web.address).keys(), "c to publish its rates")
    cluster.begin_slow_drain()
    served = set()
    member = free_address()
    with Etcd(cluster.directory / "member", flags=("--http", member), insecure=True):
        for address in (http["a"], web.address, member):
            _, text = fetch(address, "/metrics", Host="a.example")
            subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
            served |= set(re.findall(r"# TYPE (\w+)", text))
    assert served == names_in((ROOT / "docs/monitoring.md").read_text())
    assert served >= names_in((RULES / "alerts.yml").read_text())


@pytest.mark.sanitize
def test_metrics_agree_with_the_command_line(cluster, http):
    cluster.cli("vm", "pause", *cluster.vms())
    cluster.cli("drain", "a", "--to", "b", "--dry-run")
    cluster.cli("host", "cordon", "b")
    cluster.cli("drain", "a", "--to", "b", expect=REFUSED)
    cluster.cli("host", "uncordon", "b")
    drain = cluster.cli("drain", "a", "--to", "b")

    source = metrics(http["a"])
    for outcome, count in {"committed": 1, "refused": 1, "aborted": 0}.items():
        assert source[f'migrations_total{{role="source",outcome="{outcome}"}}'] == count
    sent = source['wire_bytes_total{role="source",direction="forward"}']
    assert drain["wire_bytes"] <= sent < drain["wire_bytes"] + MIB
    assert source['migrated_vms_total{role="source"}'] == 8

    destination = metrics(http["b"])
    used = cluster.hosts["b"].show()["frames_used"]
    assert destination["frames_used"] == used and destination["frames_leaked"] == 0
    assert destination['vms{state="paused"}'] == 8
    (template,) = (each for each in cluster.cli("template", "list") if each["host"] == "b")
    assert destination['memory_bytes{use="shared"}'] == template["frames"] * PAGE
    assert destination['memory_bytes{use="free"}'] == 256 * MIB - used * PAGE


@pytest.mark.sanitize
def test_an_agent_without_etcd_is_healthy_but_not_ready(cluster):
    address = free_address()
    a = cluster.add_host("a", flags=("--http", address))
    assert fetch(address, "/readyz") == fetch(address, "/healthz") == (200, "ok\n")

    cluster.etcd.kill()
    wait_until(lambda: fetch(address, "/readyz")[0] == 503, "the agent to miss etcd")
    assert fetch(address, "/healthz")[0] == 200 and metrics(address)["etcd_up"] == 0

    a.kill_agent()
    a.begin_start()
    wait_until(lambda: fetch(address, "/healthz")[0] == 200, "the next agent")
    assert "is starting" in fetch(address, "/readyz")[1]
    assert metrics(address)["etcd_up"] == 0 and "cordoned" not in metrics(address)
    cluster.etcd.start()
    wait_until(lambda: fetch(address, "/readyz")[0] == 200, "the agent to catch up")


def test_metrics_answer_without_etcd(cluster, http, web):
    cluster.etcd.kill()
    cluster.hosts["a"].kill_agent()
    cluster.hosts["a"].begin_start()
    wait_until(lambda: fetch(http["a"], "/healthz")[0] == 200, "the next agent")
    wait_until(lambda: metrics(http["a"]).get('vms{state="running"}') == 8, "it to count its VMs")
    assert metrics(http["a"])["etcd_up"] == 0 and "vms_lost" not in metrics(http["a"])
    assert metrics(web.address) == {"fleet_etcd_up": 0}
    cluster.etcd.start()
    wait_until(lambda: fetch(http["a"], "/readyz")[0] == 200, "the agent to catch up")


def test_two_agents_cannot_share_an_http_address(cluster, http, tmp_path):
    cluster.cli("certs", "issue", cluster.certs, "--host", "c")
    agent = ("agent", "--name", "c", "--memory", "4MiB", "--state-dir", tmp_path / "c")
    said = cluster.cli.error(*agent, "--listen", free_address(), "--http", http["a"], expect=FAILED)
    assert f"cannot serve HTTP on {http['a']}" in said


def test_the_logs_say_who_did_what_to_which_migration(cluster, herd):
    ada, bob = (
        ("--certs", cluster.cli("certs", "issue", cluster.certs, "--operator", name)["certs"])
        for name in ("ada", "bob")
    )
    id = cluster.begin_slow_drain(*ada)
    cluster.cli("template", "delete", "absent", "--host", "a", *bob, expect=BAD_INPUT)
    cluster.cli("migration", "cancel", id, *bob)
    ending = cluster.outcome(id)
    assert (ending["started_by"], ending["reason"]) == ("ada", "cancelled by bob")

    a, b = cluster.hosts.values()
    a.wait_for_log("action=cancel")
    deeds = [event for event in events(a) if event.get("operator") in ("ada", "bob")]
    assert [(d["operator"], d["action"], d["result"], d.get("migration")) for d in deeds] == [
        ("ada", "drain", "ok", id),
        ("bob", "delete-template", "failed", None),
        ("bob", "cancel", "ok", id),
    ]
    told = {"migration": id, "state": "aborted", "msg": "cancelled by bob"}.items()
    for host in (a, b):
        wait_until(lambda: any(told <= event.items() for event in events(host)), "the last line")


@pytest.mark.parametrize(
    "point, settling_call, name, value",
    [
        ("proposing", "retract", "migrations_in_doubt", 1),
        ("won", "list_arrivals", "kept_copies", 8),
    ],
)
def test_a_source_shows_what_a_dead_destination_left_unsettled(
    cluster, point, settling_call, name, value
):
    address = free_address()
    with Gate(cluster) as gate:
        cluster.add_host("a", flags=("--http", address, "--etcd", gate.url))
        b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
        apply_herd(cluster)
        reached = b.stop_at(point)
        gate.close_at(host_call(settling_call))
        id = cluster.begin("drain", "a", "--to", "b")
        reached()
        b.kill()

        wait_until(lambda: metrics(address)[name] == value, f"{name} to be {value}")
        gate.wait_until_closed()
        gate.open()
        wait_until(lambda: metrics(address)[name] == 0, f"{name} to be 0")
        assert cluster.outcome(id)["state"] == "aborted"
        assert cluster.placement() == {("a", "running")}


@pytest.mark.parametrize("restarts", [False, True])
def test_copies_count_as_kept_until_an_operator_has_dealt_with_them(cluster, restarts):
    address = free_address()
    a = cluster.add_host("a", flags=("--http", address))
    b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    herd = apply_herd(cluster)
    trap = b.directory / "confirmed"
    trap.touch()
    id = cluster.begin("drain", "a", "--to", "b")
    wait_until(lambda: not trap.exists(), "b to list its arrivals")
    b.kill()
    if restarts:
        a.kill_agent()
        a.start()
    wait_until(lambda: metrics(address)["kept_copies"] == len(herd), "the copies to be counted")

    def lent():
        return sum(value for name, value in metrics(address).items() if "vms_lent" in name)

    wait_until(lambda: lent() == 0, "the loans to lapse")

    b.start()
    wait_until(lambda: len(cluster.migration(id)["quarantined_vms"]) == len(herd), "the quarantine")
    assert metrics(address)["kept_copies"] == metrics(address)['vms{state="stopped"}'] == len(herd)
    for name in herd:
        cluster.cli("vm", "revive", name, "--host", "a")
    assert metrics(address)["kept_copies"] == 0
