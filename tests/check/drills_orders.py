"""The drills of placement, templates, rolls and trust. Each takes the Stage of drills.py."""

import concurrent.futures
import contextlib
import datetime
import fcntl
import itertools
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time
from time import monotonic as now

from cluster import BIN, wait_for
from drills_fleet import PORTS, try_agent
from drills_limits import IDLE, dump, fill
from record import HOSTS, IP, MEMBERS


def imported(stage, name=None, size=1 << 20):
    """Makes a template on a from random bytes. Returns its name, and those."""
    name, image = name or f"own{next(stage.numbers)}", stage.rng.randbytes(size)
    (stage.cluster.scratch / "imported").write_bytes(image)
    stage.must(
        "template", "create", name, "--host", "a", "--from", stage.cluster.scratch / "imported"
    )
    return name, image


def copies(stage, name):
    return [each for each in stage.must("template", "list") if each["name"] == name]


def forget(stage, name):
    for each in copies(stage, name):
        stage.command("template", "delete", name, "--host", each["host"], "--force")


def other_machine(stage):
    """Another machine wants the name of a host whose agent is dead."""
    vm = stage.vm()
    stage.fault("agent_kill", "a")
    time.sleep(stage.rng.choice((0, 7)))
    joined = try_agent(stage, "c", 7420, "other", "unshare --pid --kill-child --mount-proc".split())
    stage.heal()
    return {"joined": [joined], "untouched": stage.is_untouched(vm)}


def unread_log(stage):
    """Nobody reads the log of an agent and of its VMs, and then its reader is gone."""
    reader, writer = os.pipe()
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)
    os.write(writer, bytes(4096))
    command = stage.cluster.processes["a"].args
    stage.fault("agent_stop", "a")
    agent = subprocess.Popen(command, stdout=writer, stderr=writer, start_new_session=True)
    stage.healing.callback(agent.wait)
    stage.healing.callback(agent.kill)
    os.close(writer)
    assert wait_for(stage.cluster.all_reachable, 30), "the agent did not start"
    vm, codes = stage.vm(template="web"), []
    for turn, host in enumerate("bacaba"):
        if turn == 3:
            os.close(reader)
        codes.append(stage.command("migrate", vm.name, "--to", host)["code"])
    return {"codes": codes, "alive": agent.poll() is None, "state": stage.shown(vm).get("state")}


def failed_fetch(stage):
    """A fault strikes while a template is copied to two hosts."""
    name, _ = imported(stage, size=4 << 20)
    before = {host: stage.must("host", "show", host)["frames_used"] for host in "bc"}
    with concurrent.futures.ThreadPoolExecutor() as pool:
        words = ["template", "copy", name, "--to", "b", "c", "--bandwidth", "10mbit"]
        copying = pool.submit(stage.cluster.command, *words, timeout=120)
        time.sleep(stage.rng.uniform(0.3, 3.6))
        kind = stage.rng.choice(("agent_kill", "host_kill", "reset", "agent_stop"))
        stage.fault(kind, *(pair := stage.rng.choice(("ab", "ba", "ca"))))
        time.sleep(2)
        stage.heal()
    done = copying.result()
    time.sleep(5)
    saw = {
        "fault": (kind, pair),
        "code": done["code"],
        "said": done["said"],
        "holders": sorted(each["host"] for each in copies(stage, name)),
        "grown": [h for h in "bc" if stage.must("host", "show", h)["frames_used"] > before[h]],
        "files": [h for h in "bc" if [*(stage.cluster.scratch / h).glob(f"templates/*{name}@*")]],
    }
    forget(stage, name)
    return saw


def last_copy(stage):
    """All three copies of a template are deleted at once, ten times."""
    left = []
    for _ in range(10):
        name, _ = imported(stage, size=1 << 16)
        stage.must("template", "copy", name, "--to", "b", "c")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            for host in HOSTS:
                pool.submit(stage.command, "template", "delete", name, "--host", host)
        left.append(sum(each["held"] and each["on_disk"] for each in copies(stage, name)))
        forget(stage, name)
    return {"left": left}


def rotten_file(stage):
    """The only file of a template is damaged while its host is off."""
    name, _ = imported(stage)
    stage.fault("power_off", "a")
    (file,) = (stage.cluster.scratch / "a" / "templates").glob(f"{name}@*")
    data = bytearray(file.read_bytes())
    data[stage.rng.randrange(8192, len(data))] ^= 1
    file.write_bytes(data)
    stage.heal()
    codes = [stage.command("template", "copy", name, "--to", "b")["code"]]
    codes += [stage.command("vm", "create", "rotten", "--host", "a", "--template", name)["code"]]
    problems = [each["problem"] for each in copies(stage, name)]
    forget(stage, name)
    return {"codes": codes, "problems": problems}


def replaced_template(stage):
    """A template's name is given to other bytes after the snapshot that is restored."""
    name, _ = imported(stage)
    assert stage.cluster.take_snapshot()
    forget(stage, name)
    _, image = imported(stage, name)
    stage.cluster.restore(lambda: None)
    assert wait_for(lambda: stage.command("etcd", "recovery")["code"] == 0, 60, 1)
    time.sleep(5)
    flags = [*IDLE, "--private-fraction", 0]
    vms = [stage.vm(host, name, clients=False, flags=flags) for host in "ab"]
    return {"new": [dump(stage, vm)[1 << 16 :] == image[1 << 16 :] for vm in vms]}


def placement(stage):
    """One neighbour has room. Then neither has, but each has room for a VM and its clone."""
    vm, (full, roomy) = stage.vm(clients=False, flags=IDLE), stage.rng.sample("bc", 2)
    fill(stage, full, 100)
    stage.command("drain", "a")
    chosen = stage.shown(vm).get("host") == roomy
    stage.heal()
    stage.clear()
    for host in "bc":
        stage.must("template", "copy", "big", "--to", host)
        stage.healing.callback(stage.command, "template", "delete", "big", "--host", host)
    parents = [stage.vm(clients=False, flags=IDLE) for _ in range(2)]
    for each in parents:
        stage.life[f"{each.name}c"] = f"{each.name}cg0"
        stage.must("vm", "clone", each.name, f"{each.name}c", *IDLE, "--private-fraction", 0)
    for host in "bc":
        fill(stage, host, 1300)
    code = stage.command("drain", "a", "--split")["code"]
    homes = {each["name"]: each["host"] for each in stage.must("vm", "list")}
    families = sorted(homes[each.name] + homes[f"{each.name}c"] for each in parents)
    return {"chosen": chosen, "code": code, "families": families}


def runner(stage, *words):
    process = subprocess.Popen([BIN / "caravan", "fleet", *words], stdin=subprocess.DEVNULL)
    stage.healing.callback(process.wait)
    stage.healing.callback(process.kill)
    stage.healing.callback(stage.command, "fleet", "cancel")
    return process


def steered_roll(stage):
    """A roll waits for its window, meets a rival, is paused, and has a hook that fails once."""
    vms, log = [stage.vm(host, "web") for host in "ab"], stage.cluster.scratch / "hooks"
    earlier = {each["id"] for each in stage.must("migration", "list")}
    log.write_text("")
    hook = f'echo "$1" >>{log}; sleep 3; [ "$1" != a -o $(grep -c a {log}) != 1 ]'
    words = ["roll", "--no-restart", "--exec", hook, "--max-failures", "1"]
    words += ["--max-unavailable", "2"]
    hour = datetime.datetime.now(datetime.timezone.utc).hour

    def window(ahead):
        return ["--window", f"{(hour + ahead) % 24:02}:00-{(hour + ahead + 3) % 24:02}:00"]

    runners = [runner(stage, *words, *window(3))]
    time.sleep(5)
    saw = {"early": log.read_text().split()}
    saw["rival"] = stage.command("fleet", "roll", "--no-restart", "--exec", f"echo x >>{log}")[
        "code"
    ]
    runners.append(runner(stage, *words, *window(-1)))
    assert wait_for(log.read_text, 30), "no hook ran"
    stage.must("fleet", "pause")
    time.sleep(8)
    saw["paused"] = log.read_text().split()
    saw["failed"] = stage.cluster.command("fleet", "resume", timeout=90)["code"]
    stage.must("fleet", "retry", "a")
    saw["code"] = stage.cluster.command("fleet", "resume", timeout=90)["code"]
    moves = [each for each in stage.must("migration", "list") if each["id"] not in earlier]
    return saw | {
        "hooks": sorted(log.read_text().split()),
        "moves": [sum(vm.name in each["committed_vms"] for each in moves) for vm in vms],
    }


def cancelled_roll(stage):
    """A roll is cancelled during a drain, beside an operator's move."""
    vm, other = stage.vm("a"), stage.vm("b")
    words = ["roll", "--no-restart", "--exec", "true", "--bandwidth", "2mbit"]
    runner(stage, *words)

    def moving():
        return [each for each in (vm, other) if stage.shown(each).get("state") == "migrating"]

    assert (rolled := wait_for(moving, 30)), "no drain began"
    bystander = other if rolled[0] is vm else vm
    id = stage.begin(bystander, mbit=5, to="c")
    code = stage.command("fleet", "cancel")["code"]
    return {
        "code": code,
        "home": stage.is_untouched(rolled[0]),
        "other": stage.outcome(id)["state"],
        "states": [each["state"] for each in stage.must("host", "list")],
    }


def busy_roll(stage):
    """Rolls go on while other operators give orders, and faults strike."""
    log, until, rng = stage.cluster.scratch / "hooks", now() + 100, stage.rng
    log.write_text("")
    hook = f'a=$(date +%s.%N); sleep 1.5; echo "$1" $a $(date +%s.%N) >>{log}'
    words = [BIN / "caravan", "fleet", "roll", "--no-restart", "--exec", hook, "--backoff", "200ms"]
    words += ["--max-parallel", str(rng.randint(1, 2)), "--max-failures", "3", "--retries", "9"]
    for _ in range(4):
        stage.vm(rng.choice(HOSTS), "web")

    def roll(rng, until):
        while now() < until:
            with subprocess.Popen(words, stdin=subprocess.DEVNULL) as process:
                wait_for(lambda: process.poll() is not None, rng.choice((3, 25, 25)))
                if rng.random() < 0.3:
                    process.send_signal(signal.SIGSTOP)
                    time.sleep(7 * (process.poll() is None))
                    process.send_signal(signal.SIGCONT)
                    time.sleep(2)
                process.kill()
            time.sleep(2)  # Its hook ends.
            if rng.random() < 0.6:
                stage.command("fleet", "cancel")
                stage.command("host", "uncordon", *HOSTS)

    work = [roll, stage.watch, stage.harm_hosts] + [stage.operate] * 2
    with concurrent.futures.ThreadPoolExecutor(len(work)) as pool:
        for each in [pool.submit(each, random.Random(rng.random()), until) for each in work]:
            each.result()
    stage.command("fleet", "cancel")
    offset, lines = time.time() - now(), map(str.split, log.read_text().splitlines())
    hooks = [(host, float(start) - offset, float(end) - offset) for host, start, end in lines]
    assert hooks, "no hook ran"
    return {"hooks": hooks}


def revoked_host(stage):
    """A move's destination is revoked from another copy of the authority's folder."""
    vm, certs = stage.vm(), stage.cluster.certs
    copy = shutil.copytree(certs, stage.cluster.scratch / f"certs{next(stage.numbers)}")
    stage.must("certs", "issue", certs, "--host", "c")  # The copy does not know of this key.
    time.sleep(6)
    id = stage.begin(vm, mode=stage.rng.choice(("precopy", "postcopy")), mbit=2, to="c")
    time.sleep(1)
    stage.healing.callback(stage.must, "certs", "issue", certs, "--host", "c")
    stage.healing.callback(stage.command, "certs", "publish", certs)
    stage.command("certs", "revoke", copy, "--host", "c")
    start, status = now(), stage.outcome(id, 15)
    saw = {"state": status["state"], "took": now() - start, "home": stage.is_untouched(vm)}
    saw["again"] = stage.command("migrate", vm.name, "--to", "c", "--resume-within", "0")["code"]
    stage.heal()
    return saw


def no_certificate(stage):
    """The data port and the API are called with no certificate, and with a stranger's."""
    answered = []
    for port in (PORTS["data"], PORTS["api"]):
        for folder in (None, stage.cluster.scratch / "stranger"):
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            context.set_alpn_protocols(["h2"] * (port == PORTS["api"]))
            if folder:
                context.load_cert_chain(folder / "operator.crt", folder / "operator.key")
            with socket.create_connection((IP["a"], port), 5) as plain:
                with contextlib.suppress(OSError), context.wrap_socket(plain) as connection:
                    connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
                    answered += [port] * bool(connection.recv(100))
    return {"answered": answered}


def parted_member(stage):
    """One member is cut off from the others, or frozen, while a VM moves and every listing is read
    through each."""
    vm, truths, stale, failed, away = stage.vm(template="web"), [], [], [], set()
    done = threading.Event()

    def change():
        for number in itertools.takewhile(lambda _: not done.wait(0.2), itertools.count()):
            home = stage.shown(vm).get("host")
            to = "b" if home == "a" else "a"
            for order in (f"vm label {vm.name} n={number}", f"migrate {vm.name} --to {to}"):
                if home and (result := stage.command(*order.split()))["code"]:
                    failed.append((order, result["code"], round(result["t"], 1), result["said"]))
                    break
            else:
                truths.extend([(number, result["value"]["id"])] if home else [])

    def read(member):
        while not done.wait(0.1):
            noun, due = stage.rng.choice(("vm", "migration", "host")), truths[-1:]
            result = stage.command(noun, "list", "--etcd", f"https://{IP[member]}:2379")
            for each in [] if result["code"] or not due else result["value"]:
                if noun == "vm" and int(each["labels"].get("n", -1)) < due[0][0]:
                    stale.append((member, round(result["t"], 1), each["labels"], due))
                if noun == "host" and each["state"] == "unreachable":
                    away.add((member, round(result["t"]), each["name"]))
            if noun == "migration" and due and not result["code"]:
                if (due[0][1], "committed") not in [(e["id"], e["state"]) for e in result["value"]]:
                    stale.append((member, round(result["t"], 1), due))

    with concurrent.futures.ThreadPoolExecutor() as pool, contextlib.ExitStack() as ending:
        work = [pool.submit(change), *(pool.submit(read, member) for member in MEMBERS)]
        ending.callback(done.set)
        for _ in range(5):
            time.sleep(2)
            stage.fault(kind := stage.rng.choice(("member_cut",) * 3 + ("member_freeze",)), "a")
            stage.note("disturbance", kind=kind, leader=stage.cluster.leader())
            time.sleep(stage.rng.choice((2, 6, 15)))
            stage.healing.close()
            stage.note("disturbance", kind="healed")
            stage.mend_members()
    for each in work:
        each.result()
    return {"moves": len(truths), "stale": stale[:3], "failed": failed[:3], "away": sorted(away)}


def failed_orders(stage):
    """Orders name several things, of which one is missing, busy, or on a silent host."""
    changed, vms = [], []

    def state():
        return (
            [(e["name"], e["state"], e["labels"]) for e in stage.must("vm", "list")],
            [(e["name"], e["state"], e["cordoned_by"]) for e in stage.must("host", "list")],
            [(e["name"], e["host"]) for e in stage.must("template", "list") if e["held"]],
        )

    def attempt(orders):
        for order in orders.split(";"):
            for name in set(vms) - {each[0] for each in state()[0]}:
                stage.must("vm", "create", name, "--host", name[0], "--template", "web")
            before, done = state(), stage.command(*order.split())
            if done["code"] and before != state():
                changed.append((order.strip(), done["code"], done["said"]))
            stage.command("host", "uncordon", "a", "b")

    fresh, _ = imported(stage)
    busy, silent = stage.vm("b", clients=False).name, stage.vm("c", "web", clients=False).name
    vms += [f"{host}{next(stage.numbers)}" for host in "ab"]
    stage.life |= {name: f"{name}g0" for name in vms}
    both = " ".join(vms)
    id = stage.must("migrate", busy, "--to", "a", "--bandwidth", "1mbit", "--detach")["id"]
    for bad in ("nowhere", busy, silent):
        if bad == silent:
            stage.command("migration", "cancel", id)
            stage.fault(stage.rng.choice(("agent_kill", "agent_freeze")), "c")
            time.sleep(7)
        attempt(f"vm pause {both} {bad}; vm label {both} {bad} k={bad}; vm delete {both} {bad}")
        attempt(f"migrate {vms[1]} {bad} --to a; drain a --to {bad}")
    attempt(f"host cordon a b nowhere; template copy {fresh} --to b c")
    attempt(f"template copy {fresh} --to b nowhere; drain a --to c --resume-within 0; drain c")
    stage.heal()
    return {"changed": changed}


def every_order(stage):
    """A new operator gives each kind of order."""
    who, certs = f"ada{next(stage.numbers)}", stage.cluster.certs
    stage.must("certs", "issue", certs, "--operator", who)
    vm, unrecorded = stage.vm(template="web", clients=False), []
    id = stage.begin(stage.vm(clients=False), mbit=1)
    orders = f"""migration set {id} --bandwidth 2mbit, migration pause {id}, migration resume {id},
        migration cancel {id}, vm pause {vm.name}, vm dump {vm.name}, vm resume {vm.name},
        vm label {vm.name} k=v, vm label {vm.name} --remove k, vm clone {vm.name} {who},
        vm delete {who}, template create {who} --host a --size 128KiB, template copy {who} --to b c,
        template delete {who} --host a, template prune --host c,
        template delete {who} --host b --force, rule create {who} --stay k=w, rule delete {who},
        host cordon c, host uncordon c, drain c --to b, host uncordon c, migrate {vm.name} --to b,
        certs renew {certs} --host c"""

    def count():
        return len(stage.must("events", "--who", who, "--since", "1h"))

    for order in map(str.split, orders.split(",")):
        before = count()
        done = stage.cluster.raw(*order, "--certs", certs / f"operator-{who}")
        assert done.returncode == 0, (order, done.stderr)
        if not wait_for(lambda: count() > before, 5, 0.2):
            unrecorded.append(" ".join(order))
        time.sleep(0.3)
    return {"unrecorded": unrecorded}


DRILLS = (
    other_machine,
    unread_log,
    failed_fetch,
    last_copy,
    rotten_file,
    replaced_template,
    placement,
    steered_roll,
    cancelled_roll,
    busy_roll,
    revoked_host,
    no_certificate,
    failed_orders,
    parted_member,
    every_order,
)
