"""Drills in which no write hides another: each sets a byte of its own, which stays set for good.

So every write that is lost shows, and so does every one that is executed although it was refused.
"""

import collections
import concurrent.futures
import contextlib
import functools
import itertools
import random
import signal
import socket
import threading
import time
import types
from time import monotonic as now

from cluster import send, wait_for
from drills_moves import LOAN_FAULTS, PAGE
from libraries import split
from plan import DESTINATION_POINTS, MODES
from record import HOSTS

PAGES = 15  # Page 15 takes the writes that only make a pipeline long.
HABITS = "brief brief once deep slow_reader half_closer dribbler idler quitter".split()
FAULTS = [*LOAN_FAULTS, "pause", "cancel", "agent_kill", "agent_stop", "guest_kill", "no_etcd"]
SECOND_FAULTS = "cut cut_one_way reset no_etcd no_etcd_replies isolate guest_freeze cancel".split()


def packed(*words):
    words = [each if isinstance(each, bytes) else str(each).encode() for each in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)


class Ledger:
    """One VM's clients. A set of a page's bytes is a number, with one bit for each."""

    def __init__(self, vm, seed):
        self.vm, self.seed, self.addresses = vm, seed, [vm.address]
        self.slots, self.lock, self.done = itertools.count(), threading.Lock(), threading.Event()
        self.known, self.refused, self.sent = ([0] * PAGES for _ in range(3))
        self.counts, self.wrong = collections.Counter(), collections.defaultdict(list)

    def blame(self, what, *facts):
        self.wrong[what].append(" ".join(map(str, (f"{now():.3f}", self.vm.name, *facts))))

    def requests(self, rng, habit):
        """Each is its page, its bit if it writes one, and its bytes."""
        long = habit in ("deep", "slow_reader", "quitter", "half_closer")
        for _ in range(rng.choice((1, 20, 300) if long else (1, 1, 2, 5))):
            draw = rng.random()
            if draw < 0.35 and (slot := next(self.slots)) < PAGES * PAGE:
                offset, page = divmod(slot, PAGES)
                with self.lock:
                    self.sent[page] |= 1 << 8 * offset
                yield page, 1 << 8 * offset, packed("SETRANGE", page, offset, b"\1")
            elif draw < 0.8:
                yield (page := rng.randrange(PAGES)), 0, packed("GET", page)
            elif draw < 0.95:
                yield None, 0, packed("SET", PAGES, bytes(PAGE))
            else:
                yield None, 0, packed("GETRANGE", rng.randrange(16, 256), 0, 9)

    def send(self, connection, rng, habit, data):
        with contextlib.suppress(OSError):
            while habit == "dribbler" and len(data) > 1 and rng.random() < 0.7:
                cut = rng.randrange(1, len(data))
                connection.sendall(data[:cut])
                data = data[cut:]
                time.sleep(rng.choice((0.001, 0.05, 0.4)))
            connection.sendall(data)
            if habit == "half_closer":
                connection.shutdown(socket.SHUT_WR)

    def exchange(self, connection, replies, rng, habit):
        """Returns where the VM has gone, if it has."""
        requests, due, target = list(self.requests(rng, habit)), list(self.known), None
        data, ahead = b"".join(each[2] for each in requests), [0] * PAGES
        for page, bit, _ in (each for each in requests if each[1]):
            ahead[page] |= bit
        sender = threading.Thread(target=self.send, args=[connection, rng, habit, data])
        sender.start()
        time.sleep(rng.uniform(0, 1) * (habit == "slow_reader"))
        for page, bit, request in requests:
            if not (line := replies.readline()).endswith(b"\r\n"):
                raise EOFError
            if line[:1] == b"$" and len(body := replies.read(size := int(line[1:]) + 2)) < size:
                raise EOFError
            with self.lock:
                self.counts["replies"] += 1
                if bit:
                    ahead[page] &= ~bit
                if line[:1] == b"-":
                    if line.startswith(b"-MOVED"):
                        target = line.split()[2].decode()
                    elif habit not in ("half_closer", "quitter"):
                        self.blame("errors", habit, line)
                    if bit:
                        self.refused[page] |= bit
                elif target or line[:1] != (
                    b":" if bit else b"$" if b"GET" in request[:12] else b"+"
                ):
                    self.blame("disorder", habit, request[:30], line, target)
                elif bit:
                    self.counts["writes"] += 1
                    self.known[page] |= bit
                    due[page] |= bit
                elif page is not None:
                    read = int.from_bytes(body[:-2], "little")
                    if due[page] & ~read:
                        self.blame("lost", habit, page, (due[page] & ~read).bit_count())
                    if read & (ahead[page] | ~self.sent[page]):
                        self.blame("disorder", habit, page, "shows what was not yet written")
                    self.known[page] |= read
                    due[page] |= read
        sender.join()
        return target

    def client(self, number, habit):
        rng, address = random.Random(f"{self.seed} {number}"), self.vm.address
        while not self.done.is_set():
            target, timeout = None, rng.choice((0.02, 0.3)) if habit == "quitter" else 8
            try:
                with socket.create_connection(split(address), timeout) as connection:
                    with connection.makefile("rb") as replies:
                        while not (target := self.exchange(connection, replies, rng, habit)):
                            pause = {"brief": 0.02, "once": 0.03, "idler": 3}.get(habit, 0.3)
                            if self.done.wait(rng.uniform(0, pause)):
                                return
                            if habit in ("once", "half_closer"):
                                break
            except (OSError, EOFError) as error:
                if habit != "quitter":
                    self.blame("broken", habit, address, repr(error))
                target = rng.choice(self.addresses[-3:])
                time.sleep(0.05)
            if target and target not in self.addresses:
                self.addresses.append(target)
            address = target or address

    def close(self, image):
        """`image` is the VM's memory at the end, if it has one."""
        for page in range(PAGES):
            final = int.from_bytes(image[page * PAGE :][:PAGE], "little")
            if image and self.known[page] & ~final:
                self.blame("lost", "at the end", page, (self.known[page] & ~final).bit_count())
            if self.refused[page] & (final | self.known[page]):
                self.blame("executed", page)


def disturb(stage, id, vms, hosts, kind):
    host, peer = stage.rng.sample(hosts, 2)
    stage.note("disturbance", kind=kind, host=host, peer=peer, id=id)
    pids = stage.cluster.pids(host, stage.rng.choice(vms).name)[-1:]
    if kind in ("pause", "cancel"):
        stage.command("migration", kind, id)
        stage.healing.callback(stage.command, "migration", "resume", id)
    elif kind == "guest_freeze":
        stage.until_healed(stage.faults.freeze(pids))
    elif kind == "guest_kill":
        send(pids, signal.SIGKILL)
    else:
        stage.fault(kind, host, peer)


def disturb_the_copy(kinds, more, stage, begin, vms, hosts):
    """Strikes a few times, each with one of these kinds of fault and so many second ones."""
    rng = stage.rng
    if id := begin(rng.choice((8, 20, 200))):
        for _ in range(rng.randint(1, 4)):
            time.sleep(rng.uniform(0, 1.2))
            for kind in [rng.choice(kinds)] + rng.sample(SECOND_FAULTS, more):
                disturb(stage, id, vms, hosts, kind)
                time.sleep(rng.choice((0.02, 0.1, 0.3, 0.8, 1.5, 4)))
            stage.heal()
        stage.command("migration", "set", id, "--bandwidth", "200mbit")
    return id


def disturb_the_commit(stage, begin, vms, hosts, spared=None):
    rng, point = stage.rng, stage.rng.choice(("committing", *DESTINATION_POINTS * 2))
    host = hosts[point in DESTINATION_POINTS]
    (marker := stage.cluster.scratch / f"points-{host}" / point).touch()
    id = begin(200)
    held = id and wait_for(lambda: stage.cluster.is_stopped(host), 10, 0.002)
    marker.unlink(missing_ok=True)
    if held:
        kinds = [rng.choice([each for each in FAULTS if each not in ("pause", "cancel", spared)])]
        kinds += rng.sample(SECOND_FAULTS[:-1], rng.randint(0, 1))
        for kind in (each for each in kinds if each != "agent_stop"):
            disturb(stage, id, vms, hosts, kind)
        if host not in stage.faults.frozen:
            stage.cluster.processes[host].send_signal(signal.SIGCONT)
        time.sleep(rng.choice((0.1, 0.4, 1, 2.5, 4)))
        stage.heal()
    return id


def keep_ledgers(stage, move, seconds):
    """Moves a group from host to host, for so long or until it is parted."""
    rng, until = stage.rng, now() + seconds
    rate = ["--writes-per-s", rng.choice((0, 20, 300)), "--cow-fraction", 0.02]
    vms = [stage.vm(template=each, clients=False, flags=rate) for each in ("big", "web")]
    for vm, page in itertools.product(vms, range(PAGES)):
        assert stage.ask(vm.address, "SET", page, "") == "OK"
    books = [Ledger(vm, rng.random()) for vm in vms]
    with concurrent.futures.ThreadPoolExecutor(32) as pool, contextlib.ExitStack() as ending:
        clients = [pool.submit(b.client, *each) for b in books for each in enumerate(HABITS)]
        for book in books:
            ending.callback(book.done.set)
        while now() < until:
            shown = [stage.shown(vm) for vm in vms]
            homes = {(each.get("host"), each.get("state")) for each in shown}
            if homes != {(source := shown[0].get("host"), "running")}:
                break
            for book, each in zip(books, shown):
                book.addresses.append(each["address"])
            to = rng.choice([host for host in HOSTS if host != source])
            flags = ["--mode", rng.choice((*MODES, "postcopy", "postcopy")), "--detach"]
            flags += ["--commit", rng.choice(("group", "each")), "--to", to]

            def begin(mbit):
                words = ["migrate", *(vm.name for vm in vms), *flags, "--bandwidth", f"{mbit}mbit"]
                return stage.command(*words)["value"].get("id")

            if id := move(stage, begin, vms, (source, to)):
                stage.outcome(id)
            wait_for(stage.is_settled, 30, 0.3)
    for each in clients:
        each.result()
    for book in books:
        done = stage.cluster.raw("vm", "dump", book.vm.name)
        book.close(b"" if done.returncode else done.stdout)
    stage.clear()
    return books


def ledgers(stage, move):
    books, until = [], now() + 120
    while now() < until:
        books += keep_ledgers(stage, move, 25)
    saw = dict(sum((book.counts for book in books), collections.Counter()))
    assert saw.get("writes"), "no write was acknowledged"
    for what in ("lost", "executed", "disorder", "errors", "broken"):
        saw[what] = [each for book in books for each in book.wrong[what]][:5]
    return saw


def calm_ledger(stage):
    """Loans are ended and begun again, with no fault."""
    return ledgers(stage, functools.partial(disturb_the_copy, ["pause"], 0))


def ledger(stage):
    """Faults strike during the copy, alone or in pairs."""
    return ledgers(stage, functools.partial(disturb_the_copy, FAULTS, stage.rng.randint(0, 1))) | {
        "broken": []
    }


def commit_ledger(stage):
    """Faults strike at the steps of the commit."""
    return ledgers(stage, disturb_the_commit) | {"broken": []}


def racer(stage):
    """A VM that is nearly always within a step is moved under faults until it has done its work.

    A namesake then does the same work in peace.
    """
    rng, steps, name = stage.rng, 4_000_000, f"racer{next(stage.numbers)}"
    flags = ["--writes-per-s", 100_000, "--reads-per-s", 50_000, "--max-steps", steps]
    flags += ["--write-bytes", rng.choice((64, 4096)), "--cow-fraction", 0.0001, "--drift-s", 2]
    images, states = [], collections.Counter()
    for disturbed in (True, False):
        vm = types.SimpleNamespace(
            **stage.must("vm", "create", name, "--host", "a", "--template", "web", *flags)
        )
        while (shown := stage.shown(vm))["steps"] < steps:
            assert shown["state"] == "running", shown
            if not disturbed:
                time.sleep(1)
                continue
            hosts = shown["host"], rng.choice([each for each in HOSTS if each != shown["host"]])
            id = stage.begin(vm, mode=rng.choice(MODES), mbit=rng.choice((20, 200)), to=hosts[1])
            for _ in range(rng.randint(0, 4)):
                time.sleep(rng.uniform(0, 0.2))
                disturb(stage, id, [vm], hosts, rng.choice((*LOAN_FAULTS, *["guest_freeze"] * 5)))
                time.sleep(rng.choice((0.02, 0.3, 1)))
                stage.heal()
            stage.command("migration", "set", id, "--bandwidth", "1000mbit")
            states[stage.outcome(id)["state"]] += 1
            wait_for(stage.is_settled, 30, 0.3)
        images.append(stage.cluster.raw("vm", "dump", name).stdout)
        stage.must("vm", "delete", name)
    assert all(images), "a dump failed"
    return {"same": images[0] == images[1], "moves": states}


DRILLS = (racer, calm_ledger, ledger, commit_ledger)
