"""A member that is not dead, but slow or misconfigured, is named, and stops no command."""

import itertools
import socket
import socketserver
import threading

import pytest
from harness import FAILED, PATH, Cli, Etcd, apply_herd, wait_until
from harness.refusals import Delay
from harness.relay import relay
from harness.watched_members import WatchedMembers


class Balancer(socketserver.ThreadingTCPServer):
    """One address for all members. Each new connection goes to the next."""

    daemon_threads = True

    def __init__(self, members):
        self.turns = itertools.cycle(member.address.split(":") for member in members)
        super().__init__((members[0].address.split(":")[0], 0), None)
        self.url = "https://{}:{}".format(*self.server_address)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, caller, _):
        with socket.create_connection(next(self.turns)) as member:
            threading.Thread(target=relay, args=(caller, member), daemon=True).start()
            relay(member, caller)

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


def through_a_balancer(cluster, first, *command):
    with Balancer([first, *(each for each in cluster.etcd if each is not first)]) as balancer:
        return cluster.cli(*command, "--etcd", balancer.url)


def test_a_leader_with_a_slow_disk_gives_way_and_is_named(make_cluster, tmp_path):
    cluster = make_cluster(make_etcd=WatchedMembers)
    cluster.add_hosts("a", "b")
    apply_herd(cluster)
    etcd = cluster.etcd

    def is_named(slow):
        view = etcd.view_of(slow)
        return view["slow"] and "its disk is slow" in view["detail"]

    def slow_the_leader():
        """False if etcd's own election came first, as it does if the machine stalls in a sync."""
        etcd.wait_until_healthy()
        slow = etcd.leader()
        (child,) = slow.children()
        logged = len(slow.log())
        with Delay("fdatasync", "800ms").within(child, tmp_path / "trace"):
            wait_until(lambda: etcd.leader() is not slow and is_named(slow), "another leader")
            if "handing the lead to" not in slow.log()[logged:]:
                return False
            assert etcd.status()["state"] == "degraded"
            drain = through_a_balancer(cluster, slow, "drain", "a", "--to", "b")
            assert drain["state"] == "committed"
        return True

    assert slow_the_leader() or slow_the_leader(), "no slow leader gave way by itself"
    etcd.wait_until_healthy()


def test_a_member_whose_etcd_is_frozen_is_passed_over_behind_a_balancer(make_cluster):
    cluster = make_cluster(make_etcd=WatchedMembers)
    etcd = cluster.etcd
    leader = etcd.leader()
    frozen = next(member for member in etcd if member is not leader)
    frozen.freeze_etcd()
    wait_until(lambda: etcd.view_of(frozen)["slow"], "the member to notice")
    assert through_a_balancer(cluster, frozen, "host", "list") == []


def test_the_members_expired_certificate_is_named(cluster):
    ip = cluster.etcd.address.split(":")[0]
    cluster.etcd.kill()
    cluster.cli("certs", "issue", cluster.certs, "--etcd-address", ip, "--valid-for", "1s")
    cluster.etcd.start()

    def is_named():
        (view,) = cluster.cli("etcd", "status", expect=None)["members"]
        return "its certificate expired at" in view["detail"]

    wait_until(is_named, "the certificate to expire")
    assert "its certificate expired at" in cluster.cli.error("host", "list", expect=FAILED)


def test_a_member_of_another_authority_is_named(cluster, tmp_path):
    Cli()("certs", "init", tmp_path / "other")
    stranger = Cli(CARAVAN_ETCD=cluster.etcd.url, CARAVAN_CERTS=tmp_path / "other")
    assert "from another authority" in stranger.error("host", "list", expect=FAILED)
    (view,) = stranger("etcd", "status", expect=FAILED)["members"]
    assert "from another authority" in view["detail"]


@pytest.mark.parametrize("version", ["3.3.25", "3.5.16"])
def test_a_member_refuses_an_etcd_whose_files_it_does_not_know(tmp_path, version):
    other = tmp_path / "etcd"
    other.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    other.chmod(0o755)
    member = Etcd(tmp_path / "member", insecure=True)
    words = member.command[member.command.index("etcd") :]
    said = Cli(PATH=f"{tmp_path}:{PATH}").error(*words, expect=FAILED)
    assert version in said and "version 3.4" in said
    assert not member.data.exists()
