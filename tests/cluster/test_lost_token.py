"""A host's VMs are found, or its agent does not start, whatever has become of its token."""

import re
import shutil
import subprocess

import pytest
from harness import free_address, wait_until
from harness.daemon import process_state
from test_adoption import add_host, assert_intact, create, needs_root, set_flag
from test_adoption import waits_or_serves
from test_amnesia import back_up, restore

APART = ("unshare", "--user", "--map-root-user", "--pid", "--fork", "--mount-proc", "--kill-child")


def wipe_etcd(cluster):
    cluster.etcd.close()
    cluster.etcd.start()


def change_folder(host):
    host.state_dir = host.state_dir.with_name("another")
    set_flag(host, "--state-dir", host.state_dir)


@pytest.mark.parametrize("changed", [None, "--listen", "--etcd", "authority"])
def test_a_host_that_has_lost_a_token_which_it_cannot_work_out_keeps_its_vms(cluster, changed):
    a = add_host(cluster)
    vm = create(cluster, "x")
    a.kill_agent()
    change_folder(a)
    wipe_etcd(cluster)
    if changed == "--listen":
        set_flag(a, "--listen", free_address())
    if changed == "--etcd":
        a.command += ["--etcd", cluster.etcd.url + "/"]
    if changed == "authority":
        cluster.cli("certs", "renew", cluster.certs, "--authority")
    a.start()
    assert_intact(cluster, vm)


def test_so_does_one_to_which_etcd_gives_the_token_of_an_earlier_life(cluster, tmp_path):
    a = cluster.add_host("a")
    backup = back_up(cluster, tmp_path / "backup")
    restore(cluster)
    change_folder(a)
    a.start()
    cluster.cli("template", "create", "t", "--host", "a", "--size", "1MiB")
    vm = create(cluster, "x")
    restore(cluster, backup)
    shutil.rmtree(a.state_dir)
    a.start()
    assert_intact(cluster, vm)


@needs_root
@pytest.mark.parametrize("lost", [False, True], ids=["token-in-etcd", "token-lost"])
def test_an_agent_in_other_namespaces_with_another_folder_does_not_start(cluster, lost):
    if subprocess.run([*APART, "true"]).returncode != 0:
        pytest.skip("it needs the right to make a user namespace")
    a = add_host(cluster)
    vm = create(cluster, "x")
    a.kill_agent()
    change_folder(a)
    if lost:
        wipe_etcd(cluster)
    usual = a.command
    a.command = [*APART, *usual]
    assert waits_or_serves(a), "the agent overlooked a process that holds its memory"
    assert "holds this host's memory" in a.log()
    (inner,) = a.children()
    a.kill_agent()
    wait_until(lambda: process_state(inner) in (None, "Z"), "the agent to end")
    a.command = usual
    a.start()
    assert_intact(cluster, vm)


def test_a_namesake_in_another_cluster_takes_no_vm_and_is_not_kept_out(cluster, make_cluster):
    """It even has the address of the host, whose agent is down."""
    a = add_host(cluster)
    vm = create(cluster, "x")
    a.kill_agent()
    other = make_cluster()
    namesake = other.add_host("a", address=a.address)
    assert namesake.copies() == 0
    namesake.kill()
    wait_until(lambda: not namesake.running(), "it to free the address")
    a.start()
    assert_intact(cluster, vm)


def test_nor_does_it_ask_the_kernel_about_each_of_those_vms(cluster, make_cluster, tmp_path):
    """Beside a thousand, that took over a minute. Other tests' hosts have another name."""
    cluster.add_host("crowded")
    cluster.cli("template", "create", "t", "--host", "crowded", "--size", "256KiB")
    names = [f"x{i}" for i in range(60)]
    for name in names:
        cluster.cli("vm", "create", name, "--host", "crowded", "--template", "t", "--paused")
    calls = tmp_path / "calls"
    tracer = ("strace", "--daemonize", "--trace=fcntl", "--output", calls)
    make_cluster().add_host("crowded", prefix=tracer)
    # A question about one of them would be a range that begins among the numbers of inodes.
    questions = re.findall(r"F_OFD_GETLK, .*l_start=(\d+)", calls.read_text())
    assert 0 < len(questions) < len(names)
    assert not [start for start in questions if 1 < int(start) < 1 << 32]
