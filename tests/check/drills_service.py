"""Drills that save, shut down, roll and even out hosts under faults, while clients keep ledgers.

No fault destroys a copy. A host loses its power only once Caravan has said that it may.
"""

import collections
import concurrent.futures
import functools
import random
import shutil
import signal
import time
import types
from time import monotonic as now

from cluster import CAP_FRAMES, wait_for
from drills_emptying import ORDER_FAULTS, SECONDS, leave_room, ledgers_on_a, rounds, running, strike
from plan import DESTINATION_POINTS, MODES, SOURCE_POINTS
from record import HOSTS, Record

KEYS = ("missing", "untrue", "hung")


def under_faults(stage, words, gap, kinds=ORDER_FAULTS, meanwhile=lambda: None):
    """Runs a command, and strikes up to three times, at most `gap` seconds apart.

    The last fault may still be on when this returns the command's record.
    """
    rng = stage.rng

    def ends_within(seconds):
        return wait_for(lambda: meanwhile() or command.done(), seconds, 0.01)

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        command = pool.submit(stage.cluster.command, *words, timeout=240)
        for _ in range(rng.randint(0, 3)):
            if ends_within(rng.uniform(0, gap)):
                break
            strike(stage, rng.choice(kinds), *rng.sample(HOSTS, 2))
            if wait_for(command.done, rng.choice((0.1, 0.5, 2, 5)), 0.01):
                break
            stage.heal()
        ends_within(250)
    return command.result()


def reboot(stage, *hosts):
    stage.healing.close()
    for host in hosts:
        strike(stage, "power_off", host)
    stage.heal()


def take_stock(stage, vms, saw, done=None):
    """Notes the VMs that do not run once all is healed. Returns the hosts of those that do."""
    stage.heal()
    wait_for(stage.is_settled, 60, 0.3)
    wait_for(lambda: {vm.name for vm in vms} <= set(running(stage)), 30, 0.3)
    hosts = running(stage)
    for shown in (stage.shown(vm) for vm in vms if vm.name not in hosts):
        saw["missing"].append([shown.get(key) for key in ("name", "host", "state", "note")])
    if done:
        saw["ends"].append(done["code"])
        saw["hung"] += [done["words"]] * done["hung"]
    return hosts


def resume_saved(stage):
    """What the guide tells an operator to do if the host is not switched off after all."""
    for vm in stage.cluster.listing("vm"):
        if vm["state"] == "saved":
            stage.command("vm", "resume", vm["name"])


def save_a(stage, vms, saw, gap):
    """Drains to the disk, with or without neighbours, and reboots the host on its word."""
    flags = stage.rng.choice(([], [], ["--split"], ["--deadline", "1s"], ["--to", "b"]))
    flags = [*flags, "--bandwidth", "100mbit"] if flags else []
    done = under_faults(stage, ["drain", "a", "--to-disk", *flags], gap)
    report = done["value"] or {}
    if done["code"] == 0:
        reboot(stage, "a")
    else:
        stage.heal()
        wait_for(stage.is_settled, 60, 0.3)
        resume_saved(stage)
    hosts = take_stock(stage, vms, saw, done)
    moved, saved = (set(report.get(key, [])) for key in ("committed_vms", "saved_vms"))
    saw["untrue"] += [f"{name} has not moved" for name in moved if hosts.get(name) == "a"]
    saw["untrue"] += [f"{name} was not saved" for name in saved if hosts.get(name, "a") != "a"]
    if done["code"] == 0:
        saw["untrue"] += [f"{vm.name} is not named" for vm in vms if vm.name not in moved | saved]


def one_to_disk(stage, saw):
    leave_room(stage, stage.rng.choice((0, 13, 4)))
    with ledgers_on_a(stage, 4, saw) as vms:
        save_a(stage, vms, saw, gap=stage.rng.choice((0.15, 0.4, 1)))
    leave_room(stage, 0)


def to_disk_ledger(stage):
    """Faults strike during `drain --to-disk`, whose neighbours have room for all, some or none."""
    return rounds(stage, one_to_disk, *KEYS)


def shut_down(stage, hosts, saw, apart=0, point=None, release=lambda: None, faults=True):
    """They shut down as systemd would have it, perhaps under a fault. Each is then switched off."""
    rng, cluster = stage.rng, stage.cluster
    if faults and rng.random() < 0.5:
        kinds = "cut reset no_etcd no_etcd_replies isolate member_kill etcd_freeze".split()
        strike(stage, rng.choice(kinds), *rng.sample("ab", 2))
    agents = {host: cluster.processes[host] for host in hosts}
    stage.note("disturbance", kind="shutdown", host=list(agents), point=point)
    for agent in agents.values():
        cluster.ended_by_us.add(agent)
        agent.send_signal(signal.SIGPWR)
        time.sleep(apart)
    release()

    def all_are_off():
        for host in [host for host, agent in agents.items() if agent.poll() is not None]:
            saw["ends"].append((point, host, agents.pop(host).returncode))
            outages.append(stage.faults.power_off(host, None, {"folder": "kept"}, {}))
            outages[-1].__enter__()
        return not agents

    outages = []
    wait_for(all_are_off, rng.choice((1, 8) if faults else (1, 8, 40)), 0.005)
    stage.healing.close()
    wait_for(all_are_off, 20, 0.005)
    while outages:  # One that waits for its peer gets that back.
        outages.pop().__exit__(None, None, None)
        wait_for(all_are_off, 60 * (not outages), 0.005)
    saw["hung"] += [f"the shutdown of {host} at {point}" for host in agents]


def shut_down_in_a_move(stage, vms, saw, mbit):
    """Either host of a move, or both, shuts down at some step of it."""
    rng, cluster = stage.rng, stage.cluster
    point = rng.choice((*SOURCE_POINTS, *DESTINATION_POINTS, None, None))
    holder = "b" if point in DESTINATION_POINTS else "a"
    marker = cluster.scratch / f"points-{holder}" / str(point)
    marker.touch()
    flags = ["--mode", rng.choice(MODES), "--commit", rng.choice(("group", "each")), "--detach"]
    stage.must("drain", "a", "--to", "b", "--bandwidth", f"{mbit}mbit", *flags)
    wait_for(lambda: cluster.is_stopped(holder), 15 if point else rng.uniform(0, 1.5), 0.002)
    marker.unlink(missing_ok=True)
    release = functools.partial(cluster.processes[holder].send_signal, signal.SIGCONT)
    shut_down(stage, rng.choice(("a", "b", "ab")), saw, point=point, release=release)
    take_stock(stage, vms, saw)


def one_shutdown(stage, saw):
    with ledgers_on_a(stage, 3, saw) as vms:
        shut_down_in_a_move(stage, vms, saw, mbit=100)


def shutdown_ledger(stage):
    """A host shuts down in mid-drain, perhaps under a fault, and loses its power at the end."""
    return rounds(stage, one_shutdown, *KEYS)


def one_stranded_save(stage, saw):
    rng, cluster = stage.rng, stage.cluster
    vm = stage.vm(clients=False)
    assert stage.ask(vm.address, "SET", 0, "before") == "OK"
    stage.hold_at(point := rng.choice(("confirming", "confirmed")), vm)
    strike(stage, "power_off", "b")
    if rng.random() < 0.5:
        stage.heal()
    for _ in range(rng.randint(1, 2)):
        time.sleep(rng.choice((0, 1, 5)))
        shut_down(stage, "a", saw, point=point)
        stage.heal()
    shutil.rmtree(cluster.scratch / "a.old")
    cluster.back_up_folder("a")

    def runs():
        return running(stage) or stage.command("vm", "revive", vm.name, "--host", "a")["code"] == 0

    wait_for(runs, 30, 1)
    if take_stock(stage, [vm], saw):
        address = stage.shown(vm)["address"]
        saw["lost"] += [vm.name] * (stage.ask(address, "GET", 0) != "before")
        assert stage.ask(address, "SET", 0, "since") == "OK"
        strike(stage, "power_off", "a")
        cluster.replace_folder("a", "old")
        stage.heal()
        if wait_for(runs, 3, 1):
            saw["untrue"].append(f"{vm.name} runs again from an old disk, without --force")
    stage.clear()


def stranded_saves(stage):
    """A destination dies as it confirms, and the source shuts down with the only copy."""
    saw, until = collections.defaultdict(list), now() + SECONDS
    while now() < until:
        one_stranded_save(stage, saw)
    return {key: saw[key] for key in ("lost", "executed", "disorder", "ends", *KEYS)}


def one_roll(stage, saw):
    rng, asking, serviced = stage.rng, stage.cluster.scratch / "asking", []
    asking.mkdir(exist_ok=True)
    hook = f'touch {asking}/"$1"; while [ -e {asking}/"$1" ]; do sleep 0.05; done'

    def service():
        for request in list(asking.iterdir()):
            serviced.append(request.name)
            reboot(stage, request.name)
            request.unlink()

    room = rng.choice((21, 13, 4))  # The VMs are split, some are saved, or all are.
    leave_room(stage, room)
    with ledgers_on_a(stage, 4, saw) as vms:
        words = ["fleet", "roll", "--expect-restart", "--exec", hook, "--bandwidth", "100mbit"]
        words += ["--backoff", "200ms", "--retries", 9, *["--to-disk"] * (room < 21)]
        done = under_faults(stage, words, 3, meanwhile=service)
        stage.heal()
        if done["code"]:
            saw["halts"].append(done["said"])
            stage.command("fleet", "cancel")
            resume_saved(stage)
        take_stock(stage, vms, saw, done)
        if len(set(serviced)) < (len(serviced) if done["code"] else max(len(serviced), 3)):
            saw["untrue"].append(f"code {done['code']} after the hooks of {serviced}")
    leave_room(stage, 0)


def roll_ledger(stage):
    """A roll must split or save, its hooks cut the power, and faults strike in between."""
    return rounds(stage, one_roll, *KEYS, "halts")


def one_rebalance(stage, saw):
    with ledgers_on_a(stage, 7, saw) as vms:
        done = under_faults(stage, ["fleet", "rebalance", "--bandwidth", "60mbit"], 2)
        hosts, report = take_stock(stage, vms, saw, done), done["value"] or {}
        said = {vm.name: "a" for vm in vms}
        for move in (each for each in report.get("moves", []) if each["state"] == "committed"):
            said |= dict.fromkeys(move["vms"], move["destination"])
        if done["code"] == 0 and hosts != said:
            saw["untrue"].append(f"the VMs are on {hosts}, and not on {said}")
        used = {each["name"]: each["frames_used"] for each in stage.must("host", "list")}
        shares = [used[each["name"]] / CAP_FRAMES for each in report.get("hosts", [])]
        spread = max((abs(share - sum(shares) / len(shares)) for share in shares), default=0)
        if report.get("balanced") and spread > 0.055:  # The clients' pages are split meanwhile.
            saw["untrue"].append(f"{shares} is called even")
    stage.command("template", "prune", "--host", "b")
    stage.command("template", "prune", "--host", "c")
    stage.stock()


def rebalance_ledger(stage):
    """One host has all the VMs, and faults strike while they are spread out."""
    return rounds(stage, one_rebalance, *KEYS)


def power_cycle(stage, rng, host, saw):
    """Saves a host by an order or a shutdown, and cuts its power if that has gone well."""
    agent = stage.cluster.processes[host]
    if rng.random() < 0.5:
        flags = rng.choice(([], ["--split"], ["--deadline", "1s"]))
        done = stage.cluster.command("drain", host, "--to-disk", *flags, timeout=150)
        saw["ends"].append(done["code"])
        if done["code"]:
            return
    else:
        stage.cluster.ended_by_us.add(agent)
        agent.send_signal(signal.SIGPWR)
        saw["hung"] += [f"the shutdown of {host}"] * (
            not wait_for(lambda: agent.poll() is not None, 90, 0.005)
        )
    stage.strike(rng, "power_off", host, lasts=rng.choice((0.1, 2, 7)), switch_off=True)


def busy_saves(stage):
    """Hosts are saved and rebooted while operators give orders, links fail and etcd is restored."""
    rng, until, saw = stage.rng, now() + 90, collections.defaultdict(list)
    start, restores = now(), rng.random() < 0.4
    for _ in range(5):
        stage.vm(rng.choice(HOSTS), "web")

    def save(rng, until):
        while now() < until:
            time.sleep(rng.uniform(0, 3))
            host = rng.choice(HOSTS)
            with stage.in_hand[host]:
                power_cycle(stage, rng, host, saw)
                wait_for(lambda: stage.command("host", "uncordon", host)["code"] == 0, 30, 1)
                time.sleep(3)  # A failure just as a save resumes would need `--force`.

    def harm(rng, until):
        kinds = "cut reset no_etcd no_etcd_replies isolate member_kill etcd_freeze".split()
        while now() < until:
            time.sleep(rng.uniform(1, 6))
            if restores and rng.random() < 0.3 and stage.cluster.take_snapshot():
                time.sleep(rng.uniform(0, 10))
                stage.note("disturbance", kind="restore")
                stage.cluster.restore(lambda: None)
            else:
                stage.strike(rng, rng.choice(kinds), rng.choice(HOSTS))

    orders = stage.plan["orders"]
    # To resume a saved VM would take the host's word back. A restore brings deleted names back.
    stage.plan["orders"] = orders | dict(pause=0, delete=orders["delete"] * (not restores))
    stage.healing.callback(stage.plan.update, orders=orders)
    work = [save, save, harm, stage.watch] + [stage.operate] * 3
    with concurrent.futures.ThreadPoolExecutor(len(work)) as pool:
        for each in [pool.submit(each, random.Random(rng.random()), until) for each in work]:
            each.result()
    commands = Record.load(stage.cluster.folder).between("command", start, now())
    made = {each["makes"] for each in commands if each.get("makes") and each["code"] == 0}
    deletions = [each for each in commands if each["words"][:2] == ["vm", "delete"]]
    named = {life for each in deletions for life in each["lives"].values()}
    gone = {life for each in deletions if each["code"] == 0 for life in each["lives"].values()}
    vms = [
        types.SimpleNamespace(name=name)
        for name, life in stage.life.items()
        if life in made - named
    ]
    stage.heal()
    wait_for(stage.is_settled, 60, 0.3)
    resume_saved(stage)
    hosts = take_stock(stage, vms, saw)
    saw["untrue"] += [f"{name} was deleted" for name in hosts if stage.life[name] in gone]
    return {key: saw[key] for key in ("lost", "executed", "disorder", "ends", *KEYS)}


DRILLS = (
    busy_saves,
    to_disk_ledger,
    shutdown_ledger,
    stranded_saves,
    roll_ledger,
    rebalance_ledger,
)
