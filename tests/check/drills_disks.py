"""The drill of real guests with disks, whose flushed writes must outlive any loss of power."""

import collections
import concurrent.futures
import contextlib
import random
import signal
import socket
import threading
import time
import types
from time import monotonic as now

from cluster import wait_for
from drills_emptying import strike, summary
from drills_guests import GUEST
from drills_ledger import FAULTS, disturb
from drills_service import KEYS, reboot
from plan import DESTINATION_POINTS, MODES, SOURCE_POINTS
from record import GUESTS_NETWORK, HOSTS

FIRST, BLOCKS = 28 * 256, 64  # The end of the image's boot partition is unused.
LINES = 4096 // 8


class DiskLedger:
    """Writes and flushes numbered blocks through a guest's shell, and reads them all back."""

    def __init__(self, vm):
        self.vm, self.done, self.number, self.checked_at = vm, threading.Event(), 0, 0
        self.possible, self.lost, self.writes = None, [], 0

    def run(self):
        while not self.done.wait(0.3):
            with contextlib.suppress(OSError, EOFError):
                with socket.create_connection((self.vm.ip, 23), 2) as connection:
                    connection.settimeout(20)
                    with connection.makefile("rw") as self.shell:
                        self.keep()

    def keep(self):
        if not self.possible:
            self.write(0, BLOCKS, [set() for _ in range(BLOCKS)])
        while not self.done.wait(0.05):
            self.check()
            for _ in range(4):
                self.write(random.randrange(BLOCKS - 4), random.randint(1, 4), self.possible)

    def ask(self, script):
        print(f"({script}) </dev/null 2>&1; echo code=$?", file=self.shell, flush=True)
        lines = []
        while not (line := self.shell.readline()).startswith("code=0"):
            if not line or line.startswith("code="):
                raise EOFError
            lines.append(line)
        return lines

    def write(self, first, count, possible):
        self.number += 1
        value = f"{self.number:07}"
        for block in range(first, first + count):
            possible[block].add(value)
        where = f"of=/dev/vda bs=4096 seek={FIRST + first} count={count}"
        flags = "iflag=fullblock oflag=direct conv=fsync,notrunc status=none"
        self.ask(f"yes {value} | dd {where} {flags}")
        possible[first : first + count] = [{value} for _ in range(count)]
        self.possible, self.writes = possible, self.writes + 1

    def check(self):
        start, where = now(), f"if=/dev/vda bs=4096 skip={FIRST} count={BLOCKS}"
        runs = map(str.split, self.ask(f"dd {where} iflag=direct status=none | uniq -c"))
        lines = [run[-1] for run in runs for _ in range(int(run[0]))]
        for block, allowed in enumerate(self.possible):
            found = set(lines[block * LINES :][:LINES])
            if not found or not found <= allowed:
                self.lost.append(f"{now():.3f} {self.vm.name} {block}: {found} for {allowed}"[:200])
                allowed |= found
        self.checked_at = start


def make_machine(stage):
    number = next(stage.numbers)
    vm = types.SimpleNamespace(name=f"v{number}", ip=f"{GUESTS_NETWORK}.2.{number % 250 + 1}")
    stage.life[vm.name] = f"{vm.name}g{number}"
    script = f"#!/bin/sh\\nip link set eth0 up; ip address add {vm.ip}/16 dev eth0"
    init = f"cd /etc; printf '{script}' >rc.local; chmod +x rc.local; ./rc.local; sync"
    place = ["--host", "a", "--template", "busybox"]
    stage.must("vm", "create", vm.name, *place, "--init", init, timeout=200)
    return vm


def harm(stage, id, vm, hosts):
    """Any fault will do, since a disk outlives them all."""
    rng = stage.rng
    for _ in range(rng.randint(1, 2)):
        kind = rng.choice(("power_off", "guest_kill", rng.choice(FAULTS)))
        if kind == "power_off":
            strike(stage, kind, rng.choice(hosts))
        elif kind not in ("pause", "cancel", "agent_stop"):
            disturb(stage, id, [vm], hosts, kind)
        if kind in ("power_off", "agent_kill"):
            return


def move_under_faults(stage, vm, source, saw):
    """Returns the destination."""
    rng, cluster = stage.rng, stage.cluster
    to = rng.choice([host for host in HOSTS if host != source])
    point = rng.choice((*SOURCE_POINTS[1:], *DESTINATION_POINTS, None, None))
    holder = to if point in DESTINATION_POINTS else source
    (marker := cluster.scratch / f"points-{holder}" / str(point)).touch()
    flags = ["--to", to, "--mode", rng.choice(MODES), "--bandwidth", "200mbit"]
    id = stage.must("drain", source, *flags, "--detach")["id"]
    wait_for(lambda: cluster.is_stopped(holder), 20 if point else rng.uniform(0, 3), 0.002)
    marker.unlink(missing_ok=True)
    stage.note("disturbance", kind="held", point=point, source=source, to=to)
    harm(stage, id, vm, (source, to))
    if holder not in stage.faults.frozen:
        cluster.processes[holder].send_signal(signal.SIGCONT)
    time.sleep(rng.choice((0.1, 1, 4)))
    stage.heal()
    saw["ends"].append((point, stage.outcome(id, 30).get("state")))
    return to


def recover(stage, vm, destination):
    """As docs/qemu.md says."""
    wait_for(stage.is_settled, 30, 0.3)
    stage.must("host", "uncordon", *HOSTS)
    for _, host in sorted(stage.copies(), key=lambda copy: copy[1] != destination):
        runs = stage.shown(vm).get("state") in ("running", "stopped")
        stage.command("vm", "discard" if runs else "revive", vm.name, "--host", host)
    if stage.shown(vm).get("state") == "stopped":
        stage.command("vm", "start", vm.name, timeout=120)


def disk_moves(stage):
    """A guest with a disk is drained, while either host or its QEMU dies at some step."""
    flags = ["--qemu", "--disk", GUEST / "busybox.qcow2", "--size=128MiB"]
    stage.must("template", "create", "busybox", "--host", "a", *flags, timeout=330)
    stage.must("template", "copy", "busybox", "--to", "b")
    book, saw = DiskLedger(vm := make_machine(stage)), collections.defaultdict(list)
    with concurrent.futures.ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as ending:
        client, until = pool.submit(book.run), now() + 240
        ending.callback(book.done.set)

        def is_served():
            since = now()
            return wait_for(lambda: book.checked_at > since or client.done(), 90)

        while (served := is_served()) and now() < until:
            source = stage.shown(vm)["host"]
            recover(stage, vm, move_under_faults(stage, vm, source, saw))
            if stage.shown(vm).get("host") != source and stage.rng.random() < 0.3:
                reboot(stage, stage.shown(vm)["host"])
                recover(stage, vm, None)
    client.result()
    saw["missing"] += [stage.shown(vm)] * (not served)
    saw |= {"lost": book.lost[:5], "writes": [book.writes]}
    return summary(saw, *KEYS)


disk_moves.needs = {"settings": ["bridge"], "cap": 1 << 18}
DRILLS = (disk_moves,)
