"""The drills of a move and of its clients. Each takes the Stage of drills.py."""

import concurrent.futures
import contextlib
import itertools
import random
import signal
import subprocess
import threading
import time
from time import monotonic as now

import libraries
import redis
from clients import decode, encode
from cluster import CAP_FRAMES, send, wait_for
from plan import MODES
from record import FINAL

PAGE = 4096
LOAN_FAULTS = "pause cut cut_one_way reset agent_freeze host_freeze guest_freeze".split()


def frames_of(store):
    """The bytes of each frame that has any, by its offset."""
    with open(store, "rb") as file:
        frames = enumerate(iter(lambda: file.read(PAGE), b""))
        return {number * PAGE: data for number, data in frames if data != bytes(PAGE)}


def recalls(stage):
    """A loan is ended and begun again, with no fault, under a cluster client's slow pipeline."""
    busy, quiet = stage.vm(), stage.vm(clients=False)
    id, _ = stage.lend(busy)
    start = now()
    for _ in range(3):
        for order in ("pause", "resume"):
            time.sleep(stage.rng.uniform(0.2, 1))
            stage.must("migration", order, id)
        stage.away(busy)
    saw = {"life": busy.life, "span": (start, now())}
    stage.must("migration", "cancel", id)
    stage.order([busy.name], "vm", "delete", busy.name)

    client = libraries.Pipeline(quiet.address, 30)
    id, _ = stage.lend(quiet)
    stage.cluster.shape("operator", "a", 4)
    stage.healing.callback(stage.cluster.shape, "operator", "a", 1000)
    pause = threading.Timer(0.2, stage.command, ["migration", "pause", id])
    pause.start()
    with contextlib.suppress(redis.RedisError, redis.exceptions.RedisClusterException):
        client.write(1, [encode(f"{quiet.life}.1.l.{number}") for number in range(301)])
        saw |= {"written": f"{quiet.life}.1.l.300", "read": decode(client.read(1))}
    pause.join()
    return saw


def quitter(stage):
    """A client writes to both addresses of a VM, and gives up in 40 ms, while loans come and go."""
    vm = stage.vm(clients=False)
    id, away = stage.lend(vm)
    acknowledged, fallen, faults, done = {}, [], [], threading.Event()

    def read(address):
        with redis.Redis(*libraries.split(address), socket_timeout=0.04) as client:
            pipeline = client.pipeline(transaction=False)
            for page in acknowledged:
                pipeline.getrange(page, 0, 7)
            with contextlib.suppress(redis.RedisError):
                for (page, number), value in zip(acknowledged.items(), pipeline.execute()):
                    if value < b"%08d" % number:
                        fallen.append(f"page {page}: {value} after {number}, {faults[-2:]}")

    def write():
        rng, numbers = random.Random(stage.plan["seed"]), itertools.count()
        while not done.wait(0.01):
            page = rng.randrange(16)
            for address in rng.sample((vm.address, away), 2):
                read(address)
                number = next(numbers)
                if stage.ask(address, "SET", page, b"%08d" % number, timeout=0.04) == "OK":
                    acknowledged[page] = number

    with concurrent.futures.ThreadPoolExecutor() as pool, contextlib.ExitStack() as ending:
        writing = pool.submit(write)
        ending.callback(done.set)
        while len(faults) < 10 and stage.status(id).get("state") not in FINAL:
            kind, (host, peer) = stage.rng.choice(LOAN_FAULTS), stage.rng.sample("ab", 2)
            lasts = stage.rng.choice((0.2, 0.5, 0.8, 1.5, 4))
            faults.append((kind, host, lasts))
            if kind == "pause":
                stage.command("migration", "pause", id)
                stage.healing.callback(stage.command, "migration", "resume", id)
            elif kind == "guest_freeze":
                stage.until_healed(stage.faults.freeze(stage.cluster.pids(host, vm.name)))
            else:
                stage.fault(kind, host, peer)
            time.sleep(lasts)
            stage.healing.close()
            time.sleep(stage.rng.uniform(0, 1.5))
    writing.result()
    assert acknowledged, "no write was acknowledged"
    return {"fallen": fallen[:1], "faults": len(faults)}


def followers(stage):
    """Each real client writes and reads after each of three plain moves."""
    vm = stage.vm(template="web", clients=False)
    clients = {name: kind(vm.address, 5) for name, kind in libraries.KINDS.items()}
    answers = []
    for turn, host in enumerate("abca"):
        if turn:
            stage.must("migrate", vm.name, "--to", host, "--mode", stage.rng.choice(MODES))
        for name, client in clients.items():
            value = f"{vm.life}.1.{name}.{turn}"
            try:
                client.write(1, [encode(value)])
                answers.append((name, value, decode(client.read(1))))
            except Exception as error:
                answers.append((name, value, repr(error)[:100]))
    return {"answers": answers}


def plain_clients(stage):
    """A VM at rest gets a discarded transaction from redis-cli, and a long pipeline."""
    vm = stage.vm(template="web", clients=False)
    ip, port = vm.address.split(":")
    for page in (1, 2, 3):
        stage.ask(vm.address, "SET", page, "old")
    lines = b"MULTI\nSET 1 new\nSET 2 new\nSET 3 new\nDISCARD\n"
    subprocess.run(
        ["redis-cli", "-h", ip, "-p", port], input=lines, capture_output=True, timeout=20
    )
    pages = [stage.ask(vm.address, "GET", page) for page in (1, 2, 3)]
    pipeline, replies = redis.Redis(ip, port, socket_timeout=10).pipeline(transaction=False), []
    for _ in range(5000):
        pipeline.set(1, b"x" * PAGE).get(1)
    with contextlib.suppress(redis.TimeoutError):
        try:
            replies = pipeline.execute(raise_on_error=False)
        except redis.ConnectionError as error:
            replies = [error]
    return {"pages": pages, "replies": len(replies)}


def damage(stage):
    """A bit flips in every frame that the destination has got."""
    vm = stage.vm()
    id = stage.begin(vm, mbit=5)
    store = stage.must("host", "show", "b")["store_path"]
    earlier = frames_of(store)
    time.sleep(2)
    arrived = {at: data for at, data in frames_of(store).items() if at not in earlier}
    assert arrived and not stage.status(id)["vms_lent"], "the copy was not under way"
    with open(store, "r+b", buffering=0) as file:
        for at, data in arrived.items():
            file.seek(at + 1000)
            file.write(bytes([data[1000] ^ 1]))
    stage.command("migration", "set", id, "--bandwidth", "200mbit")
    status = stage.outcome(id)
    return {
        "state": status["state"],
        "mismatches": len(status["mismatches"]),
        "home": stage.is_untouched(vm),
    }


def lease(stage):
    """The hosts are cut off from each other during a loan, until the VM runs at home."""
    vm = stage.vm()
    _, away = stage.lend(vm)
    store = stage.must("host", "show", "b")["store_path"]
    time.sleep(stage.rng.uniform(0.5, 2))
    stage.fault(stage.rng.choice(("cut", "cut_one_way")), *stage.rng.sample("ab", 2))
    assert wait_for(lambda: stage.serves(vm.address), 20, 0.01), "the VM did not come home"
    before = set(frames_of(store).values())
    answered = stage.serves(away, 1)
    time.sleep(0.5)
    return {"answered": answered, "written": len(set(frames_of(store).values()) - before)}


def crowding(stage):
    """A resident needs the memory of a paused migration, and then more than there is."""
    growth = ["--private-fraction", 0, "--cow-fraction", 1, "--split-limit", 1, "--zipf", 0]
    resident = stage.vm("b", clients=False, flags=[*growth, "--paused"])
    id = stage.begin(stage.vm(template="web"), mbit=1)
    assert wait_for(lambda: stage.status(id).get("state") == "copying", 10)
    stage.must("migration", "pause", id)
    host = stage.must("host", "show", "b")
    free = CAP_FRAMES - host["frames_used"] - host["frames_reserved"]
    stage.must("template", "create", "filler", "--host", "b", "--size", f"{(free - 8) * 4}KiB")
    stage.healing.callback(stage.must, "template", "delete", "filler", "--host", "b", "--force")
    stage.healing.callback(stage.command, "template", "delete", "big", "--host", "b")
    stage.must("vm", "resume", resident.name)
    state = stage.outcome(id, 15)["state"]
    waits = wait_for(lambda: stage.shown(resident).get("waiting_for_memory"), 15, 0.3)
    full = stage.must("host", "show", "b")["frames_used"] >= CAP_FRAMES - 64
    return {"state": state, "full": full, "waits": waits}


def orphans(stage):
    """The destination's agent dies during the copy, and none follows it."""
    vm, earlier = stage.vm(), set(stage.cluster.pids("b"))  # Old addresses may still redirect.
    stage.begin(vm, mode=stage.rng.choice(MODES), mbit=3)
    assert wait_for(lambda: stage.cluster.pids("b", vm.name), 10), "no copy was started"
    time.sleep(stage.rng.uniform(0.5, 2))
    stage.fault("agent_kill", "b")
    start = now()
    wait_for(lambda: not stage.cluster.pids("b", vm.name), 15)
    ended = now() - start
    wait_for(lambda: earlier.issuperset(stage.cluster.pids("b")), 15)
    return {"ended": ended, "swept": now() - start}


def stuck_vm(stage):
    """A VM's new process is stopped for good."""
    stuck = stage.vm()
    id, _ = stage.lend(stuck)
    stage.until_healed(stage.faults.freeze(stage.cluster.pids("b", stuck.name)))
    start, status = now(), stage.outcome(id, 30)
    return {
        "state": status["state"],
        "took": now() - start,
        "named": stuck.name in status["reason"],
    }


def doubt(stage):
    """A copy ends while a host lacks etcd. In the next move, the source is cut off with leave."""
    vm = stage.vm()
    id = stage.begin(vm, mbit=2)
    assert wait_for(lambda: stage.status(id).get("state") == "copying", 10)
    stage.fault("no_etcd", host := stage.rng.choice("ab"))
    assert wait_for(lambda: stage.cluster.metrics(host).get("etcd_up") == 0, 15)
    commits = stage.cluster.log("b").count("fault point proposing")
    stage.command("migration", "set", id, "--bandwidth", "200mbit")
    wait_for(
        lambda: any(
            figure and 'waits_for="etcd"' in name
            for name, figure in stage.cluster.metrics("a").items()
        ),
        45,
        0.3,
    )
    time.sleep(1)
    commits = stage.cluster.log("b").count("fault point proposing") - commits
    stage.heal()
    stage.outcome(id)

    stage.hold_at("proposing", stage.vm(template="web"))
    stage.healing.callback(stage.cluster.processes["b"].send_signal, signal.SIGCONT)
    stage.fault("isolate", "a", "b")
    said = wait_for(lambda: stage.cluster.metrics("a").get("migrations_in_doubt"), 10, 0.3)
    return {
        "commits": commits,
        "said": bool(said),
        "open": stage.cluster.metrics("a")['vms{state="migrating"}'],
    }


def again(stage):
    """A move is cancelled, begun again, and cut off for a while."""
    vms = stage.vm(), stage.vm()
    id = stage.begin(*vms, mode=stage.rng.choice(MODES))
    time.sleep(stage.rng.uniform(0, 2))
    stage.must("migration", "cancel", id)
    done = stage.command(
        "drain", "a", "--to", "c", "--mode", "precopy", "--bandwidth", "20mbit", "--detach"
    )
    if done["code"]:
        return {"state": done["said"], "resent": 0}
    time.sleep(2)
    stage.fault("cut", "a", "c")
    time.sleep(4)
    stage.heal()
    status = stage.outcome(done["value"]["id"])
    return {"state": status["state"], "resent": status["shared_frames_resent"]}


def two_copies(stage):
    """A VM is revived by force past a destination that runs it, and that then returns."""
    vm = stage.vm(template="web", clients=False)
    id = stage.hold_at("confirmed", vm)
    stage.fault("isolate", "b", "a")
    stage.until_healed(stage.faults.filter("b", "tcp dport 7400 reject with tcp reset"))
    send(stage.cluster.pids("b"), signal.SIGCONT)

    def serving():
        found = [each for each in stage.find_processes() if each[1] == vm.name and each[3]]
        return sorted(host for host, _, _, address in found if stage.serves(address, 1))

    assert wait_for(lambda: serving() == ["b"], 15), "the destination did not run the VM"
    time.sleep(4)
    stage.command("migration", "cancel", id)
    revival = ("vm", "revive", vm.name, "--host", "a", "--force")
    assert wait_for(lambda: stage.order([vm.name], *revival)["code"] == 0, 20, 1), "no revival"
    stage.healing.close()
    wait_for(lambda: "b" not in serving(), 30)
    hosts = serving()
    stage.heal()
    return {"serving": hosts, "kept": vm.name in stage.must("host", "show", "b")["vms_set_aside"]}


DRILLS = (
    recalls,
    quitter,
    followers,
    plain_clients,
    damage,
    lease,
    crowding,
    orphans,
    stuck_vm,
    doubt,
    again,
    two_copies,
)
