"""When etcd or a state folder is out of date, no VM gets replaced bytes and no file is lost."""

import shutil
import signal

import pytest
from harness import FAILED, MIB, PAGE
from test_templates import file_of, files_of, power_off, reboot, roll

pytestmark = pytest.mark.sanitize


def give(cluster, host, version):
    """Makes `web` of that many MiB, so that a VM's size shows its bytes. Returns the digest."""
    size = f"{version}MiB"
    return cluster.cli("template", "create", "web", "--host", host, "--size", size)["digest"]


def take(cluster, *hosts):
    for host in hosts:
        cluster.cli("template", "delete", "web", "--host", host, "--force")


def new_vm(host):
    return ("vm", "create", "vm", "--host", host, "--template", "web", "--paused")


def version_on(cluster, host):
    cluster.cli(*new_vm(host))
    pages = cluster.vms()["vm"]["pages"]
    cluster.cli("vm", "delete", "vm")
    return pages * PAGE // MIB


def copies(cluster, kind):
    listed = cluster.cli("template", "list")
    return {(each["host"], each["pages"] * PAGE // MIB) for each in listed if each[kind]}


def back_up(host):
    return {file: file.read_bytes() for file in files_of(host)}


def put_back(host, backup):
    """Leaves the host off."""
    power_off(host)
    for file in files_of(host):
        file.unlink()
    for file, contents in backup.items():
        file.write_bytes(contents)


def restore(cluster, snapshot):
    cluster.restore(snapshot)
    for host in cluster.hosts.values():
        if not host.running():
            host.start()
    cluster.await_recovery()


@pytest.mark.parametrize(
    "mishap", ["none", "rebooted", "copied", "wiped", "started without it", "restored twice"]
)
def test_a_template_that_was_replaced_since_the_snapshot_keeps_its_bytes(cluster, mishap):
    a, _ = cluster.add_hosts("a", "b")
    give(cluster, "a", 1)
    give(cluster, "b", 1)
    snapshot = cluster.snapshot()
    if mishap == "wiped":
        power_off(a)
        shutil.rmtree(a.state_dir)
        a.start()
    take(cluster, "a", "b")
    give(cluster, "b" if mishap == "copied" else "a", 2)
    if mishap == "copied":
        cluster.cli("template", "copy", "web", "--to", "a")
        take(cluster, "b")
    if mishap == "started without it":
        backup = back_up(a)
        put_back(a, {})
        a.start()
        put_back(a, backup)
    elif mishap != "none":
        power_off(a)
    for _ in range(2 if mishap == "restored twice" else 1):
        restore(cluster, snapshot)
    assert copies(cluster, "held") == {("a", 2)}
    assert version_on(cluster, "b") == 2


def test_a_name_about_which_hosts_disagree_makes_no_vm_until_an_operator_picks(cluster):
    a, b = cluster.add_hosts("a", "b")
    give(cluster, "a", 1)
    snapshot = cluster.snapshot()
    take(cluster, "a")
    older = give(cluster, "a", 2)
    backup = back_up(a)
    take(cluster, "a")
    latest = give(cluster, "b", 3)
    put_back(a, backup)
    power_off(b)

    cluster.restore(snapshot)
    a.start()
    cluster.await_recovery(but=["b"])
    assert "etcd recovery" in cluster.cli.error(*new_vm("a"), expect=FAILED)
    b.start()
    cluster.await_recovery()
    for host in "ab":
        assert "template pick web" in cluster.cli.error(*new_vm(host), expect=FAILED)
    cluster.cli("template", "prune", "--force", expect=FAILED)
    assert copies(cluster, "conflicted") == {("a", 2), ("b", 3)}

    assert "no host has" in cluster.cli.error("template", "pick", "web", "0" * 12)
    assert "not a digest" in cluster.cli.error("template", "pick", "web", "b")
    cluster.cli("template", "pick", "web", older[:12])
    assert (copies(cluster, "held"), copies(cluster, "untagged")) == ({("a", 2)}, {("b", 3)})
    cluster.cli("template", "pick", "web", latest)  # So a wrong pick loses nothing.
    restore(cluster, snapshot)  # The hosts remember it.
    assert [version_on(cluster, host) for host in "ab"] == [3, 3]
    assert copies(cluster, "untagged") == {("a", 2)}


def test_a_file_that_is_older_than_the_snapshot_does_not_take_the_name(cluster):
    a = cluster.add_host("a")
    give(cluster, "a", 1)
    backup = back_up(a)
    take(cluster, "a")
    give(cluster, "a", 2)
    snapshot = cluster.snapshot()
    put_back(a, backup)
    restore(cluster, snapshot)
    assert not copies(cluster, "held")
    assert "conflicted" in cluster.cli.error(*new_vm("a"), expect=FAILED)


def test_in_a_recovery_no_name_is_free_and_no_copy_is_called_the_last(cluster):
    _, _, c = cluster.add_hosts("a", "b", "c")
    snapshot = cluster.snapshot()
    give(cluster, "c", 1)
    cluster.cli("template", "create", "db", "--host", "a", "--size", "1MiB")
    power_off(c)
    cluster.restore(snapshot)
    cluster.await_recovery(but=["c"])
    for words in (("create", "web", "--size", "2MiB"), ("delete", "db")):
        assert "etcd recovery" in cluster.cli.error(
            "template", *words, "--host", "a", expect=FAILED
        )
    assert not cluster.cli("template", "prune", "--force", "--host", "a", expect=FAILED)["pruned"]
    cluster.cli("template", "copy", "db", "--to", "b")
    c.start()
    cluster.await_recovery()
    assert version_on(cluster, "a") == 1


@pytest.mark.parametrize("etcd_lost", [False, True])
def test_the_old_folders_of_all_holders_do_not_bring_replaced_bytes_back(cluster, etcd_lost):
    hosts = cluster.add_hosts("a", "b")
    for host in "ab":
        give(cluster, host, 1)
    backups = [back_up(host) for host in hosts]
    if etcd_lost:
        restore(cluster, None)
    take(cluster, *"ab")
    for host in "ab":
        give(cluster, host, 2)
    for host, backup in zip(hosts, backups):
        put_back(host, backup)
    for host in hosts:
        host.start()
    assert copies(cluster, "untagged") == {("a", 1), ("b", 1)} and not copies(cluster, "held")
    assert "no template" in cluster.cli.error(*new_vm("a"))


def with_untagged_files(cluster, *versions):
    """Host `a` has those, and holds version 1. Returns it, and their digests."""
    a = cluster.add_host("a")
    digests, backup = [], {}
    for version in (*versions, 1):
        digests.append(give(cluster, "a", version))
        backup |= back_up(a)
        take(cluster, "a")
    put_back(a, backup)
    a.start()
    return a, digests[:-1]


def test_untagged_files_stay_until_each_is_deleted_by_force(cluster):
    a, digests = with_untagged_files(cluster, 2, 3)
    take(cluster, "a")
    reboot(a)
    assert copies(cluster, "untagged") == {("a", 2), ("a", 3)}
    delete = ("template", "delete", "web", "--host", "a")
    assert "--digest" in cluster.cli.error(*delete, "--force", expect=FAILED)
    for digest in digests:
        assert "last copy" in cluster.cli.error(*delete, "--digest", digest[:12], expect=FAILED)
        cluster.cli(*delete, "--digest", digest[:12], "--force")
    assert files_of(a) == []


def test_a_deletion_that_is_repeated_leaves_the_untagged_file(cluster):
    a, (digest,) = with_untagged_files(cluster, 2)
    take(cluster, "a")
    again = cluster.cli.error("template", "delete", "web", "--host", "a", "--force", expect=FAILED)
    assert "--digest" in again and digest[:12] in again
    assert copies(cluster, "untagged") == {("a", 2)} and len(files_of(a)) == 1


def test_a_host_is_not_deleted_with_the_only_file_of_untagged_bytes(cluster):
    a, _ = with_untagged_files(cluster, 2)
    cluster.add_host("b")
    give(cluster, "b", 1)
    a.kill_agent(signal.SIGTERM)
    assert "last copy" in cluster.cli.error("host", "delete", "a", expect=FAILED)


def test_prunes_at_once_leave_an_untagged_file(cluster):
    a, _ = with_untagged_files(cluster, 2)
    (untagged,) = set(files_of(a)) - {file_of(a)}
    # Each waits for this host after it has found the template unused, and before it deletes that.
    cluster.add_host("slow").freeze_agent()
    prune = ("template", "prune", "--host", "a", "--force")
    cluster.each(lambda _: cluster.cli.run(*prune, expect=None), range(2))
    assert files_of(a) == [untagged]


def test_a_prune_leaves_the_file_of_a_host_that_has_missed_a_pick(cluster):
    _, (digest,) = with_untagged_files(cluster, 2)
    take(cluster, "a")
    b = cluster.add_host("b")
    give(cluster, "b", 3)
    b.freeze_agent()
    assert cluster.cli("template", "pick", "web", digest)["untold"] == ["b"]
    b.thaw()
    b.wait_until_it_answers()
    assert not cluster.cli("template", "prune", "--host", "b", "--force", expect=None)["pruned"]
    assert copies(cluster, "untagged") == {("b", 3)}


def test_a_roll_does_not_miss_a_template_of_which_only_untagged_files_were_left(cluster):
    with_untagged_files(cluster, 2)
    take(cluster, "a")
    assert roll(cluster, reboot)["state"] == "done"


def test_a_roll_that_wipes_the_last_untagged_copy_says_so(cluster):
    a = cluster.add_host("a", flags=("--label", "rolled=yes"))
    cluster.add_host("b")
    older = give(cluster, "a", 1)
    backup = back_up(a)
    take(cluster, "a")
    give(cluster, "b", 2)
    put_back(a, backup)
    a.start()

    def reinstall(host):
        put_back(host, {})
        host.start()

    status = roll(cluster, reinstall, "--selector", "rolled=yes")
    assert status["state"] == "incomplete"
    assert f"last copy of template web@{older}" in status["hosts"][0]["reason"]


def test_and_so_does_one_that_wipes_bytes_which_a_pick_has_untagged_meanwhile(cluster):
    cluster.add_host("a", flags=("--label", "rolled=yes"))
    b = cluster.add_host("b")
    older = give(cluster, "b", 1)
    backup = back_up(b)
    take(cluster, "b")
    give(cluster, "a", 2)
    put_back(b, backup)
    b.start()

    def reinstall(host):
        cluster.cli("template", "pick", "web", older)
        put_back(host, {})
        host.start()

    status = roll(cluster, reinstall, "--selector", "rolled=yes")
    assert status["state"] == "incomplete"
    assert "last copy of template web" in status["hosts"][0]["reason"]


def test_but_a_template_that_is_replaced_before_a_retry_is_not_lost(cluster):
    cluster.add_host("a")
    give(cluster, "a", 1)
    fails_once = f"! mkdir {cluster.directory}/once"
    cluster.cli("fleet", "roll", "--no-restart", "--exec", fails_once, expect=FAILED)
    take(cluster, "a")
    give(cluster, "a", 2)
    cluster.cli("fleet", "retry", "a")
    assert cluster.cli("fleet", "resume")["state"] == "done"


@pytest.mark.parametrize("moved", [False, True], ids=["plain", "itself-a-link"])
def test_a_link_under_its_old_name_is_no_twin_of_a_templates_file(cluster, tmp_path, moved):
    a = cluster.add_host("a")
    (tmp_path / "image").write_bytes(b"x" * MIB)
    cluster.cli("template", "create", "web", "--host", "a", "--from", tmp_path / "image")
    file = file_of(a)
    power_off(a)
    if moved:
        file.symlink_to(file.rename(tmp_path / "elsewhere"))
    file.with_name("web").symlink_to(file.name)
    a.start()
    assert version_on(cluster, "a") == 1 and file.is_file()
    take(cluster, "a")
    reboot(a)
    assert cluster.cli("template", "list") == []
