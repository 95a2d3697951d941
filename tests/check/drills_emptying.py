"""Drills that empty a host by an order or by a save, while clients keep ledgers of their writes."""

import collections
import concurrent.futures
import contextlib
import itertools
import shutil
import signal
import subprocess
import time
from time import monotonic as now

from cluster import CAP_FRAMES, wait_for
from drills_ledger import PAGE, PAGES, Ledger

HABITS = "brief once deep quitter".split()
HALF_PRIVATE = ["--writes-per-s", 100, "--cow-fraction", 0, "--private-fraction", 0.5]
SECONDS = 100
ORDER_FAULTS = (
    "agent_kill agent_freeze host_freeze cut cut_one_way reset no_etcd no_etcd_replies isolate"
    " member_kill member_freeze etcd_freeze"
).split()
SAVE_FAULTS = "no_etcd no_etcd_replies isolate member_kill member_freeze".split()


def look_up_addresses(stage, books):
    """A host that has been switched off sends no client on."""
    while not books[0].done.wait(2):
        listed = {vm["name"]: vm["address"] for vm in stage.cluster.listing("vm")}
        for book in books:
            if (address := listed.get(book.vm.name)) and address != book.addresses[-1]:
                book.addresses.append(address)


def ledger_pages(stage, vm):
    """The start of its dump, if it runs."""
    if stage.shown(vm).get("state") != "running":
        return b""
    words = [stage.cluster.program["operator"], "vm", "dump", vm.name]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as dump:
        return dump.stdout.read(PAGES * PAGE)


@contextlib.contextmanager
def ledgers_on_a(stage, count, saw, template="big", flags=HALF_PRIVATE):
    """Gives that many VMs with their clients. In the end, `saw` has what the ledgers show."""
    vms = [
        stage.vm("a", template, clients=False, flags=[*flags, "--label", f"priority={-number}"])
        for number in range(count)
    ]
    for vm, page in itertools.product(vms, range(PAGES)):
        assert stage.ask(vm.address, "SET", page, "") == "OK"
    books = [Ledger(vm, stage.rng.random()) for vm in vms]
    with concurrent.futures.ThreadPoolExecutor(64) as pool, contextlib.ExitStack() as ending:
        clients = [pool.submit(b.client, *each) for b in books for each in enumerate(HABITS)]
        clients.append(pool.submit(look_up_addresses, stage, books))
        for book in books:
            ending.callback(book.done.set)
        yield vms
        for book in books:
            book.addresses.append(stage.shown(book.vm).get("address") or book.vm.address)
        time.sleep(0.5)
    for each in clients:
        each.result()
    for book in books:
        book.close(ledger_pages(stage, book.vm))
        saw["writes"].append(book.counts["writes"])
        for what in ("lost", "executed", "disorder"):
            saw[what] += book.wrong[what][:2]
    stage.clear()


def rounds(stage, one, *keys):
    saw, until = collections.defaultdict(list), now() + SECONDS
    while now() < until:
        one(stage, saw)
    return summary(saw, *keys)


def summary(saw, *keys):
    assert sum(saw["writes"]), "no write was acknowledged"
    return {key: saw[key] for key in ("lost", "executed", "disorder", "writes", "ends", *keys)}


def running(stage):
    return {
        vm["name"]: vm["host"] for vm in stage.cluster.listing("vm") if vm["state"] == "running"
    }


def reported_as_moved(stage, vms):
    moved = {name for each in stage.cluster.listing("migration") for name in each["committed_vms"]}
    return [vm.name in moved for vm in vms]


def strike(stage, kind, host, peer=None):
    stage.note("disturbance", kind=kind, host=host, peer=peer)
    stage.fault(kind, host, peer)


def leave_room(stage, mib):
    for host in "bc":
        stage.command("template", "delete", f"filler-{host}", "--host", host, "--force")
        if mib:
            free = CAP_FRAMES - stage.must("host", "show", host)["frames_used"]
            size = f"{free * 4 - mib * 1024}KiB"
            stage.must("template", "create", f"filler-{host}", "--host", host, "--size", size)


def one_split(stage, saw):
    rng = stage.rng
    leave_room(stage, rng.choice((0, 21)))  # Four VMs take 24 MiB, and three take 20.
    with ledgers_on_a(stage, 4, saw) as vms, concurrent.futures.ThreadPoolExecutor(1) as pool:
        flags = rng.choice((["--split"], ["--split"], ["--deadline", "3s"]))
        flags += ["--bandwidth", rng.choice(("60mbit", "200mbit"))]
        drain = pool.submit(stage.cluster.command, "drain", "a", *flags, timeout=120)
        for _ in range(rng.randint(0, 3)):
            if concurrent.futures.wait([drain], rng.uniform(0, 1.5)).done:
                break
            strike(stage, rng.choice(ORDER_FAULTS), *rng.sample("abc", 2))
            if concurrent.futures.wait([drain], rng.choice((0.1, 0.5, 2, 5))).done:
                break
            stage.heal()
        done = drain.result()
        stage.healing.close()
        if done["code"] == 0:
            stage.fault("power_off", "a")
        stage.heal()
        wait_for(stage.is_settled, 60, 0.3)
        wait_for(lambda: len(running(stage)) == len(vms), 15, 0.3)
        hosts = running(stage)
        saw["ends"].append(done["code"])
        saw["hung"] += [done["words"]] * done["hung"]
        saw["missing"] += [(vm.name, done["code"]) for vm in vms if vm.name not in hosts]
        saw["untrue"] += [
            name
            for name in (done["value"] or {}).get("committed_vms", [])
            if hosts.get(name) == "a"
        ]
    leave_room(stage, 0)


def split_ledger(stage):
    """Faults that destroy no copy strike during an order, and code 0 switches the host off."""
    return rounds(stage, one_split, "missing", "untrue", "hung")


def one_deadline(stage, saw):
    rng = stage.rng
    with ledgers_on_a(stage, 4, saw) as vms, concurrent.futures.ThreadPoolExecutor(1) as pool:
        to = rng.choice(([], ["--to", "b"]))
        words = ["drain", "a", "--deadline", "2s", "--bandwidth", "60mbit", *to]
        drain = pool.submit(stage.cluster.command, *words, timeout=120)
        wanted = rng.randint(1, len(vms))
        while sum(moved := reported_as_moved(stage, vms)) < wanted and not drain.done():
            saw["overtaken"] += [moved] * bool(to and moved != sorted(moved, reverse=True))
        strike(stage, "power_off", "a")
        time.sleep(rng.choice((0.1, 4)))
        stage.heal()
        done = drain.result()
        wait_for(stage.is_settled, 60, 0.3)
        hosts = running(stage)
        saw["ends"].append(sum(moved))
        saw["missing"] += [vm.name for vm, was in zip(vms, moved) if was and vm.name not in hosts]
        saw["untrue"] += [vm.name for vm in vms if done["code"] == 0 and vm.name not in hosts]


def deadline_ledger(stage):
    """The source loses its power just as some VM is reported as moved."""
    return rounds(stage, one_deadline, "missing", "untrue", "overtaken")


def one_save(stage, saw):
    rng, cluster = stage.rng, stage.cluster
    old = cluster.scratch / "a.old"
    with ledgers_on_a(stage, 3, saw) as vms:
        for _ in range(rng.randint(1, 3)):
            time.sleep(rng.uniform(0, 0.5))
            if rng.random() < 0.5:
                strike(stage, rng.choice(SAVE_FAULTS), "a", "b")
            cluster.ended_by_us.add(agent := cluster.processes["a"])
            agent.send_signal(signal.SIGPWR)
            whole = wait_for(lambda: agent.poll() == 0, rng.choice((0.02, 0.1, 30, 30, 30)), 0.005)
            strike(stage, "power_off", "a")
            shutil.rmtree(old)
            cluster.back_up_folder("a")
            stage.healing.close()
            if restarted := rng.random() < 0.3:
                time.sleep(rng.uniform(0, 0.6))
                strike(stage, "agent_kill", "a")
            stage.heal()
            back = wait_for(lambda: len(running(stage)) == len(vms), 20 if whole else 4, 0.2)
            states = [stage.shown(vm).get("state") for vm in vms]
            saw["ends"].append((bool(whole), restarted, *set(states)))
            if not back:
                doubted = restarted and set(states) <= {"unknown", "saved"}
                saw["missing"] += [states] * bool(whole and not doubted)
                return
        assert stage.ask(stage.shown(vms[0])["address"], "SET", PAGES, "since") == "OK"
        if rng.random() < 0.6:
            strike(stage, "power_off", "a")
            cluster.replace_folder("a", "old")
            stage.heal()
            saw["twice"] += list(wait_for(lambda: running(stage), 4, 0.2))


def save_ledger(stage):
    """A host shuts down, loses its power, perhaps too soon, and may return with an old disk."""
    return rounds(stage, one_save, "missing", "twice")


DRILLS = (split_ledger, deadline_ledger, save_ledger)
