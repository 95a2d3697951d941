"""Nothing that is done to the agent's unit or to the package ends a VM, under a real systemd."""

import os
import shutil

import pytest
from harness import BIN, wait_until
from harness.documents import commands_by_heading
from harness.package import FIRST_RELEASE, LAST_RELEASE, build_package
from harness.systemd import SystemdMachine

pytestmark = [
    pytest.mark.skipif(os.geteuid() != 0, reason="it needs root, to boot a machine"),
    pytest.mark.xdist_group("systemd"),  # So the package is built once.
]

INSTALL = "dpkg -i /srv/new/*.deb"
REMOVE = "dpkg --remove caravan"
MEMBER = 'name = "one"\nlisten = "127.0.0.1:2379"\nmembers = "one=127.0.0.1:2380"'


@pytest.fixture(scope="module")
def packages(tmp_path_factory):
    folder = tmp_path_factory.mktemp("packages")
    build_package(folder / "new")
    shutil.copy(BIN / "caravan", folder)
    yield folder
    shutil.rmtree(folder)


@pytest.fixture
def machine(tmp_path, packages):
    with SystemdMachine(tmp_path, packages) as machine:
        machine("/srv/caravan certs init /root/certs")
        machine("/srv/caravan certs issue /root/certs --etcd-address 127.0.0.1")
        yield machine


def steps_for(heading):
    variables = "CERTS=/root/certs ETCD=https://127.0.0.1:2379 NAME=a MEMORY=64MiB"
    commands = commands_by_heading("docs/install.md")[heading]
    return f"{variables} LISTEN=127.0.0.1:7400\n{commands}"


def wait_for_agent(machine):
    def answers():
        pid = int(machine("systemctl show -P MainPID caravan-agent"))
        return pid and (machine.caravan("host show a") or {}).get("pid") == pid

    wait_until(answers, "the unit's agent")


def make_a_host(machine):
    wait_until(lambda: machine.run(steps_for("Each operator")).returncode == 0, "the member")
    machine(steps_for("Without a token"))
    wait_for_agent(machine)
    machine("caravan template create web --host a --size 1MiB")


def make_a_vm(machine, name):
    """Returns a function that says whether it still serves what was written to it."""
    address = machine.caravan(f"vm create {name} --host a --template web")["address"]
    client = f"redis-cli -u redis://{address}"
    assert machine(f"{client} SET 0 kept") == "OK\n"
    return lambda: machine.run(f"{client} GETRANGE 0 0 3").stdout == "kept\n"


def test_a_token_and_one_command_make_a_machine_a_host(machine):
    machine(f"{INSTALL}; echo '{MEMBER}' >/root/member.toml")
    machine("caravan certs issue /root/certs --signer")
    serve = "etcd serve --config /root/member.toml --certs /root/certs --data-dir /root/etcd"
    machine(f"systemd-run /srv/caravan {serve}")
    wait_until(lambda: machine.run(steps_for("Each operator")).returncode == 0, "the member")
    machine("umask 077; caravan token create >/root/token")
    machine("umask 077; caravan join /root/token --name a --memory 64MiB --label site=oslo")
    wait_for_agent(machine)
    assert machine.caravan("host show a")["labels"] == {"site": "oslo"}


def test_vms_outlive_all_that_is_done_to_the_unit_and_the_package(machine):
    machine(f"{INSTALL}; echo '{MEMBER}' >/root/member.toml")
    serve = "etcd serve --config /root/member.toml --certs /root/certs --data-dir /root/etcd"
    machine(f"systemd-run /srv/caravan {serve}")
    make_a_host(machine)
    vms = []
    for deed, undoing in {
        "systemctl mask --now caravan-agent": "systemctl unmask caravan-agent",
        "systemctl kill caravan-agent": "",
        "systemctl kill -s KILL caravan-agent": "",
        f"{REMOVE}; ! pgrep -f '^/usr/bin/caravan agent'": INSTALL,
    }.items():
        vms.append(make_a_vm(machine, f"v{len(vms)}"))  # The earlier ones have been adopted.
        machine(deed)
        machine(f"{undoing}\nsystemctl restart caravan-agent")
        wait_for_agent(machine)
        assert all(serves() for serves in vms), deed
        assert [vm["state"] for vm in machine.caravan("vm list")] == ["running"] * len(vms)


def test_an_upgrade_shelters_the_vms_of_the_release_and_strands_no_member(machine, packages):
    build_package(packages / "first", FIRST_RELEASE)
    # A stock Debian has no setting that answers dpkg's questions.
    machine("rm -f /etc/dpkg/dpkg.cfg /etc/dpkg/dpkg.cfg.d/*; dpkg -i /srv/first/*.deb")
    machine("echo '# Ours.' >>/etc/caravan/operator.toml")
    url, certs = "https://127.0.0.1:2379", "/root/certs"
    machine(
        f"systemd-run etcd --data-dir /root/etcd --{{listen,advertise}}-client-urls={url}"
        f" --cert-file {certs}/etcd.crt --key-file {certs}/etcd.key"
    )
    make_a_host(machine)
    serves = make_a_vm(machine, "old")

    guard = "/etc/systemd/system/etcd.service.d/guard.conf"
    machine(f"install -D /usr/share/caravan/etcd-guard.conf {guard}")
    assert f"move {guard} aside" in machine.run(INSTALL).stderr
    assert "0.1.0" in machine("test -x /usr/libexec/caravan/etcd-guard; caravan --version")

    machine(f"rm {guard}; {INSTALL}")
    machine("systemctl kill -s KILL caravan-agent; systemctl mask --now caravan-agent")
    assert serves()
    assert "caravan-vms.slice" in machine(
        "cat /proc/$(pgrep -f 'caravan-guest .*--vm [o]ld')/cgroup"
    )


def make_a_member(machine):
    files = "/root/certs/{ca.crt,ca.crl,etcd.crt,etcd.key}"
    machine(f"install -D -o etcd -m 600 -t /etc/caravan/etcd {files}")
    machine(f"echo '{MEMBER}' >>/etc/caravan/etcd.toml; systemctl enable --now caravan-etcd")


def test_the_package_replaces_the_last_release_under_its_member_and_its_vms(machine, packages):
    build_package(packages / "last", LAST_RELEASE)
    machine("rm -f /etc/dpkg/dpkg.cfg /etc/dpkg/dpkg.cfg.d/*; dpkg -i /srv/last/*.deb")
    make_a_member(machine)
    make_a_host(machine)
    serves = make_a_vm(machine, "old")
    machine(INSTALL)
    wait_for_agent(machine)
    assert machine.caravan("host show a")["version"] == machine.caravan("--version")["version"]
    assert serves() and make_a_vm(machine, "new")()


def test_a_member_runs_in_its_unit_and_keeps_the_package_from_being_removed(machine):
    machine(INSTALL)
    make_a_member(machine)
    make_a_host(machine)
    assert "is a member of etcd" in machine.run(REMOVE).stderr
    assert make_a_vm(machine, "v")()
    machine(f"systemctl disable --now caravan-etcd; {REMOVE}")


def test_an_orderly_reboot_loses_no_vm_even_if_no_member_answers(machine):
    machine(INSTALL)
    make_a_member(machine)
    make_a_host(machine)
    vms = []
    for before in ("true", "systemctl stop caravan-etcd"):
        vms.append(make_a_vm(machine, f"v{len(vms)}"))
        machine(before)
        machine.reboot()
        wait_for_agent(machine)
        assert all(serves() for serves in vms)
        assert [vm["state"] for vm in machine.caravan("vm list")] == ["running"] * len(vms)
        assert machine.caravan("host show a")["state"] == "ready"


def test_a_host_that_may_be_switched_off_stays_so_if_only_its_agent_restarts(machine):
    machine(INSTALL)
    make_a_member(machine)
    make_a_host(machine)
    serves = make_a_vm(machine, "v")
    machine("caravan drain a --to-disk; systemctl restart caravan-agent")
    wait_for_agent(machine)
    # An agent listens only once it has resumed all that is due.
    wait_until(
        lambda: machine("journalctl -u caravan-agent").count("listening on") == 2, "its start"
    )
    assert [vm["state"] for vm in machine.caravan("vm list")] == ["saved"]
    machine.reboot()
    wait_for_agent(machine)
    assert serves()
