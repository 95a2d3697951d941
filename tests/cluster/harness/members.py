"""Members of etcd, each started by `caravan etcd serve`."""

import contextlib
import http.client
import os
import shutil
import signal
import socket

from .addresses import free_address
from .cli import Cli
from .daemon import Daemon, assert_sound, thread_states, wait_until, watch_end

SOCKET = "etcd:0"


def certify_members(certs, members):
    ips = {member.address.rpartition(":")[0].strip("[]") for member in members}
    Cli()("certs", "issue", certs, "--etcd-address", ",".join(ips))


class Member(Daemon):
    """The registry and its etcd. `kill`, `freeze` and `thaw` act on both.

    `peers` has the peer address of every member, by name. Without `certs` it is --insecure.
    """

    def __init__(self, directory, certs, name, address, peers, flags=(), prefix=()):
        self.address = address
        self.url = f"{'https' if certs else 'http'}://{address}"
        self.data = directory / "data"
        self.socket_folder = self.data / "run"
        security = ("--certs", certs) if certs else ("--insecure",)
        self._way = ("--etcd", self.url, *security)
        self._cli = Cli(prefix)
        members = ",".join(map("=".join, peers.items()))
        self._place = ("--name", name, "--members", members, "--data-dir", self.data)
        serve = ("etcd", "serve", "--listen", address)
        command = self._cli.command(*serve, *self._place, *security, *flags)
        super().__init__(command, directory, self._cli.environment)

    def use(self, cli):
        """It next starts as that program."""
        self.command[self.command.index(self._cli.command()[-1])] = cli.command()[-1]
        self._cli = cli

    def start(self):
        self._log_start = len(self.log()) if self.log_path.exists() else 0
        super().start()

    def wait_until_it_serves(self):
        def serves():
            assert self.running(), self.log()
            return "serving at" in self.log()[self._log_start :]

        wait_until(serves, f"the member at {self.address}")

    def answers(self):
        """The first call also marks an empty etcd as this release's."""
        return self._cli.run("host", "list", *self._way, expect=None).returncode == 0

    def etcd_says(self, path, text):
        """Whether a page of its etcd, such as /metrics, has that text."""
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            folder = os.open(self.socket_folder, os.O_PATH)  # Its path may be too long to dial.
            stack.callback(os.close, folder)
            connection = http.client.HTTPConnection("etcd")
            connection.sock = stack.enter_context(socket.socket(socket.AF_UNIX))
            connection.sock.settimeout(2)
            connection.sock.connect(f"/proc/self/fd/{folder}/{SOCKET}")
            connection.request("GET", path)
            return text in connection.getresponse().read().decode()

    def freeze(self):
        super().freeze()
        self.freeze_etcd()

    def freeze_registry(self):
        os.kill(self.pid, signal.SIGSTOP)
        self._wait_until_frozen()

    def freeze_etcd(self):
        for pid in self.children():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGSTOP)
            wait_until(lambda: thread_states(pid) <= {"T"}, "etcd to freeze")

    def kill(self):
        """In a bounded time, since it looks at no other process of the machine."""
        if not self._leaders:
            return
        endings = [watch_end(etcd) for etcd in self.children()]
        self._signal_groups(signal.SIGKILL)
        os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOWAIT)
        wait_until(lambda: all(ended() for ended in endings), "etcd to end")

    def take_snapshot_back(self, snapshot):
        """While it is dead."""
        return self._cli("etcd", "restore", snapshot, *self._place)

    def copy_data(self, folder):
        """While it is frozen or dead."""
        shutil.copytree(self.data, folder, ignore=shutil.ignore_patterns("run"))

    def close(self):
        """Ends it, and takes its disk away."""
        super().kill()
        super().close()
        shutil.rmtree(self.data, ignore_errors=True)
        if self.log_path.exists():
            assert_sound(self.log(), self.log_path)


class Etcd(Member):
    """A lone member, in a folder beside its cluster's certificates."""

    def __init__(self, directory, address=None, flags=(), prefix=(), insecure=False):
        certs = None if insecure else directory.parent / "certs"
        address = address or free_address()
        super().__init__(directory, certs, "only", address, {"only": "127.0.0.1:1"}, flags, prefix)
        if certs:
            certify_members(certs, [self])

    def start(self):
        super().start()
        self.wait_until_it_serves()
        # Unlike any other call, this one does not wait for hosts to show their stamps.
        self._cli.run("etcd", "status", *self._way, expect=None)

    def __iter__(self):
        yield self


class Members:
    """Three members, by name. It suits Cluster's `make_etcd`."""

    def __init__(self, cluster, names=("one", "two", "three"), flags=()):
        self.peers = {name: free_address() for name in names}
        folder, certs = cluster.directory / "etcd", cluster.certs
        self.members = {
            name: Member(folder / name, certs, name, free_address(), self.peers, flags)
            for name in names
        }
        self.url = ",".join(member.url for member in self.members.values())
        certify_members(certs, self.members.values())

    def __iter__(self):
        return iter(self.members.values())

    @property
    def socket_folder(self):
        return next(each for each in self.members.values() if each.running()).socket_folder

    def start(self):
        for member in self.members.values():
            member.start()
        self.wait_until_healthy()

    def wait_until_healthy(self):
        for member in self.members.values():
            member.wait_until_it_serves()
            wait_until(member.answers, f"the member at {member.address} to answer")

    def close(self):
        with contextlib.ExitStack() as stack:
            for member in self.members.values():
                stack.callback(member.close)
