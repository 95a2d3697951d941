"""`drain --to-disk`, and a host that shuts down. tests/sim/saves_test.cc has the races."""

import os
import resource
import shutil
import signal

import pytest
from harness import (
    ABORTED,
    BAD_INPUT,
    FAILED,
    MIB,
    REFUSED,
    Cli,
    GuestClient,
    Writers,
    apply_herd,
    snapshot,
    wait_until,
)
from harness.daemon import process_state


def files(host):
    return list(host.state_dir.glob("*.saves/*"))


def reboot(host):
    host.kill()
    host.start()


def wait_for(cluster, *places):
    wait_until(lambda: cluster.placement() == set(places), f"the VMs to be {places}")


def addresses(vms):
    return {vm["name"]: vm["address"] for vm in vms}


def as_host(cluster, name, agent):
    """The command line of root on that host, which has no other certificate and no member."""
    certs = cluster.directory / f"{name}-certs"
    certs.mkdir()
    for file in ("ca.crt", f"host-{name}.crt", f"host-{name}.key"):
        shutil.copy(cluster.certs / file, certs)
    return lambda *words, **options: Cli()(
        *words, "--agent", agent.address, "--certs", certs, **options
    )


@pytest.mark.sanitize
def test_vms_resume_once_with_their_bytes_their_sharing_and_their_addresses(cluster):
    a, _ = cluster.add_hosts("a", "b")
    names = [*apply_herd(cluster, "--paused", size="16MiB", count=4), "fork"]
    cluster.cli("vm", "clone", "web-0", "fork", "--paused")
    before, used = snapshot(cluster, names), a.show()["frames_used"]
    ports = addresses(cluster.vms().values())
    assert cluster.cli("drain", "a", "--to-disk", "--dry-run")["state"] == "fits"
    assert (a.show()["state"], files(a)) == ("ready", [])

    status = cluster.cli("drain", "a", "--to-disk")
    assert (status["saved_vms"], status["source_empty"]) == (sorted(names), True)
    assert files(a)[0].stat().st_size == status["save_bytes"] < 1.02 * status["footprint_bytes"]
    wait_until(lambda: status["id"] in str(cluster.cli("events")), "the event that names the save")
    assert cluster.cli("migration", "watch", status["id"])["saved_vms"] == sorted(names)
    assert (cluster.placement(), a.show()["state"]) == ({("a", "saved")}, "cordoned")
    for command in ("vm pause fork", "vm dump fork", "drain a --to b"):
        assert "caravan vm resume" in str(cluster.cli.run(*command.split(), expect=FAILED))
    a.kill()
    old_disk = shutil.copytree(a.state_dir, cluster.directory / "old")

    a.start()
    wait_for(cluster, ("a", "paused"))
    wait_until(lambda: not files(a), "the save to be removed")
    snapshot(cluster, names).assert_equals(before)
    assert addresses(cluster.vms().values()) == ports
    a.wait_for_frames(used)

    a.kill()
    shutil.rmtree(a.state_dir)
    old_disk.rename(a.state_dir)
    a.start()
    assert "resumed before" in cluster.cli.error("vm", "resume", "fork", expect=FAILED)
    assert cluster.placement() == {("a", "unknown")}
    cluster.cli("vm", "delete", "web-1")
    names.remove("web-1")
    assert len(cluster.cli("vm", "resume", "fork", "--force")) == len(names)
    assert snapshot(cluster, names).contents.items() < before.contents.items()
    cluster.assert_no_leaks()


def test_a_host_saves_and_resumes_by_its_own_certificate_while_no_member_answers(cluster):
    elsewhere = cluster.directory / "elsewhere"
    a = cluster.add_host("a", flags=("--save-dir", elsewhere))
    cluster.add_host("b")
    names = apply_herd(cluster, writes_per_s=500)
    ports = addresses(cluster.vms().values())
    root = as_host(cluster, "a", a)
    assert "operator" in as_host(cluster, "b", a)("vm", "list", expect=FAILED)["error"]
    assert "needs a member" in root("vm", "delete", "web-0", expect=BAD_INPUT)["error"]
    with Writers(cluster, names) as writers:
        cluster.etcd.kill()
        assert root("drain", "a", "--to-disk")["save_file"].startswith(str(elsewhere))
        a.kill()
        a.begin_start()
        wait_until(lambda: root("host", "show", "a", expect=None).get("pid") == a.pid, "the agent")
        assert "--force" in root("vm", "resume", "web-0", expect=FAILED)["error"]
        assert {vm["state"] for vm in root("vm", "list")} == {"saved"}
        assert addresses(root("vm", "resume", "web-0", "--force")) == ports
        writers.wait_for_answers()
    cluster.etcd.start()
    a.wait_until_it_answers()
    cluster.cli("drain", "a", "--to", "b")
    writers.assert_nothing_lost()


def test_a_save_that_fails_leaves_the_vms_running_and_a_damaged_one_never_runs(cluster, herd):
    a = cluster.hosts["a"]
    unlimited = resource.RLIM_INFINITY
    with Writers(cluster, herd) as writers:
        resource.prlimit(a.pid, resource.RLIMIT_FSIZE, (MIB, unlimited))
        assert "too large" in cluster.cli("drain", "a", "--to-disk", expect=REFUSED)["reason"]
        assert (a.show()["state"], files(a)) == ("ready", [])
        resource.prlimit(a.pid, resource.RLIMIT_FSIZE, (unlimited, unlimited))
        cluster.cli("drain", "a", "--to-disk", "--timeout", "1ms", expect=ABORTED)
        assert not files(a)
        writers.wait_for_answers()
        cluster.cli("drain", "a", "--to-disk")

    (file,) = files(a)
    sound = file.read_bytes()
    middle = len(sound) // 2
    for damaged in (sound[:middle], sound[:middle] + bytes(8) + sound[middle + 8 :]):
        a.kill()
        file.write_bytes(damaged)
        a.start()
        wait_for(cluster, ("a", "lost"))
        said = cluster.cli.error("vm", "resume", "web-0", "--force", expect=FAILED)
        assert f"{file} is damaged" in said
    file.write_bytes(sound)
    cluster.cli("vm", "resume", "web-0", "--force")
    writers.assert_nothing_lost()
    cluster.assert_no_leaks()


def crowd_a_small_neighbour(cluster):
    """About half of the VMs fit on `b`."""
    a = cluster.add_host("a")
    cluster.add_host("b", memory="48MiB")
    return a, apply_herd(cluster, size="16MiB", private_fraction=0.5, writes_per_s=0)


@pytest.mark.parametrize("flags", ["--to b", "--deadline 30s"])
def test_with_a_neighbour_it_saves_only_what_cannot_move(cluster, flags):
    _, names = crowd_a_small_neighbour(cluster)
    with Writers(cluster, names) as writers:
        status = cluster.cli("drain", "a", "--to-disk", *flags.split())
    assert sorted(status["committed_vms"] + status["saved_vms"]) == names
    assert status["source_empty"]
    wait_for(cluster, ("a", "saved"), ("b", "running"))
    cluster.cli("vm", "resume", *status["saved_vms"])
    writers.assert_nothing_lost()


def test_a_shutdown_moves_what_it_may_and_saves_the_rest(cluster):
    a, names = crowd_a_small_neighbour(cluster)
    cluster.cli("vm", "label", "web-0", "role=till")
    cluster.cli("rule", "create", "tills", "--stay", "role=till")
    with Writers(cluster, names) as writers:
        a.kill_agent(signal.SIGPWR)
        reboot(a)
        wait_for(cluster, ("a", "running"), ("b", "running"))
        assert (cluster.vms()["web-0"]["host"], a.show()["state"]) == ("a", "ready")
        writers.wait_for_answers()

        # systemd sends both signals at once, and this agent has never reached a member.
        root, pid = as_host(cluster, "a", a), cluster.vms()["web-0"]["pid"]
        a.kill_agent(signal.SIGTERM)
        cluster.etcd.kill()
        a.begin_start()
        wait_until(lambda: root("host", "show", "a", expect=None).get("pid") == a.pid, "the agent")
        assert process_state(pid) not in (None, "Z")
        a.freeze_agent()
        for number in (signal.SIGPWR, signal.SIGTERM):
            os.kill(a.pid, number)
        a.kill_agent(signal.SIGCONT)
    cluster.etcd.start()
    reboot(a)
    wait_for(cluster, ("a", "running"), ("b", "running"))
    writers.assert_nothing_lost()


def test_a_roll_can_save_a_host_that_has_nowhere_to_go(cluster):
    a = cluster.add_host("a")
    cluster.cli("template", "create", "web", "--host", "a", "--size", "1MiB")
    vm = cluster.cli("vm", "create", "web-0", "--host", "a", "--template", "web")
    GuestClient(vm["address"])("SET", 0, "kept")
    hook = f"ls {a.state_dir}/a.saves/*.save"
    roll = cluster.cli("fleet", "roll", "--to-disk", "--exec", hook, "--no-restart")
    assert (roll["state"], cluster.placement()) == ("done", {("a", "running")})
    assert GuestClient(vm["address"])("GETRANGE", 0, 0, 3) == b"kept"
    assert a.show()["state"] == "ready"
