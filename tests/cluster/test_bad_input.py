"""Bad input gets exit code 2 and a message that names it, and changes nothing."""

import shlex

import pytest
from harness import BAD_INPUT, FAILED, SCENARIOS, Cli, apply_herd, free_address

# A command, and what its error must mention.
BAD_COMMANDS = {
    "": "subcommand",
    "teleport": "teleport",
    "host list --colour": "--colour",
    "host show nowhere": "nowhere",
    "host check nowhere": "nowhere",
    "host cordon nowhere": "nowhere",
    "host show ../a": "../a",
    "template create t --host a": "--size",
    "template create t --host a --size 4MiB --from /etc/passwd": "--from",
    "template create t --host a --size lots": "lots",
    "template create t --host a --size -4MiB": "-4MiB",
    "template create t --host a --size 0": "--size",
    "template create t --host a --size 5000": "5000",
    "template create t --host a --size 99999999999999999999GiB": "--size",
    "template create t --host a --from /no/such/file": "/no/such/file",
    "template create t --host a --from /dev/null": "/dev/null",
    "template create t --host a --from /etc": "/etc",
    "template create t --host nowhere --size 4MiB": "nowhere",
    "template create 'two words' --host a --size 4MiB": "two words",
    "template create '' --host a --size 4MiB": "name",
    "template create web --host b --size 8MiB": "web",
    "template create web --host b --size 4MiB --seed 99": "other bytes",
    "template delete nothing --host a": "nothing",
    "template delete web --host b": "web",
    "vm create web-0 --host a --template web": "web-0",
    "vm create far --host a --template web": "far",
    "vm create a/b --host a --template web": "a/b",
    f"vm create {'v' * 300} --host a --template web": "name",
    "vm create v --host a --template nothing": "nothing",
    "vm create v --host nowhere --template web": "nowhere",
    "vm create v --host a --template web --writes-per-s -1": "-1",
    "vm create v --host a --template web --private-fraction 1.5": "1.5",
    "vm create v --host a --template web --zipf nan": "nan",
    "vm create v --host a --template web --write-bytes 5000": "5000",
    "vm clone nobody v": "nobody",
    "vm clone web-0 web-1": "web-1",
    "vm show nobody": "nobody",
    "vm dump nobody": "nobody",
    "vm pagemap nobody": "nobody",
    "vm pause web-0 nobody": "nobody",
    "vm resume far nobody": "nobody",
    "vm delete web-0 far nobody": "nobody",
    "drain nowhere --to b": "nowhere",
    "drain a --to nowhere": "nowhere",
    "drain a --to a": "both",
    "drain a --to b --except nobody": "nobody",
    "drain a --to b --except far": "far",
    "drain a --to b --mode teleport": "teleport",
    "drain a --to b --commit some": "some",
    "drain a --to b --compress zip": "zip",
    "drain a --to b --bandwidth fast": "fast",
    "drain a --to b --bandwidth 0mbit": "--bandwidth",
    "drain a --to b --max-stall 50": "--max-stall",
    "drain a --to b --timeout -1s": "--timeout",
    "migrate web-0 --label a=b": "--label",
    "migrate --to b": "vms",
    "migrate web-0 --to a": "another host",
    "migrate web-0 nobody --to b": "nobody",
    "migrate web-0 far --to b": "one host",
    "migration show m-x": "m-x",
    "migration watch m-x": "m-x",
    "migration cancel m-x": "m-x",
    "scenario apply /no/such.toml --source a --destination b": "/no/such.toml",
    "scenario apply {storm} --source a --destination b --scale 0": "--scale",
    "scenario apply {storm} --source a --destination b --scale 1/0": "--scale",
    "scenario apply {storm} --source a --destination b --seed many": "many",
    "scenario apply {storm} --source a --destination nowhere --scale 1/1024": "nowhere",
    "scenario apply {storm} --source a --destination b --scale 1/1024": "web",
    "bench /no/such.toml": "/no/such.toml",
    "bench {storm} --scale 1/1024 --mode teleport": "teleport",
    "bench {storm} --scale 1/1024 --loss nan": "nan",
    "certs issue {certs} --host a/b": "a/b",
    "certs issue /no/such/folder --host c": "/no/such/folder",
    "certs init {certs}": "exists",
    "--certs /no/such/folder host list": "/no/such/folder",
    "--etcd nonsense host list": "nonsense",
    "--etcd '' host list": "--etcd",
    "agent --name a --memory lots --listen {address} --state-dir {state}": "lots",
    "agent --name a --memory 1GiB --listen nowhere --state-dir {state}": "nowhere",
    "agent --name a --memory 1GiB --listen {address} --state-dir {state} --label x": "KEY=VALUE",
    "agent --name unissued --memory 1GiB --listen {address} --state-dir {state}": "unissued",
    "agent --name a --memory 1GiB --listen {address} --state-dir {state} --label x=\udcff": "UTF-8",
    "fleet roll --exec \udcff": "UTF-8",
    "up --hosts 0": "--hosts",
}

# A change to a good scenario, and what its error must mention.
BAD_SCENARIOS = {
    ("[link]", "[link"): "bad.toml",
    ("[link]", "[wire]"): "wire",
    ("zipf = 0", "zpif = 0"): "zpif",
    ("zipf = 0", 'zipf = "steep"'): "zipf",
    ("zipf = 0", "private_fraction = 2"): "private_fraction",
    ("zipf = 0", "private_fraction = 0.9\nmerged_fraction = 0.9"): "merged_fraction",
    ("zipf = 0", 'clone_of = "web-0"'): "clone_of",
    ("zipf = 0", 'host = "moon"'): "moon",
    ("zipf = 0", "burst = { every_s = 1, often = 2 }"): "often",
    ("count = 40", "count = -1"): "count",
    ('template = "web"', 'template = "db"'): "db",
    ('template = "web"', 'clone_of = "db-0"'): "db-0",
    ('size = "4GiB"', 'size = "4 apples"'): "apples",
    ('size = "4GiB"', 'size = "4GiB"\ncontent = "file"'): "--content-file",
    ("[link]", 'expect = "miracle"\n[link]'): "miracle",
    ('memory = "128GiB"', "memory = 128"): "memory",
}


@pytest.mark.sanitize
def test_bad_commands(cluster):
    cluster.add_hosts("a", "b")
    apply_herd(cluster, count=2, writes_per_s=0)
    cluster.cli("template", "create", "db", "--host", "b", "--size", "1MiB")
    cluster.cli("vm", "create", "far", "--host", "b", "--template", "db", "--paused")
    before = cluster.inventory()
    places = {
        "storm": SCENARIOS / "storm.toml",
        "certs": cluster.certs,
        "state": cluster.directory / "state",
        "address": free_address(),
    }
    unclear = {}
    for command, culprit in BAD_COMMANDS.items():
        words = [word.format(**places) for word in shlex.split(command)]
        done = cluster.cli.run(*words, expect=None)
        if (done.returncode, done.stdout) != (BAD_INPUT, b"") or culprit not in done.stderr:
            unclear[command] = done.returncode, done.stderr
    assert not unclear, "\n".join(map(str, unclear.items()))
    assert cluster.inventory() == before
    assert cluster.cli("migration", "list") == []


@pytest.mark.sanitize
def test_bad_scenarios(cluster, tmp_path):
    cluster.add_hosts("a", "b")
    before = cluster.inventory()
    good, path = (SCENARIOS / "storm.toml").read_text(), tmp_path / "bad.toml"
    for change, culprit in BAD_SCENARIOS.items():
        path.write_text(good.replace(*change))
        apply = ("scenario", "apply", path, "--source", "a", "--destination", "b")
        assert culprit in cluster.cli.error(*apply, "--scale", "1/1024"), change
    assert cluster.inventory() == before


def test_a_scenario_that_does_not_fit_leaves_nothing_behind(cluster):
    cluster.add_hosts("a", "b", memory="48MiB")
    before = cluster.inventory()
    apply = ("scenario", "apply", SCENARIOS / "lineage.toml", "--source", "a", "--destination", "b")
    assert "MiB" in cluster.cli.error(*apply, "--scale", "1/1024", expect=FAILED)
    assert cluster.inventory() == before


def test_bench_needs_a_temporary_folder():
    bench = ("bench", SCENARIOS / "storm.toml", "--scale", "1/1024")
    assert "TMPDIR" in Cli(TMPDIR="/no/such/folder").error(*bench)


def test_an_error_is_one_json_value_too(cluster):
    assert "nowhere" in cluster.cli("host", "show", "nowhere", expect=BAD_INPUT)["error"]
    assert "--colour" in cluster.cli("host", "list", "--colour", expect=BAD_INPUT)["error"]


def test_bad_certificates(cluster, herd, tmp_path):
    foreign = tmp_path / "foreign"
    cluster.cli("certs", "init", foreign)
    drain = ("drain", "a", "--to", "b")
    assert "certificate" in cluster.cli.error(*drain, "--certs", foreign, expect=FAILED)

    for certificate in foreign.glob("*.crt"):
        certificate.write_text("not a certificate")
    assert str(foreign) in cluster.cli.error(*drain, "--certs", foreign)

    without_certs = Cli(CARAVAN_ETCD=cluster.etcd.url)
    assert "--insecure" in without_certs.error(*drain)
    without_certs.error(*drain, "--insecure", expect=FAILED)
    assert cluster.placement() == {("a", "running")}
    assert cluster.hosts["a"].show()["state"] == "ready"
