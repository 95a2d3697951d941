"""Members as their operator sees them, and their etcd as its own command line does."""

import shutil
import subprocess

from .cli import Cli
from .daemon import PATIENCE_S, wait_until
from .members import SOCKET, Members


def etcd_of(member, *words, within_s=PATIENCE_S, input=None):
    """What etcdctl prints on the member's socket, or None if it fails."""
    timeouts = (f"--dial-timeout={within_s}s", f"--command-timeout={within_s}s")
    done = subprocess.run(
        ["etcdctl", f"--endpoints=unix://{SOCKET}", *timeouts, *map(str, words)],
        cwd=member.socket_folder,
        input=input,
        capture_output=True,
        text=True,
    )
    return done.stdout.strip() if done.returncode == 0 else None


def value_at(member, key):
    """It waits for an answer, and gives an empty text if there is no such key."""

    def ask():
        value = etcd_of(member, "get", "--print-value-only", key, within_s=2)
        return value is not None and [value]

    return wait_until(ask, f"an answer from {member.address}")[0]


def put(member, key, value):
    wait_until(lambda: etcd_of(member, "put", key, value, within_s=2), f"a write of {key}")


def copy_disk(member, folder):
    member.freeze()
    member.copy_data(folder)
    member.thaw()


def swap_disk(member, copy=None):
    """Kills it, and leaves it an empty disk, or one that `copy_disk` made."""
    member.kill()
    shutil.rmtree(member.data)
    if copy:
        shutil.move(copy, member.data)


class WatchedMembers(Members):
    """Iterating over it gives the members."""

    def __init__(self, cluster, **options):
        super().__init__(cluster, **options)
        self.cli = Cli(CARAVAN_ETCD=self.url, CARAVAN_CERTS=cluster.certs)

    def start(self):
        super().start()
        next(iter(self)).answers()  # Before a test writes any key behind the registry's back.

    def status(self):
        return self.cli("etcd", "status", expect=None)

    def view_of(self, member):
        return next(view for view in self.status()["members"] if view["url"] == member.url)

    def leader(self):
        return self.members[wait_until(lambda: self.status()["leader"], "a leader")]

    def wait_until_healthy(self):
        def healthy():
            for member in self:
                assert member.running(), member.log()[-4000:]
            return self.status()["state"] == "healthy"

        wait_until(healthy, "etcd's members")

    def wait_until_it_waits(self, member, reason):
        def waits():
            view = self.view_of(member)
            return view["state"] == "waiting" and reason in view["detail"]

        wait_until(waits, f"{member.address} to say '{reason}'")

    def identity_of(self, name):
        listed = ",".join(map("=".join, self.peers.items()))
        return ("--name", name, "--members", listed, "--data-dir", self.members[name].data)

    def restore(self, snapshot):
        """Stops every member, gives each the snapshot, and starts them again."""
        for member in self:
            member.kill()
        done = [self.cli("etcd", "restore", snapshot, *self.identity_of(n)) for n in self.members]
        self.start()
        return done
