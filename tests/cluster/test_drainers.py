"""The role for automation, which drains and cordons and does nothing else."""

import grpc
from harness import FAILED, REFUSED, write_scenario
from harness.intruder import API_CALLS, api_channel
from harness.registry import may_write

DRAINERS_CALLS = """GetHost GetCensus CheckHost ListVms GetPageMap Survey WatchMigration
    ListRealGuests CheckGuests CheckTemplates StartMigration SetDeadline SetMigration
    CancelMigration""".split()


def add_drainer(cluster):
    return "--certs", cluster.cli("certs", "issue", cluster.certs, "--drainer", "bot")["certs"]


def apply_two_families(cluster):
    """On `a`. Only one of them fits in 8 MiB."""
    still = {"count": 2, "private_fraction": 0.2, "writes_per_s": 0, "reads_per_s": 0}
    templates = [{"name": name, "size": "4MiB"} for name in ("web", "db")]
    guests = [still | {"name": name, "template": name} for name in ("web", "db")]
    cluster.apply(write_scenario(cluster.directory / "families.toml", templates, guests))


def is_denied(channel, call):
    try:
        list(channel.unary_stream(f"/caravan.api.Agent/{call}")(b""))
    except grpc.RpcError as failure:
        return "needs an operator's certificate" in failure.details()
    return False


def test_a_drainer_drains_in_every_way_and_under_the_rules(cluster):
    for name, memory in {"a": "64MiB", "b": "8MiB", "c": "8MiB"}.items():
        cluster.add_host(name, memory, flags=("--label", "site=oslo"))
    apply_two_families(cluster)
    cluster.cli("vm", "label", "db-0", "role=db")
    cluster.cli("rule", "create", "db", "--apart", "role=db")
    bot = add_drainer(cluster)

    refused = cluster.cli("drain", "a", *bot, expect=REFUSED)
    assert cluster.migration(refused["id"])["started_by"] == "bot"
    cluster.cli("drain", "a", "--split", "--dry-run", *bot)
    assert not cluster.hosts["a"].show()["cordoned_by"]

    assert cluster.cli("drain", "a", "--split", *bot)["source_empty"]
    assert cluster.hosts["a"].show()["cordoned_by"] == "bot"
    cluster.cli("host", "uncordon", "a", *bot)
    assert cluster.cli("drain", "b", "--to", "a", *bot)["source_empty"]
    assert cluster.cli("drain", "c", "--deadline", "5m", *bot)["source_empty"]
    assert cluster.placement() == {("a", "running")}
    deeds = {event["action"] for event in cluster.cli("events", *bot) if event["who"] == "bot"}
    assert deeds >= {"drain", "uncordon"}


def test_a_drainer_does_nothing_else(cluster):
    cluster.add_hosts("a", "b")
    apply_two_families(cluster)
    bot = add_drainer(cluster)
    said = cluster.cli.error("migrate", "db-0", "--to", "b", *bot, expect=FAILED)
    assert "only by a drain" in said
    cluster.cli("host", "cordon", "b", "--reason", "bad memory")
    cluster.cli("host", "cordon", "b", *bot)

    orders = """host uncordon b, host cordon b --reason mine, drain a --to-disk, vm pause db-0,
        vm delete db-0, vm dump db-0, vm clone db-0 copy, vm label db-0 a=b, etcd upgrade,
        template create t --host a --size 1MiB, fleet roll --no-restart --exec true,
        rule create r --stay a=b"""
    for order in orders.split(","):
        assert "drainer 'bot'" in cluster.cli.error(*order.split(), *bot, expect=FAILED), order
    assert len(cluster.vms()) == 4 and cluster.placement() == {("a", "running")}
    assert [host["cordoned_by"] for host in cluster.cli("host", "list", *bot)] == ["", "operator"]

    identity = "drainer-bot/operator"
    with api_channel(cluster, "a", identity) as channel:
        assert {call for call in API_CALLS if not is_denied(channel, call)} == {*DRAINERS_CALLS}
    for key in ("hosts/a/cordoned", "events/0", "roll/head", "certs/revoked", "vms/db-0"):
        assert not may_write(cluster, identity, f"/caravan/{key}")

    namesake = ("certs", "issue", cluster.certs, "--drainer", "operator")
    assert "has that name" in cluster.cli.error(*namesake)
    cluster.cli("certs", "revoke", "--drainer", "bot")
    assert "revoked" in cluster.cli.error("host", "cordon", "a", *bot, expect=FAILED)
