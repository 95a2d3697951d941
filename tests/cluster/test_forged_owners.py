"""What a forger can and cannot do with the rule that stops a second copy of a VM."""

import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from harness import GuestClient, apply_herd, wait_until
from harness.daemon import PATIENCE_S
from harness.intruder import WireStream, connect, data_address, encoded, etcdctl, put, record_at
from test_amnesia import create
from test_known_defects import known_defect, promise
from test_misled_hosts import signed_by
from test_second_copies import answered, wait_for_quarantine

VM = "web-0"
believed = known_defect("a host that lies says the same as one that has a true copy")


@pytest.fixture
def home(cluster):
    """`b`, to which the VM has moved from `a`. The forger has the certificate of `c`."""
    _, b, _ = (cluster.add_host(name) for name in "abc")
    apply_herd(cluster, count=1)
    cluster.cli("drain", "a", "--to", "b")
    return b


def uid_of(cluster):
    return record_at(cluster, f"/caravan/vms/{VM}", "records.Vm")["uid"]


def record_on(cluster, host, epoch=9):
    return f'name: "{VM}" host: "{host}" uid: {uid_of(cluster)} epoch: {epoch} pages: 1'


def let_look(cluster, host):
    """Has the host compare its VMs with etcd, and asserts that the VM then still runs."""
    host.kill_agent()  # First, or it could mend the record and die before it has said so.
    assert etcdctl(cluster, "host-c", "del", f"/caravan/vms-on/{host.name}/{VM}").stdout == b"1\n"
    host.start()
    verdicts = [f"VM {VM} {verdict}" for verdict in ("runs on", "is recorded again", "is stopped")]
    wait_until(lambda: any(each in host.log() for each in verdicts), "the agent's verdict")
    promise(f"VM {VM} is stopped" not in host.log(), "the only copy is in quarantine")


def give_away(cluster, home, to):
    address = cluster.vms()[VM]["address"]
    assert put(cluster, f"/caravan/vms/{VM}", record_on(cluster, to), "records.Vm", "host-c")
    let_look(cluster, home)
    assert GuestClient(address)("PING")


@pytest.mark.parametrize("to", ["a", "c", "nobody"])
def test_a_record_stops_no_vm_unless_the_host_that_it_names_runs_it(cluster, home, to):
    give_away(cluster, home, to)


def test_nor_does_one_that_names_a_source_that_has_been_switched_off(cluster, home):
    cluster.hosts["a"].kill_agent()
    alive = ("get", "--keys-only", "/caravan/hosts/a/alive")
    wait_until(lambda: not etcdctl(cluster, "operator", *alive).stdout, "a's lease to end")
    give_away(cluster, home, "a")


def test_a_mark_of_a_revival_counts_only_if_it_is_signed(cluster, home):
    assert put(cluster, f"/caravan/vms-on/b~/{uid_of(cluster)}", b"9 a x", identity="host-c")
    etcdctl(cluster, "host-c", "del", f"/caravan/vms/{VM}")
    let_look(cluster, home)
    assert cluster.placement() == {("b", "running")}


def claim_unasked(cluster, claimant, hearer, record):
    with connect(data_address(cluster, hearer), cluster.certs / f"host-{claimant}") as connection:
        stream = WireStream(connection)
        assert stream.greet(claimant, stream="TEMPLATE") == ""
        stream.send(encoded("records.Migration", f"vms {{ {record} }}"))
        assert connection.recv(8), "it answers once it has dealt with the claim"


def test_a_third_host_cannot_simply_claim_a_vm(cluster, home):
    claim_unasked(cluster, "c", "b", record_on(cluster, "c"))
    assert cluster.placement() == {("b", "running")}


def wait_for_answers(host, *others):
    trails = host.state_dir / f"{host.name}.trails"
    wait_until(lambda: all(f" {each} " in answered(trails) for each in others), "the comparisons")


@pytest.mark.parametrize("source, destination", ["ab", "ba"])
def test_of_two_copies_in_one_epoch_that_of_the_first_name_stops(cluster, source, destination):
    cluster.add_hosts("a", "b")
    create(cluster, VM, source)
    cluster.cli("migrate", VM, "--to", destination)
    hearer = cluster.hosts[destination]
    wait_for_answers(hearer, source)
    epoch = record_at(cluster, f"/caravan/vms/{VM}", "records.Vm")["epoch"]
    claim_unasked(cluster, source, destination, record_on(cluster, source, epoch))
    assert hearer.show()["vms_set_aside"] == ([VM] if destination == "a" else [])


@contextmanager
def claim_when_asked(cluster, host):
    """Stands in for the agent of `host`, and tells every caller that it runs the VM."""
    cluster.hosts[host].kill_agent()
    claim = encoded("records.Migration", f'vms {{ {record_on(cluster, host)} }} proofs: "guess"')
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.certs / f"host-{host}.crt", cluster.certs / f"host-{host}.key")

    def answer(caller):
        caller.settimeout(PATIENCE_S)
        with context.wrap_socket(caller, server_side=True) as connection:
            stream = WireStream(connection)
            stream.receive("Hello")
            stream.send(b"")
            stream.send(claim)
            while connection.recv(4096):
                pass

    def serve(listener):
        while True:
            pool.submit(answer, listener.accept()[0])

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        record = f'name: "{host}" api_address: "{address}" data_address: "{address}"'
        assert put(cluster, f"/caravan/hosts/{host}/record", record, "records.Host", f"host-{host}")
        pool.submit(serve, listener)
        try:
            yield
        finally:
            listener.shutdown(socket.SHUT_RDWR)


def test_a_claim_without_a_proof_makes_its_hearer_ask_along_the_trail(cluster, home):
    """A true copy may have lost its secret. `a` is no longer the other end of the last move."""
    cluster.cli("migrate", VM, "--to", "c")
    cluster.cli("migrate", VM, "--to", "b")
    wait_for_answers(home, "a", "c")
    with claim_when_asked(cluster, "a"):
        claim_unasked(cluster, "a", "b", record_on(cluster, "a"))
        wait_for_quarantine(home, VM)


def test_nothing_stops_a_vm_that_has_never_been_in_a_migration(cluster):
    a, _, c = (cluster.add_host(name) for name in "abc")
    apply_herd(cluster, count=1)
    silence(cluster, c)
    give_away(cluster, a, "c")


def silence(cluster, host):
    """It shows signs of life in etcd, and cannot be asked."""
    host.kill_agent()
    assert put(cluster, f"/caravan/hosts/{host.name}/alive", b"1", identity=f"host-{host.name}")


@believed
def test_a_host_that_names_itself_and_will_not_be_asked_stops_no_vm(cluster, home):
    silence(cluster, cluster.hosts["c"])
    give_away(cluster, home, "c")


@believed
def test_nor_does_one_that_signs_a_revival_of_a_vm_which_it_has_never_had(cluster, home):
    uid = uid_of(cluster)
    signature = signed_by(cluster.certs / "host-c", f"revival from b at 9 {uid} {VM}")
    assert put(cluster, f"/caravan/vms-on/b~/{uid}", b"9 c " + signature, identity="host-c")
    etcdctl(cluster, "host-c", "del", f"/caravan/vms/{VM}")
    let_look(cluster, home)
    assert cluster.placement() == {("b", "running")}


@believed
def test_nor_does_one_that_says_that_it_runs_the_vm_when_it_is_asked(cluster, home):
    with claim_when_asked(cluster, "c"):
        give_away(cluster, home, "c")
