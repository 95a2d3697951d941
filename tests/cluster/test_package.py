"""The Debian package, its unit, and the installation that docs/install.md describes."""

import os
import re
import shlex
import shutil
import signal

import pytest
from harness import ROOT, Cli, Daemon, Etcd, GuestClient, Writers
from harness import apply_herd, free_address, output_of, wait_until
from harness.documents import commands_by_heading, dead_links
from harness.package import UNIT, build_package, service_of


@pytest.fixture(scope="module")
def deb(tmp_path_factory):
    return build_package(tmp_path_factory.mktemp("deb"))


@pytest.fixture
def unpacked(deb, tmp_path):
    output_of("dpkg-deb", "--raw-extract", deb, tmp_path / "root")
    return tmp_path / "root"


def test_it_holds_what_it_should_and_passes_debians_checks(deb, unpacked):
    control = (unpacked / "DEBIAN/control").read_text()
    version, commits = re.search(r"^Version: (.*)\+(.*)", control, re.M).groups()
    assert int(commits) == int(output_of("git", "-C", ROOT, "rev-list", "--count", "HEAD"))
    assert output_of(unpacked / "usr/bin/caravan", "--version") == f"caravan {version}\n"
    assert re.search(r"^Depends: .*libgrpc\+\+", control, re.M)
    assert (unpacked / "DEBIAN/conffiles").read_text().split() == [
        "/etc/caravan/agent.toml",
        "/etc/caravan/etcd.toml",
        "/etc/caravan/operator.toml",
    ]
    for path in (
        "bash-completion/completions/caravan.bash",
        "caravan/examples/drain.py",
        "caravan/prometheus/alerts.yml",
        "caravan/proto/agent.proto",
        "caravan/scenarios/lumenfield.toml",
        "doc/caravan/operating.md",
    ):
        assert (unpacked / "usr/share" / path).is_file()
    assert dead_links(unpacked.glob("usr/share/**/*.md")) == []
    assert "Upgrading from" in (unpacked / "usr/share/doc/caravan/releases.md").read_text()
    assert "try-restart" in (unpacked / "DEBIAN/postinst").read_text()
    output_of("lintian", "--allow-root", "--fail-on", "error,warning", deb)

    for unit in (unpacked / UNIT, (unpacked / UNIT).with_name("caravan-etcd.service")):
        unit.write_text(unit.read_text().replace("=/usr/bin/", f"={unpacked}/usr/bin/"))
        assert output_of("systemd-analyze", "verify", "--man=no", unit) == ""


def test_the_unit_keeps_an_agent_alive_and_lets_it_write_where_it_is_told_to(unpacked):
    service = service_of(unpacked)
    # An agent that alone holds a VM's memory waits, and VMs wait while there is no agent.
    assert (service.get("TimeoutStopSec"), service["Restart"]) == ("infinity", "always")
    # With `strict`, a store_file on a disk of its own would be read-only.
    assert service["ProtectSystem"] == "full"


def stop_as_systemd_would(agent, service):
    """A unit's control group is the agent's process group here."""
    kill = os.kill if service["KillMode"] == "process" else os.killpg
    kill(agent.pid, signal.Signals[service.get("KillSignal", "SIGTERM")])
    wait_until(lambda: not agent.running(), "the agent to end")


def wait_until_it_answers(agent, cluster):
    def answers():
        assert agent.running(), agent.log()
        return cluster.cli("host", "show", "a", expect=None).get("pid") == agent.pid

    wait_until(answers, "the agent")


def test_the_units_agent_leaves_its_guests_to_the_next(cluster, unpacked):
    cluster.add_host("b")
    cluster.cli("certs", "issue", cluster.certs, "--host", "a")
    shutil.copytree(cluster.certs, unpacked / "etc/caravan/certs", dirs_exist_ok=True)
    config = unpacked / "etc/caravan/agent.toml"
    text = config.read_text().replace('= "/', f'= "{unpacked}/')
    values = {"name": "a", "memory": "64MiB", "listen": free_address(), "etcd": cluster.etcd.url}
    for key, value in values.items():
        text = re.sub(f"^#{key} = .*", f'{key} = "{value}"', text, flags=re.M)
    config.write_text(text)
    service = service_of(unpacked)
    command = shlex.split(re.sub(r"(^| )/", rf"\1{unpacked}/", service["ExecStart"]))

    with Daemon(command, unpacked / "run", Cli().environment) as agent:
        wait_until_it_answers(agent, cluster)
        herd = apply_herd(cluster)
        before = cluster.vms()
        with Writers(cluster, herd) as writers:
            stop_as_systemd_would(agent, service)
            for vm in before.values():
                assert os.readlink(f"/proc/{vm['pid']}/exe").startswith(str(unpacked))
            agent.start()
            wait_until_it_answers(agent, cluster)
            assert [vm["pid"] for vm in cluster.vms().values()] == [
                vm["pid"] for vm in before.values()
            ]
            assert cluster.cli("drain", "a")["state"] == "committed"
        writers.assert_nothing_lost()


# A copy-on-write view of this machine, with no systemd to talk to. It goes with its namespace.
SCRATCH_MACHINE = """
mount -t tmpfs none /run
for folder in etc usr var root; do
  mkdir -p /run/$folder/{new,work}
  mount -t overlay -o lowerdir=/$folder,upperdir=/run/$folder/new,workdir=/run/$folder/work \\
    none /$folder
done
dpkg --purge caravan
export HOME=/root SYSTEMD_OFFLINE=1
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root, for a mount namespace")
def test_the_guides_installation_gives_an_unprivileged_agent(make_cluster, deb, unpacked):
    # The guide makes another authority than the one that this member would know.
    cluster = make_cluster(make_etcd=lambda it: Etcd(it.directory / "etcd", insecure=True))
    guide = commands_by_heading("docs/install.md") | commands_by_heading("docs/upgrade.md")
    service = service_of(unpacked)
    user = service["User"]
    script = f"""{SCRATCH_MACHINE}
        cd {deb.parent}
        {"".join(guide.values())}
        systemctl is-enabled caravan-agent
        cp -r "$CERTS"/* {cluster.certs}
        install -d -o {user} /var/lib/{service["StateDirectory"]}
        setpriv --reuid {user} test -w {service["ReadWritePaths"].split()[0].lstrip("-")}
        exec setpriv --reuid {user} --regid {user} --init-groups {service["ExecStart"]}"""
    variables = {"NAME": "a", "MEMORY": "64MiB", "LISTEN": free_address(), "ETCD": cluster.etcd.url}
    environment = Cli(CERTS="/root/new-certs", **variables).environment
    command = ("unshare", "--mount", "bash", "-exc", script)

    with Daemon(command, unpacked / "run", environment) as agent:
        wait_until_it_answers(agent, cluster)
        cluster.cli("template", "create", "web", "--host", "a", "--size", "1MiB")
        vm = cluster.cli("vm", "create", "web-0", "--host", "a", "--template", "web")
        assert GuestClient(vm["address"])("PING")
        assert os.stat(f"/proc/{vm['pid']}").st_uid != 0
        assert cluster.cli("host", "show", "a")["labels"] == {"site": "oslo"}
