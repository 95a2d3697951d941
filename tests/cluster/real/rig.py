"""Real guests: Linux and Redis under QEMU, on hosts that each have a bridge of their own.

           hub: etcd, the operator, the clients, and a switch
            │ routed, for the agents       │ a cable, for the guests
      host: eth0                        bridge ── a tap for each guest
"""

import contextlib
import fcntl
import hashlib
import ipaddress
import itertools
import os
import random
import re
import shutil
import signal
import threading
import time
from pathlib import Path

import pytest
import redis
from faults.network import HUB, Network
from faults.rig import MEMBERS, EtcdTrio, FaultPoints
from harness.cli import BIN, ROOT
from harness.cluster import Cluster
from harness.daemon import PATIENCE_S, output_of, wait_until
from harness.members import Etcd
from harness.memory import MIB, PAGE, page_map

GUEST = ROOT / "build/qemu-guest"  # Its `vmlinuz` and `initrd`.
READY = "GUEST-READY"
APPEND = "quiet panic=-1 tsc=reliable"
RAM = 128 * MIB
FAMILY = ("parent", "child", "cousin")
HEIRLOOM = 8 * MIB
BRIDGE = "bridge0"
_GUESTS_NETWORK = ipaddress.ip_network("10.231.0.0/16")


def thorough(*values):
    """A case that only `./dev cluster -m thorough` runs."""
    return pytest.param(*values, marks=pytest.mark.thorough)


def boot_flags(append=""):
    """Those that `caravan template create --qemu` and the keeper have in common."""
    files = (f"--kernel={GUEST}/vmlinuz", f"--initrd={GUEST}/initrd")
    return (*files, f"--append={APPEND} {append}", f"--ready-on={READY}", "--accel=tcg")


def bake(folder):
    """The path of a template's image. Test processes that share the folder boot the guest once."""
    image = folder / "qemu.img"
    with open(folder / "qemu.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        initrd, recipe = GUEST / "initrd", (ROOT / "examples/qemu").iterdir()
        if not initrd.exists() or any(f.stat().st_mtime > initrd.stat().st_mtime for f in recipe):
            output_of(ROOT / "examples/qemu/build-guest", GUEST)
        if not image.exists():
            partial = image.with_suffix(".partial")
            keeper = (BIN / "caravan-keeper", f"--bake={partial}", f"--pages={RAM // PAGE}")
            output_of(*keeper, *boot_flags())
            partial.rename(image)
    return image


def parent_of(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def tracers_of(pid):
    tracers = set()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):  # A thread may end at any moment.
            tracers.update(re.findall(r"TracerPid:\t([1-9]\d*)", (thread / "status").read_text()))
    return tracers


def shell(cli, name, command):
    """Runs a command at a guest's console, and gives the lines that were printed."""
    return output_of(
        *cli.command("vm", "console", name, "--until", "DONE"),
        input=f"{command}; echo; echo DONE\n",
        env=cli.environment,
    ).splitlines()


class QemuCluster(Cluster):
    """`running` moves the calling thread to the hub, which reaches all hosts and guests."""

    def __init__(self, directory, network):
        self.network = network
        super().__init__(directory, lambda _: self._make_etcd(directory))
        self.ip = {}  # Of each guest.
        self._addresses = _GUESTS_NETWORK.hosts()
        own = f"{next(self._addresses)}/{_GUESTS_NETWORK.prefixlen}"
        switch = ["link add switch address 02:00:00:00:00:01 up type bridge"]
        # A client has its patience for ARP too, where Linux would give up after three seconds.
        switch += [f"ntable change name arp_cache dev switch mcast_probes {PATIENCE_S}"]
        network.hub.run("ip -batch -", [*switch, f"address add {own} dev switch"])
        for name, node in network.nodes.items():
            cable = f"link add cable-{name} up master switch type veth"
            network.hub.run(f"ip {cable} peer name cable netns {node.path}")
            bridge = [f"link add {BRIDGE} up type bridge", f"link set cable up master {BRIDGE}"]
            node.run("ip -batch -", bridge)

    def _make_etcd(self, directory):
        if MEMBERS[0] in self.network.nodes:
            return EtcdTrio(self.network, directory)
        return Etcd(directory / "etcd", f"{HUB}:2379")

    @classmethod
    @contextlib.contextmanager
    def running(cls, directory, names="ab"):
        """It has no hosts yet, but a place for one of each name."""
        with contextlib.closing(Network(names)) as network, network.hub.entered():
            with cls(directory, network) as cluster:
                yield cluster

    def add_host(self, name, memory="2GiB", flags=("--bridge", BRIDGE), prefix=()):
        programs = self.directory / f"{name}-programs"
        programs.mkdir()
        path = f"PATH={programs}:{os.environ['PATH']}"
        points = f"CARAVAN_FAULT_POINTS={FaultPoints.FOLDER}"
        return super().add_host(
            name,
            memory,
            address=f"{self.network.ip[name]}:7400",
            flags=flags,
            prefix=(*self.network.nodes[name].prefix, *prefix, "env", path, points),
        )

    @contextlib.contextmanager
    def other_qemu(self, host, script):
        """Meanwhile that host starts QEMU by this bash script, which has the real one in $qemu."""
        program = self.directory / f"{host}-programs/qemu-system-x86_64"
        program.write_text(f"#!/bin/bash\nqemu={shutil.which(program.name)}\n{script}\n")
        program.chmod(0o755)
        try:
            yield
        finally:
            program.unlink()

    def processes_of(self, name, host):
        """The pids of the keeper and the QEMU of that host's copy of a VM."""
        for pid in self.hosts[host].followers():
            with contextlib.suppress(OSError):
                words = Path(f"/proc/{parent_of(pid)}/cmdline").read_text().split("\0")
                if words[0].endswith("caravan-keeper") and words[3:5] == ["--vm", name]:
                    return {"keeper": parent_of(pid), "qemu": pid}
        raise AssertionError(f"{name} has no QEMU on {host}")

    def kill_while_lent(self, name, victim):
        """Kills its `keeper` or its `qemu` on `a`, but not while a lapsed lease has it at home."""

        def killed():
            pids = self.processes_of(name, "a")
            self.hosts["a"].freeze_agent()
            # Only while a guest is away do both its keeper and its agent hold its QEMU.
            if away := len(tracers_of(pids["qemu"])) == 2:
                os.kill(pids[victim], signal.SIGKILL)
            os.kill(self.hosts["a"].pid, signal.SIGCONT)
            return away

        wait_until(killed, f"{name} to be away")

    def move(self, names, host, *flags):
        status = self.cli("migrate", *names, "--to", host, *flags)
        assert status["state"] == "committed"
        assert status["pages_verified"] >= len(names) * RAM // PAGE
        assert status["shared_frames_resent"] == 0
        assert {self.vms()[name]["host"] for name in names} == {host}
        return status

    def add_hosts(self, *names, memory="2GiB"):
        return super().add_hosts(*names, memory=memory)

    def add_template(self, image, name="linux", host="a"):
        self.cli("template", "create", name, "--host", host, "--from", image)

    def create(self, name, *flags, host="a", template="linux", then=":"):
        """The guest is given an address, and `then` runs a command."""
        place = ("--host", host, "--template", template)
        return self.cli("vm", "create", name, *place, "--init", self._init_for(name, then), *flags)

    def clone(self, parent, name):
        return self.cli("vm", "clone", parent, name, "--init", self._init_for(name))

    def raise_family(self):
        """Makes FAMILY. The child is a live fork, which shares an heirloom with its parent."""
        self.create("parent")
        self.create("cousin")
        self.ask("parent", "DEBUG", "POPULATE", HEIRLOOM // PAGE, "heirloom", PAGE)
        self.clone("parent", "child")

    def inherited_bytes(self):
        """In the frames that the parent and the child both map, and the cousin does not."""
        parent, child, cousin = (set(page_map(self, name)) for name in FAMILY)
        return len((parent & child) - cousin) * PAGE

    def connect(self, name):
        return Connection(self.ip[name])

    def ask(self, name, *command):
        """One Redis command, on a connection of its own."""
        with contextlib.closing(self.connect(name)) as connection:
            return connection(*command)

    def new_address(self, name):
        self.ip[name] = str(next(self._addresses))
        return f"{self.ip[name]}/{_GUESTS_NETWORK.prefixlen}"

    def _init_for(self, name, then=":"):
        address = self.new_address(name)
        return f"ip addr flush eth0; ip addr add {address} dev eth0; {then}; echo {READY}"


class Connection:
    """One TCP connection to a guest's Redis. It is never made again, so a break cannot hide."""

    def __init__(self, ip, port=6379):
        self._redis = redis.Connection(ip, port, socket_timeout=PATIENCE_S)
        self._redis.connect()
        self._redis.connect = self._refuse

    def __call__(self, *command):
        self._redis.send_command(*command)
        return self._redis.read_response()

    def close(self):
        self._redis.disconnect()

    @staticmethod
    def _refuse():
        raise redis.ConnectionError("the connection has been lost")


class Scribe(threading.Thread):
    """Appends to a list in a guest, and reads old entries back.

    Redis answers an append with the list's length. So a write that is lost or done twice shows in
    the very next answer, and one that is damaged shows when it is read.
    """

    _PAUSE_S = 0.01
    _lists = itertools.count()

    def __init__(self, connection):
        super().__init__(daemon=True)
        self.connection = connection
        self.writes = []  # The acknowledged ones, as (sent, answered) on time.monotonic().
        self.failure = None
        self.stopping = threading.Event()
        self._list = f"list-{next(self._lists)}"

    def run(self):
        try:
            while not self.stopping.wait(self._PAUSE_S):
                self._write_and_read()
        except (AssertionError, redis.RedisError) as failure:
            self.failure = failure

    def has_written_since(self, instant):
        if self.failure:
            raise self.failure
        return bool(self.writes) and self.writes[-1][0] > instant

    def longest_wait(self, since):
        return max(answered - sent for sent, answered in self.writes if answered > since)

    def assert_all_there(self, connection):
        entries = connection("LRANGE", self._list, 0, -1)
        assert entries == [self._entry(number) for number in range(len(self.writes))]

    def _write_and_read(self):
        number, sent = len(self.writes), time.monotonic()
        assert self.connection("RPUSH", self._list, self._entry(number)) == number + 1
        self.writes.append((sent, time.monotonic()))
        old = random.randint(0, number)
        assert self.connection("LINDEX", self._list, old) == self._entry(old)

    def _entry(self, number):
        """Some fill several packets."""
        return hashlib.shake_128(f"{self._list} {number}".encode()).digest(1 + number * 997 % 3000)


class Scribes(dict):
    """A Scribe for each guest, by name, for the length of a `with` block.

    At its end each guest must answer on the connection that it had, with all that it acknowledged.
    """

    def __init__(self, cluster, names):
        super().__init__({name: Scribe(cluster.connect(name)) for name in names})

    def __enter__(self):
        for scribe in self.values():
            scribe.start()
        self.wait_for_answers()
        return self

    def __exit__(self, failure, *_):
        try:
            if failure is None:
                self.wait_for_answers()
        finally:
            for scribe in self.values():
                scribe.stopping.set()
        for scribe in self.values() if failure is None else ():
            scribe.join()
            assert scribe.failure is None
            scribe.assert_all_there(scribe.connection)
            scribe.connection.close()

    def wait_for_answers(self):
        """Waits until every guest has acknowledged a write that was sent after this call."""
        since = time.monotonic()
        for name, scribe in self.items():
            wait_until(lambda: scribe.has_written_since(since), f"{name} to answer")
