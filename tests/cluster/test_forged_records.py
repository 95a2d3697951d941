"""What somebody who holds one host's certificate can do by going to etcd directly."""

import contextlib
import time
import types

import pytest
from harness import Cli, wait_until
from harness.intruder import etcdctl, put
from harness.registry import may_write

OPTION = "-oProxyCommand=mischief"
ESCAPE = "\\033[2J"  # As protobuf's text format writes it.


@pytest.fixture
def local_cluster(tmp_path):
    """From `caravan up`, with as much of a Cluster as these tests need."""
    cli = Cli(CARAVAN_HOME=tmp_path / "home")
    up = cli("up", "--hosts", 2, "--memory", "64MiB")
    yield types.SimpleNamespace(
        cli=cli,
        directory=tmp_path,
        certs=tmp_path / up["certs"],
        etcd=types.SimpleNamespace(
            address=up["etcd"].removeprefix("https://"),
            socket_folder=(tmp_path / up["certs"]).parent / "etcd/data/run",
        ),
    )
    cli("down")


@pytest.fixture
def open_cluster(cluster):
    cluster.add_hosts("h1", "h2")
    return cluster


@contextlib.contextmanager
def held_roll(cluster):
    """A roll whose first hook lasts as long as the block. Afterwards, its runner has ended."""
    log, hold = cluster.directory / "hooks", cluster.directory / "hold"
    log.touch()
    hold.touch()
    hook = f'echo "$1" >>{log}; while test -e {hold}; do sleep 0.05; done'
    with cluster.cli.daemon(
        cluster.directory / "runner", "fleet", "roll", "--no-restart", "--exec", hook
    ) as runner:
        wait_until(log.read_text, "the first hook")
        yield types.SimpleNamespace(
            id=cluster.cli("fleet", "status")["id"],
            hooked=lambda: log.read_text().split(),
            log=runner.log,
        )
        hold.unlink()

        def ended():
            assert set(log.read_text().split()) <= {"h1", "h2"}
            return not runner.running()

        wait_until(ended, "the runner to end")


def plant_in_roll(cluster, roll, name):
    """Makes `name` a member that is due for its hook. Returns which writes succeeded."""
    head_key = f"/caravan/roll/heads/{roll.id}"
    head = etcdctl(cluster, "operator", "get", "--print-value-only", head_key).stdout
    record = f'name: "{name}" api_address: "127.0.0.1:1"'
    step = f'name: "{name}" step: SERVICING'
    written = []
    if name != "h2":
        written.append(put(cluster, f"/caravan/hosts/{name}/record", record, "records.Host"))
        # The runner looks at the fleet every two seconds, and shows nothing of it.
        time.sleep(3)
    members = "\n".join(dict.fromkeys(("h1", "h2", name)))
    return written + [
        put(cluster, f"/caravan/roll/members/{roll.id}", members.encode()),
        put(cluster, f"/caravan/roll/hosts/{roll.id}/{name}", step, "api.RollHost"),
        put(cluster, head_key, head[:-1]),  # Makes the runner read it all again.
    ]


def test_in_a_local_cluster_a_host_cannot_plant_another_in_a_roll(local_cluster):
    with held_roll(local_cluster) as roll:
        members = f"/caravan/roll/members/{roll.id}"
        for key in (f"/caravan/hosts/{OPTION}/record", members, f"/caravan/roll/heads/{roll.id}"):
            assert not may_write(local_cluster, "host-h1", key)
    assert roll.hooked() == ["h1", "h2"]
    assert local_cluster.cli("fleet", "status")["state"] == "done"


def test_without_access_control_a_name_that_is_an_option_is_ignored(open_cluster):
    with held_roll(open_cluster) as roll:
        assert all(plant_in_roll(open_cluster, roll, OPTION))
    assert roll.hooked() == ["h1", "h2"]
    assert open_cluster.cli("fleet", "status")["state"] == "done"
    assert [host["name"] for host in open_cluster.cli("host", "list")] == ["h1", "h2"]


def test_without_access_control_a_well_formed_stranger_stops_the_roll(open_cluster):
    with held_roll(open_cluster) as roll:
        assert all(plant_in_roll(open_cluster, roll, "stranger.example"))
    assert roll.hooked() == ["h1"]
    assert "has rewritten" in roll.log()
    assert open_cluster.cli("fleet", "cancel")["state"] == "cancelled"


def test_a_host_that_gives_itself_another_name_gets_no_hook_under_it(local_cluster):
    record = f'name: "{OPTION}" api_address: "127.0.0.1:1"'
    assert put(local_cluster, "/caravan/hosts/h1/record", record, "records.Host")
    plan = local_cluster.cli("fleet", "roll", "--dry-run")
    assert plan["stranded"] == ["h1"]


def test_the_registry_keeps_a_host_from_rolls_and_from_other_hosts_keys(cluster):
    cluster.add_hosts("h1", "h10")
    for key in ("record", "incarnation", "cordoned", "struck/1", "removals", "templates/web"):
        assert not may_write(cluster, "host-h1", f"/caravan/hosts/h10/{key}")
    for key in ("/caravan/roll/heads/r-1", "/caravan/rules/r", "/caravan/labels/vm"):
        assert not may_write(cluster, "host-h1", key)

    cluster.cli("certs", "issue", cluster.certs, "--operator", "ada")
    cluster.cli("host", "cordon", "h1", "--certs", cluster.certs / "operator-ada")
    assert cluster.hosts["h1"].show()["cordoned_by"] == "ada"


def test_nobody_else_is_given_the_name_that_the_peer_port_admits(cluster):
    for role in ("--host", "--operator", "--viewer"):
        assert "the members'" in cluster.cli.error("certs", "issue", cluster.certs, role, "etcd")


def test_damaged_records_stop_no_listing_no_agent_and_no_drain(cluster, herd):
    cluster.cli("certs", "issue", cluster.certs, "--host", "h1")
    for key in (
        "hosts/a/record",
        "hosts/junk/record",
        "hosts/b/templates/..",
        "vms/junk",
        "vms-on/a/junk",
        "moving/m-1",
        "migrations/m-1/record",
        "open/a/m-1",
        "roll/heads/r-1",
        "labels/junk",
    ):
        assert put(cluster, f"/caravan/{key}", b"\xff\xff")
    status = f'source: "a" destination: "b" reason: "{ESCAPE}" started_by: "{ESCAPE}"'
    record = f'status {{ id: "m-2" {status} }} vms {{ name: "ghost" host: "a" }}'
    assert put(cluster, "/caravan/migrations/m-2/record", record, "records.Migration")
    assert put(cluster, "/caravan/migrations/m-3/final", f'id: "m-3" {status}', "api.Migration")
    for key in ("open/a/m-2", "open/b/m-2", "claims/a/m-1", "claims/a/m-2", "claims/a/m-3"):
        assert put(cluster, f"/caravan/{key}", b"9" * 15)
    assert put(cluster, "/caravan/hosts/b/cordoned", b"by \x1b[2J\xff")

    listings = [(noun, "list") for noun in ("host", "vm", "template", "migration", "fleet")]
    for command in (*listings, ("host", "show", "b"), ("migration", "show", "m-3")):
        assert b"\x1b" not in cluster.cli.run(*command).stdout
        cluster.cli(*command)
    for host in cluster.hosts.values():
        host.kill_agent()
        host.start()
    cluster.cli("host", "uncordon", "b")
    assert cluster.cli("drain", "a", "--to", "b")["committed_vms"] == herd
    assert cluster.placement() == {("b", "running")}
