"""A state folder belongs to one host and one agent."""

import shutil
import signal

import pytest
from harness import FAILED, UNSETTLED, GuestClient, free_address, wait_until
from test_templates import file_of, generate


def create(cluster, host="a"):
    generate(cluster, "web", host)
    flags = ("--host", host, "--template", "web", "--writes-per-s", 0)
    return cluster.cli("vm", "create", f"on-{host}", *flags)


def refusal_of(cluster, name, folder):
    cluster.cli("certs", "issue", cluster.certs, "--host", name)
    flags = ("--name", name, "--memory", "64MiB", "--listen", free_address(), "--state-dir", folder)
    with cluster.cli.daemon(cluster.directory / "refused", "agent", *flags) as agent:
        wait_until(lambda: not agent.running() or "listening on" in agent.log(), "its verdict")
        assert not agent.running() and agent.exit_code() != 0
        return agent.log()


def link(cluster, path, target):
    (cluster.directory / path).parent.mkdir(parents=True)
    (cluster.directory / path).symlink_to(target)


@pytest.mark.parametrize("folder", ["kept", "moved", "wiped", "copied"])
def test_a_host_is_renamed_only_once_its_vms_have_left(cluster, folder):
    a, _ = cluster.add_hosts("a", "b")
    vm = create(cluster)
    a.kill_agent(signal.SIGTERM)
    path = a.state_dir.rename(a.directory / "moved") if folder == "moved" else a.state_dir
    if folder == "wiped":
        shutil.rmtree(path)
    if folder == "copied":
        shutil.copytree(path.rename(a.directory / "old"), path)
    assert "belongs to host 'a', whose VM on-a" in refusal_of(cluster, "early", path)
    assert GuestClient(vm["address"])("PING")

    a.start()
    cluster.cli("drain", "a", "--to", "b")
    a.kill_agent(signal.SIGTERM)
    link(cluster, "oslo/state", path)
    cluster.add_host("oslo")


def test_a_machine_with_vms_under_two_names_is_not_called_empty(cluster):
    a, b, _ = cluster.add_hosts("a", "b", "c")
    for host in (a, b):
        create(cluster, host.name)
        host.kill_agent(signal.SIGTERM)
    b.command[b.command.index("--state-dir") + 1] = a.state_dir
    b.start()
    drain = cluster.cli.run("drain", "b", "--to", "c", expect=None)
    assert drain.returncode != 0 and "belongs to host 'a'" in drain.stdout.decode() + drain.stderr
    assert cluster.vms()["on-b"]["host"] == "c"


def test_a_host_with_a_new_name_and_a_new_folder_is_not_empty_until_its_vms_have_left(cluster):
    a, _ = cluster.add_hosts("a", "b")
    create(cluster)
    a.kill_agent(signal.SIGTERM)
    renamed = cluster.add_host("oslo", address=a.address)
    drain = cluster.cli.run("drain", "oslo", "--to", "b", expect=None)
    assert drain.returncode != 0
    assert "host 'a', whose VM on-a" in drain.stdout.decode() + drain.stderr

    renamed.kill_agent(signal.SIGTERM)
    a.start()
    cluster.cli("drain", "a", "--to", "b")
    a.kill_agent(signal.SIGTERM)
    renamed.start()
    assert cluster.cli("drain", "oslo", "--to", "b")["source_empty"]


def test_nor_is_one_that_has_a_new_address_as_well(own_network, cluster):
    """On loopback that would be a second host, which only plays at being a machine."""
    for number in (1, 2):
        own_network.run(f"ip address add 192.0.2.{number} dev lo")
    a = cluster.add_host("a", address="192.0.2.1:7400")
    create(cluster)
    a.kill_agent(signal.SIGTERM)
    cluster.add_host("oslo", address="192.0.2.2:7400")
    drain = cluster.cli.run("drain", "oslo", "--to-disk", expect=UNSETTLED)
    assert "host 'a', whose VM on-a" in drain.stdout.decode() + drain.stderr

    a.start()
    cluster.cli("vm", "delete", "on-a")
    wait_until(lambda: not a.followers(), "its process to end")
    a.kill_agent(signal.SIGTERM)
    assert cluster.cli("drain", "oslo", "--to-disk")["source_empty"]


def test_a_second_agent_is_refused_the_folder(cluster):
    a = cluster.add_host("a")
    link(cluster, "b/state", a.state_dir)
    assert "another agent is using" in refusal_of(cluster, "b", cluster.directory / "b/state")


def test_one_file_is_not_two_copies(cluster):
    a = cluster.add_host("a")
    generate(cluster, "web", "a")
    link(cluster, "b/state/templates", a.state_dir / "templates")
    cluster.add_host("b")
    copy = ("template", "copy", "web", "--to", "b")
    assert "another agent is using" in cluster.cli(*copy, expect=None)["error"]
    cluster.cli("template", "delete", "web", "--host", "b", expect=None)
    cluster.cli("template", "delete", "web", "--host", "a", expect=FAILED)
    assert file_of(a).exists()
