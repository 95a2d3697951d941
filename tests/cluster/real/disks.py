"""Templates of disk images, and their VMs. The image `busybox` boots in seconds, and `debian` in a
minute or more, so only thorough tests use that."""

import fcntl
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

from harness.cli import ROOT
from harness.daemon import output_of, wait_until

from .rig import GUEST, QemuCluster

BOOT_S = 400
_USER_DATA = """#cloud-config
disable_root: false
ssh_authorized_keys: [{key}]
write_files:
- {{path: /etc/ssh/sshd_config.d/quick.conf, content: UsePAM no}}
runcmd:
- cp /run/cloud-init/cloud.cfg /sources
"""


def stock(folder, system):
    """A state folder with the template of that name. Tests that share `folder` boot it once."""
    made = folder / system
    with open(folder / f"{system}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not made.exists():
            output_of("flock", GUEST, ROOT / "examples/qemu/build-image", GUEST, system)
            with tempfile.TemporaryDirectory(dir=folder) as scratch:
                _boot(Path(scratch), system).rename(made)
    return made


def _boot(scratch, system):
    made = scratch / "made"
    made.mkdir()
    flags = ["--qemu", "--accel=tcg", "--disk", GUEST / f"{system}.qcow2", "--size=128MiB"]
    if system == "debian":
        output_of("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-C", "test", "-f", made / "key")
        text = _USER_DATA.format(key=(made / "key.pub").read_text().strip())
        (scratch / "user-data").write_text(text, encoding="utf-8-sig", newline="\r\n")
        flags[-1:] = ("--size=256MiB", "--user-data", scratch / "user-data")
    if system == "postgres":
        flags[-1] = "--size=1GiB"
    with QemuCluster.running(scratch / "cluster", "a") as cluster:
        host = cluster.add_host("a")
        cluster.cli("template", "create", system, "--host", "a", *flags)
        for folder in ("templates", "disks"):
            copy(host.state_dir / folder, made / "state" / folder)
    return made


def copy(folder, to):
    """With its holes and its links."""
    to.parent.mkdir(parents=True, exist_ok=True)
    output_of("cp", "--archive", "--no-target-directory", folder, to)


class DiskCluster(QemuCluster):
    stock = None  # From `stock`.

    def add_stocked_host(self, name, memory="2GiB"):
        copy(self.stock / "state", self.directory / name / "state")
        return self.add_host(name, memory)

    def add_small_host(self, name):
        """Its state folder has 512 MiB. Gives the path by which the test reaches that."""
        state = self.directory / name / "state"
        state.mkdir(parents=True)
        mount = f'mount -t tmpfs -o size=512m small {state} && exec "$@"'
        host = self.add_host(name, prefix=("unshare", "--mount", "sh", "-c", mount, "-"))
        return Path(f"/proc/{host.pid}/root{state}")

    def folders(self, host="a"):
        return list(self.hosts[host].state_dir.glob(f"{host}.vms/*"))

    def __exit__(self, *failure):
        super().__exit__(*failure)
        for name in ("disks", "templates", "*.vms"):  # They are large.
            for folder in self.directory.glob(f"?/state/{name}"):
                shutil.rmtree(folder, ignore_errors=True)


class Shell:
    """One connection to a shell in a guest. It is never made again, so a break cannot hide."""

    def __init__(self, connection, client=None):
        connection.settimeout(BOOT_S)
        self._connection, self._client = connection, client
        self._lines = connection.makefile()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.hang_up()
        self._lines.close()
        self._connection.close()

    def __call__(self, script):
        """Gives what the script prints."""
        self.begin(script)
        return self.finish()

    def begin(self, script):
        self._connection.sendall(f'({script}) </dev/null 2>&1; echo "code=$?"\n'.encode())

    def finish(self):
        printed = ""
        while "code=" not in (line := self._lines.readline()):
            if not line:
                raise ConnectionError("the guest's shell has gone")
            printed += line
        last, _, code = line.rpartition("code=")
        assert int(code) == 0, printed + last
        return (printed + last).strip()

    def hang_up(self):
        if self._client:
            self._client.kill()
            self._client.wait()
        try:
            self._connection.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass  # The guest has reset it.


class Machine:
    """A VM of the cluster's template, which keeps its address when it boots."""

    def __init__(self, cluster, name, host="a", parent=None):
        self.cluster, self.name = cluster, name
        script = f"ip link set eth0 up; ip address add {cluster.new_address(name)} dev eth0"
        init = f"cd /etc; printf '#!/bin/sh\\n{script}' >rc.local; chmod +x rc.local; ./rc.local"
        create = ("create", name, "--host", host, "--template", cluster.stock.name)
        cluster.cli("vm", *(("clone", parent.name, name) if parent else create), "--init", init)
        self.ip = cluster.ip[name]

    def __call__(self, script):
        with self.shell() as shell:
            return shell(script)

    def shell(self):
        key = self.cluster.stock / "key"
        if not key.exists():
            return Shell(socket.create_connection((self.ip, 23), BOOT_S))
        options = ("BatchMode=yes", "StrictHostKeyChecking=no", "UserKnownHostsFile=/dev/null")
        options += ("IdentitiesOnly=yes", "KexAlgorithms=curve25519-sha256", "LogLevel=error")
        ssh = ["ssh", "-Fnone", f"-i{key}", *(f"-o{each}" for each in options), f"root@{self.ip}"]
        near, far = socket.socketpair()
        with far:
            return Shell(near, subprocess.Popen([*ssh, "sh"], stdin=far, stdout=far))

    def write(self, file, size=2**20):
        """Gives its checksum."""
        return self(f"head -c {size} /dev/urandom | tee {file} | md5sum")

    def on_disk(self, file):
        """Its checksum, read past the guest's cache."""
        return self(f"test -f {file} && dd if={file} iflag=direct bs=1M status=none | md5sum")

    def identity(self):
        """Its host name, machine id and MAC."""
        files = "/proc/sys/kernel/hostname /etc/machine-id /sys/class/net/eth0/address"
        return tuple(self(f"cat {files}").split())

    def show(self):
        return self.cluster.cli("vm", "show", self.name)

    def wait_for(self, state):
        wait_until(lambda: self.show()["state"] == state, f"{self.name} to be {state}", BOOT_S)

    def wait_for_boot(self):
        def answers():
            try:
                return self("echo up") == "up"
            except OSError:
                return False

        wait_until(answers, f"{self.name} to boot", BOOT_S)

    def by_itself(self, command):
        """For `reboot` and `poweroff`. Returns once the guest is going down."""
        with self.shell() as shell:
            shell.begin(f"{command} -f")
            console = ("vm", "console", self.name, "--history")
            wait_until(
                lambda: self.show()["state"] == "stopped"
                or b"Restarting system" in self.cluster.cli.run(*console, expect=None).stdout
                and command == "reboot",
                f"{self.name} to go down",
                BOOT_S,
            )
