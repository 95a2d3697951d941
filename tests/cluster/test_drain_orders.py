"""The source's agent sees a drain through: past a neighbour that dies, beside other drains, and for
several hosts at once."""

import pytest
from harness import ABORTED, REFUSED, BAD_INPUT, apply_herd, wait_until
from harness.clients import GuestClient
from harness.gate import Gate, host_call
from harness.intruder import api_channel
from test_every_call import begin
from test_placement import add, apply_two_families


def hosts_of_vms(cluster):
    return sorted(vm["host"] for vm in cluster.vms().values())


@pytest.mark.parametrize("watched", [True, False], ids=["watched", "terminal-closed"])
def test_a_drain_goes_on_to_another_neighbour_when_its_destination_dies(cluster, tmp_path, watched):
    add(cluster, "a")
    b = add(cluster, "b", "1GiB")
    add(cluster, "c")
    names = apply_herd(cluster, count=2, writes_per_s=0)
    flags = ("--resume-within", "0", "--bandwidth", "1mbit")
    with cluster.cli.daemon(tmp_path / "it", "drain", "a", *flags) as it:
        (first,) = wait_until(lambda: cluster.cli("migration", "list"), "its first leg")
        cluster.wait_for_migration(first["id"], lambda leg: leg["state"] == "copying")
        if not watched:
            it.kill()
        b.kill()
        second = wait_until(lambda: cluster.cli("migration", "list", "--host", "c"), "the next")[0]
        cluster.cli("migration", "set", second["id"], "--bandwidth", "unlimited")
        wait_until(lambda: not it.running(), "the command to end")
        assert not watched or it.exit_code() == 0, it.log()
    wait_until(lambda: cluster.placement() == {("c", "running")}, "the VMs to arrive")
    assert [(m["destination"], m["vms"]) for m in cluster.cli("migration", "list")] == [
        ("b", names),
        ("c", names),
    ]


def test_a_cancelled_drain_tries_no_other_neighbour(cluster, tmp_path):
    for name in "abc":
        add(cluster, name)
    apply_herd(cluster)
    with cluster.cli.daemon(tmp_path / "it", "drain", "a", "--bandwidth", "1mbit") as it:
        (leg,) = wait_until(lambda: cluster.cli("migration", "list"), "its leg")
        cluster.cli("migration", "cancel", leg["id"])
        wait_until(lambda: not it.running(), "the command to end")
        assert it.exit_code() == ABORTED
    assert len(cluster.cli("migration", "list")) == 1 and set(hosts_of_vms(cluster)) == {"a"}


def test_a_caller_of_the_api_need_name_no_neighbour_for_a_split(cluster):
    add(cluster, "a")
    for name in "bc":
        add(cluster, name, "8MiB")
    add(cluster, "far", site="lima")
    apply_two_families(cluster)
    with api_channel(cluster, "a", "operator") as channel:
        assert list(begin(channel, "StartDrain", "split: true", "Drains"))
    wait_until(lambda: set(hosts_of_vms(cluster)) == {"b", "c"}, "the VMs to arrive")


def test_drains_at_once_spread_over_the_spares(cluster, fleet):
    """A spare can just hold two groups."""
    fleet.add_site("oslo", full=3, spares=3, memory="4MiB")
    sources = ["oslo0", "oslo1", "oslo2"]
    cluster.cli("host", "cordon", *sources)
    drains = cluster.each(lambda name: cluster.cli("drain", name, "--bandwidth", "20mbit"), sources)
    assert {drain["destination"] for drain in drains.values()} == {"oslo3", "oslo4", "oslo5"}


def test_a_rack_is_split_among_the_other_hosts(cluster, fleet):
    fleet.add_site("oslo", full=6, spares=0, memory="5MiB", vms=6)
    rack = ("oslo0", "oslo1")
    assert cluster.cli("drain", "oslo0", expect=REFUSED)["groups"][0]["state"] == "refused"
    plan = cluster.cli("drain", *rack, "--dry-run")
    assert [drain["state"] for drain in plan["drains"]] == ["fits", "fits"]

    done = cluster.cli("drain", *rack)
    assert done["empty_hosts"] == list(rack)
    hosts = hosts_of_vms(cluster)
    assert len(hosts) == 36 and not set(hosts) & set(rack)
    assert all(len(drain["groups"]) > 1 for drain in done["drains"])


def test_a_selector_drains_its_hosts_and_says_which_are_not_empty(cluster, fleet):
    fleet.add_site("oslo", full=2, spares=0, memory="16MiB")
    add(cluster, "idle")
    cluster.cli("drain", "--selector", "site=nowhere", expect=BAD_INPUT)
    cluster.cli("drain", "oslo0", "oslo1", "--to", "oslo1", expect=BAD_INPUT)

    done = cluster.cli("drain", "--selector", "site=oslo", expect=ABORTED)
    assert done["empty_hosts"] == ["idle"]
    assert [drain["state"] for drain in done["drains"]] == ["committed", "refused", "refused"]
    assert fleet.hosts_that_are("cordoned") == {"idle"}


def test_a_cordon_says_what_is_on_its_way(cluster, herd):
    id = cluster.begin_slow_drain(bandwidth="1mbit")
    said = cluster.cli.run("host", "cordon", "b")
    assert id in said.stderr and "migration cancel" in said.stderr
    assert cluster.cli("host", "cordon", "b")["inbound_migrations"] == [id]
    cluster.cli("migration", "cancel", id)


def test_the_json_of_a_drain_has_one_shape(cluster):
    cluster.add_hosts("a", "b")
    apply_herd(cluster, count=2, writes_per_s=0)
    shapes = []
    for source, *flags in ("a", "--to", "b"), ("b",), ("a", "--split"), ("b", "--to-disk"):
        shapes.append(set(cluster.cli("drain", source, *flags)))
        cluster.cli("host", "uncordon", source)
    assert all(shape == shapes[0] for shape in shapes) and "groups" in shapes[0]


def test_several_hosts_that_go_to_disk_move_nothing(cluster, fleet):
    fleet.add_site("oslo", full=2, spares=1, memory="16MiB")
    done = cluster.cli("drain", "oslo0", "oslo1", "--to-disk")
    assert done["empty_hosts"] == ["oslo0", "oslo1"]
    assert cluster.placement() == {("oslo0", "saved"), ("oslo1", "saved")}


def test_a_vm_whose_commit_has_won_is_shown_where_it_answers(cluster):
    with Gate(cluster) as gate:
        cluster.add_host("a")
        cluster.add_host("b", flags=("--etcd", gate.url))
        (name,) = apply_herd(cluster, count=1, writes_per_s=0)
        address = cluster.vms()[name]["address"]
        gate.close_at(host_call("list_arrivals"))
        id = cluster.begin("drain", "a", "--to", "b")
        gate.wait_until_closed()
        vm = cluster.cli("vm", "show", name)
        assert vm["address"] == address and GuestClient(address)("PING")
        gate.open()
        cluster.outcome(id)


def test_an_order_whose_agent_restarts_says_so(cluster, tmp_path):
    a, _ = cluster.add_hosts("a", "b")
    apply_herd(cluster, count=2, writes_per_s=0)
    with cluster.cli.daemon(tmp_path / "it", "drain", "a", "--bandwidth", "1mbit") as it:
        (leg,) = wait_until(lambda: cluster.cli("migration", "list"), "its leg")
        cluster.wait_for_migration(leg["id"], lambda leg: leg["state"] == "copying")
        a.kill_agent()
        a.start()
        wait_until(lambda: not it.running(), "the command to end")
        assert it.exit_code() == ABORTED, it.log()
    wait_until(lambda: cluster.placement() == {("a", "running")}, "the VMs to be at home")
    assert len(cluster.cli("migration", "list")) == 1
