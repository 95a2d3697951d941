"""A member as a process: its etcd, its socket, its peer port and its input."""

import functools
import http.client
import os
import shutil
import signal
import socket
import ssl
import stat

import pytest
from harness import free_address, wait_until
from harness.cli import BAD_INPUT, FAILED, Cli
from harness.daemon import watch_end
from harness.watched_members import WatchedMembers, put, value_at

ALONE = functools.partial(WatchedMembers, names=("one",))


@pytest.fixture
def lone(make_cluster):
    return make_cluster(make_etcd=ALONE).etcd


def test_a_member_and_its_etcd_end_together_and_keep_their_data(lone):
    (member,) = lone
    put(member, "/key", "value")
    etcd_ended = watch_end(*member.children())
    member.kill_leader()
    wait_until(etcd_ended, "etcd to die with its member")

    lone.start()
    os.kill(*member.children(), signal.SIGKILL)
    assert wait_until(member.exit_code, "the member to end with its etcd") == FAILED

    lone.start()
    assert value_at(member, "/key") == "value"
    member.interrupt()
    assert (member.exit_code(), member.followers()) == (0, set())


def test_only_its_user_reaches_the_socket_however_deep_the_folder(tmp_path):
    data, address = tmp_path / ("a, b" * 40) / "data", free_address()
    data.mkdir(parents=True, mode=0o755)
    cli = Cli(CARAVAN_ETCD=f"http://{address}")
    words = ("--name", "one", "--members", "one=127.0.0.1:2380", "--listen", address, "--insecure")
    with cli.daemon(tmp_path, "etcd", "serve", *words, "--data-dir", data):
        status = functools.partial(cli, "etcd", "status", "--insecure", expect=None)
        wait_until(lambda: status()["state"] == "healthy", "the member")
        assert stat.S_IMODE((data / "run").stat().st_mode) == 0o700
        again = cli.error("etcd", "serve", *words, "--data-dir", data, expect=FAILED)
        assert "a member runs in" in again and status()["leader"] == "one"


@pytest.mark.parametrize(
    ("members", "said"),
    [
        ("two=127.0.0.1:2380", "none called 'one'"),
        ("one=127.0.0.1", "is not NAME=IP:PORT"),
        ("one=127.0.0.1:1,two=127.0.0.1:1", "twice"),
        ("one=http://127.0.0.1:2380", "needs --insecure"),
        ("one=127.0.0.2:2380,two=127.0.0.1:2380", "does not name 127.0.0.2"),
    ],
)
def test_a_bad_list_of_members_is_refused_and_makes_nothing(tmp_path, members, said):
    cli = Cli(CARAVAN_CERTS=tmp_path / "certs")
    cli("certs", "init", tmp_path / "certs")
    cli("certs", "issue", tmp_path / "certs", "--etcd-address", "127.0.0.1")
    words = ("--name", "one", "--listen", free_address(), "--data-dir", tmp_path / "data")
    assert said in cli.error("etcd", "serve", *words, "--members", members)
    assert not (tmp_path / "data").exists()


def test_a_member_that_nobody_else_has_called_shows_nothing_to_a_revoked_viewer(make_cluster):
    cluster = make_cluster(make_etcd=WatchedMembers)
    one, two, _ = cluster.etcd
    viewer = cluster.cli("certs", "issue", cluster.certs, "--viewer", "v")["certs"]
    # The members share the cluster's folder, and are to hear of it from etcd alone.
    elsewhere = shutil.copytree(cluster.certs, cluster.directory / "copy")
    cluster.cli("certs", "revoke", elsewhere, "--viewer", "v", "--etcd", one.url)
    status = ("etcd", "status", "--certs", viewer, "--etcd", two.url)
    # Each call must fail. During an election one does so for want of a leader.
    wait_until(lambda: "been revoked" in str(cluster.cli(*status, expect=FAILED)), "the reason")


def answers(address, pair):
    """Whether a peer port says anything to the holder of a certificate, or of none."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if pair:
        context.load_cert_chain(f"{pair}.crt", f"{pair}.key")
    connection = http.client.HTTPSConnection(address, context=context, timeout=30)
    try:
        connection.request("GET", "/members")
        return bool(connection.getresponse().status)
    except (ssl.SSLError, ConnectionError):
        return False
    finally:
        connection.close()


def test_the_peer_port_takes_only_members_whatever_the_environment_says(
    make_cluster, tmp_path, monkeypatch
):
    stray = free_address()
    variables = {
        "ETCD_LISTEN_METRICS_URLS": f"http://{stray}",
        "ETCD_PEER_CERT_ALLOWED_CN": "a",
        "ETCD_CONFIG_FILE": str(tmp_path / "etcd.yml"),
    }
    (tmp_path / "etcd.yml").write_text(f"listen-client-urls: http://{stray}\n")
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    cluster = make_cluster(make_etcd=WatchedMembers)
    certs, cli, members = cluster.certs, cluster.cli, cluster.etcd
    ip = stray.split(":")[0]
    for role in ("--host", "--operator", "--viewer"):
        assert cli.error("certs", "issue", certs, role, "etcd", expect=BAD_INPUT)
    hosts = ("a", "etcd.", "etcd-1", ip)
    for host in hosts:
        cli("certs", "issue", certs, "--host", host)
    cli("certs", "issue", certs, "--viewer", "v")
    cli("certs", "init", tmp_path / "other")
    cli("certs", "issue", tmp_path / "other", "--etcd-address", ip)
    strangers = [None, certs / "operator", certs / "viewer-v/operator", tmp_path / "other/etcd"]
    strangers += [certs / f"host-{host}" for host in hosts]

    def admitted():
        return [
            pair for pair in (*strangers, certs / "etcd") if answers(members.peers["one"], pair)
        ]

    assert admitted() == [certs / "etcd"]
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(stray.split(":"))
    one = members.members["one"]

    for member in members:
        member.kill()
    one.start()
    members.wait_until_it_waits(one, "no answer")
    assert admitted() == [certs / "etcd"]


@pytest.mark.parametrize("file", ["run/important", "member/important"])
def test_a_folder_that_is_not_a_members_loses_nothing(tmp_path, file):
    (tmp_path / file).parent.mkdir()
    (tmp_path / file).touch()
    words = ("--name", "one", "--members", "one=127.0.0.1:1", "--listen", free_address())
    assert str(tmp_path) in Cli().error(
        "etcd", "serve", *words, "--data-dir", tmp_path, "--insecure"
    )
    assert (tmp_path / file).exists()
