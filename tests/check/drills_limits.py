"""The drills of the limits of moves and of a VM's port. Each takes the Stage of drills.py."""

import concurrent.futures
import contextlib
import itertools
import os
import resource
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path
from time import monotonic as now

from cluster import BIN, CAP_FRAMES, wait_for
from drills_moves import PAGE, frames_of
from libraries import split
from plan import MODES
from record import FINAL, HOSTS, IP

IDLE = ["--writes-per-s", 0, "--reads-per-s", 20]
PING = b"*1\r\n$4\r\nPING\r\n"


def dump(stage, vm):
    done = stage.cluster.raw("vm", "dump", vm.name)
    assert done.returncode == 0, done.stderr
    return done.stdout


def fill(stage, host, leaving):
    """Takes all of a host's frames but so many, until the drill ends."""
    shown, name = stage.must("host", "show", host), f"filler{next(stage.numbers)}"
    free = CAP_FRAMES - shown["frames_used"] - shown["frames_reserved"]
    stage.must("template", "create", name, "--host", host, "--size", f"{(free - leaving) * 4}KiB")
    stage.healing.callback(stage.command, "template", "delete", name, "--host", host, "--force")


def apply(stage, text, *flags):
    """Applies a scenario, whose VMs get no clients."""
    file = stage.cluster.scratch / "scenario.toml"
    file.write_text(text)
    stage.find_processes = set
    stage.healing.callback(delattr, stage, "find_processes")
    words = ["scenario", "apply", file, "--source", "a", "--destination", "b", *flags]
    done = stage.cluster.command(*words, timeout=180)
    assert done["code"] == 0, done["said"]
    names = [vm["name"] for vm in stage.must("vm", "list")]
    stage.healing.callback(stage.cluster.command, "vm", "delete", *names, timeout=120)
    return names


def loan_damage(stage):
    """A bit flips in every frame that a lent VM has got."""
    vm = stage.vm(clients=False, flags=IDLE)
    image, store = dump(stage, vm), stage.must("host", "show", "b")["store_path"]
    earlier = frames_of(store)
    id, _ = stage.lend(vm)
    time.sleep(3)
    arrived = {at: data for at, data in frames_of(store).items() if at not in earlier}
    assert arrived, "nothing had arrived"
    with open(store, "r+b", buffering=0) as file:
        for at, data in arrived.items():
            file.seek(at + 1000)
            file.write(bytes([data[1000] ^ 1]))
    stage.command("migration", "set", id, "--bandwidth", "200mbit")
    status = stage.outcome(id)
    return {"state": status["state"], "same": dump(stage, vm) == image}


def no_link(stage):
    """A group has lost its link, and holds memory that another drain needs."""
    first, second = stage.vm("c", "web"), stage.vm("a", "web")
    stage.must("template", "copy", "web", "--to", "b")
    flags = ["--to", "b", "--bandwidth", "1mbit", "--resume-within", "2m", "--mode", "precopy"]
    id = stage.must("migrate", first.name, *flags, "--detach")["id"]
    assert wait_for(lambda: stage.status(id).get("state") == "copying", 10)
    stage.fault("cut", "c", "b")
    assert wait_for(lambda: stage.status(id).get("waits_for") == "link", 10)
    fill(stage, "b", 60)
    time.sleep(1)
    code = stage.command("migrate", second.name, "--to", "b")["code"]
    stage.heal()
    return {"code": code, "state": stage.outcome(id)["state"]}


def thousand(stage):
    """The largest group is drained."""
    text = '[[template]]\nname = "tiny"\nsize = "128KiB"\n[[guests]]\nname = "g"\ncount = 1000\n'
    text += 'template = "tiny"\nwrites_per_s = 0\nreads_per_s = 0\nprivate_fraction = 0.1\n'
    apply(stage, '[source]\nmemory = "96MiB"\n[destination]\nmemory = "96MiB"\n' + text)
    done = stage.cluster.command("drain", "a", "--to", "b", timeout=150)
    there = [vm for vm in stage.must("vm", "list") if (vm["host"], vm["state"]) == ("b", "running")]
    return {"code": done["code"], "said": done["said"], "moved": len(there)}


def lumenfield(stage):
    """The customer's scenario is drained without sharing, and then by the example."""
    text = Path("scenarios/lumenfield.toml").read_text().replace('"web"', '"front"')
    names = apply(stage, text, "--scale", "1/2048")
    fill(stage, "b", CAP_FRAMES // 2)
    unshared = stage.command("drain", "a", "--to", "b", "--no-sharing")["code"]
    example = [sys.executable, "-B", "examples/drain.py", "--certs", stage.cluster.certs]
    shared = subprocess.run([*example, "--address", f"{IP['a']}:7400", "a", "b"], timeout=120)
    there = [vm["name"] for vm in stage.must("vm", "list") if vm["host"] == "b"]
    return {"unshared": unshared, "shared": shared.returncode, "moved": there == names}


def full_source(stage):
    """A source with no free frame is drained."""
    vms = [stage.vm(template=name) for name in ("big", "web")]
    fill(stage, "a", 0)
    flags = ["--mode", stage.rng.choice(MODES), "--bandwidth", f"{stage.rng.choice((5, 50))}mbit"]
    done = stage.command("drain", "a", "--to", "b", *flags)
    return {
        "code": done["code"],
        "named": "--max-stall" in done["value"].get("reason", ""),
        "homes": sorted({stage.shown(vm).get("host") for vm in vms}),
    }


def frozen_vm(stage):
    """A VM's process is stopped for good before its drain."""
    busy = ["--writes-per-s", 10**6]  # So that it is likely to be stopped within a step.
    stuck, _ = stage.vm(template="web", clients=False, flags=busy), stage.vm(template="web")
    stage.until_healed(stage.faults.freeze([stuck.pid]))
    done = stage.command("drain", "a", "--to", "b", "--mode", stage.rng.choice(MODES))
    return {
        "state": done["value"].get("state"),
        "took": done["end"] - done["t"],
        "named": stuck.name in done["said"] + done["value"].get("reason", ""),
    }


def crowd(stage):
    """A VM has more connections than it serves, and is moved with them."""
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    vm = stage.vm(template="web", clients=False)

    def ping(connections):
        replies = []
        for each in connections:
            with contextlib.suppress(OSError):
                each.sendall(PING)
        for each in connections:
            with contextlib.suppress(OSError):
                replies.append(each.recv(100)[:6])
        return replies

    with contextlib.ExitStack() as ending:
        connections = [
            ending.enter_context(socket.create_connection(split(vm.address), 5))
            for _ in range(4200)
        ]
        served = ping(connections[:4090]).count(b"+PONG\r")  # The trial's probes take a few.
        for each in connections[:200]:
            each.close()
        later = ping(connections[4090:]).count(b"+PONG\r")
        code = stage.command("migrate", vm.name, "--to", "b", "--mode", stage.rng.choice(MODES))
        sent_on = ping(connections[200:]).count(b"-MOVED")
    return {"served": served, "later": later, "code": code["code"], "sent_on": sent_on}


def damaged_request(rng):
    numbers = [
        0,
        15,
        16,
        17,
        -1,
        4095,
        4096,
        4097,
        2**31,
        2**32,
        2**32 + 1,
        2**63,
        2**64 + 1,
        "",
    ]
    numbers += [1, 2, 3, "0" * 5000 + "1", "0" * 60_000 + "2"]
    words = [rng.choice(("SET", "SETRANGE", "GET", "GETRANGE", "PING", "ECHO", "COMMAND"))]
    words += [str(rng.choice(numbers)) for _ in range(rng.randrange(4))]
    words += [rng.choice("xyz") * rng.choice((0, 1, 4096, 4097, 70_000))] * rng.randrange(2)
    text = f"*{len(words)}\r\n" + "".join(f"${len(each)}\r\n{each}\r\n" for each in words)
    request = bytearray((text if rng.random() < 0.8 else " ".join(words) + "\r\n").encode())
    for _ in range(rng.choice((0, 0, 0, 1, 3))):
        request[rng.randrange(min(len(request), 60))] = rng.choice(b"\0\r\n*$-09 \xff")
    return request


def replies_to(request, address):
    """All that comes before the close. That is None if it does not come."""
    replies = b""
    with socket.create_connection(split(address), 5) as connection:
        with contextlib.suppress(OSError):
            connection.sendall(request)
            connection.shutdown(socket.SHUT_WR)
        try:
            while more := connection.recv(1 << 16):
                replies += more
        except TimeoutError:
            return None
        except OSError:
            pass
    return replies


def garbage(stage):
    """Two VMs with the same memory get the same damaged requests, and one of them is on loan."""
    flags = [*IDLE, "--private-fraction", 0]
    name = f"plain{next(stage.numbers)}"
    stage.must("template", "create", name, "--host", "a", "--size", "24MiB")
    stage.healing.callback(stage.command, "template", "delete", name, "--host", "a", "--force")
    vm, lent = (stage.vm(template=name, clients=False, flags=flags) for _ in range(2))
    image, hung, differ, (id, _) = dump(stage, vm), [], [], stage.lend(lent)
    until, count = now() + 25, 0
    while now() < until:
        request, count = damaged_request(stage.rng), count + 1
        one, other = (replies_to(request, each.address) for each in (vm, lent))
        if None in (one, other) or one != other:
            found = hung if None in (one, other) else differ
            found.append(repr((len(request), request[:60], (one or b"")[:60], (other or b"")[:60])))
    status = Path(f"/proc/{vm.pid}/status").read_text()
    stage.must("migration", "cancel", id)
    images = dump(stage, vm), dump(stage, lent)
    return {
        "count": count,
        "hung": hung[:3],
        "differ": differ[:3],
        "same": images[0] == images[1] and images[0][16 * PAGE :] == image[16 * PAGE :],
        "kib": int(status.split("RssAnon:")[1].split()[0]),
        "untouched": stage.is_untouched(vm) and stage.is_untouched(lent),
    }


def greedy(stage, clients=(2, 50), rates=(3, 5, 20)):
    """Clients ask for more than the drain's link carries, while another only pings."""
    vm, rng, waits = stage.vm(clients=False), stage.rng, [0]
    ip, port = vm.address.split(":")
    for words in (["GET", "20"], ["SET", "1", "x" * 4000]):
        flags = [
            "-h",
            ip,
            "-p",
            port,
            "-c",
            str(rng.choice(clients)),
            "-P",
            "16",
            "-n",
            str(10**9),
        ]
        load = subprocess.Popen(["redis-benchmark", *flags, *words], stdout=subprocess.DEVNULL)
        stage.healing.callback(load.wait)
        stage.healing.callback(load.kill)
    mode, mbit = rng.choice((*MODES, *["postcopy"] * 4)), rng.choice(rates)
    id, start = stage.begin(vm, mode=mode, mbit=mbit), now()
    while now() < start + 100 and stage.status(id).get("state") not in FINAL:
        for _ in range(10):
            asked = now()
            stage.ask(vm.address, "PING", timeout=10)
            waits.append(now() - asked)
    status = stage.status(id)
    return {
        "how": (mode, mbit, status["seconds"], status["reason"]),
        "state": status["state"],
        "wait": max(waits),
        "share_of_limit": status["wire_bytes"] * 8 / status["seconds"] / (mbit * 1e6),
    }


def many_writers(stage):
    return greedy(stage, clients=[160], rates=[3])


def vanished(stage):
    """A client's machine falls silent for good."""
    vm = stage.vm(template="web", clients=False)
    with socket.create_connection(split(vm.address), 5) as connection:
        connection.sendall(PING)
        connection.recv(100)
        port, start = connection.getsockname()[1], now()
        stage.until_healed(stage.faults.filter("a", f"tcp sport {port} drop"))
        peer = f":{port:04X} 01 "
        wait_for(lambda: peer not in Path(f"/proc/{vm.pid}/net/tcp").read_text(), 200, 1)
        return {"took": now() - start}


def instant(stage):
    """A VM is dumped and cloned while a client counts on its pages in turn. Then its agent dies
    in a dump."""
    vm, done, torn = stage.vm(clients=False), threading.Event(), []

    def count():
        with socket.create_connection(split(vm.address), 20) as connection:
            replies = connection.makefile("rb")
            for number in itertools.takewhile(lambda _: not done.wait(0.001), itertools.count()):
                connection.sendall(b"".join(b"SET %d %09d\r\n" % (n, number) for n in range(16)))
                assert replies.read(80) == b"+OK\r\n" * 16

    with concurrent.futures.ThreadPoolExecutor() as pool, contextlib.ExitStack() as ending:
        counting = pool.submit(count)
        ending.callback(done.set)
        time.sleep(0.5)
        for turn in range(20):
            name = f"{vm.name}c{turn}" if turn % 2 else vm.name
            if turn % 2:
                stage.must("vm", "clone", vm.name, name, "--paused")
            image = stage.cluster.raw("vm", "dump", name).stdout
            counts = [int(image[page * PAGE :][:9]) for page in range(16)]
            if counts != sorted(counts, reverse=True) or counts[0] - counts[-1] > 1:
                torn.append(counts)
            if turn % 2:
                stage.must("vm", "delete", name)
    counting.result()
    with subprocess.Popen([BIN / "caravan", "vm", "dump", vm.name], stdout=subprocess.PIPE) as cli:
        size = len(cli.stdout.read1(1))
        stage.fault("agent_kill", "a")
        served = stage.serves(vm.address, 5)
        size += len(cli.stdout.read())
    return {"torn": torn[:1], "served": served, "whole": size == len(image), "code": cli.returncode}


def slowed(stage):
    """The source's agent dies while it slows a VM."""
    rate = 2000
    flags = ["--writes-per-s", rate, "--reads-per-s", 0, "--cow-fraction", 0, "--zipf", 0]
    vm = stage.vm(clients=False, flags=flags)
    id = stage.begin(vm, mbit=20)
    assert wait_for(lambda: stage.status(id).get("vms_throttled"), 30), "it was not slowed"
    time.sleep(1)
    before = stage.shown(vm)["steps"]
    stage.fault("agent_kill", "a")
    time.sleep(8)
    stage.heal()
    return {"seconds_of_work": (stage.shown(vm)["steps"] - before) / rate}


def interrupted(stage):
    """Drains are interrupted as they start."""
    vm, wrong = stage.vm(), []
    for _ in range(12):
        earlier = {each["id"] for each in stage.must("migration", "list")}
        words = ["drain", "a", *stage.rng.choice(([], ["--to", "b"])), "--bandwidth", "2mbit"]
        command = ["env", "--default-signal", BIN / "caravan", *words]
        with subprocess.Popen(command, stderr=subprocess.PIPE) as cli:
            time.sleep(stage.rng.uniform(0.01, 0.15))
            cli.send_signal(stage.rng.choice((signal.SIGINT, signal.SIGTERM)))
            said = cli.communicate(timeout=40)[1].decode()
        time.sleep(1)
        begun = [each for each in stage.must("migration", "list") if each["id"] not in earlier]
        for each in (each for each in begun if each["state"] != "fits"):
            stage.command("migration", "cancel", each["id"])
            if cli.returncode != 5:
                wrong.append((cli.returncode, said[-200:]))
        stage.must("host", "uncordon", "a")
    return {"wrong": wrong[:1], "home": stage.is_untouched(vm)}


def wire(stage):
    """A move's link is listened to, and every certificate is renewed meanwhile."""
    vm, secret = stage.vm(clients=False), os.urandom(8).hex()
    for page in range(16):
        assert stage.ask(vm.address, "SET", page, secret * 256) == "OK"
    listener = (
        "import socket, sys\n"
        "tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))\n"
        "tap.bind(('a-b', 0))\n"
        "while True: sys.stdout.buffer.write(tap.recv(1 << 17))"
    )
    heard = stage.cluster.scratch / "heard"
    with open(heard, "wb") as file:
        command = ["nsenter", "--net=/run/netns/a", sys.executable, "-c", listener]
        tap = subprocess.Popen(command, stdout=file)
    stage.healing.callback(tap.wait)
    stage.healing.callback(tap.kill)
    time.sleep(1)
    flags = ["--to", "b", "--bandwidth", "10mbit", "--compress", "off", "--resume-within", "0"]
    id = stage.must("migrate", vm.name, *flags, "--detach")["id"]
    time.sleep(0.5)
    renewed = stage.command("certs", "renew", stage.cluster.certs)["code"]
    state = stage.outcome(id)["state"]
    assert heard.stat().st_size > 1 << 20, "the move was not heard"
    return {"plain": secret.encode() in heard.read_bytes(), "renewed": renewed, "state": state}


def figures(stage):
    """Counters are read before and after a commit, an abort, a refusal and a dry run."""
    vms = [stage.vm(template="web", clients=False), stage.vm(clients=False)]
    before = {host: stage.cluster.metrics(host) for host in HOSTS}
    stage.must("migrate", vms[0].name, "--to", "b", "--dry-run")
    moved = stage.must("migrate", vms[0].name, "--to", "b")
    id = stage.begin(vms[1], mbit=2, to="c")
    assert wait_for(lambda: stage.status(id).get("state") == "copying", 10)
    stage.must("migration", "cancel", id)
    fill(stage, "c", 10)
    assert stage.command("migrate", vms[1].name, "--to", "c")["code"] == 3
    time.sleep(2)
    after = {host: stage.cluster.metrics(host) for host in HOSTS}

    def rise(host, name, **labels):
        wanted = [f'{key}="{value}"' for key, value in labels.items()]
        return sum(
            figure - before[host].get(key, 0)
            for key, figure in after[host].items()
            if key.startswith(name + "{") and all(each in key for each in wanted)
        )

    outcomes = ("committed", "aborted", "refused")
    arrived = rise("b", "wire_bytes_total", role="destination", direction="forward")
    return {
        "outcomes": [rise("a", "migrations_total", outcome=each) for each in outcomes],
        "vms": [rise(host, "migrated_vms_total") for host in HOSTS],
        "running": [after[host]['vms{state="running"}'] for host in HOSTS],
        "share_of_bytes": arrived / moved["wire_bytes"],
    }


DRILLS = (
    loan_damage,
    no_link,
    thousand,
    lumenfield,
    full_source,
    frozen_vm,
    crowd,
    garbage,
    greedy,
    many_writers,
    vanished,
    instant,
    slowed,
    interrupted,
    wire,
    figures,
)
