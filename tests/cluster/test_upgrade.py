"""A secured cluster of release 0.1.0 opens whole by the steps in CHANGELOG.md, while its VMs serve.
"""

import contextlib
import os
import re
import shutil
import signal
import subprocess

import pytest
from harness import FAILED, Cli, Daemon, GuestClient, Members, Writers
from harness import apply_herd, wait_until
from harness.daemon import thread_states
from harness.intruder import decoded
from harness.package import FIRST_RELEASE
from harness.watched_members import etcd_of
from test_client_order import ask, dial
from test_forged_endings import drain_until, value_of
from test_generations import create
from test_known_defects import known_defect, promise
from test_second_copies import give_up_on_b


def bare_etcd(name, member, peers, certs):
    """As that release's guide starts a member."""
    flags = {
        "name": name,
        "data-dir": member.data,
        "initial-cluster": ",".join(f"{each}=https://{peer}" for each, peer in peers.items()),
        "listen-client-urls": member.url,
        "advertise-client-urls": member.url,
        "client-crl-file": certs / "ca.crl",
        "listen-peer-urls": f"https://{peers[name]}",
        "initial-advertise-peer-urls": f"https://{peers[name]}",
        "peer-cert-allowed-cn": "etcd",
    }
    for side in ("", "peer-"):
        flags[f"{side}client-cert-auth"] = "true"
        flags[f"{side}trusted-ca-file"] = certs / "ca.crt"
        flags[f"{side}cert-file"], flags[f"{side}key-file"] = certs / "etcd.crt", certs / "etcd.key"
    command = ["etcd", *(f"--{flag}={value}" for flag, value in flags.items())]
    return Daemon(command, member.directory / "bare")


class ReleasedEtcd(Members):
    """It starts the bare members, whose folders and addresses the others take over."""

    def __init__(self, cluster):
        old = Cli(program=FIRST_RELEASE / "caravan")
        shutil.rmtree(cluster.certs)
        old("certs", "init", cluster.certs)
        super().__init__(cluster)
        ip = next(iter(self.peers.values())).partition(":")[0]
        # Members check where a peer's connection comes from, which on loopback is 127.0.0.1.
        old("certs", "issue", cluster.certs, "--etcd-address", f"{ip},127.0.0.1")
        self.bare = [bare_etcd(*each, self.peers, cluster.certs) for each in self.members.items()]

    def start(self):
        for member in self.bare:
            member.start()

    def close(self):
        for member in self.bare:
            member.close()
        super().close()


@pytest.fixture
def cluster(make_cluster):
    """Its command line and its hosts are those of the release."""
    assert (FIRST_RELEASE / "caravan").exists(), f"{FIRST_RELEASE} lacks the release's programs"
    cluster = make_cluster(make_etcd=ReleasedEtcd)
    settings = {"CARAVAN_ETCD": cluster.etcd.url, "CARAVAN_CERTS": cluster.certs}
    cluster.new_cli, cluster.cli = cluster.cli, Cli(
        program=FIRST_RELEASE.resolve() / "caravan", **settings
    )
    wait_until(lambda: cluster.cli.run("host", "list", expect=None).returncode == 0, "etcd")
    return cluster


def replace_bare_members(cluster):
    for member in cluster.etcd.bare:
        if member.running():
            member.interrupt()
    for member in cluster.etcd:
        member.start()
    for member in cluster.etcd:
        member.wait_until_it_serves()
    cluster.cli = cluster.new_cli

    def states():
        return {each["state"] for each in cluster.cli("etcd", "status", expect=None)["members"]}

    wait_until(lambda: states() == {"working"}, "every member")


def upgrade(cluster, *hosts):
    replace_bare_members(cluster)
    cluster.cli("etcd", "upgrade")
    for host in hosts:
        if host.running():
            host.kill_agent(signal.SIGTERM)
        host.use(cluster.cli)
        host.start()


def etcdctl_of_bare(cluster, *words):
    identity = [f"--cert={cluster.certs}/operator.crt", f"--key={cluster.certs}/operator.key"]
    url = cluster.etcd.members["one"].url
    flags = [f"--endpoints={url}", f"--cacert={cluster.certs}/ca.crt", *identity]
    return subprocess.run(["etcdctl", *flags, *words], capture_output=True, check=True).stdout


def bare_value_of(cluster, key):
    return etcdctl_of_bare(cluster, "get", "--print-value-only", f"/caravan/{key}")


def populate(cluster):
    """Gives the herd's names, and the folders of a revoked operator and of her successor."""
    cli = cluster.cli
    issue = ("certs", "issue", cluster.certs)
    for host in "abc":
        cli(*issue, "--host", host)
    stolen = shutil.copytree(
        cli(*issue, "--operator", "ada")["certs"], cluster.directory / "stolen"
    )
    cli("etcd", "secure")
    for host in "abc":
        cluster.add_host(host, issue=False, flags=("--label", f"rack={host}"))
    # From a copy, so that the members can learn of it only from etcd.
    copy = shutil.copytree(cluster.certs, cluster.directory / "copy")
    cli("certs", "revoke", copy, "--operator", "ada")
    successor = cli("certs", "issue", copy, "--operator", "ada")["certs"]

    herd = apply_herd(cluster)
    cli("migrate", herd[0], "--to", "b")
    cli("vm", "label", herd[1], "tier=gold")
    cli("rule", "create", "apart", "--stay", "tier=none")
    cli("template", "create", "small", "--host", "c", "--size", "1MiB")
    for name in ("deleted", "slandered"):
        cli("vm", "create", name, "--host", "c", "--template", "small", "--writes-per-s", 0)
    cli("host", "cordon", "c", "--reason", "a fan")
    return herd, stolen, successor


def stored(cluster):
    cli = cluster.cli
    return {
        "vms": {n: (vm["host"], vm["pid"], vm["labels"]) for n, vm in cluster.vms().items()},
        "hosts": [(h["name"], h["labels"], h["cordon_reason"]) for h in cli("host", "list")],
        "templates": [(t["name"], t["host"], t["held"]) for t in cli("template", "list")],
        "rules": [rule["name"] for rule in cli("rule", "list")],
        "migrations": [(m["id"], m["state"]) for m in cli("migration", "list")],
    }


def test_a_secured_cluster_of_the_first_release_opens_whole(cluster):
    herd, stolen, successor = populate(cluster)
    old, new, etcd = cluster.cli, cluster.new_cli, cluster.etcd
    before, vms = stored(cluster), cluster.vms()
    history = [event["what"] for event in old("events")]
    cluster.hosts["c"].kill_agent()
    old("vm", "delete", "deleted", "--force")
    del before["vms"]["deleted"]
    record = etcdctl_of_bare(cluster, "get", "--print-value-only", "/caravan/vms/slandered")
    uid = re.search(r"uid: (\d+)", decoded("records.Vm", record[:-1]))[1]
    forgery = f"/caravan/hosts/c/struck/{uid}"
    etcdctl_of_bare(cluster, "put", forgery, "slandered\n99\nno signature")

    with Writers(cluster, herd) as writers:
        for member in etcd.bare:
            member.interrupt()
        for member in etcd.members.values():
            member.start()
        for member in etcd.members.values():
            member.wait_until_it_serves()
        assert "caravan etcd upgrade" in new.error("host", "list", expect=FAILED)
        assert "revoked" in new.error("etcd", "upgrade", "--certs", stolen, expect=FAILED)
        assert etcd_of(etcd.members["one"], "put", "/key", "access control is off") is None
        assert "caravan etcd upgrade" in new.error("host", "list", expect=FAILED)
        assert new("etcd", "upgrade")["dropped"] == [forgery]
        assert new("etcd", "upgrade") == {"needed": False, "dropped": [forgery]}
        old.error("host", "list", expect=FAILED)
        writers.wait_for_answers()

        cluster.cli = new
        assert (new("etcd", "recovery")["cause"], cluster.awaited()) == ("upgraded", list("abc"))
        for host in cluster.hosts.values():
            if host.running():
                host.kill_agent(signal.SIGTERM)
            host.use(new)
            host.start()
        cluster.await_recovery()
        assert stored(cluster) == before
        assert [event["what"] for event in new("events")][: len(history)] == history
        assert "revoked" in new.error("host", "list", "--certs", stolen, expect=FAILED)
        new("host", "uncordon", "c", "--certs", successor)
        wait_until(lambda: cluster.hosts["c"].copies() == 1, "the deleted VM to end")
        assert GuestClient(vms["slandered"]["address"])("PING")

        assert new("drain", "a", "--to", "b")["state"] == "committed"
        assert new("drain", "c", "--to", "b")["state"] == "committed"
        writers.wait_for_answers()
    writers.assert_nothing_lost()
    assert cluster.placement() == {("b", "running")}
    cluster.assert_no_leaks()


def test_a_vm_of_the_release_is_not_lent_until_it_has_moved_once(cluster):
    hosts = cluster.add_hosts("a", "b")
    herd = apply_herd(cluster, count=2)
    upgrade(cluster, *hosts)
    with Writers(cluster, herd) as writers:
        first = cluster.cli("migrate", *herd, "--to", "b", "--mode", "postcopy")
        writers.wait_for_answers()
        flags = "--mode", "postcopy", "--bandwidth", "200mbit"
        second = cluster.cli("migrate", *herd, "--to", "a", *flags)
        writers.wait_for_answers()
    assert first["checkpoints"] == 0 < second["checkpoints"]
    assert not any(writer.broken_requests for writer in writers.values())
    writers.assert_nothing_lost()


@known_defect("its process runs that release's program until it moves")
def test_a_vm_of_the_release_lets_no_write_that_was_given_up_land_last(cluster):
    hosts = cluster.add_hosts("a", "b")
    apply_herd(cluster, count=1)
    upgrade(cluster, *hosts)
    vm = cluster.vms()["web-0"]
    with dial(vm["address"]) as later:
        with dial(vm["address"]) as impatient:
            assert ask(later, b"PING") == ask(impatient, b"PING") == b"+PONG\r\n"
            os.kill(vm["pid"], signal.SIGSTOP)
            wait_until(lambda: thread_states(vm["pid"]) <= {"T"}, "the process to stop")
            later.sendall(b"PING\n")
            impatient.setblocking(False)
            with contextlib.suppress(BlockingIOError):  # Its close then waits behind these.
                while impatient.send(b"SET 1 old\n" * 1000):
                    pass
        later.sendall(b"SET 1 new\n")
        os.kill(vm["pid"], signal.SIGCONT)
        assert later.makefile("rb").read(12) == b"+PONG\r\n+OK\r\n"
    promise(GuestClient(vm["address"])("GETRANGE", 1, 0, 2) == b"new", "the page has the old value")


def test_the_upgrade_waits_while_a_member_is_or_may_be_a_bare_etcd(cluster):
    """Without its access control, that one would let any certificate write."""
    old, new, etcd = cluster.cli, cluster.new_cli, cluster.etcd
    old("etcd", "secure")
    first, *rest = etcd.members.values()
    for member in etcd.bare[1:]:
        member.interrupt()
    for member in rest:
        member.start()
    # One of the two makes a majority with the bare one, and the other waits.
    working = wait_until(lambda: [m for m in rest if "serving at" in m.log()], "a member")[0]
    status = ("etcd", "status", "--etcd", working.url)
    wait_until(lambda: new(*status, expect=None)["state"] == "awaits_upgrade", "it to work")
    said = new.error("etcd", "upgrade", "--etcd", working.url, expect=FAILED)
    assert first.url in said and "bare etcd" in said
    etcd.bare[0].interrupt()
    assert first.url in new.error("etcd", "upgrade", expect=FAILED)

    first.start()
    for member in etcd.members.values():
        member.wait_until_it_serves()
    wait_until(lambda: new("etcd", "status", expect=None)["state"] == "awaits_upgrade", "a leader")
    assert new("etcd", "upgrade")["needed"]
    wait_until(lambda: new("etcd", "status", expect=None)["state"] == "healthy", "every member")


def test_members_on_the_wrong_folders_do_not_pass_for_upgraded(cluster):
    cluster.cli("rule", "create", "dongle", "--stay", "licence=usb")
    for member in cluster.etcd:
        member.command[member.command.index("--data-dir") + 1] = str(member.directory / "wrong")
    replace_bare_members(cluster)
    assert "no data of release 0.1.0" in cluster.cli.error("etcd", "upgrade", expect=FAILED)

    for member in cluster.etcd:
        member.kill()
        member.command[member.command.index("--data-dir") + 1] = str(member.data)
    upgrade(cluster)
    assert [rule["name"] for rule in cluster.cli("rule", "list")] == ["dongle"]


def strand_a_copy(cluster):
    """`b` joins, and is left frozen with a VM that `a` has in quarantine. Gives the migration."""
    cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    id = drain_until(cluster, "confirmed", "30s", bare_value_of)
    give_up_on_b(cluster, id)
    wait_until(lambda: bare_value_of(cluster, f"migrations/{id}/ending"), "its end to be on record")
    return id


def test_a_migration_with_copies_in_quarantine_keeps_its_figures(cluster):
    a = cluster.add_host("a")
    create(cluster, "web-0", "a")
    id = strand_a_copy(cluster)
    before = cluster.migration(id)
    assert before["seconds"] > 0 and before["wire_bytes"] > 0
    upgrade(cluster, a)
    cluster.cli("vm", "revive", "web-0", "--host", "a", "--force")
    wait_until(lambda: value_of(cluster, f"migrations/{id}/final"), "the record to close")
    after = cluster.migration(id)
    assert (after["state"], after["resolved_vms"]) == ("aborted", ["web-0"])
    for figure in ("seconds", "wire_bytes", "shared_frames_sent", "pages_verified", "stall_ms"):
        assert after[figure] == before[figure], figure


def test_no_copy_is_revived_whose_migration_the_release_had_forgotten(cluster):
    a = cluster.add_host("a")
    create(cluster, "web-0", "a")
    disks = {member.data: member.directory / "old" for member in cluster.etcd}

    def copy_disks(pairs):
        for member in cluster.etcd.bare:
            member.kill()
        for source, target in pairs:
            shutil.rmtree(target, ignore_errors=True)
            shutil.copytree(source, target)
        cluster.etcd.start()
        wait_until(lambda: cluster.cli.run("host", "list", expect=None).returncode == 0, "etcd")

    copy_disks(disks.items())
    strand_a_copy(cluster)
    a.kill_agent()
    copy_disks(map(reversed, disks.items()))
    upgrade(cluster, a)
    wait_until(lambda: not cluster.awaited(), "a to report")
    refusal = cluster.cli.error("vm", "revive", "web-0", "--host", "a", expect=FAILED)
    assert "a host that etcd does not know" in refusal


@pytest.mark.parametrize("serviced", [1, 2])
def test_a_roll_that_has_put_vms_together_parts_them_afterwards(cluster, fleet, serviced):
    """That release noted the names of one group. One of those names is now another site's."""
    fleet.add_site("oslo", full=2, spares=0, memory="16MiB")
    cluster.add_host("far", flags=("--label", "site=lima"))
    cluster.cli("template", "create", "other", "--host", "far", "--size", "1MiB")
    held = {name: fleet.hold(name) for name in ("oslo0", "oslo1")}
    roll = ("roll", "--selector", "site=oslo", "--exec", fleet.hook)
    runner = fleet.start(*roll)
    for number in range(serviced):
        host = wait_until(lambda: fleet.hooked()[number:], "a hook")[0]
        if number + 1 == serviced:
            cluster.cli("fleet", "pause")
        held.pop(host).unlink()
    wait_until(lambda: fleet.steps()[host] == "done", "the host's return")
    runner.interrupt()
    for path in held.values():
        path.unlink()
    (lodgers,) = (host["lodgers"] for host in fleet.status()["hosts"] if host["lodgers"])
    cluster.cli("vm", "delete", lodgers[0])
    cluster.cli("vm", "create", lodgers[0], "--host", "far", "--template", "other")
    others = frozenset(cluster.vms()) - set(lodgers)

    upgrade(cluster, *cluster.hosts.values())
    wait_until(lambda: len(fleet.hosts_that_are("ready")) == 3, "the hosts")
    assert [each["vms"] for each in fleet.status()["together"]] == [lodgers[1:]]
    plan = cluster.cli("fleet", *roll, "--no-restart", "--dry-run")
    assert plan["waves"][-1]["moves"][0]["refill"] and not plan["not_refilled"]
    ended = cluster.cli("fleet", "resume", "--no-restart")
    assert ended["state"] == "done" and not any(host["lodgers"] for host in ended["hosts"])
    assert fleet.groups() == {frozenset(lodgers[:1]), frozenset(lodgers[1:]), others}
    assert sorted(fleet.hooked()) == ["oslo0", "oslo1"]


@pytest.mark.parametrize("restored", [False, True], ids=["cancelled", "dropped-by-a-restore"])
def test_no_hook_begins_beside_one_that_the_release_left_running(cluster, fleet, restored):
    fleet.add_site("oslo", full=0, spares=1)
    fleet.hold("oslo0")
    runner = fleet.start("roll", "--exec", fleet.hook)
    wait_until(fleet.hooked, "the first hook")
    snapshot = cluster.directory / "snapshot"
    etcdctl_of_bare(cluster, "snapshot", "save", snapshot)
    runner.kill()
    cluster.cli("fleet", "cancel")
    upgrade(cluster, cluster.hosts["oslo0"])
    cluster.await_recovery()
    if restored:
        for member in cluster.etcd:
            member.kill()
            member.take_snapshot_back(snapshot)
        upgrade(cluster)
        cluster.await_recovery()
    roll = ("fleet", "roll", "--no-restart", "--exec", "true")
    cluster.cli(*roll, expect=FAILED)
    assert fleet.steps() == {"oslo0": "interrupted"}
    cluster.cli("fleet", "cancel")
    cluster.cli("host", "uncordon", "oslo0")
    assert cluster.cli(*roll)["state"] == "done"
