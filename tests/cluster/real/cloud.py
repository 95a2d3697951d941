"""Debian's cloud image as a template, and its VMs by SSH.

Its boot takes a minute under emulation. So `./dev` runs this file before the tests, and each test
starts a host from a copy of the state folder that the template was made in.
"""

import fcntl
import hashlib
import shutil
import subprocess
import tempfile
from pathlib import Path

from faults.network import why_unavailable
from harness.cli import ROOT
from harness.daemon import output_of, wait_until

from .rig import GUEST, QemuCluster

IMAGE = GUEST / "debian.qcow2"
BOOT_S = 200
_BAKED = GUEST / "baked"
_KEY = _BAKED / "key"
_SOURCES = ("src/hypervisor/qemu", "src/hypervisor/disk", "src/cli/cloud_image.cc", __file__)
_USER_DATA = """#cloud-config
disable_root: false
ssh_authorized_keys: [{key}]
write_files:
- {{path: /etc/ssh/sshd_config.d/quick.conf, content: UsePAM no}}
runcmd:
- cp /run/cloud-init/cloud.cfg /sources
"""


def _fingerprint():
    files = [file for path in _SOURCES for file in (ROOT / path, *(ROOT / path).rglob("*"))]
    text = b"".join(file.read_bytes() for file in sorted(files) if file.is_file())
    return f"{IMAGE.stat().st_mtime} {hashlib.sha256(text).hexdigest()}"


def bake():
    """A state folder that has the template `debian`. It is made again if its sources change."""
    GUEST.mkdir(parents=True, exist_ok=True)
    with open(GUEST / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        output_of(ROOT / "examples/qemu/build-image", GUEST)
        stamp, fingerprint = _BAKED / "stamp", _fingerprint()
        if not stamp.exists() or stamp.read_text() != fingerprint:
            shutil.rmtree(_BAKED, ignore_errors=True)
            _BAKED.mkdir()
            with tempfile.TemporaryDirectory() as scratch:
                _bake_in(Path(scratch))
            stamp.write_text(fingerprint)
    return _BAKED / "state"


def _bake_in(scratch):
    output_of("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-C", "test", "-f", _KEY)
    text = _USER_DATA.format(key=_KEY.with_suffix(".pub").read_text().strip())
    (scratch / "user-data").write_text(text, encoding="utf-8-sig", newline="\r\n")
    with QemuCluster.running(scratch / "cluster", "a") as cluster:
        host = cluster.add_host("a")
        create = ("template", "create", "debian", "--host", "a", "--qemu", "--size", "256MiB")
        cluster.cli(*create, "--accel=tcg", "--disk", IMAGE, "--user-data", scratch / "user-data")
        for folder in ("templates", "disks"):
            copy(host.state_dir / folder, _BAKED / "state" / folder)


def copy(folder, to, *flags):
    """With its holes and its links."""
    to.parent.mkdir(parents=True, exist_ok=True)
    output_of("cp", "--archive", "--no-target-directory", *flags, folder, to)


def add_stocked_host(cluster, name):
    """It has the template `debian`, by links to its files."""
    copy(bake(), cluster.directory / name / "state", "--symbolic-link")
    return cluster.add_host(name)


def add_small_host(cluster, name):
    """Its state folder has 1 GiB. Gives the path by which the test reaches that."""
    state = cluster.directory / name / "state"
    state.mkdir(parents=True)
    mount = f'mount -t tmpfs -o size=1g small {state} && exec "$@"'
    host = cluster.add_host(name, prefix=("unshare", "--mount", "sh", "-c", mount, "-"))
    return Path(f"/proc/{host.pid}/root{state}")


def folders(cluster, host="a"):
    return list(cluster.hosts[host].state_dir.glob(f"{host}.vms/*"))


class Debian:
    """A VM of that template, which keeps its address when it boots."""

    def __init__(self, cluster, name, host="a", parent=None):
        self.cluster, self.name = cluster, name
        script = f"ip link set eth0 up; ip address add {cluster.new_address(name)} dev eth0"
        init = f"cd /etc; printf '#!/bin/sh\\n{script}' >rc.local; chmod +x rc.local; ./rc.local"
        create = ("create", name, "--host", host, "--template", "debian")
        cluster.cli("vm", *(("clone", parent.name, name) if parent else create), "--init", init)

    def __call__(self, script):
        """Gives what the script prints."""
        return output_of(*self.ssh(script), stdin=subprocess.DEVNULL).strip()

    def after_logout(self, script):
        self(f"(while kill -0 $PPID; do sleep 0.1; done; {script}) </dev/null &>/dev/null &")

    def ssh(self, script):
        options = ("BatchMode=yes", "StrictHostKeyChecking=no", "UserKnownHostsFile=/dev/null")
        options += ("IdentitiesOnly=yes", "KexAlgorithms=curve25519-sha256", "LogLevel=error")
        login = f"root@{self.cluster.ip[self.name]}"
        return ["ssh", "-Fnone", f"-i{_KEY}", *(f"-o{each}" for each in options), login, script]

    def printed(self):
        return self.cluster.cli.run("vm", "console", self.name, "--history").stdout

    def show(self):
        return self.cluster.cli("vm", "show", self.name)

    def wait_for(self, state):
        wait_until(lambda: self.show()["state"] == state, f"{self.name} to be {state}", BOOT_S)

    def wait_for_boot(self):
        def answers():
            return subprocess.run(self.ssh(":"), input="", capture_output=True).returncode == 0

        wait_until(answers, f"{self.name} to boot", BOOT_S)

    def identity(self):
        """Its host name, machine id and MAC, and the key that its SSH server shows."""
        files = "/proc/sys/kernel/hostname /etc/machine-id /sys/class/net/eth0/address"
        key = output_of("ssh-keyscan", "-T60", "-ted25519", self.cluster.ip[self.name]).split()[-1]
        return (*self(f"cat {files}").split(), key)


if __name__ == "__main__" and not why_unavailable():
    bake()
