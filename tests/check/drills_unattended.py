"""Drills of what needs no operator: shutdowns that move VMs, joins, and the members' renewals."""

import collections
import concurrent.futures
import random
import signal
import threading
import time

from cluster import SHORT_LIFE_S, wait_for
from drills_emptying import leave_room, ledgers_on_a, rounds, running, strike
from drills_service import KEYS, shut_down, shut_down_in_a_move, take_stock, under_faults
from plan import DESTINATION_POINTS, SOURCE_POINTS
from record import HOSTS

LINK_FAULTS = "cut cut_one_way reset no_etcd no_etcd_replies isolate".split()
MEMBER_FAULTS = "member_kill member_freeze etcd_freeze no_etcd no_etcd_replies".split()


def shut_down_into_trouble(stage, saw):
    """A fault strikes at some step of the move that the shutdown itself has begun."""
    rng, cluster = stage.rng, stage.cluster
    point = rng.choice((*SOURCE_POINTS, *DESTINATION_POINTS))
    holders = "bc" if point in DESTINATION_POINTS else "a"
    markers = [cluster.scratch / f"points-{host}" / point for host in holders]
    for marker in markers:
        marker.touch()

    def strike_there():
        held = wait_for(lambda: [host for host in holders if cluster.is_stopped(host)], 3, 0.002)
        for marker in markers:
            marker.unlink(missing_ok=True)
        for kind in rng.sample(LINK_FAULTS, rng.randint(1, 2)) if held else ():
            strike(
                stage, kind, *rng.sample(["a", rng.choice("bc") if holders == "a" else held[0]], 2)
            )
        for host in holders:
            cluster.processes[host].send_signal(signal.SIGCONT)

    shut_down(stage, "a", saw, point=point, release=strike_there, faults=False)


def one_timed_shutdown(stage, saw):
    rng = stage.rng
    leave_room(stage, room := rng.choice((0, 0, 13)))
    with ledgers_on_a(stage, 4, saw) as vms:
        if not room and rng.random() < 0.25:
            shut_down_in_a_move(stage, vms, saw, mbit=100)
        elif rng.random() < 0.6:
            shut_down_into_trouble(stage, saw)
        else:
            shut_down(stage, rng.choice(("a", "a", "ab", "abc")), saw, apart=rng.uniform(0, 0.5))
        saw["moved"].append(sum(host != "a" for host in take_stock(stage, vms, saw).values()))
    leave_room(stage, 0)


def timed_shutdown_ledger(stage):
    """A host with `shutdown_deadline` goes down, and its neighbours may share its battery."""
    saw = rounds(stage, one_timed_shutdown, *KEYS, "moved")
    assert any(saw["moved"]), "no VM was moved"
    return saw


def join(stage, token, name):
    folder = stage.cluster.scratch / "joiners" / name
    flags = ["--config", folder / "agent.toml", "--certs", folder / "certs", "--no-start"]
    done = stage.cluster.command("join", token, "--name", name, "--memory", "8MiB", *flags)
    return done["code"] == 0


def spend_tokens(stage, done, saw):
    """Crowds race for a token's uses, and for its deletion. Each may try twice."""
    rng, tokens = random.Random(stage.rng.random()), []
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        while not done.wait(1):
            uses = rng.randint(1, 3)
            made = stage.cluster.command("token", "create", "--uses", uses)
            if made["code"]:
                continue
            id, token = made["value"]["id"], made["value"]["token"]
            names = [f"j{len(tokens)}-{number}" for number in range(5)]
            tries = [(name, pool.submit(join, stage, token, name)) for name in names]
            time.sleep(rng.uniform(0, 0.2))
            gone = rng.random() < 0.3 and stage.cluster.command("token", "delete", id)["code"] == 0
            if gone and join(stage, token, f"j{len(tokens)}-late"):
                saw["untrue"].append(f"token {id} admits a host after its deletion")
            joined = {name for name, has in tries if has.result() or join(stage, token, name)}
            tokens.append((id, uses, joined, gone))
    return tokens


def watch_certificates(stage, done, saw):
    ends = collections.defaultdict(set)
    while not done.wait(1):
        asked = time.time()
        for host in stage.cluster.listing("host"):
            if end := host["certificate_expires_unix_ms"]:
                ends[host["name"]].add(end)
                saw["untrue"] += [f"{host['name']}'s has expired"] * (end / 1000 < asked)
    return ends


def joining_ledger(stage):
    """Hosts join, and the members renew short certificates, while VMs move and members fail."""
    saw, done, until = collections.defaultdict(list), threading.Event(), time.time()
    until += 2 * SHORT_LIFE_S
    with ledgers_on_a(stage, 3, saw) as vms, concurrent.futures.ThreadPoolExecutor(2) as pool:
        work = [pool.submit(each, stage, done, saw) for each in (spend_tokens, watch_certificates)]
        try:
            while time.time() < until and (hosts := sorted(running(stage).values())):
                stage.must("host", "uncordon", *HOSTS)
                words = ["drain", hosts[0], "--bandwidth", "40mbit"]
                take_stock(stage, vms, saw, under_faults(stage, words, 1.5, MEMBER_FAULTS))
        finally:
            done.set()
        tokens, ends = (each.result() for each in work)
    listed = {each["id"]: set(each["joined"]) for each in stage.must("token", "list")}
    for id, uses, joined, gone in tokens:
        spent = listed.get(id, joined)
        if len(spent) > uses or not joined <= spent or (gone and id in listed):
            saw["untrue"].append(f"token {id} of {uses} admitted {joined}, and lists {spent}")
    saw["untrue"] += [f"{host}'s was not renewed" for host in HOSTS if len(ends[host]) < 3]
    saw["joins"] = [sum(len(joined) for _, _, joined, _ in tokens), len(tokens)]
    assert saw["joins"][0], "no host joined"
    return {key: saw[key] for key in ("lost", "executed", "disorder", "ends", "joins", *KEYS)}


DRILLS = (timed_shutdown_ledger, joining_ledger)
for each in DRILLS:
    each.needs = {"settings": ["shutdown_deadline", "signer"]}
