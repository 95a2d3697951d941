"""Saves to disk, and a host that shuts down. tests/sim/saves_test.cc has the races."""

import os
import shutil
import signal

import pytest
from harness import (
    BAD_INPUT,
    FAILED,
    ROOT,
    Cli,
    GuestClient,
    Writers,
    apply_herd,
    snapshot,
    wait_until,
)


def files(host):
    return list(host.state_dir.glob("*.saves/*"))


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


def shut_down(host):
    host.kill_agent(signal.SIGPWR)
    host.kill()


def wait_for_agent(root, host):
    wait_until(lambda: root("host", "show", "a", expect=None).get("pid") == host.pid, "the agent")


@pytest.mark.sanitize
def test_vms_resume_once_with_their_bytes_their_sharing_and_their_addresses(cluster):
    a, _ = cluster.add_hosts("a", "b")
    names = [*apply_herd(cluster, "--paused", size="16MiB", count=4), "fork"]
    cluster.cli("vm", "clone", "web-0", "fork", "--paused")
    before, used = snapshot(cluster, names), a.show()["frames_used"]
    ports = addresses(cluster.vms().values())
    shut_down(a)
    old_disk = shutil.copytree(a.state_dir, cluster.directory / "old")

    a.start()
    wait_for(cluster, ("a", "paused"))
    wait_until(lambda: not files(a), "the save to be removed")
    snapshot(cluster, names).assert_equals(before)
    assert (addresses(cluster.vms().values()), a.show()["state"]) == (ports, "ready")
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
        # systemd sends both signals at once, and this agent has never reached a member.
        a.kill_agent(signal.SIGTERM)
        cluster.etcd.kill()
        a.begin_start()
        wait_for_agent(root, a)
        a.freeze_agent()
        for number in (signal.SIGPWR, signal.SIGTERM):
            os.kill(a.pid, number)
        a.kill_agent(signal.SIGCONT)
        a.kill()
        assert len(list(elsewhere.glob("*/*.save"))) == 1

        a.begin_start()
        wait_for_agent(root, a)
        assert "--force" in root("vm", "resume", "web-0", expect=FAILED)["error"]
        assert {vm["state"] for vm in root("vm", "list")} == {"saved"}
        assert addresses(root("vm", "resume", "web-0", "--force")) == ports
        writers.wait_for_answers()
    cluster.etcd.start()
    a.wait_until_it_answers()
    cluster.cli("drain", "a", "--to", "b")
    writers.assert_nothing_lost()


def test_an_unattended_host_resumes_its_vms_before_its_uplink_is_back(cluster):
    a = cluster.add_host("a", flags=("--resume-unattended",))
    cluster.add_host("b")
    names = apply_herd(cluster)
    with Writers(cluster, names) as writers:
        cluster.etcd.kill()
        shut_down(a)
        a.begin_start()
        wait_until(lambda: "resumed, without the registry" in a.log(), "the VMs to resume")
        writers.wait_for_answers()
    cluster.etcd.start()
    a.wait_until_it_answers()
    wait_for(cluster, ("a", "running"))
    writers.assert_nothing_lost()


@pytest.mark.parametrize("obstacle", [None, "a rule", "no member"])
def test_a_shutdown_that_has_time_moves_what_fits_and_saves_the_rest(cluster, obstacle):
    a = cluster.add_host("a", flags=("--shutdown-deadline", "10m"))
    cluster.add_host("b", memory="48MiB")  # About half of the VMs fit there.
    names = apply_herd(cluster, size="16MiB", private_fraction=0.5, writes_per_s=0)
    if obstacle == "a rule":
        for name in names[:-2]:
            cluster.cli("vm", "label", name, "role=till")
        cluster.cli("rule", "create", "tills", "--stay", "role=till")
    with Writers(cluster, names) as writers:
        if obstacle == "no member":
            cluster.etcd.kill()
        shut_down(a)
        if obstacle == "no member":
            cluster.etcd.start()
        a.start()
        hosts = "a" if obstacle == "no member" else "ab"
        wait_for(cluster, *((host, "running") for host in hosts))
        if obstacle == "a rule":
            assert [name for name, vm in cluster.vms().items() if vm["host"] == "b"] == names[-2:]
        writers.wait_for_answers()
    writers.assert_nothing_lost()
    assert a.show()["state"] == "ready"


def test_an_old_save_does_not_resume_while_the_host_that_has_its_vms_is_awaited(cluster, herd):
    a, b = cluster.hosts["a"], cluster.hosts["b"]
    shut_down(a)
    old_disk, old_registry = (
        shutil.copytree(a.state_dir, cluster.directory / "old"),
        cluster.snapshot(),
    )
    a.start()
    wait_for(cluster, ("a", "running"))
    cluster.cli("drain", "a", "--to", "b")
    a.kill()
    shutil.rmtree(a.state_dir)
    old_disk.rename(a.state_dir)
    b.kill_agent()
    cluster.restore(old_registry)

    a.start()

    def decided():
        vm = cluster.vms()[herd[0]]
        return vm if vm["state"] == "running" or "yet to hear from b" in vm["note"] else None

    assert wait_until(decided, "the save to be tried")["state"] == "saved"
    b.start()
    wait_for(cluster, ("b", "running"))
    assert "have resumed" not in a.log().rpartition("listening on")[2]


def test_a_save_resumes_once_no_host_is_awaited(cluster, herd):
    a, b = cluster.hosts["a"], cluster.hosts["b"]
    shut_down(a)
    b.kill_agent()
    cluster.restore(cluster.snapshot())
    a.start()
    wait_until(lambda: "yet to hear from b" in cluster.vms()[herd[0]]["note"], "the save to wait")
    b.start()
    wait_for(cluster, ("a", "running"))


def test_a_damaged_save_never_runs(cluster, herd):
    a = cluster.hosts["a"]
    with Writers(cluster, herd) as writers:
        writers.wait_for_answers()
        shut_down(a)

    (file,) = files(a)
    sound = file.read_bytes()
    middle = len(sound) // 2 // 4096 * 4096
    # In more than a template's blocks, which a resume skips once the host has that template.
    spotted = bytearray(sound)
    for offset in range(middle // 2, middle * 3 // 2, 65536):
        spotted[offset] ^= 1
    for damaged in (sound[:middle], spotted):
        file.write_bytes(damaged)
        a.start()
        wait_for(cluster, ("a", "lost"))
        said = cluster.cli.error("vm", "resume", "web-0", "--force", expect=FAILED)
        assert f"{file} is damaged" in said
        a.kill()
    file.write_bytes(bytes(8) + sound[8:])
    a.start()
    wait_until(lambda: f"{file} is damaged" in cluster.vms()["web-0"]["note"], "the file's name")
    with file.open("r+b") as mended:  # The agent keeps reading it, so it must never be cut short.
        mended.write(sound[:8])
    wait_for(cluster, ("a", "running"))
    writers.assert_nothing_lost()
    cluster.assert_no_leaks()


def test_a_save_of_0_3_0_resumes(cluster):
    """`one` and `two` were made from a template of numbered pages, and `fork` is one's clone."""
    a = cluster.add_host("a")
    root = as_host(cluster, "a", a)
    a.kill()
    cluster.etcd.kill()
    shutil.copytree(ROOT / "tests/fixtures/0.3.0.saves", a.state_dir / "a.saves")
    a.begin_start()
    wait_for_agent(root, a)
    vms = {vm["name"]: vm for vm in root("vm", "resume", "one", "--force")}
    states = {name: vm["state"] for name, vm in vms.items()}
    assert states == {"one": "running", "two": "paused", "fork": "running"}
    for name in ("one", "fork"):
        guest = GuestClient(vms[name]["address"])
        assert (guest("GETRANGE", 0, 0, 3), guest("GETRANGE", 9, 0, 5)) == (b"kept", b"page 9")
    assert root("host", "show", "a")["frames_used"] < 48


def test_an_agent_that_restarts_leaves_a_host_safe_to_switch_off(cluster, herd):
    a = cluster.hosts["a"]
    cluster.cli("drain", "a", "--to-disk")
    for ending in (signal.SIGKILL, signal.SIGTERM):
        a.kill_agent(ending)
        a.start()  # It listens only once every save that is due has resumed.
        assert cluster.placement() == {("a", "saved")}
    a.kill()
    a.start()
    assert cluster.placement() == {("a", "running")}
