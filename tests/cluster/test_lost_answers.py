"""An order whose answer is lost leaves nothing behind, or else says that it may have."""

import contextlib
import fcntl
import json
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import FAILED, REFUSED, UNSETTLED, wait_until
from harness.gate import Gate, host_call
from harness.intruder import etcdctl
from test_known_defects import field
from test_last_agent import unmissed

CREATION = ("vm", "create", "x", "--host", "a", "--template", "t")


def add_gated_host(cluster, gate):
    host = cluster.add_host("a", flags=("--etcd", gate.url))
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    return host


def freeze_during(cluster, gate, host, request, *command, expect):
    """Freezes the agent as it makes that request of etcd, and returns what the command says."""
    gate.close_at(request)
    with ThreadPoolExecutor() as pool:
        said = pool.submit(cluster.cli.error, *command, expect=expect)
        gate.wait_until_closed()
        host.freeze_agent()
        gate.open()
        return said.result()


def test_a_creation_whose_agent_falls_silent_says_that_it_may_be_made(cluster):
    with Gate(cluster) as gate:
        host = add_gated_host(cluster, gate)
        said = freeze_during(
            cluster, gate, host, host_call("check_names_free"), *CREATION, expect=FAILED
        )
        assert re.search("host a does not answer.*may have carried out the order", said), said


def test_an_order_that_was_never_sent_leaves_no_doubt(cluster):
    host = cluster.add_host("a")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    host.kill_agent()
    said = cluster.cli.error(*CREATION, expect=FAILED)
    assert "host a does not answer" in said and "may have" not in said


def test_a_drain_whose_source_falls_silent_as_it_is_asked_never_starts(cluster):
    with Gate(cluster) as gate:
        host = add_gated_host(cluster, gate)
        cluster.cli(*CREATION)
        cluster.add_host("b")
        drain = ("drain", "a", "--to", "b")
        said = freeze_during(
            cluster, gate, host, host_call("find_host", b"\x01b"), *drain, expect=FAILED
        )
        assert "fell silent" in said and "has been called off" in said
        host.thaw()
        (late,) = wait_until(lambda: cluster.cli("migration", "list"), "the start to be heard")
        assert late["state"] == "refused" and cluster.vms()["x"]["host"] == "a"


def test_it_is_unsettled_if_etcd_is_silent_too(cluster):
    with Gate(cluster) as gate, Gate(cluster) as own:
        host = add_gated_host(cluster, gate)
        cluster.cli(*CREATION)
        cluster.add_host("b")
        own.close_at(rb"/forestalled")
        drain = ("drain", "a", "--to", "b", "--etcd", own.url)
        said = freeze_during(
            cluster, gate, host, host_call("find_host", b"\x01b"), *drain, expect=UNSETTLED
        )
        assert re.search("fell silent as it was asked to start a migration, m-", said)


def test_a_drain_of_an_empty_host_that_was_called_off_sets_no_cordon(cluster):
    with Gate(cluster) as gate:
        host = add_gated_host(cluster, gate)
        cluster.add_host("b")
        drain = ("drain", "a", "--to", "b")
        freeze_during(cluster, gate, host, host_call("find_host", b"\x01b"), *drain, expect=FAILED)
        host.thaw()
        (late,) = wait_until(lambda: cluster.cli("migration", "list"), "the start to be heard")
        assert late["state"] == "refused" and not host.show()["cordoned_by"]


def test_a_creation_whose_record_has_no_reply_leaves_no_lost_vm(cluster):
    with Gate(cluster) as gate:
        add_gated_host(cluster, gate)
        gate.close_after(host_call("add_vms"))
        assert "did not answer" in cluster.cli.error(*CREATION, expect=FAILED)
        assert etcdctl(cluster, "operator", "get", "/caravan/vms/x").stdout
        gate.open()
        wait_until(lambda: not cluster.vms(), "the record to be taken back")
        assert cluster.cli(*CREATION)["state"] == "running"


@pytest.mark.parametrize("reboots", [False, True])
def test_nor_if_its_agent_ends_before_etcd_is_back(cluster, reboots):
    with Gate(cluster) as gate:
        host = add_gated_host(cluster, gate)
        cluster.cli("vm", "create", "made", "--host", "a", "--template", "t")
        gate.close_after(host_call("add_vms"))
        assert "did not answer" in cluster.cli.error(*CREATION, expect=FAILED)
        host.kill() if reboots else host.kill_agent()
        host.command[host.command.index(gate.url)] = cluster.etcd.url
        host.start()
        states = {name: vm["state"] for name, vm in cluster.vms().items()}
        assert states == {"made": "lost" if reboots else "running"}


def test_nor_if_the_next_agent_cannot_list_its_notes_at_first(cluster):
    with Gate(cluster) as gate:
        host = add_gated_host(cluster, gate)
        gate.close_after(host_call("add_vms"))
        assert "did not answer" in cluster.cli.error(*CREATION, expect=FAILED)
        host.kill_agent()
        host.command[host.command.index(gate.url)] = cluster.etcd.url
        notes = host.state_dir / "a.unmade"
        aside = notes.rename(host.state_dir / "aside")
        notes.touch()
        host.start()
        notes.unlink()
        aside.rename(notes)
        wait_until(lambda: not cluster.vms(), "the records to be taken back")


def plant_vms(cluster, count):
    """Records of VMs on host `a`. Their uids are 128 and up, and so take two bytes each."""
    names, writes = [], []
    for uid in range(128, 128 + count):
        names.append(f"v{uid:04}")
        numbers = bytes([3 << 3, uid & 127 | 128, uid >> 7, 4 << 3, 1])
        record = field(1, names[-1].encode()) + field(2, b"a") + numbers
        value = "".join(f"\\x{byte:02x}" for byte in record)
        writes += [f'put /caravan/{keys}/{names[-1]} "{value}"' for keys in ("vms", "vms-on/a")]
    for first in range(0, len(writes), 100):
        script = "\n".join(["", *writes[first:][:100], "", "", ""])
        etcdctl(cluster, "operator", "txn", input=script.encode()).check_returncode()
    return names


def test_a_deletion_of_over_a_thousand_vms_is_of_all_or_none(cluster):
    cluster.add_host("a").kill_agent()
    names = plant_vms(cluster, 1001)
    with Gate(cluster) as gate:
        gate.close_at(b"/caravan/hosts/a/struck/%d" % (127 + len(names)))
        said = cluster.cli.error("vm", "delete", *names, "--force", "--etcd", gate.url)
    assert len(cluster.vms()) == len(names)
    assert "at most 1000 VMs" in said
    cluster.cli("vm", "delete", *names[1:], "--force")
    assert list(cluster.vms()) == names[:1]


def drain_and_pass_the_refusal_on(cluster):
    """A command leaves a slow etcd behind. This one cannot end yet, since its output is full."""

    def is_over():
        keys = etcdctl(
            cluster, "operator", "get", "/caravan/migrations/", "--prefix", "--keys-only"
        )
        return re.search(rb"/(ending|final)\n", keys.stdout)

    command = cluster.cli.command("drain", "a", "--to", "b", "-o", "json")
    reading, writing = os.pipe()
    with open(writing, "wb", 0) as full:
        full.write(b"\n" * fcntl.fcntl(full, fcntl.F_GETPIPE_SZ))
        drain = subprocess.Popen(
            command, env=cluster.cli.environment, stdin=subprocess.DEVNULL, stdout=full
        )
    with drain, open(reading, "rb") as output:
        wait_until(is_over, "the refusal to be passed on")
        refusal = json.loads(output.read())
    assert drain.returncode == REFUSED
    return refusal


@pytest.mark.parametrize("held_up", ["outcome", "final"])
@pytest.mark.parametrize("closer", ["source", "destination"])
def test_a_refusal_stands_though_its_source_could_not_record_it(cluster, closer, held_up):
    with Gate(cluster) as gate:
        a = add_gated_host(cluster, gate)
        b = cluster.add_host("b", memory="1MiB")
        cluster.cli("template", "create", "large", "--host", "a", "--size", "4MiB")
        cluster.cli("vm", "create", "x", "--host", "a", "--template", "large")
        gate.close_at(host_call("close_migration"))
        # A drain to a host that has been missed is refused before it has a record.
        with unmissed(cluster, b) if closer == "source" else contextlib.nullcontext():
            refusal = drain_and_pass_the_refusal_on(cluster)
        a.kill_agent()
        if held_up == "final":  # As if a member had died between the two writes of that call.
            etcdctl(
                cluster, "operator", "put", f"/caravan/migrations/{refusal['id']}/outcome", "abort"
            )
        if closer == "source":
            a.command[a.command.index(gate.url)] = cluster.etcd.url
            a.start()

        key = f"/caravan/migrations/{refusal['id']}/final"
        wait_until(lambda: etcdctl(cluster, "operator", "get", key).stdout, "the record to close")
        (status,) = cluster.cli("migration", "list")
        assert (status["state"], status["reason"]) == ("refused", refusal["reason"])


def test_a_pause_touches_no_later_vm_of_the_same_name(cluster):
    cluster.add_host("a")
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    cluster.cli(*CREATION)
    with ThreadPoolExecutor() as pool, Gate(cluster) as gate:
        gate.close_at(rb"/caravan/[a-z-]*labels/")
        said = pool.submit(cluster.cli.error, "vm", "pause", "x", "--etcd", gate.url)
        gate.wait_until_closed()
        cluster.cli("vm", "delete", "x")
        cluster.cli(*CREATION)
        gate.open()
        assert "not the one that this was meant for" in said.result()
    assert cluster.placement() == {("a", "running")}
