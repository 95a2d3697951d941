"""docs/etcd.md, with the package's unit and settings file, in a fleet that has VMs."""

import re
import shlex
import shutil

from harness import FAILED, PATH, ROOT, Writers, apply_herd, output_of, wait_until
from harness.documents import commands_by_heading
from harness.watched_members import WatchedMembers, etcd_of, swap_disk

UNIT = ROOT / "packaging/debian/caravan.caravan-etcd.service"
SETTINGS = "/etc/caravan/etcd.toml"


def as_packaged(cluster):
    etcd = WatchedMembers(cluster)
    members = ",".join(map("=".join, etcd.peers.items()))
    for name, member in etcd.members.items():
        text = (ROOT / "packaging/etcd.toml").read_text()
        values = {"name": name, "listen": member.address, "members": members}
        for key, value in (values | {"certs": cluster.certs, "data_dir": member.data}).items():
            text = re.sub(f"^#?{key} = .*", f'{key} = "{value}"', text, flags=re.M)
        (member.directory / "etcd.toml").write_text(text)
        start = re.search(r"^ExecStart=/usr/bin/caravan (.*)", UNIT.read_text(), re.M)[1]
        member.command = etcd.cli.command(*shlex.split(start.replace(SETTINGS, "etcd.toml")))
    return etcd


def wait_for_hosts(cluster):
    def reachable():
        hosts = cluster.cli("host", "list", expect=None)
        return isinstance(hosts, list) and all(host["state"] != "unreachable" for host in hosts)

    wait_until(reachable, "every host to be in touch")


def test_a_drain_goes_on_while_a_member_replaces_itself(make_cluster):
    cluster = make_cluster(make_etcd=WatchedMembers)
    cluster.add_hosts("a", "b")
    herd, etcd = apply_herd(cluster), cluster.etcd
    leader = etcd.leader()
    follower = next(member for member in etcd if member is not leader)
    with Writers(cluster, herd) as writers:
        swap_disk(follower)
        follower.start()
        wait_for_hosts(cluster)
        assert cluster.cli("drain", "a", "--to", "b")["state"] == "committed"
        etcd.wait_until_healthy()
    writers.assert_nothing_lost()
    leader.kill()  # From here on nothing can be read without the new member.
    wait_for_hosts(cluster)
    assert cluster.placement() == {("b", "running")}
    cluster.cli("host", "uncordon", "a")
    with Writers(cluster, herd) as writers:
        assert cluster.cli("drain", "b", "--to", "a")["state"] == "committed"
    writers.assert_nothing_lost()
    cluster.assert_no_leaks()


def test_a_snapshot_is_restored_by_an_operator_whom_it_does_not_know(make_cluster, tmp_path):
    cluster = make_cluster(make_etcd=WatchedMembers)
    cli, file = cluster.cli, tmp_path / "snapshot"
    cli("etcd", "snapshot", file)
    elsewhere = shutil.copytree(cluster.certs, tmp_path / "copy")  # Members do not see its list.
    ada = ("--certs", cli("certs", "issue", elsewhere, "--operator", "ada")["certs"])
    cli("certs", "revoke", elsewhere, "--operator", "operator", *ada)
    cluster.restore(file, disks_lost=True)
    cli("certs", "publish", elsewhere, *ada)
    assert cli("vm", "list", *ada) == []
    assert "has been revoked" in cli.error("vm", "list", expect=FAILED)


def test_the_guides_restore_leaves_every_vm_where_it_runs(make_cluster, tmp_path):
    cluster = make_cluster(make_etcd=as_packaged)
    cluster.add_hosts("a", "b")
    herd, etcd = apply_herd(cluster), cluster.etcd
    guide = commands_by_heading("docs/etcd.md")
    save, restore = guide["A restore"].strip().splitlines()

    def follow(script):
        environment = cluster.cli.environment | {"PATH": PATH}
        return output_of("sh", "-ec", script, cwd=tmp_path, env=environment)

    assert "etcd is healthy" in follow(guide["Watching it"])
    cluster.cli("migrate", herd[0], "--to", "b")
    follow(save)
    cluster.cli("migrate", herd[1], "--to", "b")
    before = {name: (vm["host"], vm["pid"]) for name, vm in cluster.vms().items()}
    for host in cluster.hosts.values():
        host.kill_agent()
    one, two, three = etcd
    swap_disk(one)
    swap_disk(two)
    three.kill()

    for member in etcd:
        follow(restore.replace(SETTINGS, str(member.directory / "etcd.toml")))
    etcd.start()
    assert etcd_of(one, "get", "--keys-only", "--prefix", "/caravan/vms/")
    assert etcd_of(one, "get", "--keys-only", "--prefix", "/caravan/open/") == ""
    for host in cluster.hosts.values():
        host.start()
    assert {name: (vm["host"], vm["pid"]) for name, vm in cluster.vms().items()} == before
