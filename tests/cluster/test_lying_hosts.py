"""What a host with a true certificate cannot do to the others. authorize_test.cc has every rule."""

import re
import signal

import pytest
from harness import GuestClient, Writers, apply_herd, wait_until
from harness.intruder import etcdctl, record_at
from harness.registry import ask, channel_to, is_denied, refusal
from test_forged_endings import drain_until, restart, uid_of, value_of, wait_for_quarantine
from test_known_defects import known_defect, promise

VM = "web-0"


@pytest.fixture
def hosts(cluster):
    """`a` has the VM, and `b` stops at fault points."""
    both = cluster.add_host("a"), cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
    assert apply_herd(cluster, count=1) == [VM]
    return both


@pytest.fixture
def liar(cluster):
    """The connection of `c`, which is in the fleet and has no agent."""
    cluster.cli("certs", "issue", cluster.certs, "--host", "c")
    with channel_to(cluster, cluster.etcd, "host-c") as channel:
        assert "number: 1" in ask(channel, 'register_host { name: "c" api_address: "127.0.0.1:1" }')
        yield channel


def record_of(cluster, host, epoch):
    return f'{{ name: "{VM}" host: "{host}" uid: {uid_of(cluster, VM)} epoch: {epoch} pages: 1 }}'


def claim(channel, vm):
    """Says that the caller runs it, in an inventory that is fresh."""
    heard = ask(channel, "incarnation: 1 sync {}")
    fields = dict(re.findall(r"(revision\w*): (\d+)", heard.partition("synced")[2]))
    after = f"taken_after: {fields['revision']} generation: {fields.get('revision_in', 0)}"
    copy = f"copies {{ vm {vm} state: RESIDENT }}"
    assert "code:" not in ask(channel, f"incarnation: 1 sync {{ inventory {{ {after} {copy} }} }}")


def test_a_host_has_no_way_to_a_key_or_a_lease(liar):
    for key in ("/caravan/hosts/c/figures", "/caravan/vms/x"):
        write = f'writes {{ key: "{key}" value: "x" }}'
        for request in (write, f"parts {{ {write} }}", f'reads {{ range {{ begin: "{key}" }} }}'):
            assert "host 'c'" in refusal(liar, request)
    for method in ("GrantLease", "RenewLease", "RevokeLease"):
        assert "host 'c'" in refusal(liar, "id: 1 ttl_s: 5", method, "Lease")


@pytest.mark.parametrize("identity", ["operator", "etcd"])
def test_nobody_else_can_make_a_hosts_call(cluster, identity):
    with channel_to(cluster, cluster.etcd, identity) as channel:
        with pytest.raises(Exception, match="is not a host"):
            ask(channel, 'host: "a" own_vms {}')


def test_it_cannot_take_another_hosts_name_or_end_its_agent(cluster, hosts, liar):
    before = value_of(cluster, "hosts/a/record")
    as_a = 'host: "a" incarnation: 1'
    assert is_denied(ask(liar, f'{as_a} register_host {{ name: "a" api_address: "127.0.0.1:1" }}'))
    for call in ("sign_off {}", 'cordon: "ada"'):
        ask(liar, f"{as_a} {call}")
    assert value_of(cluster, "hosts/a/record") == before
    cluster.cli("vm", "create", "new", "--host", "a", "--template", "web")


def test_it_can_neither_take_nor_end_nor_stop_a_vm_that_has_moved(cluster, hosts, liar):
    _, b = hosts
    cluster.cli("drain", "a", "--to", "b")
    before = record_at(cluster, f"/caravan/vms/{VM}", "records.Vm")
    theirs, own = record_of(cluster, "b", 2), record_of(cluster, "c", 9)
    for call in ("remove_vms", "tombstone_vms"):
        assert is_denied(ask(liar, f"incarnation: 1 {call} {{ vms {theirs} }}"))
    assert is_denied(ask(liar, f"incarnation: 1 revive_vm {{ vm {own} recorded_epoch: 2 }}"))
    for call in ("add_vms", "tombstone_vms"):
        ask(liar, f"incarnation: 1 {call} {{ vms {own} }}")
    claim(liar, own)
    b.kill_agent(signal.SIGTERM)
    claim(liar, own)
    assert record_at(cluster, f"/caravan/vms/{VM}", "records.Vm") == before
    b.start()
    assert cluster.placement() == {("b", "running")}
    assert GuestClient(cluster.vms()[VM]["address"])("PING")


def test_it_has_no_say_in_a_commit_and_so_ends_no_last_copy(cluster, hosts, liar):
    a, b = hosts
    with Writers(cluster, [VM]) as writers:
        id = drain_until(cluster, "confirmed")
        b.kill()
        for step in ("abort", "commit", "give_word", "withdraw_arrivals", "take_back"):
            request = f'host: "b" incarnation: 1 {step} {{ id: "{id}" vms: "{VM}" }}'
            assert is_denied(ask(liar, request))
        b.start()
        wait_for_quarantine(a)
        cluster.cli("vm", "revive", VM, "--host", "a", "--force")  # `c` does not answer.
    writers.assert_nothing_lost()


def test_a_source_cannot_take_back_what_its_destination_runs(cluster, hosts):
    id = cluster.cli("drain", "a", "--to", "b")["id"]
    wait_until(lambda: value_of(cluster, f"migrations/{id}/word/b"), "the word of b")
    with channel_to(cluster, cluster.etcd, "host-a") as source:
        back = f'incarnation: 1 take_back {{ id: "{id}" vms: "{VM}" refused: "{VM}" }}'
        assert is_denied(ask(source, back))
        claim(source, record_of(cluster, "a", 9))
    assert cluster.placement() == {("b", "running")}


def test_a_record_with_a_vms_uid_does_not_make_its_host_give_that_vm_up(cluster, hosts, liar):
    cluster.cli("drain", "a", "--to", "b")
    before = record_at(cluster, f"/caravan/vms/{VM}", "records.Vm")
    twin = record_of(cluster, "c", 1).replace(VM, "twin")
    status = 'id: "m-1" source: "c" destination: "b" vms: "twin"'
    for call in (
        f"add_vms {{ vms {twin} }}",
        f"open_migration {{ record {{ status {{ {status} }} vms {twin} }} }}",
        'record_leave { id: "m-1" }',
        'commit { id: "m-1" }',
    ):
        assert "code:" not in ask(liar, f"incarnation: 1 {call}")
    restart(hosts[1])
    assert value_of(cluster, "findings-on/b/twin")
    claim(liar, record_of(cluster, "c", 9))
    assert record_at(cluster, f"/caravan/vms/{VM}", "records.Vm") == before


def test_it_cannot_claim_a_vm_in_the_middle_of_its_commit(cluster, hosts, liar):
    _, b = hosts
    own = record_of(cluster, "c", 9)
    with Writers(cluster, [VM]) as writers:
        drain_until(cluster, "confirmed")
        b.kill_agent()
        alive = ("get", "/caravan/hosts/b/alive")
        wait_until(lambda: not etcdctl(cluster, "operator", *alive).stdout, "its lease to end")
        claim(liar, own)
        assert record_at(cluster, f"/caravan/vms/{VM}", "records.Vm")["host"] == '"b"'
        b.start()
        wait_until(lambda: cluster.placement() == {("b", "running")}, "b to run the VM")
    writers.assert_nothing_lost()


@known_defect("it says the same as a host that got the VM by a forced revival since the snapshot")
def test_nor_can_it_stop_a_vm_whose_uid_it_knows_after_a_restore(cluster, hosts, liar):
    own = record_of(cluster, "c", 9)
    cluster.restore(cluster.snapshot())
    cluster.await_recovery(but="c")
    with channel_to(cluster, cluster.etcd, "host-c") as channel:
        claim(channel, own)
    owner = record_at(cluster, f"/caravan/vms/{VM}", "records.Vm")["host"]
    promise(owner == '"a"', f"the registry gives the VM to {owner}")
