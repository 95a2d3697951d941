"""Three hosts and three etcd members, each in a network namespace of its own."""

import contextlib
import http.client
import os
import re
import shutil
import signal

from harness import Cluster, Daemon, wait_until

from .network import Network

HOSTS = ("a", "b", "c")
MEMBERS = ("e1", "e2", "e3")


class Member(Daemon):
    """With etcd's default timing, since the deadlines must hold with that."""

    def __init__(self, name, network, directory):
        self.ip = network.ip[name]
        self.url = f"http://{self.ip}:2379"
        peers = {member: f"http://{network.ip[member]}:2380" for member in MEMBERS}
        command = [
            *network.nodes[name].prefix,
            "etcd",
            f"--name={name}",
            "--data-dir=data",
            "--logger=zap",
            "--log-level=warn",
            "--pre-vote",
            f"--initial-cluster={','.join(map('='.join, peers.items()))}",
            f"--initial-advertise-peer-urls={peers[name]}",
            f"--listen-peer-urls={peers[name]}",
            f"--listen-client-urls={self.url}",
            f"--advertise-client-urls={self.url}",
        ]
        super().__init__(command, directory / name)

    def kill(self):
        self.kill_leader()

    def says(self, path, text):
        with contextlib.closing(http.client.HTTPConnection(self.ip, 2379, timeout=2)) as connection:
            with contextlib.suppress(OSError):
                connection.request("GET", path)
                return text in connection.getresponse().read().decode()


class EtcdTrio:
    def __init__(self, network, directory):
        self.members = [Member(name, network, directory) for name in MEMBERS]
        self.url = ",".join(member.url for member in self.members)

    def start(self):
        for member in self.members:
            member.start()
        self.heal()

    def admit(self):
        """It has no access control, so a new host needs nothing."""

    def leader(self):
        leading = (m for m in self.members * 100 if m.says("/metrics", "server_is_leader 1"))
        return next(leading)

    def begin_healing(self):
        for member in self.members:
            member.thaw() if member.running() else member.start()

    def heal(self):
        self.begin_healing()
        for member in self.members:
            wait_until(lambda: member.says("/health", '"true"'), "etcd to be healthy")

    def close(self):
        for member in self.members:
            member.close()
            shutil.rmtree(member.directory / "data", ignore_errors=True)


class FaultPoints:
    """One host's fault points (src/agent/host/fault_points.h), from now on."""

    FOLDER = "."  # An agent runs in its host's directory.

    def __init__(self, host):
        self._host = host
        self._log_start = host.log_path.stat().st_size
        self._held = False

    def passed(self):
        with self._host.log_path.open() as log:
            log.seek(self._log_start)
            return re.findall(r"fault point (\w+)", log.read())

    def left_behind(self):
        """Those that it has passed, without the one at which it is held."""
        return self.passed()[:-1] if self._held else self.passed()

    def arm(self, point):
        (self._host.directory / point).touch()

    def disarm(self, point):
        (self._host.directory / point).unlink(missing_ok=True)

    def holding(self):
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
        return all(host["state"] != "unreachable" for host in self.cli("host", "list"))
