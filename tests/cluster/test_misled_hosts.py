"""A forger cannot end a VM with a real signature, by choosing what the hosts read in etcd."""

import os
import re
import signal
import socket
import ssl
import subprocess
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

from harness import wait_until
from harness.daemon import PATIENCE_S
from harness.gate import Gate
from harness.intruder import data_address, etcdctl, put
from test_forged_endings import (
    drain_until,
    erase,
    hosts,
    restart,
    uid_of,
    value_of,
    wait_for_quarantine,
)

__all__ = ["hosts"]

# The route from h1 to this name has the same hash as that from a to b.
TWIN_OF_B = "e47apxx"


def signed_by(identity, text):
    """`identity` is the path of a certificate and key, less their suffixes."""
    command = ["openssl", "dgst", "-sha256", "-sign", f"{identity}.key"]
    message = f"Caravan's signed order\n{text}".encode()
    signature = subprocess.run(command, input=message, capture_output=True, check=True).stdout
    certificate = ssl.PEM_cert_to_DER_cert(Path(f"{identity}.crt").read_text())
    return len(signature).to_bytes(2, "big") + signature + certificate


def put_record(cluster, id, source, destination, uid, name="web-0", epoch=1):
    status = f'id: "{id}" source: "{source}" destination: "{destination}" vms: "{name}"'
    vm = f'name: "{name}" host: "{source}" uid: {uid} epoch: {epoch}'
    record = f"status {{ {status} }} vms {{ {vm} }} records_leave: true"
    assert put(cluster, f"/caravan/migrations/{id}/record", record, "records.Migration")


def claim_a_revival(cluster, id, uid):
    """h1 says, under its own signature, that it has revived its copy."""
    erase(cluster, "vms/web-0", "vms-on/a/web-0", "vms-on/b/web-0")
    signature = signed_by(cluster.certs / "host-h1", f"revival {id} {uid} web-0")
    assert put(cluster, f"/caravan/migrations/{id}/revived/web-0", signature)


def test_a_planted_migration_does_not_end_the_copy_that_another_has_left(cluster, hosts):
    a, b = hosts
    uid = uid_of(cluster, "web-0")
    id = drain_until(cluster, "confirmed")
    b.kill()
    a.kill_agent()
    erase(cluster, f"migrations/{id}/record", f"open/a/{id}")
    put_record(cluster, "m-9", "a", "h1", uid)
    for key, value in {"group": b"0", "leave": b"0", "outcome": b"commit"}.items():
        assert put(cluster, f"/caravan/migrations/m-9/{key}", value)
    assert put(cluster, "/caravan/migrations/m-9/arrivals", 'vms: "web-0"', "records.Arrivals")
    assert put(cluster, "/caravan/migrations/m-9/word/h1", 'alive: "web-0"', "records.Word")
    assert put(cluster, "/caravan/open/a/m-9", b"source")
    claim_a_revival(cluster, "m-9", uid)
    a.start()
    wait_until(lambda: value_of(cluster, "migrations/m-9/final"), "a to close the planted record")
    wait_for_quarantine(a)


def test_a_record_whose_hosts_have_the_same_hash_does_not_make_the_forger_a_peer(cluster, hosts):
    a, b = hosts
    uid = uid_of(cluster, "web-0")
    id = drain_until(cluster, "confirmed")
    a.kill()
    b.kill_agent()
    put_record(cluster, id, "h1", TWIN_OF_B, uid)
    claim_a_revival(cluster, id, uid)
    b.start()
    wait_for_quarantine(b)


def restart_source_before_the_commit(cluster, mishap):
    """`mishap` befalls `a` after it has given leave. Returns once `b` has read the next abort."""
    a, b = cluster.hosts["a"], cluster.hosts["b"]
    plain = a.command
    with Gate(cluster) as gate:
        a.command = [*plain, "--etcd", gate.url]
        restart(a)
        gate.close_at(rb"/outcome")  # However long the first agent lives, it does not abort.
        id = drain_until(cluster, "proposing")
        mishap(id)
        a.command = plain
        a.start()
        wait_until(lambda: value_of(cluster, f"migrations/{id}/outcome"), "a to abort")
    os.kill(b.pid, signal.SIGCONT)
    wait_until(lambda: f"migration={id} state=aborted" in b.log(), "b to abort")


def test_a_source_that_has_lost_its_copy_signs_no_abort(cluster, hosts):
    a, b = hosts

    def lose_power_and_the_leave(id):
        a.kill()
        erase(cluster, f"migrations/{id}/leave")

    restart_source_before_the_commit(cluster, lose_power_and_the_leave)
    wait_for_quarantine(b)


def test_nor_does_one_whose_record_leaves_the_lost_vm_out(cluster, hosts):
    a, b = hosts
    cluster.cli("vm", "create", "other", "--host", "a", "--template", "web")
    pid, uid = cluster.vms()["web-0"]["pid"], uid_of(cluster, "other")

    def lose_one_vm(id):
        a.kill_agent()
        os.kill(pid, signal.SIGKILL)
        put_record(cluster, id, "a", "b", uid, "other")

    restart_source_before_the_commit(cluster, lose_one_vm)
    assert "VM web-0 is put in quarantine" in b.log()


@contextmanager
def dials_held_up(cluster, host):
    """Whoever dials the host's data port meanwhile gets through only once the event is set."""
    address, opened = data_address(cluster, host), threading.Event()

    def start(work, *sockets):
        threading.Thread(target=work, args=sockets, daemon=True).start()

    def pump(reader, writer):
        with suppress(OSError), reader:
            while chunk := reader.recv(65536):
                writer.sendall(chunk)
            writer.shutdown(socket.SHUT_WR)

    def relay(listener):
        with suppress(OSError):
            while opened.wait(PATIENCE_S):
                near, far = listener.accept()[0], socket.create_connection(address.split(":"))
                start(pump, near, far)
                start(pump, far, near)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        key = f"hosts/{host}/record"
        # Of two values of a field, the later one counts.
        own = f"127.0.0.1:{listener.getsockname()[1]}".encode()
        record = value_of(cluster, key)[:-1]
        tag = record[record.index(address.encode()) - 2]
        forged = record + bytes([tag, len(own)]) + own
        assert etcdctl(cluster, "operator", "put", f"/caravan/{key}", input=forged).returncode == 0
        start(relay, listener)
        yield opened
        listener.shutdown(socket.SHUT_RDWR)


def test_a_vm_does_not_arrive_under_a_forged_uid(cluster, hosts):
    with dials_held_up(cluster, "b") as opened:
        id = cluster.begin("drain", "a", "--to", "b", "--resume-within", "10m")
        put_record(cluster, id, "a", "b", uid=7)
        opened.set()
        ending = wait_until(
            lambda: re.search(f"migration={id} state=.*", hosts[1].log()), "b to end the migration"
        )
        assert "has rewritten the migration's record" in ending[0]
    wait_until(lambda: cluster.placement() == {("a", "running")}, "the VM to be at rest")
