"""A machine with a real systemd, for what the package and its units do. It needs root."""

import contextlib
import json
import os
import subprocess
from pathlib import Path

from .daemon import Daemon, wait_until

# Its root is a copy-on-write view of ours, with no unit enabled. It sees only its own cgroup and
# its own loopback network, and cannot write to the kernel's settings.
_BOOT = """
mount -t overlay -o lowerdir=/,upperdir=disk/new,workdir=disk/work none disk/root
mount --bind "$1" disk/root/srv
cd disk/root
mount -t proc none proc
mount --bind -o ro proc/sys proc/sys
mount -t sysfs -o ro none sys
mount -t cgroup2 none sys/fs/cgroup
for folder in dev run tmp; do mount -t tmpfs -o mode=755 none $folder; done
chmod 1777 tmp
cp -a /dev/{null,zero,full,random,urandom,tty} dev
mkdir dev/{pts,shm}
mount -t devpts -o newinstance,ptmxmode=666 none dev/pts
ln -s pts/ptmx dev/ptmx
if mkdir booted; then
  rm -rf {etc,usr/lib}/systemd/system/*.wants usr/lib/systemd/system-generators
  rm -f usr/sbin/policy-rc.d
  tr -d - </proc/sys/kernel/random/uuid >etc/machine-id
fi
ip link set lo up
pivot_root . mnt
umount -l /mnt
exec setpriv --bounding-set -sys_time,-sys_module,-sys_boot,-sys_rawio,-audit_control,-audit_read \\
  env -i container=other /lib/systemd/systemd --unit=multi-user.target
"""
# This gives it a cgroup below ours, and removes that once the machine has ended. It boots
# again, with the same disk, if it finds the file `boot`.
_HOUSE = """
mkdir disk cgroups
mount -t tmpfs none disk
mkdir disk/{new,work,root}
mount -t cgroup2 none cgroups
ours=$PWD/cgroups$(sed -n 's/^0:://p' /proc/self/cgroup)
touch boot
while rm boot; do
  its=$(mktemp -d "$ours/caravan-test.XXXXXX")
  chmod 755 "$its"
  (echo 0 >"$its/cgroup.procs" && exec unshare -mpuniC --fork --kill-child bash -ec "$@") &
  wait
  until find "$its" -depth -type d -delete; do sleep 0.1; done
done
"""


def _children(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return []


class SystemdMachine(Daemon):
    """The folder `packages` is its /srv."""

    def __init__(self, directory, packages):
        command = ("unshare", "--mount", "bash", "-ec", _HOUSE, "-", _BOOT, "-", packages)
        super().__init__(command, directory)
        self._boot = directory / "boot"
        self._init = None

    def start(self):
        super().start()
        self._await_boot()

    def reboot(self):
        self._boot.touch()
        self.run("systemctl reboot")
        wait_until(lambda: self._find_init() != self._init, "the machine to go down")
        self._await_boot()

    def _await_boot(self):
        self._init = wait_until(self._find_init, "systemd to start")
        wait_until(lambda: self.run("systemctl start systemd-journald").returncode == 0, "systemd")

    def close(self):
        self._boot.unlink(missing_ok=True)
        if self._init and self.running():
            os.kill(self._init, 9)
            wait_until(lambda: not self.running(), "the machine to end")
        super().close()

    def run(self, script):
        enter = ("nsenter", "-t", str(self._init), *"-m -p -n -u -i -C -r -w".split())
        environment = ("env", "-i", "HOME=/root", "PATH=/usr/sbin:/usr/bin")
        command = (*enter, *environment, "bash", "-ec", script)
        return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def __call__(self, script):
        """What a script prints, which must succeed."""
        done = self.run(script)
        assert done.returncode == 0, done.stdout + done.stderr + self.run("journalctl -n10").stdout
        return done.stdout

    def caravan(self, words):
        """A command's JSON, or None if it fails."""
        done = self.run(f"caravan {words} -o json")
        return json.loads(done.stdout) if done.returncode == 0 else None

    def _find_init(self):
        assert self.running(), self.log()
        for child in _children(self.pid):
            for pid in _children(child):
                with contextlib.suppress(OSError):
                    if Path(f"/proc/{pid}/comm").read_text() == "systemd\n":
                        return int(pid)
