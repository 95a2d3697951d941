"""A revocation holds whatever is under way, and whatever else is done to etcd or to the folder."""

import shutil

import grpc
import pytest
from harness import BAD_INPUT, FAILED, Writers, apply_herd, free_address, wait_until
from harness.daemon import PATIENCE_S
from harness.etcd_guide import DocumentedEtcd
from harness.intruder import api_channel, etcdctl, put
from test_certificates import add_host, issue, refusal_of
from test_known_defects import known_defect, promise

ADA = "operator-ada/operator"
VM = b"\x0a\x02vm"  # As a Name or as Names.


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(make_etcd=lambda cluster: DocumentedEtcd(cluster, ["only"]))


def add_paused_vm(cluster, size):
    cluster.cli("template", "create", "web", "--host", "a", "--size", size)
    cluster.cli("vm", "create", "vm", "--host", "a", "--template", "web", "--paused")


def test_a_call_that_waits_for_an_agent_to_start_is_checked_against_the_list(cluster):
    a = add_host(cluster, "a")
    issue(cluster, "operator", "ada")
    add_paused_vm(cluster, "1MiB")
    a.kill_agent()
    cluster.cli("certs", "revoke", "--operator", "ada")
    cluster.etcd.members["only"].freeze()
    a.begin_start()
    wait_until(lambda: "waiting for etcd" in a.log(), "the agent to open its port")
    with api_channel(cluster, "a", ADA) as channel:
        grpc.channel_ready_future(channel).result(PATIENCE_S)
        deleting = channel.unary_unary("/caravan.api.Agent/DeleteVms").future(VM)
        cluster.etcd.members["only"].thaw()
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
    shutil.move(issue(cluster, "operator", "ada"), cluster.directory / "theirs")
    for entry in (cluster.certs / "issued/operator-ada").iterdir():
        entry.write_text("")
    cluster.cli("certs", "revoke", "--operator", "ada")
    assert b"ada" not in etcdctl(cluster, "operator", "user", "list").stdout


@pytest.mark.parametrize("role, stem", [("operator", ADA), ("host", "host-ada")])
def test_a_name_that_is_issued_again_gives_nothing_to_the_revoked_certificate(cluster, role, stem):
    issue(cluster, role, "ada")
    shutil.copytree(cluster.certs, cluster.directory / "stolen")
    # This etcd goes by the name alone, as any does on a connection that is open.
    cluster.etcd.members.pop("only").close()
    cluster.etcd.start_member("only", "existing", without="ETCD_CLIENT_CRL_FILE")
    cluster.etcd.wait_until_healthy()
    key = "/caravan/hosts/ada/figures"
    assert put(cluster, key, b"x", identity=f"../stolen/{stem}")
    cluster.cli("certs", "revoke", f"--{role}", "ada")
    issue(cluster, role, "ada")
    assert put(cluster, key, b"x", identity=stem)
    assert not put(cluster, key, b"x", identity=f"../stolen/{stem}")
    cluster.cli("certs", "revoke", f"--{role}", "ada")
    assert not put(cluster, key, b"x", identity=stem)


SIGNS_NO_ROLL = known_defect("`etcd secure` cannot tell when the roll was written")


@pytest.mark.parametrize("secured_between", [False, pytest.param(True, marks=SIGNS_NO_ROLL)])
def test_a_revocation_that_is_repeated_after_an_outage_upholds_a_roll(cluster, secured_between):
    add_host(cluster, "a")
    ada = ("--certs", issue(cluster, "operator", "ada"))
    cluster.cli("fleet", "roll", "--exec", "false", *ada, expect=FAILED)
    revoke = ("certs", "revoke", cluster.certs, "--operator", "ada")
    cluster.cli(*revoke, "--etcd", f"https://{free_address()}", expect=FAILED)
    if secured_between:
        assert "can now only be cancelled" in cluster.cli.run("etcd", "secure").stderr
    cluster.cli(*revoke)
    accepted = cluster.cli.run("fleet", "accept", "a", expect=None)
    promise(accepted.returncode == 0, "the roll can only be cancelled")


def test_etcd_secure_signs_no_roll_that_was_written_after_the_revocation(cluster):
    add_host(cluster, "a")
    ada = ("--certs", issue(cluster, "operator", "ada"))
    stale, other = (shutil.copytree(cluster.certs, cluster.directory / name) for name in "xy")
    etcdctl(cluster, "operator", "auth", "disable")
    away = ("--etcd", f"https://{free_address()}")
    cluster.cli("certs", "revoke", stale, "--operator", "ada", *away, expect=FAILED)
    cluster.cli("certs", "revoke", other, "--operator", "ada", "--certs", other)
    etcdctl(cluster, "operator", "del", "/caravan/certs/revoked")
    cluster.cli("fleet", "roll", "--exec", "false", *ada, expect=FAILED)
    cluster.cli("etcd", "secure", "--certs", stale)
    assert "sign" in cluster.cli.error("fleet", "accept", "a", "--certs", stale, expect=None)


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
