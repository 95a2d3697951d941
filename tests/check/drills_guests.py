"""Drills of real guests under QEMU, and of simulated ones of full size."""

import collections
import concurrent.futures
import contextlib
import hashlib
import os
import random
import signal
import subprocess
import threading
import time
import types
from pathlib import Path
from time import monotonic as now

import redis
from cluster import send, wait_for
from drills_emptying import ledgers_on_a, rounds, running, strike, summary
from drills_ledger import FAULTS, PAGES, disturb_the_commit, disturb_the_copy
from drills_service import (
    KEYS,
    reboot,
    resume_saved,
    save_a,
    shut_down_in_a_move,
    take_stock,
    under_faults,
)
from libraries import split
from plan import MODES
from record import GUESTS_NETWORK, HOSTS

GUEST = Path("build/qemu-guest").resolve()  # What examples/qemu/build-guest has made.
READY = "GUEST-READY"
LARGE_GIB = int(os.environ.get("LARGE_GIB", 4))


class Scribe:
    """Appends to a list in a guest's Redis over one connection, which it never makes again.

    Each reply gives the list's length, so a write that is lost or done twice shows at once.
    """

    def __init__(self, vm, depth, done):
        self.vm, self.depth, self.done, self.count = vm, depth, done, 0
        self.connection = redis.Connection(vm.ip, 6379, socket_timeout=150)
        self.connection.connect()

    def entry(self, number):
        return hashlib.shake_128(f"{self.vm.name} {number}".encode()).digest(1 + number * 97 % 1800)

    def ask(self, *commands):
        self.connection.send_packed_command(self.connection.pack_commands(commands))
        return [self.connection.read_response() for _ in commands]

    def run(self):
        """Returns what went wrong, if anything."""
        key = f"list{self.depth}"
        try:
            while not self.done.wait(0.02 if self.count < 6000 else 1):
                numbers = range(self.count, self.count + self.depth)
                lengths = self.ask(*(("RPUSH", key, self.entry(each)) for each in numbers))
                if lengths != [each + 1 for each in numbers]:
                    return f"{self.vm.name} answers {lengths[:3]} after {self.count} writes"
                self.count += self.depth
                old = random.randrange(self.count)
                if self.ask(("LINDEX", key, old)) != [self.entry(old)]:
                    return f"{self.vm.name} has changed write {old}"
            if self.ask(("LRANGE", key, 0, -1)) != [list(map(self.entry, range(self.count)))]:
                return f"{self.vm.name} lacks writes at the end"
        except redis.RedisError as error:
            return f"{self.vm.name} broke its connection at {now():.3f}: {error!r}"
        finally:
            self.connection.disconnect()


def make_guest(stage, parent=None):
    number = next(stage.numbers)
    vm = types.SimpleNamespace(name=f"v{number}", ip=f"{GUESTS_NETWORK}.1.{number % 250 + 1}")
    stage.life[vm.name] = f"{vm.name}g{number}"
    init = f"ip addr flush eth0; ip addr add {vm.ip}/16 dev eth0; echo {READY}"
    words = ["create", vm.name, "--host", "a", "--template", "linux"]
    words = ["clone", parent.name, vm.name] if parent else words
    stage.must("vm", *words, "--init", init, timeout=120)
    return vm


@contextlib.contextmanager
def guests_on_a(stage, saw):
    """Gives a guest and its clone, with two scribes each."""
    if "linux" not in {each["name"] for each in stage.must("template", "list")}:
        flags = [f"--kernel={GUEST}/vmlinuz", f"--initrd={GUEST}/initrd", f"--ready-on={READY}"]
        flags += ["--append=quiet panic=-1 tsc=reliable", "--size=128MiB", "--qemu"]
        stage.must("template", "create", "linux", "--host", "a", *flags, timeout=330)
        stage.must("template", "copy", "linux", "--to", "b", "c")
    vms, done = [make_guest(stage)], threading.Event()
    vms.append(make_guest(stage, vms[0]))
    scribes = [Scribe(vm, depth, done) for vm in vms for depth in (1, 8)]
    with concurrent.futures.ThreadPoolExecutor(len(scribes)) as pool:
        outcomes = [pool.submit(each.run) for each in scribes]
        try:
            yield vms
        finally:
            done.set()
    saw["lost"] += [each.result() for each in outcomes if each.result()]
    saw["writes"] += [each.count for each in scribes]
    stage.clear()


def lose_the_destination(stage, begin, vms, hosts):
    """It dies, or one of its processes does, before it can have leave."""
    rng, (source, to) = stage.rng, hosts
    marker = stage.cluster.scratch / f"points-{source}" / rng.choice(("lent", "auditing"))
    marker.touch()
    id = begin(200)
    held = id and wait_for(lambda: stage.cluster.is_stopped(source), 30, 0.002)
    marker.unlink(missing_ok=True)
    if held:
        if pids := stage.cluster.pids(to, rng.choice(vms).name) * rng.randint(0, 1):
            stage.note("disturbance", kind="guest_kill", host=to)
            send([rng.choice(pids)], signal.SIGKILL)
        else:
            strike(stage, "power_off", to)
        stage.cluster.processes[source].send_signal(signal.SIGCONT)
        time.sleep(rng.choice((0.5, 4)))
        stage.heal()
    return id


def disturb_real_copy(stage, *rest):
    kinds = [each for each in FAULTS if each != "guest_kill"]  # On the source that is a loss.
    return disturb_the_copy(kinds, stage.rng.randint(0, 1), stage, *rest)


def disturb_real_commit(stage, *rest):
    return disturb_the_commit(stage, *rest, spared="guest_kill")


def some_real_moves(stage, saw):
    rng, until = stage.rng, now() + 80
    with guests_on_a(stage, saw) as vms:
        hosts = running(stage)
        while now() < until and len(hosts) == len(vms) and len(set(hosts.values())) == 1:
            source = hosts[vms[0].name]
            to = rng.choice([host for host in HOSTS if host != source])
            words = ["migrate", *hosts, "--to", to, "--mode", rng.choice(MODES), "--detach"]

            def begin(mbit):
                return stage.command(*words, "--bandwidth", f"{mbit}mbit")["value"].get("id")

            move = rng.choice((disturb_real_copy, disturb_real_commit, lose_the_destination))
            if id := move(stage, begin, vms, (source, to)):
                status = stage.outcome(id, 90)
                saw["ends"].append(status.get("state"))
                saw["untrue"] += [f"{id} failed its audit"] * bool(status.get("mismatches"))
            hosts = take_stock(stage, vms, saw)


def real_moves(stage):
    """Real guests are moved to and fro under faults."""
    return rounds(stage, some_real_moves, *KEYS)


def some_real_saves(stage, saw):
    with guests_on_a(stage, saw) as vms:
        for _ in range(4):
            if stage.rng.random() < 0.5:
                save_a(stage, vms, saw, gap=1.5)
            else:
                shut_down_in_a_move(stage, vms, saw, mbit=200)
            stage.must("host", "uncordon", *HOSTS)
            for name, host in running(stage).items():
                if host != "a":
                    stage.must("migrate", name, "--to", "a", timeout=120)


def real_saves(stage):
    """Real guests are saved by an order under faults, or by a shutdown in mid-drain."""
    return rounds(stage, some_real_saves, *KEYS)


def flood(stage, vm, done):
    """Pipelines of writes and reads, as fast as the VM answers. The ledger leaves that page out."""
    while not done.is_set():
        if address := stage.shown(vm).get("address"):
            ip, port = split(address)
            request = random.choice((["SET", PAGES, "x" * 512], ["GET", PAGES]))
            words = ["redis-benchmark", "-h", ip, "-p", port, "-c", 20, "-P", 16, "-l", *request]
            quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
            with subprocess.Popen(list(map(str, words)), **quiet) as client:
                wait_for(lambda: done.is_set() or client.poll() is not None, 10)
                client.kill()
        done.wait(0.2)


def large_ledger(stage):
    """Large guests, one with clients at full rate, are drained and saved under faults."""
    rng, saw, done = stage.rng, collections.defaultdict(list), threading.Event()
    stage.must("template", "create", "large", "--host", "a", "--size", f"{LARGE_GIB}GiB")
    stage.must("template", "copy", "large", "--to", "b", timeout=300)
    flags = ["--writes-per-s", 2000, "--cow-fraction", 0.001, "--private-fraction", 0.02]
    with ledgers_on_a(stage, 3, saw, "large", flags) as vms, contextlib.ExitStack() as ending:
        flooding = ending.enter_context(concurrent.futures.ThreadPoolExecutor(1))
        ending.callback(done.set)
        flooding.submit(flood, stage, vms[0], done)
        until = now() + 200
        while now() < until and (hosts := sorted(running(stage).values())):
            stage.must("host", "uncordon", *HOSTS)
            flags = ["--to", "b" if hosts[0] == "a" else "a", "--mode", rng.choice(MODES)]
            flags += rng.choice(([], ["--bandwidth", "1gbit"]))
            flags += ["--deadline", "3s"] * (rng.random() < 0.3)
            flags = ["--to-disk"] if rng.random() < 0.15 else flags
            drain = under_faults(stage, ["drain", hosts[0], *flags], 3)
            if drain["code"] == 0 and ("--to-disk" in flags or rng.random() < 0.3):
                reboot(stage, hosts[0])
            stage.heal()
            resume_saved(stage)
            take_stock(stage, vms, saw, drain)
            saw["stalls"].append((drain["value"] or {}).get("stall_ms", {}).get("max"))
    return summary(saw, "stalls", *KEYS)


real_moves.needs = real_saves.needs = {"settings": ["bridge"], "cap": 1 << 18}
large_ledger.needs = {"cap": (LARGE_GIB + 2) << 18}
REAL_DRILLS = (real_moves, real_saves)
LARGE_DRILLS = (large_ledger,)  # No seed draws it, since it needs much memory.
