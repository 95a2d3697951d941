"""A revocation holds whatever is under way, and whatever else is done to etcd or to the folder."""

import shutil

import grpc
import pytest
from harness import BAD_INPUT, FAILED, Writers, apply_herd, free_address, wait_until
from harness.daemon import PATIENCE_S
from harness.intruder import api_channel, etcdctl, put
from harness.registry import channel_to, may_write, refusal
from test_certificates import add_host, issue, refusal_of

ADA = "operator-ada/operator"
VM = b"\x0a\x02vm"  # As a Name or as Names.


def add_paused_vm(cluster, size):
    cluster.cli("template", "create", "web", "--host", "a", "--size", size)
    cluster.cli("vm", "create", "vm", "--host", "a", "--template", "web", "--paused")


def test_a_call_that_waits_for_an_agent_to_start_is_checked_against_the_list(cluster):
    a = add_host(cluster, "a")
    issue(cluster, "operator", "ada")
    add_paused_vm(cluster, "1MiB")
    a.kill_agent()
    cluster.cli("certs", "revoke", "--operator", "ada")
    cluster.etcd.freeze()
    a.begin_start()
    wait_until(lambda: "waiting for etcd" in a.log(), "the agent to open its port")
    with api_channel(cluster, "a", ADA) as channel:
        grpc.channel_ready_future(channel).result(PATIENCE_S)
        deleting = channel.unary_unary("/caravan.api.Agent/DeleteVms").future(VM)
        cluster.etcd.thaw()
        refusal = str(deleting.exception(PATIENCE_S))
        # On a slow machine the agent does not keep the call waiting for that long.
        assert "has been revoked" in refusal or "has yet to start" in refusal
    a.wait_until_it_answers()
    assert list(cluster.vms()) == ["vm"]


def test_only_an_agents_own_answer_confirms_a_revocation(cluster):
    add_host(cluster, "a")
    b = add_host(cluster, "b")
    issue(cluster, "operator", "ada")
    b.freeze_agent()
    for host in "ab":
        key = f"/caravan/hosts/{host}/figures"
        figures = etcdctl(cluster, ADA, "get", "--print-value-only", key).stdout[:-1]
        assert put(cluster, key, figures + b"\xd0\x02\x63", identity=ADA)  # It knows of 99.
    told = cluster.cli("certs", "revoke", "--operator", "ada", expect=None)
    assert told["confirmed_hosts"] == ["a"]
    assert told["unreachable_hosts"] + told["unconfirmed_hosts"] == ["b"]
    with api_channel(cluster, "a", ADA) as channel:
        assert "has been revoked" in refusal_of(channel)


def test_a_host_whose_record_is_erased_is_named_as_not_told(cluster):
    add_host(cluster, "a").kill()
    issue(cluster, "operator", "ada")
    assert etcdctl(cluster, ADA, "del", "--prefix", "/caravan/hosts/a/").returncode == 0
    assert cluster.cli("certs", "revoke", "--operator", "ada")["unreachable_hosts"] == ["a"]


def test_a_person_known_only_from_an_earlier_releases_ledger_is_shut_out_of_etcd(cluster):
    theirs = shutil.move(issue(cluster, "operator", "ada"), cluster.directory / "theirs")
    for entry in (cluster.certs / "issued/operator-ada").iterdir():
        entry.write_text("")
    cluster.cli("certs", "revoke", "--operator", "ada")
    assert not may_write(cluster, theirs / "operator", "/caravan/labels/x")


@pytest.mark.parametrize("role, stem", [("operator", ADA), ("host", "host-ada")])
def test_a_name_that_is_issued_again_gives_nothing_to_the_revoked_certificate(cluster, role, stem):
    issue(cluster, role, "ada")
    shutil.copytree(cluster.certs, cluster.directory / "stolen")

    def admitted(identity):
        with channel_to(cluster, cluster.etcd, identity) as channel:
            said = refusal(channel, "") or ""
        assert not said or "has been revoked" in said or "needs an operator" in said, said
        return "has been revoked" not in said

    assert admitted(f"../stolen/{stem}")
    cluster.cli("certs", "revoke", f"--{role}", "ada")
    issue(cluster, role, "ada")
    assert admitted(stem) and not admitted(f"../stolen/{stem}")
    cluster.cli("certs", "revoke", f"--{role}", "ada")
    assert not admitted(stem)


@pytest.mark.parametrize("published_between", [False, True])
def test_a_revocation_that_is_repeated_after_an_outage_upholds_a_roll(cluster, published_between):
    add_host(cluster, "a")
    ada = ("--certs", issue(cluster, "operator", "ada"))
    cluster.cli("fleet", "roll", "--no-restart", "--exec", "false", *ada, expect=FAILED)
    revoke = ("certs", "revoke", cluster.certs, "--operator", "ada")
    cluster.cli(*revoke, "--etcd", f"https://{free_address()}", expect=FAILED)
    if published_between:
        cluster.cli("certs", "publish")
    cluster.cli(*revoke)
    cluster.cli("fleet", "accept", "a")


def test_a_copy_of_the_folder_renews_nobody_whom_etcds_list_revokes(cluster):
    issue(cluster, "operator", "ada")
    copy = shutil.copytree(cluster.certs, cluster.directory / "copy")
    cluster.cli("certs", "revoke", "--operator", "ada")
    renewal = ("certs", "renew", copy, "--operator", "ada")
    assert "only a revoked one" in cluster.cli.error(*renewal, expect=BAD_INPUT)


def test_a_revocation_covers_a_renewal_that_a_copy_of_the_folder_has_made(cluster):
    add_host(cluster, "a")
    issue(cluster, "operator", "ada")
    copy = shutil.copytree(cluster.certs, cluster.directory / "copy")
    cluster.cli("certs", "renew", copy, "--operator", "ada")
    cluster.cli("certs", "revoke", "--operator", "ada")
    with api_channel(cluster, "a", f"../copy/{ADA}") as channel:
        assert "has been revoked" in (refusal_of(channel) or "")


@pytest.mark.parametrize("revoked, other", ["ab", "ba"])
def test_a_migration_ends_when_either_host_is_revoked(cluster, revoked, other):
    hosts = {name: add_host(cluster, name) for name in "ab"}
    names = apply_herd(cluster)
    frames_before = hosts["b"].show()["frames_used"]
    with Writers(cluster, names[:2]) as writers:
        id = cluster.begin_slow_drain("--mode", "precopy", "--resume-within", "1h")
        cluster.cli("certs", "revoke", "--host", revoked)
        ending = f"migration={id} state=aborted"
        wait_until(lambda: ending in hosts[other].log(), f"{other} to end the migration")
        assert cluster.outcome(id)["state"] == "aborted"
        # A revoked source cannot be asked, so the reason is known only once the record is closed.
        reason = f"host '{revoked}' has been revoked"
        wait_until(lambda: reason in cluster.migration(id)["reason"], "the reason")
        writers.wait_for_answers()
    if other == "b":
        hosts["b"].wait_for_frames(frames_before)
    else:
        wait_until(lambda: cluster.placement() == {("a", "running")}, "the VMs to be at rest")


def test_a_cancel_waits_for_the_destination_of_a_revoked_source(cluster):
    for name in "ab":
        add_host(cluster, name)
    apply_herd(cluster)
    id = cluster.begin_slow_drain("--mode", "precopy", "--resume-within", "1h")
    cluster.cli("certs", "revoke", "--host", "a")
    assert cluster.cli("migration", "cancel", id)["state"] == "aborted"


def test_a_dump_is_cut_off_when_its_reader_is_revoked(cluster):
    add_host(cluster, "a")
    issue(cluster, "operator", "ada")
    add_paused_vm(cluster, "128MiB")
    with api_channel(cluster, "a", ADA) as channel:
        chunks = channel.unary_stream("/caravan.api.Agent/DumpVm")(VM)
        next(chunks)
        cluster.cli("certs", "revoke", "--operator", "ada")
        wait_until(lambda: "error" not in cluster.cli("vm", "resume", "vm", expect=None), "the VM")
        with pytest.raises(grpc.RpcError):
            list(chunks)
