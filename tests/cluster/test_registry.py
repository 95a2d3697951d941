"""The registry, as people meet it: who may do what, and what it says when it cannot serve."""

import contextlib
import re
import shutil

from harness import FAILED, Cli, Daemon, Members, free_address, wait_until
from harness.intruder import encoded, etcdctl
from harness.quota import fill, nearly_fill, small_etcd
from harness.registry import channel_to, refusal

ADA, NOC = "operator-ada/operator", "viewer-noc/operator"
KEY = "/caravan/labels/vm"
WRITE, ERASE = f'writes {{ key: "{KEY}" value: "x" }}', f'writes {{ key: "{KEY}" }}'
READ = f'reads {{ range {{ begin: "{KEY}" }} }}'


def issue(cluster, role, name):
    return cluster.cli("certs", "issue", cluster.certs, f"--{role}", name)["certs"]


def nested(text, depth):
    return "parts { " * depth + text + " }" * depth


def log_position(cluster):
    status = etcdctl(cluster, "operator", "endpoint", "status", "-w", "fields").stdout.decode()
    return int(re.search(r'"RaftIndex" : (\d+)', status)[1])


def test_a_viewer_writes_nothing_at_any_depth(cluster):
    issue(cluster, "viewer", "noc")
    ordered = encoded("store.Transaction", nested("ordered: true", 1))
    with channel_to(cluster, cluster.etcd, NOC) as channel:
        for depth in (0, 1, 2, 30):
            for write in (WRITE, ERASE):
                assert "viewer 'noc'" in refusal(channel, READ + nested(write, depth))
            assert refusal(channel, nested(f"{READ} ordered: true", depth)) is None
        for method in ("GrantLease", "RenewLease", "RevokeLease"):
            assert "viewer 'noc'" in refusal(channel, "id: 1 ttl_s: 5", method, "Lease")
        for keys in ('begin: "/other"', 'begin: "/caravan/" end: "\\0"'):
            assert "viewer 'noc'" in refusal(channel, nested(f"reads {{ range {{ {keys} }} }}", 1))
        # The member's own upkeep adds a few entries each second.
        before = log_position(cluster)
        for _ in range(200):
            channel.unary_unary("/caravan.store.Keys/Transact")(ordered)
        assert log_position(cluster) < before + 200
    assert not etcdctl(cluster, "operator", "get", KEY).stdout

    with channel_to(cluster, cluster.etcd, "operator") as channel:
        assert refusal(channel, nested(WRITE, 30)) is None
    assert etcdctl(cluster, "operator", "get", "--print-value-only", KEY).stdout == b"x\n"


def test_the_members_certificate_gives_no_transaction(cluster):
    with channel_to(cluster, cluster.etcd, "etcd") as channel:
        assert "operator" in refusal(channel, READ)


def test_a_revocation_holds_at_the_next_call_on_every_members_open_connections(make_cluster):
    cluster = make_cluster(make_etcd=Members)
    members = cluster.etcd.members.values()
    for role, name, identity in (("operator", "ada", ADA), ("viewer", "noc", NOC)):
        folder = issue(cluster, role, name)
        with contextlib.ExitStack() as stack:
            channels = [stack.enter_context(channel_to(cluster, m, identity)) for m in members]
            assert [refusal(channel, READ) for channel in channels] == [None] * 3
            # The members share the cluster's folder, and are to hear of it from etcd alone.
            elsewhere = shutil.copytree(cluster.certs, cluster.directory / f"copy-{name}")
            cluster.cli("certs", "revoke", elsewhere, f"--{role}", name)
            for channel in channels:
                assert "has been revoked" in refusal(channel, READ)
                assert "has been revoked" in refusal(channel, "id: 1", "RenewLease", "Lease")
        said = cluster.cli.error("host", "list", "--certs", folder, expect=FAILED)
        assert f"{role} '{name}' has been revoked" in said


def test_clients_move_on_from_a_member_whose_etcd_is_frozen(make_cluster):
    cluster = make_cluster(make_etcd=Members)
    members = list(cluster.etcd.members.values())
    stuck = next(m for m in members if m.etcd_says("/metrics", "server_is_leader 0"))
    others_last = ",".join(m.url for m in sorted(members, key=lambda m: m is not stuck))
    stuck.freeze_etcd()
    cluster.cli("rule", "create", "r", "--stay", "a=b", "--etcd", others_last)
    with channel_to(cluster, stuck, "operator") as channel:
        assert "etcd" in refusal(channel, READ)
    stuck.thaw()
    wait_until(stuck.answers, "it to answer again")
    assert [rule["name"] for rule in cluster.cli("rule", "list", "--etcd", stuck.url)] == ["r"]


def test_a_full_etcd_says_so_and_still_answers_reads(make_cluster):
    cluster = make_cluster(make_etcd=small_etcd)
    cluster.add_host("a")
    nearly_fill(cluster)
    fill(cluster)
    said = cluster.cli.error("rule", "create", "r", "--stay", "a=b", expect=FAILED)
    assert "etcd is full" in said and "did not answer" not in said
    assert [host["name"] for host in cluster.cli("host", "list")] == ["a"]


def test_a_command_and_an_agent_that_meet_a_bare_etcd_say_what_to_do(tmp_path):
    url = f"http://{free_address()}"
    flags = [f"--{use}-client-urls={url}" for use in ("listen", "advertise")]
    cli = Cli(CARAVAN_ETCD=url)
    place = ("--listen", free_address(), "--state-dir", tmp_path / "state")
    words = ("agent", "--name", "a", "--memory", "16MiB", "--insecure", *place)
    with Daemon(["etcd", "--listen-peer-urls=unix://peers:0", *flags], tmp_path / "etcd") as etcd:
        wait_until(lambda: "serving insecure client requests" in etcd.log(), "etcd to start")
        with cli.daemon(tmp_path / "agent", *words) as agent:
            said = cli.error("host", "list", "--insecure", expect=FAILED)
            assert "bare etcd" in said and "caravan etcd serve" in said
            wait_until(lambda: "bare etcd" in agent.log(), "the agent to say so")
