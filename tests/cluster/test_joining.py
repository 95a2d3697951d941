"""Hosts that join with tokens, and certificates that the members renew."""

import shutil
import time

import grpc
import pytest
from harness import BAD_INPUT, FAILED, Cli, Members, Writers
from harness import apply_herd, free_address, output_of, wait_until
from harness.certificates import DAY_S, age
from harness.intruder import api_channel, etcdctl


def add_signer(cluster):
    """The members use the authority's own folder here."""
    cluster.cli("certs", "issue", cluster.certs, "--signer")


def make_token(cluster, *flags):
    return cluster.cli("token", "create", *flags)["token"]


def join(cluster, token, name, machine=None, **expect):
    """On a machine that knows nothing but the token."""
    folder = cluster.directory / (machine or name)
    settings = ("--name", name, "--memory", "256MiB", "--state-dir", folder / "state")
    return Cli().run("join", token, "--config", folder / "agent.toml", *settings, **expect)


def start(cluster, name):
    folder = cluster.directory / name
    flags = ("--config", folder / "agent.toml", "--certs", folder / "certs")
    return cluster.add_host(name, issue=False, flags=flags, address=free_address())


def days_left(host):
    return round((host.show()["certificate_expires_unix_ms"] / 1000 - time.time()) / DAY_S)


@pytest.mark.sanitize
def test_hosts_that_have_joined_work_with_those_that_have_not(cluster):
    cluster.add_host("a")
    assert "--signer" in cluster.cli.error("token", "create", expect=FAILED)
    add_signer(cluster)
    token = make_token(cluster, "--uses", 2)
    assert "another host's" in join(cluster, token, "a", "other", expect=BAD_INPUT).stderr
    for name in ("b", "c", "b"):  # A second run spends nothing.
        join(cluster, token, name)
    assert "used up" in join(cluster, token, "d", expect=FAILED).stderr
    assert [each["joined"] for each in cluster.cli("token", "list")] == [["b", "c"]]
    assert (cluster.directory / "b/certs/host-b.key").stat().st_mode & 0o777 == 0o600

    start(cluster, "b")
    start(cluster, "c")
    with Writers(cluster, apply_herd(cluster, count=2)) as writers:
        cluster.cli("drain", "a", "--to", "b")
        cluster.cli("drain", "b", "--to", "c")
    writers.assert_nothing_lost()
    assert cluster.placement() == {("c", "running")}


def test_a_revoked_host_returns_only_with_a_token_for_it(cluster):
    add_signer(cluster)
    token = make_token(cluster, "--uses", 5)
    join(cluster, token, "a")
    a = start(cluster, "a")
    stolen = shutil.copytree(cluster.directory / "a/certs", cluster.directory / "stolen")
    assert "certs revoke" in cluster.cli.error("token", "create", "--host", "a")

    cluster.cli("certs", "revoke", "--host", "a")
    assert "revoked" in join(cluster, token, "a", expect=BAD_INPUT).stderr
    for_a = make_token(cluster, "--host", "a")
    alive = ("operator", "get", "/caravan/hosts/a/alive")
    wait_until(lambda: not etcdctl(cluster, *alive).stdout, "its last heartbeat to pass")
    join(cluster, for_a, "a")
    wait_until(lambda: a.show()["state"] == "ready", "its agent to take the new key")
    new_key = cluster.directory / "a/certs/host-a.key"
    assert new_key.read_text() != (stolen / "host-a.key").read_text()


def test_a_host_that_has_never_started_can_be_revoked_and_its_file_keeps_its_mode(cluster):
    add_signer(cluster)
    settings = cluster.directory / "a/agent.toml"
    settings.parent.mkdir()
    settings.write_text('\ufeff[label]\r\nsite = "oslo"\r\n', encoding="utf-8")
    settings.chmod(0o640)
    token = make_token(cluster)
    join(cluster, token, "a")
    assert settings.stat().st_mode & 0o777 == 0o640 and "oslo" in settings.read_text()
    cluster.cli("certs", "revoke", "--host", "a")
    join(cluster, token, "a", expect=FAILED)


def test_a_token_holds_only_for_its_own_fleet_as_that_was(cluster, tmp_path):
    add_signer(cluster)
    deleted = cluster.cli("token", "create")
    cluster.cli("token", "delete", deleted["id"])
    assert "deleted" in join(cluster, deleted["token"], "a", expect=FAILED).stderr

    token = make_token(cluster)
    Cli()("certs", "init", cluster.directory / "foreign/certs")
    assert "another fleet's" in join(cluster, token, "foreign", expect=BAD_INPUT).stderr
    assert "cut short" in join(cluster, token[:-1], "a", expect=BAD_INPUT).stderr

    unused = cluster.snapshot()
    (tmp_path / "token").write_text(f"\ufeff{token}\r\n", encoding="utf-8")
    join(cluster, tmp_path / "token", "a")
    cluster.restore(unused)
    assert "restored" in join(cluster, token, "b", expect=FAILED).stderr


def test_a_crowd_gets_no_more_than_a_token_has_through_any_member(make_cluster):
    cluster = make_cluster(make_etcd=Members)
    add_signer(cluster)
    token, members = make_token(cluster, "--uses", 5), list(cluster.etcd)

    def joins(number):
        config = cluster.directory / f"h{number}/agent.toml"
        flags = ("--name", f"h{number}", "--memory", "1GiB", "--etcd", members[number % 3].url)

        def answered():
            done = Cli().run("join", token, "--config", config, *flags, expect=None)
            return "did not answer" not in done.stderr and done

        done = wait_until(answered, "a member to answer")
        assert config.exists() == (done.returncode == 0) == ("used up" not in done.stderr)
        return config.exists()

    joined = {f"h{number}" for number, has in cluster.each(joins, range(12)).items() if has}
    assert len(joined) == 5 and {*cluster.cli("token", "list")[0]["joined"]} == joined


def test_members_renew_a_hosts_certificate_once_they_have_a_signer(cluster):
    for name, days in {"a": 100, "b": 100, "young": 300}.items():
        cluster.cli("certs", "issue", cluster.certs, "--host", name)
        age(cluster, f"host-{name}", days)
    a, b, young = (cluster.add_host(name, issue=False) for name in ("a", "b", "young"))
    with Writers(cluster, apply_herd(cluster, count=2)) as writers:
        assert days_left(a) == days_left(b) == 100
        add_signer(cluster)
        wait_until(lambda: days_left(a) == days_left(b) == 365, "their renewals")
        cluster.cli("drain", "a", "--to", "b")
    writers.assert_nothing_lost()
    assert days_left(young) == 300

    kept = cluster.certs / "renewed/host-a.crt"
    wait_until(kept.exists, "its copy")
    output_of("openssl", "verify", "-CAfile", cluster.certs / "ca.crt", "-untrusted", kept, kept)


def test_an_agent_refuses_an_operator_whom_the_signer_has_made(cluster):
    cluster.add_host("a")
    add_signer(cluster)
    codes = {}
    for role in ("host", "operator"):
        request = f"""req -new -x509 -newkey ec -pkeyopt group:P-256 -nodes -keyout made.key
            -CA signer.crt -CAkey signer.key -subj /O=Caravan/OU={role}/CN=x -out made.crt
            -addext basicConstraints=CA:FALSE"""
        output_of("openssl", *request.split(), cwd=cluster.certs)
        with open(cluster.certs / "made.crt", "a") as chain:
            chain.write((cluster.certs / "signer.crt").read_text())
        with api_channel(cluster, "a", "made") as channel, pytest.raises(grpc.RpcError) as refusal:
            channel.unary_unary("/caravan.api.Agent/GetHost")(b"")
        codes[role] = refusal.value.code().name
    # A host gets through the handshake, and may not make that call.
    assert codes == {"host": "PERMISSION_DENIED", "operator": "UNAVAILABLE"}
