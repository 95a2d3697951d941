"""A command that spans hosts does all of its work or none, and says what is so."""

from harness import BAD_INPUT, DONE, FAILED, apply_herd, wait_until
from harness.daemon import process_state
from harness.gate import Gate, host_call


def test_a_deletion_that_fails_deletes_nothing(cluster):
    """Host `b` agrees, and loses etcd at its first write for the deletion."""
    with Gate(cluster) as gate:
        a = cluster.add_host("a")
        b = cluster.add_host("b", flags=("--etcd", gate.url))
        for name in "ab":
            cluster.cli("template", "create", "web", "--host", name, "--size", "1MiB")
            cluster.cli("vm", "create", f"on-{name}", "--host", name, "--template", "web")
        gate.close_at(host_call("tombstone_vms"))
        report = cluster.cli("vm", "delete", "on-a", "on-b", expect=DONE)
        assert report["may_still_run"] == ["on-b"]
        assert not cluster.vms() and a.copies() == 0
        gate.open()
        wait_until(lambda: b.copies() == 0, "b to end its VM", within_s=30)


def test_pruning_by_a_selector_that_matches_nothing_is_an_error(cluster):
    cluster.add_host("a")
    error = cluster.cli.error("template", "prune", "--selector", "site=typo", expect=BAD_INPUT)
    assert "no host matches" in error


def test_not_even_force_prunes_a_last_copy_that_a_silent_hosts_vms_may_map(cluster):
    _, b = cluster.add_hosts("a", "b")
    cluster.cli("template", "create", "web", "--host", "a", "--size", "1MiB")
    cluster.cli("vm", "create", "user", "--host", "a", "--template", "web")
    cluster.cli("drain", "a", "--to", "b")
    b.kill_agent()
    pruning = cluster.cli("template", "prune", "--host", "a", "--force", expect=None)
    assert pruning["pruned"] == [] and "VMs on b" in pruning["failures"][0]


def test_a_dry_run_plans_the_roll_that_the_command_would_take_over(cluster, fleet):
    fleet.add_site("oslo", full=2, spares=0, memory="16MiB")
    cluster.add_host("gone", flags=("--label", "site=lima")).kill_agent()
    held = [fleet.hold(name) for name in ("oslo0", "oslo1")]
    runner = fleet.roll()
    (first,) = wait_until(fleet.hooked, "the first hook")
    id = cluster.cli("fleet", "pause")["id"]
    for path in held:
        path.unlink()
    wait_until(lambda: fleet.steps()[first] == "done", "the first host")
    runner.interrupt()
    cluster.cli("host", "delete", "gone")

    plan = cluster.cli("fleet", "roll", "--no-restart", "--exec", fleet.hook, "--dry-run")
    moves = [move for wave in plan["waves"] for move in wave["moves"]]
    (second,) = {"oslo0", "oslo1"} - {first}
    assert [(move["host"], move["destination"], move["refill"]) for move in moves] == [
        (second, first, False),
        (first, second, True),
    ]
    assert plan["takes_over"] == id and not plan["stranded"]


def test_a_roll_whose_refill_fails_is_not_done(cluster, fleet):
    fleet.add_site("oslo", full=2, spares=0, memory="16MiB")
    groups = fleet.groups()
    held = {name: fleet.hold(name) for name in ("oslo0", "oslo1")}
    runner = fleet.roll("--retries", 0)
    held.pop(wait_until(fleet.hooked, "the first hook")[0]).unlink()
    wait_until(lambda: len(fleet.hooked()) == 2, "the second hook")
    cluster.cli("vm", "label", *cluster.vms(), "licence=usb")
    cluster.cli("rule", "create", "dongle", "--stay", "licence=usb")
    held.popitem()[1].unlink()
    wait_until(lambda: not runner.running(), "the roll to end")
    assert (runner.exit_code(), fleet.status()["state"]) == (FAILED, "incomplete")

    cluster.cli("rule", "delete", "dongle")
    cluster.cli("fleet", "resume")
    assert fleet.groups() == groups and len(fleet.hooked()) == 2


def test_a_vm_whose_last_copy_has_left_a_destinations_quarantine_is_lost(cluster):
    """The source takes the VMs back, and loses them before it can give its word."""
    with Gate(cluster) as gate:
        a = cluster.add_host("a", flags=("--etcd", gate.url))
        b = cluster.add_host("b", prefix=("env", "CARAVAN_FAULT_POINTS=."))
        apply_herd(cluster, count=2)
        (b.directory / "won").touch()
        gate.close_at(host_call("give_word"))
        cluster.begin("drain", "a", "--to", "b")
        wait_until(lambda: process_state(b.pid) == "T", "b to commit")
        b.kill_agent()  # Or it would hear the word over the link.
        gate.wait_until_closed()
        a.kill()
        a.command[a.command.index(gate.url)] = cluster.etcd.url
        a.start()
        b.start()
        wait_until(lambda: len(b.show().get("vms_set_aside", ())) == 2, "the quarantine")
        cluster.cli("vm", "discard", "web-0", "--host", "b")
        wait_until(lambda: cluster.vms()["web-0"]["state"] == "lost", "the VM to be called lost")
        b.kill_agent()
        assert [cluster.vms()[vm]["state"] for vm in ("web-0", "web-1")] == ["lost", "unknown"]
