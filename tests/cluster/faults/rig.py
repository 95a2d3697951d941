"""Three hosts and three etcd members, each in a network namespace of its own."""

import contextlib
import os
import re
import signal
import time

from harness import Cluster, Member, wait_until
from harness.members import certify_members

from .network import Network

HOSTS = ("a", "b", "c")
MEMBERS = ("e1", "e2", "e3")


class EtcdTrio:
    def __init__(self, network, directory):
        peers = {name: f"{network.ip[name]}:2380" for name in MEMBERS}
        certs = directory / "certs"

        def member(name):
            address, prefix = f"{network.ip[name]}:2379", network.nodes[name].prefix
            return Member(directory / name, certs, name, address, peers, prefix=prefix)

        self.members = list(map(member, MEMBERS))
        self.url = ",".join(member.url for member in self.members)
        certify_members(certs, self.members)

    @property
    def socket_folder(self):
        return next(member for member in self.members if member.running()).socket_folder

    def start(self):
        for member in self.members:
            member.start()
        self.heal()

    def leader(self):
        def leading():
            return [m for m in self.members if m.etcd_says("/metrics", "server_is_leader 1")]

        return wait_until(leading, "a leader")[0]

    def begin_healing(self):
        for member in self.members:
            member.thaw() if member.running() else member.start()

    def heal(self):
        self.begin_healing()
        for member in self.members:
            wait_until(member.answers, "every member to answer")

    def close(self):
        with contextlib.ExitStack() as stack:
            for member in self.members:
                stack.callback(member.close)


class FaultPoints:
    """One host's fault points (src/agent/host/fault_points.h), from now on."""

    FOLDER = "."  # An agent runs in its host's directory.

    def __init__(self, host):
        self._host = host
        self._log_start = host.log_path.stat().st_size
        self._held = False
        self.free_at = None  # When it was last seen not to have come to the point that is armed.

    def passed(self):
        with self._host.log_path.open() as log:
            log.seek(self._log_start)
            return re.findall(r"fault point (\w+)", log.read())

    def left_behind(self):
        """Those that it has passed, without the one at which it is held."""
        return self.passed()[:-1] if self._held else self.passed()

    def arm(self, point):
        """Returns the file that the agent removes as it comes there."""
        self.free_at, self._armed = time.monotonic(), self._host.directory / point
        self._armed.touch()
        return self._armed

    def disarm(self, point):
        (self._host.directory / point).unlink(missing_ok=True)

    def holding(self):
        now = time.monotonic()
        if self._armed.exists():
            self.free_at = now
        self._held = os.waitid(os.P_PID, self._host.pid, os.WSTOPPED | os.WNOHANG) is not None
        return self._held

    def release(self):
        self._held = False
        os.kill(self._host.pid, signal.SIGCONT)


class Rig(Cluster):
    """Use it from a thread that has entered `network.hub`."""

    def __init__(self, directory, network):
        super().__init__(directory, lambda _: EtcdTrio(network, directory))
        self.network = network
        self.spotless = False  # Whether the last thing done was to find that nothing is left.

    @classmethod
    @contextlib.contextmanager
    def running(cls, directory):
        with contextlib.ExitStack() as stack:
            network = stack.enter_context(contextlib.closing(Network(HOSTS + MEMBERS)))
            with network.hub.entered():
                rig = stack.enter_context(cls(directory, network))
                rig.each(rig._add_host, HOSTS)
            yield rig

    def _add_host(self, name):
        points = ("env", f"CARAVAN_FAULT_POINTS={FaultPoints.FOLDER}")
        prefix = (*self.network.nodes[name].prefix, *points)
        self.add_host(name, "64MiB", address=f"{self.network.ip[name]}:7400", prefix=prefix)

    def begin_healing(self):
        """Ends every fault at once, and waits for nothing."""
        self.network.heal()
        self.etcd.begin_healing()
        for host in self._thaw_hosts():
            host.begin_start()

    def heal(self):
        """Ends every fault, and waits until each host is back."""
        self.network.heal()
        self.etcd.heal()
        for host in self._thaw_hosts():
            host.start()
        wait_until(self._all_reachable, "every host to be reachable")

    def assert_no_leaks(self):
        super().assert_no_leaks()
        self.spotless = True

    def _thaw_hosts(self):
        """Returns those that need a new agent."""
        for host in self.hosts.values():
            host.thaw()
        down = [host for host in self.hosts.values() if not host.running()]
        for host in down:
            assert host.ended_on_purpose, f"the agent of {host.name} ended by itself"
        return down

    def _all_reachable(self):
        hosts = self.cli("host", "list", expect=None)  # A member's return can cause an election.
        return isinstance(hosts, list) and all(host["state"] != "unreachable" for host in hosts)
