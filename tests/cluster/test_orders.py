"""An order acts at most once and never after a later one, and an error says if it may have acted.

The unit test `Orders` tries every order to the registry. These try the real way there.
"""

import contextlib

import grpc
import pytest
from harness import FAILED, Cluster, wait_until
from harness.gate import Gate
from harness.intruder import api_channel, encoded, put
from harness.quota import fill, nearly_fill, small_etcd
from test_amnesia import create

ORDER = b"/caravan-receipts/"


@pytest.fixture
def gate(cluster):
    cluster.add_host("a")
    create(cluster, "x", "a")
    with Gate(cluster) as gate:
        yield gate


def labels(cluster):
    return cluster.vms()["x"]["labels"]


@contextlib.contextmanager
def labelling_without_a_reply(cluster, gate, *vms):
    """The command's first write is made. It hears nothing, and repeats that after this block."""
    gate.close_after(ORDER)
    words = ("vm", "label", *vms, "role=db", "--etcd", f"{gate.url},{gate.url}")
    with cluster.cli.daemon(cluster.directory / "label", *words) as command:
        wait_until(lambda: labels(cluster), "the first write")
        command.freeze()
        yield command
        gate.hang_up()
        gate.open()
        command.thaw()
        wait_until(lambda: not command.running(), "the command to end")


def test_an_order_that_is_sent_again_leaves_a_later_one_alone(cluster, gate):
    with labelling_without_a_reply(cluster, gate, "x") as command:
        cluster.cli("vm", "label", "x", "--remove", "role")
    assert not labels(cluster) and "caravan:" not in command.log()


def test_a_labelling_that_fails_halfway_names_what_it_has_done(cluster, gate):
    create(cluster, "y", "a")
    gate.close_at(b"/caravan/labels/y")
    words = ("vm", "label", "x", "y", "role=db", "--etcd", gate.url)
    assert "the labels of x are changed" in cluster.cli.error(*words, expect=FAILED)


def test_one_that_passes_over_a_deleted_vm_says_so_and_records_the_rest(cluster, gate):
    create(cluster, "y", "a")
    with labelling_without_a_reply(cluster, gate, "x", "y") as command:
        cluster.cli("vm", "delete", "y")
    assert "VM y has just been deleted" in command.log()
    assert "VMs x: role=db" in [event["what"] for event in cluster.cli("events")]


@pytest.mark.parametrize("last_request", [ORDER, b"/caravan/rules/"], ids=["write", "later-read"])
def test_silence_after_a_write_leaves_a_doubt(cluster, gate, last_request):
    gate.close_after(last_request)
    said = cluster.cli.error("vm", "label", "x", "role=db", "--etcd", gate.url, expect=FAILED)
    assert labels(cluster) and said.count("may have carried out the order") == 1


def test_silence_before_it_leaves_none(cluster, gate):
    gate.close_at(b"/caravan/labels/")
    said = cluster.cli.error("vm", "label", "x", "role=db", "--etcd", gate.url, expect=FAILED)
    assert "did not answer" in said and "may have" not in said


def test_vms_can_be_deleted_though_etcd_has_no_room_for_a_receipt(tmp_path):
    with Cluster(tmp_path / "cluster", small_etcd) as cluster:
        for host in cluster.add_hosts("a", "b"):
            create(cluster, f"on-{host.name}", host.name)
        nearly_fill(cluster)
        fill(cluster)
        cluster.cli("vm", "delete", "on-a", "on-b")
        assert not cluster.vms()


def arrives_late(cluster, method, kind, text):
    """A command's request as it is first sent. Its caller has gone, and so does not repeat it."""
    with api_channel(cluster, "a", "operator") as channel, contextlib.suppress(grpc.RpcError):
        call = channel.unary_unary(f"/caravan.api.Agent/{method}")
        call(encoded(kind, text), timeout=30, metadata=[("caravan-after-order", "0")])


def test_an_order_that_reaches_its_agent_late_undoes_no_later_one(cluster):
    cluster.add_host("a")
    create(cluster, "x", "a")
    cluster.cli("vm", "pause", "x")
    cluster.cli("vm", "resume", "x")
    arrives_late(cluster, "PauseVms", "api.VmOrder", 'names: "x"')
    assert cluster.placement() == {("a", "running")}

    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    arrives_late(cluster, "DeleteTemplate", "api.DeleteTemplateRequest", 'name: "t" force: true')
    assert "t" in [each["name"] for each in cluster.cli("template", "list")]
    assert not any(event["error"] for event in cluster.cli("events"))


def test_a_damaged_rule_stops_moves_but_no_listing(cluster):
    cluster.add_hosts("a", "b")
    create(cluster, "x", "a")
    put(cluster, "/caravan/rules/spoilt", b"junk")
    cluster.cli("rule", "create", "sound", "--apart", "role=db")
    cluster.cli("vm", "label", "x", "role=db")
    assert [rule["vms"] for rule in cluster.cli("rule", "list")] == [["x"]]
    advice = "caravan rule delete spoilt"
    assert advice in cluster.cli.run("rule", "list").stderr
    assert advice in cluster.cli.error("migrate", "x", "--to", "b", expect=FAILED)
    cluster.cli("rule", "delete", "spoilt")
    cluster.cli("migrate", "x", "--to", "b")
