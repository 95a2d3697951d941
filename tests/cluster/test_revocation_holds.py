"""The fleet knows who is revoked, and a copy of a folder does not."""

import os
import shutil
import signal

import pytest
from harness import BAD_INPUT, DONE, FAILED, Cli, fetch, wait_until
from harness.certificates import age
from harness.gate import Gate
from harness.intruder import api_channel, etcdctl
from harness.registry import may_write
from test_certificates import add_host, hand_over, issue, refusal_of, states
from test_command_races import ending_of
from test_every_call import NO_ETCD, begin, code_of
from test_revocation import ADA

LIST = "/caravan/certs/revoked"


def copy_of_folder(cluster, name="copy"):
    return shutil.copytree(cluster.certs, cluster.directory / name)


def refusal(cluster, host, identity=ADA):
    with api_channel(cluster, host, identity) as channel:
        return refusal_of(channel) or ""


def list_in_etcd(cluster):
    return etcdctl(cluster, "operator", "get", "--print-value-only", LIST).stdout


def actions(cluster):
    return [event["action"] for event in cluster.cli("events")]


def test_an_older_copy_revokes_a_name_that_was_given_out_again_without_etcd(cluster):
    add_host(cluster, "a")
    issue(cluster, "operator", "ada")
    copy = copy_of_folder(cluster)
    cluster.cli("certs", "revoke", "--operator", "ada")
    issue(cluster, "operator", "ada")
    assert not refusal(cluster, "a")
    cluster.cli("certs", "revoke", copy, "--operator", "ada", *NO_ETCD, expect=FAILED)
    cluster.cli("certs", "publish", copy)
    assert not may_write(cluster, ADA, "/caravan/labels/x")
    assert "has been revoked" in wait_until(lambda: refusal(cluster, "a"), "a to hear of it")
    assert "publish-certificates" in actions(cluster)


def test_an_older_copy_asks_a_host_that_has_a_new_key_and_revokes_one_that_it_never_knew(cluster):
    b = add_host(cluster, "b")
    issue(cluster, "operator", "ada")
    copy = copy_of_folder(cluster)
    add_host(cluster, "c")
    b.kill_agent()
    cluster.cli("certs", "revoke", "--host", "b")
    issue(cluster, "host", "b")
    hand_over(cluster, "b")
    b.start()
    assert cluster.cli("certs", "revoke", copy, "--operator", "ada")["confirmed_hosts"] == [
        "b",
        "c",
    ]
    assert "only a revoked one: b, c" in cluster.cli.run("certs", "renew", copy).stderr
    assert cluster.cli("certs", "revoke", copy, "--host", "c")["confirmed_hosts"] == ["b"]


def test_an_agent_whose_only_list_is_cut_short_admits_nobody_until_etcd_has_one(cluster):
    a = add_host(cluster, "a")
    issue(cluster, "operator", "ada")
    copy = copy_of_folder(cluster)
    cluster.cli("certs", "revoke", copy, "--operator", "ada", *NO_ETCD, expect=FAILED)
    (cluster.directory / "certs-of-a/ca.crl").write_text((copy / "ca.crl").read_text()[:-80])
    a.wait_for_log("ca.crl: it is cut short")
    for identity in (ADA, "operator"):
        assert "admits nobody" in refusal(cluster, "a", identity)
    assert fetch(a.http, "/readyz")[0] == 503

    assert cluster.cli("certs", "revoke", copy, "--operator", "ada")["confirmed_hosts"] == ["a"]
    a.kill_agent()
    a.start()
    assert "has been revoked" in refusal(cluster, "a") and not refusal(cluster, "a", "operator")
    wait_until(lambda: "ca.crl" in cluster.cli.run("host", "list").stderr, "the warning")


def test_a_host_that_cannot_keep_the_list_has_not_confirmed_it(cluster):
    a = add_host(cluster, "a")
    issue(cluster, "operator", "ada")
    (a.state_dir / "a.crl").mkdir()
    with cluster.cli.daemon(
        cluster.directory / "revoke", "certs", "revoke", "--operator", "ada"
    ) as it:
        a.wait_for_log("the next agent will need")
        assert "has been revoked" in refusal(cluster, "a")
        with api_channel(cluster, "a", "operator") as channel:
            text = (cluster.certs / "ca.crl").read_text().replace("\n", "\\n")
            assert code_of(begin(channel, "TakeRevocations", f'data: "{text}"')).name != "OK"
        (a.state_dir / "a.crl").rmdir()
        assert ending_of(it) == DONE
    assert (a.state_dir / "a.crl").read_text() == (cluster.certs / "ca.crl").read_text()


def test_a_command_that_is_overtaken_by_a_revocation_does_not_undo_it(cluster):
    for name in ("ada", "eve"):
        issue(cluster, "operator", name)
    one, other = copy_of_folder(cluster, "one"), copy_of_folder(cluster, "other")
    with Gate(cluster) as gate:
        gate.close_at(rb"BEGIN X509 CRL")
        words = ("certs", "revoke", one, "--operator", "eve", "--etcd", gate.url)
        with cluster.cli.daemon(cluster.directory / "slow", *words) as slow:
            gate.wait_until_closed()
            slow.freeze()
            cluster.cli("certs", "revoke", other, "--operator", "ada")
            gate.open()
            slow.thaw()
            finished = ending_of(slow) == DONE
    (fresh := copy_of_folder(cluster, "fresh")).joinpath("ca.crl").write_bytes(
        list_in_etcd(cluster)
    )
    listed = {each["name"]: each["state"] for each in cluster.cli("certs", "list", fresh)}
    assert listed["ada"] == "revoked" and (listed["eve"] == "revoked" or not finished)
    assert not may_write(cluster, ADA, "/caravan/labels/x")


def test_an_interrupted_revocation_is_an_event_and_its_repeat_undoes_no_deletion_or_roll(cluster):
    a = add_host(cluster, "a")
    ada = ("--certs", issue(cluster, "operator", "ada"))
    cluster.cli("fleet", "roll", "--no-restart", "--exec", "false", *ada, expect=FAILED)
    b = add_host(cluster, "b")
    cluster.cli("template", "create", "web", "--host", "b", "--size", "1MiB")
    cluster.cli("vm", "create", "vm", "--host", "b", "--template", "web")
    b.kill_agent()
    cluster.cli("vm", "delete", "vm", "--force", *ada)
    revoke = ("certs", "revoke", copy_of_folder(cluster), "--operator", "ada")
    a.freeze_agent()
    with cluster.cli.daemon(cluster.directory / "first", *revoke) as first:
        wait_until(lambda: "revoke-certificates" in actions(cluster), "its event")
        if first.running():
            os.kill(first.pid, signal.SIGINT)
    a.thaw()
    b.start()
    assert b.copies() == 0 and not cluster.vms()
    assert cluster.cli(*revoke)["confirmed_hosts"] == ["a", "b"]
    cluster.cli("fleet", "accept", "a")
    assert not cluster.vms()


def test_a_restore_and_an_older_folder_together_undo_no_revocation(cluster):
    add_host(cluster, "a")
    issue(cluster, "operator", "ada")
    snapshot = cluster.snapshot()
    cluster.cli("certs", "revoke", copy_of_folder(cluster), "--operator", "ada")
    cluster.restore(snapshot, disks_lost=True)
    cluster.cli("certs", "publish")
    cluster.await_recovery()
    assert not may_write(cluster, ADA, "/caravan/labels/x")
    wait_until(
        lambda: cluster.cli("certs", "publish") and states(cluster)["ada"] == "revoked", "it"
    )


def test_a_member_puts_back_a_list_that_was_erased(cluster):
    issue(cluster, "operator", "ada")
    cluster.cli("certs", "revoke", copy_of_folder(cluster), "--operator", "ada")
    before = list_in_etcd(cluster)
    assert etcdctl(cluster, "operator", "del", LIST).stdout == b"1\n"
    wait_until(lambda: list_in_etcd(cluster) == before, "the list")


@pytest.mark.parametrize(
    "words", ["publish", "revoke --operator operator", "revoke --operator ada"]
)
def test_another_fleets_folder_changes_neither_fleet(cluster, words):
    ada = ("--certs", issue(cluster, "operator", "ada"))
    other = cluster.directory / "other"
    Cli()("certs", "init", other)
    Cli()("certs", "issue", other, "--operator", "ada")
    Cli()("certs", "revoke", other, "--operator", "ada", *NO_ETCD, expect=FAILED)
    before = (other / "ca.crl").read_text()
    assert "is not that of" in cluster.cli.error("certs", *words.split(), other, *ada)
    assert (other / "ca.crl").read_text() == before and not list_in_etcd(cluster)
    assert may_write(cluster, ADA, "/caravan/labels/x")


@pytest.mark.parametrize("caller", ["a viewer", "revoked", "revoked here", "expired", "nobody"])
def test_a_revocation_that_its_caller_could_not_finish_writes_nothing(cluster, caller, tmp_path):
    flags = ["--certs", issue(cluster, "viewer" if caller == "a viewer" else "operator", "ada")]
    cli = cluster.cli
    if caller == "revoked":
        cluster.cli("certs", "revoke", copy_of_folder(cluster), "--operator", "ada")
    elif caller == "revoked here":
        cluster.cli("certs", "revoke", "--operator", "ada", *NO_ETCD, expect=FAILED)
        flags += NO_ETCD
    elif caller == "expired":
        age(cluster, ADA, days_left=-1)
    elif caller == "nobody":
        cli, flags = Cli(CARAVAN_HOME=tmp_path / "empty"), []
    before = (cluster.certs / "ca.crl").read_text()
    revoke = ("certs", "revoke", cluster.certs, "--operator", "operator")
    cli.run(*revoke, *flags, expect=(FAILED, BAD_INPUT))
    assert (cluster.certs / "ca.crl").read_text() == before
    cluster.cli("host", "list")


def test_a_host_that_is_revoked_with_a_person_refuses_her_or_is_named(cluster):
    add_host(cluster, "a")
    add_host(cluster, "b").kill()
    issue(cluster, "operator", "ada")
    told = cluster.cli("certs", "revoke", "--host", "a", "--host", "b", "--operator", "ada")
    assert (told["confirmed_hosts"], told["unreachable_hosts"]) == (["a"], ["b"])
    assert "has been revoked" in refusal(cluster, "a")
