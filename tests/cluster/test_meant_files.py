"""A command leaves no file that nobody asked for, and takes no slip in a setting for a wish."""

import itertools
import os
import subprocess

import pytest
from harness import BAD_INPUT, MIB, PAGE, REFUSED, free_address, wait_until
from test_amnesia import create
from test_certificate_work import with_fault


@pytest.fixture
def folder(tmp_path, monkeypatch):
    (tmp_path / "here").mkdir()
    monkeypatch.chdir(tmp_path / "here")
    return tmp_path / "here"


@pytest.mark.parametrize("member", ["running", "stopped"])
def test_a_snapshot_to_a_dash_goes_to_the_pipe(cluster, folder, tmp_path, member):
    cluster.cli("rule", "create", "dongle", "--stay", "licence=usb")
    flags = ()
    if member == "stopped":
        cluster.etcd.kill()
        flags = ("--data-dir", cluster.etcd.directory / "data")
    (tmp_path / "piped").write_bytes(cluster.cli.run("etcd", "snapshot", "-", *flags).stdout)
    assert "raw bytes" in cluster.cli("etcd", "snapshot", "-", expect=BAD_INPUT)["error"]
    assert not os.listdir(folder)
    cluster.restore(tmp_path / "piped", disks_lost=True)
    assert [rule["name"] for rule in cluster.cli("rule", "list")] == ["dongle"]


def test_a_snapshot_that_is_killed_leaves_no_part_behind(cluster, folder):
    kill = ("strace", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:signal=KILL")
    command = [*kill, *cluster.cli.command("etcd", "snapshot", "fleet.snapshot")]
    assert subprocess.run(command, env=cluster.cli.environment, capture_output=True).returncode
    assert not os.listdir(folder)


def test_nor_does_the_making_of_certificates(folder):
    def files(certs):
        return {str(path.relative_to(certs)) for path in certs.glob("*") if path.suffix != ".next"}

    left = set()
    for step in itertools.count(1):
        certs = folder / str(step)
        if not with_fault("fsync", "signal=KILL", step, "certs", "init", certs):
            break
        left |= files(certs)
    assert left and left <= files(certs)


@pytest.mark.parametrize("path", ["~/state", "$HOME/state", "lib/${NAME}", "-"])
def test_a_path_that_only_a_shell_understands_makes_no_folder(cluster, folder, tmp_path, path):
    cluster.cli("certs", "issue", cluster.certs, "--host", "a")
    settings = tmp_path / "agent.toml"
    settings.write_text(f'name = "a"\nmemory = "8MiB"\nstate_dir = "{path}"\n')
    for words in (
        ("certs", "init", path),
        ("etcd", "restore", "none", "--name", "m", "--members", "m=m:1", f"--data-dir={path}"),
        ("agent", "--config", settings, "--listen", free_address()),
    ):
        assert f"'{path}'" in cluster.cli.error(*words)
    assert not os.listdir(folder)


def test_the_key_of_the_site_may_have_capitals(cluster):
    cluster.add_host("a", flags=("--label", "Site=oslo"))
    cluster.add_host("b", flags=("--label", "Site=lima"))
    create(cluster, "vm", "a")
    assert "site" in str(cluster.cli("drain", "a", expect=REFUSED))
    assert [host["name"] for host in cluster.cli("host", "list", "--selector", "Site=lima")] == [
        "b"
    ]
    cluster.add_host("c", flags=("--label", "sites=oslo")).wait_for_log("did you mean 'site'")


def test_a_foreign_file_of_exactly_a_stores_shape_is_left_whole(cluster, tmp_path):
    file, content = tmp_path / "disk", bytes(PAGE) + b"x" * (8 * MIB)
    file.write_bytes(content)
    cluster.cli("certs", "issue", cluster.certs, "--host", "a")
    flags = ("--name", "a", "--memory", "8MiB", "--listen", free_address(), "--store-file", file)
    with cluster.cli.daemon(tmp_path / "a", "agent", *flags, "--state-dir", "state") as agent:
        wait_until(lambda: not agent.running() or "listening on" in agent.log(), "its verdict")
    assert file.read_bytes() == content
