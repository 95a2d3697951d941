"""A churn trial: several operators give orders at once while faults strike, and all is
recorded. It judges nothing.

Usage: churn.py SEED FOLDER, as the first process of private namespaces: see `run --churn`.
"""

import collections
import contextlib
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
import types
from pathlib import Path
from time import monotonic as now

import cluster as clusters
from clients import decode
from cluster import BIN, RELEASE, Cluster, wait_for
from faults import Faults
from plan import DESTINATION_POINTS, MODES, SOURCE_POINTS, pick
from record import FINAL, GUESTS_NETWORK, HOSTS, IP, MEMBERS, Recorder

ORDERS = dict(
    create=5,
    clone=3,
    delete=3,
    pause=2,
    migrate=12,
    drain=3,
    steer=3,
    revive=2,
    dump=2,
    label=2,
    retire=1.5,
)
ORDERS |= dict(template=6, cordon=1.5, trespass=2, revoke=0.5)
FAULTS = dict(
    host_kill=2, power_off=1, host_freeze=3, agent_kill=6, agent_stop=3, agent_freeze=3, no_etcd=3
)
FAULTS |= dict(
    no_etcd_replies=4, isolate=3, cut=3, cut_one_way=2, reset=2, guest_kill=1, guest_freeze=2
)
ETCD_FAULTS = dict(
    member_kill=2, member_freeze=2, etcd_kill=1, etcd_freeze=2, old_disk=2, empty_disk=1
)
ETCD_FAULTS |= dict(member_cut=4)


def draw(seed):
    rng = random.Random(seed)
    kind = pick(rng, dict(calm=2, faults=4, restore=3))
    kind = os.environ.get("KIND", kind)
    plain = kind == "restore" and rng.random() < 0.75  # No namesakes or replaced folders.
    return {
        "seed": seed,
        "kind": kind,
        "folders": dict(kept=1) if plain else dict(kept=3, old=1, empty=1),
        "apart": rng.choice((0, 0.4)) * (kind != "restore"),
        "forces": rng.random() < 0.4,
        "cap": rng.choice((clusters.CAP_FRAMES, clusters.CAP_FRAMES, 1200)),
        "stalls": rng.choice((0, 0.15, 0.3)),
        "settings": [
            each
            for each in ("history", "store_file", "few_ports", "new_port")
            if rng.random() < 0.5
        ],
        "rounds": 4,
        "seconds": 25,
        "namesakes": rng.random() < 0.7 and not plain,
        "orders": {order: weight * rng.choice((0.3, 1, 1, 3)) for order, weight in ORDERS.items()},
        "faults": {fault: weight * rng.choice((0.01, 1, 1, 4)) for fault, weight in FAULTS.items()},
    }


class ChurnCluster(Cluster):
    """Its agents have unusual settings, and its members are restored as docs/etcd.md says."""

    def start_agent(self, host):
        port = random.choice((7400, 7400, 7410)) if "new_port" in self.settings else 7400
        command = [
            self.program[host],
            "agent",
            "--name",
            host,
            "--memory",
            f"{clusters.CAP_FRAMES * 4}KiB",
        ]
        command += [
            "--listen",
            f"{IP[host]}:{port}",
            "--http",
            f"{IP[host]}:7480",
            "--state-dir",
            self.scratch / host,
        ]
        command += ["--history", "2s"] * ("history" in self.settings)
        command += ["--store-file", self.scratch / f"{host}.frames"] * (
            "store_file" in self.settings
        )
        command += ["--guest-ports", "20000-23999"] * ("few_ports" in self.settings)
        command += ["--bridge", "bridge0"] * ("bridge" in self.settings)
        command += ["--shutdown-deadline", "20s"] * ("shutdown_deadline" in self.settings)
        self._spawn(host, command, CARAVAN_FAULT_POINTS=str(self.scratch / f"points-{host}"))

    def _start(self):
        if "bridge" in self.settings:
            self.lay_cables()
        super()._start()

    def lay_cables(self):
        """Joins a bridge on each host to a switch of the operator's, which no fault cuts."""
        switch = ["link add switch address 02:00:00:00:00:01 up type bridge"]
        switch += [f"address add {GUESTS_NETWORK}.0.1/16 dev switch"]
        for host in HOSTS:
            switch += [f"link add cable-{host} up master switch type veth peer cable netns {host}"]
        clusters.shell("operator", "ip -batch -", "\n".join(switch))
        for host in HOSTS:
            bridge = "link add bridge0 up type bridge\nlink set cable up master bridge0"
            clusters.shell(host, "ip -batch -", bridge)

    def is_healthy(self, member):
        return self.raw("rule", "list", "--etcd", f"https://{IP[member]}:2379").returncode == 0

    def switch_off(self, member):
        """Ends a member and its etcd, so that nothing writes to its folder."""
        self.end(member)
        while pids := self.pids(member):
            clusters.send(pids, signal.SIGKILL)

    def take_snapshot(self):
        return self.command("etcd", "snapshot", self.scratch / "snapshot")["code"] == 0

    def restore(self, stopped):
        for member in MEMBERS:
            self.switch_off(member)
        stopped()
        for member in MEMBERS:
            if random.random() < 0.5:
                shutil.rmtree(self.scratch / member)
            self.must("etcd", "restore", self.scratch / "snapshot", *self.member_flags(member))
            for earlier in (self.scratch / member).glob("old.*"):
                shutil.rmtree(earlier)
        for member in MEMBERS:
            self.start_member(member)
        assert wait_for(lambda: any(map(self.is_healthy, MEMBERS)), 60), "etcd did not come back"


class Churn:
    def __init__(self, plan, folder, recorder):
        self.plan, self.note = plan, recorder.note
        ChurnCluster.settings = plan["settings"]
        programs = RELEASE if "release" in plan["settings"] else BIN
        self.cluster = cluster = ChurnCluster(folder, recorder, False, programs)
        self.harmful = False
        command = [
            sys.executable,
            "-B",
            Path(__file__).with_name("churn_clients.py"),
            folder / "requests.log",
            str(plan["seed"]),
        ]
        self.clients = subprocess.Popen(
            command,
            start_new_session=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.lock, self.numbers = threading.RLock(), itertools.count()
        self.life, self.stamped, self.unsure, self.free, self.naming = (
            {},
            set(),
            set(),
            [],
            collections.Counter(),
        )
        self.vms, self.hosts, self.migrations, self.processes = {}, [], [], set()
        self.busy = collections.defaultdict(
            threading.Lock
        )  # For faults. A drain has its host's cordon in `in_hand`.
        self.in_hand = collections.defaultdict(threading.Lock)
        self.restoring, self.frozen = False, set()
        cluster.must("template", "create", "web", "--host", "a", "--size", "1MiB")
        cluster.must("template", "copy", "web", "--to", "b")
        cluster.must("rule", "create", "pair", "--apart", "role=x")
        self.revocable = [f"leaver{number}" for number in range(4)]
        cluster.must("certs", "issue", cluster.certs, "--operator", *self.revocable)
        cluster.must("certs", "issue", cluster.certs, "--viewer", "noc")
        cluster.must("certs", "init", cluster.scratch / "stranger")
        shutil.copy(cluster.certs / "ca.crt", cluster.scratch / "stranger")
        (cluster.scratch / "stranger" / "ca.crl").unlink()
        self.outsiders = [
            ("viewer", cluster.certs / "viewer-noc"),
            ("stranger", cluster.scratch / "stranger"),
        ]
        for variant in "01":
            (cluster.scratch / f"image{variant}").write_bytes(random.randbytes(1 << 18))
        for host in HOSTS:
            cluster.back_up_folder(host)
        for each in (self.scan, self.hear_clients):
            threading.Thread(target=each, daemon=True).start()

    def command(self, *words, **tags):
        """Now and then a command stands still halfway, or the operators' machine hears
        nothing for a while."""
        hinder = self.harmful and random.random() < self.plan["stalls"] / (
            4 if words[1] == "list" else 1
        )
        return self.cluster.command(*words, started=self.hinder if hinder else None, **tags)

    def hinder(self, process, _):
        def has_dialled():
            with contextlib.suppress(OSError):
                return any(
                    "socket" in os.readlink(each)
                    for each in Path(f"/proc/{process.pid}/fd").iterdir()
                )

        wait_for(lambda: process.poll() is not None or has_dialled(), 1, 0.002)
        time.sleep(random.uniform(0.005, 0.045))
        start, kind = now(), "command_freeze"
        if random.random() < 0.06 and self.busy["operator"].acquire(blocking=False):
            kind, silent = "operator_deaf", random.choice(
                (MEMBERS, MEMBERS, HOSTS, random.sample(HOSTS, 1))
            )
            with Faults.lose(
                None, "operator", ", ".join(IP[each] for each in silent), both_ways=False
            ):
                time.sleep(4)
            self.busy["operator"].release()
        else:
            process.send_signal(signal.SIGSTOP)
            time.sleep(random.choice((0.3, 1, 2, 3, 7)) * (process.poll() is None))
            process.send_signal(signal.SIGCONT)
        self.note(
            "fault",
            t=start,
            struck=start,
            end=now(),
            kind=kind,
            host="operator",
            hit=[],
            switch_off=False,
            folder="kept",
            words=process.args[1:4],
        )

    def tell(self, *words):
        with self.lock, contextlib.suppress(ValueError):
            print(*words, file=self.clients.stdin, flush=True)

    def hear_clients(self):
        for line in self.clients.stdout:
            self.stamped.add(line.strip())

    def find_processes(self):
        """Every VM's process, as (host, name, pid, address), from the kernel."""
        hosts, found = {os.stat(f"/run/netns/{host}").st_ino: host for host in HOSTS}, set()
        known = {each[2]: each for each in self.processes if each[3]}
        for pid in (int(name) for name in os.listdir("/proc") if name.isdigit()):
            with contextlib.suppress(OSError, KeyError):
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if not words[0].endswith("caravan-guest") or words[-3:-2] != ["--vm"]:
                    continue
                if pid in known:
                    found.add(known[pid])
                    continue
                host, address = hosts[os.stat(f"/proc/{pid}/ns/net").st_ino], ""
                with contextlib.suppress(OSError):
                    sockets = {os.readlink(each) for each in Path(f"/proc/{pid}/fd").iterdir()}
                    for row in map(
                        str.split, itertools.islice(open(f"/proc/{pid}/net/tcp"), 1, None)
                    ):
                        if row[3] != "0A":
                            break
                        if f"socket:[{row[9]}]" in sockets:
                            address = f"{IP[host]}:{int(row[1].partition(':')[2], 16)}"
                found.add((host, words[-2], pid, address))
        return found

    def scan(self):
        while True:
            found = self.find_processes()
            for order, changed in (
                ("closed", self.processes - found),
                ("port", found - self.processes),
            ):
                for host, name, pid, address in changed:
                    if address:
                        self.note(
                            "process", change=order, host=host, name=name, pid=pid, address=address
                        )
                        self.tell(order, name, address)
            self.processes = found
            time.sleep(0.15)

    # Operators.

    def look(self):
        lives, unsure = dict(self.life), set(self.unsure)
        listed = self.command("vm", "list", lives=lives)["value"]
        if not isinstance(listed, list):
            return False
        self.vms = {vm["name"]: vm for vm in listed}
        for name, vm in self.vms.items():
            with self.lock:
                if lives.get(name) in unsure & self.unsure and vm["state"] == "running":
                    self.unsure.discard(lives[name])
                    self.tell("add", lives[name], vm["address"], "-", 0, 0)
        self.migrations, self.hosts = self.cluster.listing("migration"), self.cluster.listing(
            "host"
        )
        return True

    def some(self, rng, most, states=None, together=False):
        vms = [vm for name, vm in self.vms.items() if self.life.get(name) in self.stamped]
        vms = [vm for vm in vms if not states or vm["state"] in states or rng.random() < 0.1]
        if together and vms:
            host = rng.choice(vms)["host"]
            vms = [vm for vm in vms if vm["host"] == host]
        return [vm["name"] for vm in rng.sample(vms, min(len(vms), rng.randint(1, most)))]

    def order(self, names, *words, **tags):
        """No name is given to a new VM while an order names it."""
        with self.lock:
            lives = {name: self.life[name] for name in names}
            self.naming.update(names)
        try:
            return self.command(*words, lives=lives, **tags)
        finally:
            with self.lock:
                self.naming.subtract(names)

    def create(self, rng, parents=()):
        if sum(vm["state"] != "lost" for vm in self.vms.values()) >= 8:
            return
        with self.lock:
            number, free = next(self.numbers), [name for name in self.free if not self.naming[name]]
            name = free[-1] if free and self.plan["namesakes"] else f"v{number}"
            self.free = [each for each in self.free if each != name]
            life = self.life[name] = f"{name}g{number}"
        flags = [
            "--writes-per-s",
            rng.choice((10, 50, 300)),
            "--reads-per-s",
            50,
            "--cow-fraction",
            0.02,
        ]
        words = (
            ["clone", *parents, name]
            if parents
            else ["create", name, "--host", rng.choice(HOSTS), "--template", "web"]
        )
        flags += ["--label", "role=x"] * (rng.random() < self.plan["apart"])
        done = self.order([name, *parents], "vm", *words, *flags, makes=life)
        if done["code"] == 0 and done["value"].get("address"):
            parent = done["lives"][parents[0]] if parents else "-"
            self.tell(
                "add",
                life,
                done["value"]["address"],
                parent,
                f"{done['t']:.6f}",
                f"{done['end']:.6f}",
            )
        elif (
            name == f"v{number}" or self.plan["kind"] != "restore"
        ):  # A restore can bring the earlier VM back.
            self.unsure.add(life)

    def clone(self, rng):
        self.create(rng, self.some(rng, 1, ("running", "paused")))

    def delete(self, rng, names=None):
        force = ["--force"] * (rng.random() < 0.3 and not names)
        names = names or (len(self.vms) > 3 and self.some(rng, 2))
        if names and not self.restoring:
            done = self.order(names, "vm", "delete", *names, *force)
            with self.lock:
                self.free += [
                    name
                    for name in names
                    if done["code"] == 0 and self.life[name] == done["lives"][name]
                ]

    def pause(self, rng):
        if names := self.some(rng, 3, ("running",)):
            self.order(names, "vm", "pause", *names)
            if rng.random() < 0.5:
                self.migrate(rng)
            time.sleep(rng.uniform(0, 1))
            self.order(names, "vm", "resume", *names)

    def flags(self, rng, source):
        words = [
            "--to",
            rng.choice([host for host in HOSTS if host != source]),
            "--mode",
            rng.choice(MODES),
        ]
        words += ["--commit", "each"] * (rng.random() < 0.3) + ["--timeout", "2s"] * (
            rng.random() < 0.05
        )
        words += ["--bandwidth", f"{rng.choice((5, 10, 30))}mbit"] * (rng.random() < 0.6)
        return words + ["--resume-within", f"{rng.choice((0, 4, 15))}s"]

    def migrate(self, rng):
        if names := self.some(rng, 4, ("running", "paused"), together=True):
            flags = self.flags(rng, self.vms.get(names[0], {}).get("host"))
            self.order(
                names,
                "migrate",
                *names,
                *flags,
                *rng.choice(([], [], ["--detach"], ["--detach"], ["--dry-run"])),
                timeout=150,
            )

    def drain(self, rng):
        host = rng.choice(HOSTS)
        if not self.in_hand[host].acquire(blocking=False):
            return
        flags = self.flags(rng, host)[rng.choice((0, 0, 2)) :]  # Without --to, it is placed.
        if self.command("drain", host, *flags, timeout=150, lives=dict(self.life))["code"] == 0:
            if rng.random() < 0.5 and not self.restoring:
                self.strike(rng, "power_off", host, lasts=1, switch_off=True)
            time.sleep(1)
        self.command("host", "uncordon", host)
        self.in_hand[host].release()

    def steer(self, rng):
        if ids := [
            each["id"]
            for each in self.cluster.listing("migration")
            if each["state"] not in (*FINAL, "fits")
        ]:
            chosen = rng.choice(ids)
            if rng.random() < 0.7:
                return self.command("migration", "cancel", chosen)
            self.command("migration", "pause", chosen)
            time.sleep(rng.uniform(0, 1.5))
            self.command("migration", "resume", chosen)

    def copies(self):
        return [(name, host["name"]) for host in self.hosts for name in host["vms_set_aside"]]

    def revive(self, rng):
        if (copies := self.copies()) and not self.restoring:
            name, host = rng.choice(copies)
            self.order([name], "vm", "revive", name, "--host", host)

    def dump(self, rng):
        for name in self.some(rng, 1, ("running", "paused")):
            life, start = self.life[name], now()
            try:
                done = self.cluster.raw("vm", "dump", name)
            except subprocess.TimeoutExpired:
                return self.note(
                    "command",
                    t=start,
                    end=now(),
                    words=["vm", "dump", name],
                    code=-9,
                    value=None,
                    hung=True,
                    said="",
                )
            if done.returncode == 0 and life == self.life[name]:
                values = [decode(done.stdout[page * 4096 :][:4096]) for page in range(16)]
                self.note("dump", t=start, end=now(), life=life, values=values)

    def label(self, rng):
        if names := self.some(rng, 2):
            self.order(names, "vm", "label", *names, f"mark=n{next(self.numbers)}")

    def retire(self, rng):
        if (
            dead := [host for host in HOSTS if self.cluster.processes[host].poll() is not None]
        ) and not self.restoring:
            force = ["--force"] * (self.plan["forces"] and rng.random() < 0.5)
            self.command("host", "delete", rng.choice(dead), *force, lives=dict(self.life))

    def template(self, rng):
        """Each of two names has either of two contents."""
        name, host = f"t{rng.randrange(2)}", rng.choice(HOSTS)
        orders = {
            (
                "create",
                name,
                "--host",
                host,
                "--from",
                self.cluster.scratch / f"image{rng.randrange(2)}",
            ): 3,
            ("copy", name, "--to", *rng.sample(HOSTS, rng.randint(1, 2))): 3,
            ("delete", name, "--host", host): 6,
            ("delete", "t0", "--host", host, "--force"): 1.5,
            ("prune", "--host", host): 1,
            ("prune",): 0.5,
            ("list",): 2,
        }
        self.command("template", *pick(rng, orders))

    def cordon(self, rng):
        host = rng.choice(HOSTS)
        if self.in_hand[host].acquire(blocking=False):
            self.command("host", "cordon", host)
            time.sleep(rng.uniform(0, 1.2))
            self.command("host", "uncordon", host)
            self.in_hand[host].release()

    def revoke(self, rng):
        with self.in_hand["certs"]:
            if (
                self.revocable
                and not self.command("certs", "revoke", "--operator", self.revocable[-1])["code"]
            ):
                self.outsiders.append(
                    ("revoked", self.cluster.certs / f"operator-{self.revocable.pop()}")
                )

    def trespass(self, rng):
        """Somebody gives an order that their certificate does not allow."""
        who, certs = rng.choice(self.outsiders)
        time.sleep(who == "revoked")  # A revocation has a second.
        for name in self.some(rng, 1, ("running",)):
            orders = [f"vm {verb} {name}" for verb in ("pause", "delete", "dump")]
            orders += [f"vm label {name} mark=none", f"host cordon {rng.choice(HOSTS)}"]
            order, start = rng.choice(orders + ["vm list"] * 3 * (who != "viewer")), now()
            with contextlib.suppress(subprocess.TimeoutExpired):
                done = self.cluster.raw(*order.split(), "--certs", certs)
                self.note(
                    "trespass",
                    t=start,
                    who=who,
                    order=order,
                    code=done.returncode,
                    printed=len(done.stdout),
                    said=done.stderr.decode()[-200:],
                )

    def keep_ledger(self, rng, until):
        """Makes, lists and deletes rules that bind no VM, through one member or through all."""
        rules = []

        def ask(*words):
            member = rng.choice((*MEMBERS, None, None))
            flags = ["--etcd", f"https://{IP[member]}:2379"] if member else []
            return self.cluster.command("rule", *words, *flags, through=member or "all")["code"]

        while now() < until:
            name = f"k{next(self.numbers)}"
            if len(rules) > 5:
                ask("delete", rules.pop(0))
            elif ask("create", name, "--stay", f"ledger={name}") == 0:
                rules.append(name)
            ask("list")
            time.sleep(rng.uniform(0, 1))

    def operate(self, rng, until):
        while now() < until:
            getattr(self, pick(rng, self.plan["orders"]))(rng)
            time.sleep(rng.uniform(0, 0.5))

    def watch(self, rng, until):
        while now() < until:
            self.look()
            time.sleep(0.4)

    # Faults.

    def strike(self, rng, kind, host, lasts=None, switch_off=False, struck=lambda: None):
        lock = self.busy[
            "etcd"
            if kind.startswith(("member", "etcd"))
            else host
            if kind[:4] in ("host", "powe", "agen")
            else (kind, host)
        ]
        if not lock.acquire(blocking=False):
            return struck()
        peer = rng.choice([other for other in HOSTS if other != host])
        plan = {
            "folder": "kept" if switch_off else pick(rng, self.plan["folders"]),
            "choice": rng.randrange(1000),
        }
        facts = {
            "kind": kind,
            "host": host,
            "peer": peer,
            "switch_off": switch_off,
            "folder": "kept",
        }
        faults = Faults(
            self.cluster,
            types.SimpleNamespace(source=host, destination=peer, third=None),
            None,
        )
        faults.frozen, hit = self.frozen, sorted(
            (each for each in self.find_processes() if each[0] == host), key=lambda each: each[2]
        )
        if kind.startswith("guest"):
            hit = hit and [rng.choice(hit[-3:])]
            faults._guest = lambda *_: [each[2] for each in hit]
        start = now()
        with getattr(faults, kind)(host, peer, plan, facts):
            facts |= {"struck": now(), "hit": [each[1] for each in hit]}
            struck()
            time.sleep(
                lasts
                or rng.choice(
                    (
                        rng.uniform(0.2, 1),
                        rng.uniform(1.5, 4),
                        rng.uniform(5, 9 + 6 * self.plan["forces"]),
                    )
                )
            )
        self.note("fault", t=start, end=now(), **facts)
        lock.release()

    def hold(self, rng):
        """Waits for agents to stop at a fault point.

        Returns their hosts, and what lets them go on.
        """
        if not self.busy["points"].acquire(blocking=False):
            return [], lambda: None
        point, held = rng.choice(SOURCE_POINTS + ("committing", *DESTINATION_POINTS) * 2), []
        markers = {each: self.cluster.scratch / f"points-{each}" / point for each in HOSTS}
        for marker in markers.values():
            marker.touch()
        wait_for(lambda: not all(marker.exists() for marker in markers.values()), 5, 0.004)
        for each, marker in markers.items():
            try:
                marker.unlink()
            except FileNotFoundError:
                held.append(each)
                wait_for(lambda: self.cluster.is_stopped(each), 2, 0.002)
                self.note("held", host=each, point=point)

        def go_on():
            for each in set(held) - self.frozen:
                self.cluster.processes[each].send_signal(signal.SIGCONT)
            self.busy["points"].release()

        return held, go_on

    def strike_together(self, rng, hosts, count, struck):
        """Calls `struck` once all of the faults have struck, and returns once they are healed."""
        if not count:
            return struck()
        rest = threading.Thread(target=self.strike_together, args=[rng, hosts, count - 1, struck])
        self.strike(rng, pick(rng, self.plan["faults"]), rng.choice(hosts), struck=rest.start)
        rest.join()

    def harm_hosts(self, rng, until):
        while now() < until - 3:
            time.sleep(rng.uniform(0.5, 4))
            held, go_on = self.hold(rng) if rng.random() < 0.7 else ([], lambda: None)
            self.strike_together(rng, [*HOSTS, *held * 2], rng.choice((1, 1, 2, 3)), go_on)

    def bad_disk(self, rng, kind):
        cluster, member, start = self.cluster, rng.choice(MEMBERS), now()
        data, old = cluster.scratch / member, cluster.scratch / f"{member}.old"
        cluster.switch_off(member)
        if kind == "old_disk" and not old.exists():
            subprocess.run(["cp", "-a", "--sparse=always", data, old], check=True)
            cluster.start_member(member)
            time.sleep(4)
            cluster.switch_off(member)
        shutil.rmtree(data)
        if kind == "old_disk":
            old.rename(data)
        cluster.start_member(member)
        time.sleep(3)
        self.mend_members()
        self.note(
            "fault",
            t=start,
            struck=start,
            end=now(),
            kind=kind,
            host=member,
            hit=[],
            switch_off=False,
            folder="kept",
        )

    def mend_members(self):
        """Starts any that has ended, as systemd would. A member must do the rest by itself."""

        def is_back(member):
            if self.cluster.processes[member].poll() is not None:
                self.cluster.start_member(member)
            return self.cluster.is_healthy(member)

        start = now()
        back = wait_for(lambda: all([is_back(member) for member in MEMBERS]), 60, 0.5)
        self.note("members", t=start, end=now(), back=back)

    def harm_etcd(self, rng, until):
        if self.plan["kind"] == "restore":
            time.sleep(rng.uniform(0, 5))
            taken = now()
            if self.cluster.take_snapshot():
                time.sleep(rng.uniform(0, 12))
                held, go_on = self.hold(rng) if rng.random() < 0.7 else ([], lambda: None)
                self.restoring, start = True, now()
                self.strike_together(
                    rng,
                    [*HOSTS, *held],
                    rng.choice((0, 0, 1, 2)),
                    lambda: self.cluster.restore(go_on),
                )
                for host in rng.sample(HOSTS, rng.choice((0, 0, 1, 3))):  # None needs a restart.
                    time.sleep(rng.uniform(0, 2))
                    with self.busy[host]:
                        self.cluster.end(host, signal.SIGTERM)
                        self.cluster.start_agent(host)
                self.note("restore", t=start, end=now(), taken=taken)
            return
        while now() < until - 8:
            time.sleep(rng.uniform(2, 10))
            if (kind := pick(rng, ETCD_FAULTS)).endswith("disk"):
                self.bad_disk(rng, kind)
            else:
                self.strike(rng, kind, "a")
                self.mend_members()

    # Rounds.

    def is_settled(self):
        for host in HOSTS:  # As systemd would.
            if self.cluster.processes[host].poll() is not None:
                self.cluster.start_agent(host)
        if not self.look() or len(self.hosts) < 3:
            return False
        for each in self.migrations:
            if each.get("waits_for") == "operator":
                self.command("migration", "resume", each["id"])
        if any(host["state"] == "unreachable" or host["frames_reserved"] for host in self.hosts):
            return False
        moving = any(
            vm["state"] == "migrating" or "not answer" in vm["note"] for vm in self.vms.values()
        )
        return not moving and all(each["state"] in (*FINAL, "fits") for each in self.migrations)

    def repair(self, rng):
        """What the guides tell an operator to do, and no more."""
        copies = self.copies()
        for name, host in rng.sample(copies, len(copies)):
            self.order([name], "vm", "revive", name, "--host", host)
        for flags in (["--force"], None):
            self.look()
            for name, host in self.copies():
                if flags is None:
                    self.order([name], "vm", "discard", name, "--host", host)
                elif self.vms.get(name, {}).get("state") not in ("running", "paused"):
                    self.order([name], "vm", "revive", name, "--host", host, *flags)
        self.look()

    def run(self):
        rng = random.Random(self.plan["seed"])
        for _ in range(self.plan["rounds"]):
            self.command("host", "uncordon", *HOSTS)
            self.command("template", "create", "web", "--host", rng.choice(HOSTS), "--size", "1MiB")
            for _ in range(max(0, 5 - len(self.vms))):
                self.create(rng)
            until = self.note("round")["t"] + self.plan["seconds"]
            work, self.harmful = [self.watch, self.keep_ledger] + [self.operate] * (
                6 if self.plan["stalls"] else 4
            ), True
            work += {
                "calm": [],
                "restore": [self.harm_etcd] + [self.harm_hosts] * rng.randint(0, 2),
            }.get(
                self.plan["kind"],
                [self.harm_hosts] * rng.randint(1, 2) + [self.harm_etcd] * rng.randint(0, 1),
            )
            threads = [
                threading.Thread(target=each, args=[random.Random(rng.random()), until])
                for each in work
            ]
            for step in ("start", "join"):
                for thread in threads:
                    getattr(thread, step)()
            self.harmful = False
            self.mend_members()
            self.note("healed")
            settled = bool(wait_for(self.is_settled, 60, 0.3))
            self.restoring = False
            time.sleep(2.5)
            self.look()
            self.repair(rng)
            if paused := [name for name, vm in self.vms.items() if vm["state"] == "paused"]:
                self.order(paused, "vm", "resume", *paused)
            start = now()
            time.sleep(2)
            self.look()
            checks = {host: self.command("host", "check", host)["code"] for host in HOSTS}
            listings = dict(
                vms=list(self.vms.values()), hosts=self.hosts, migrations=self.migrations
            )
            listings["recovery"] = self.command("etcd", "recovery")["value"]
            listings["metrics"] = {host: self.cluster.metrics(host) for host in HOSTS}
            listings["log"] = self.command("events", "--since", "1h")["value"]
            listings["templates"] = self.cluster.listing("template")
            self.note(
                "rest",
                t=start,
                end=now(),
                settled=settled,
                lives=dict(self.life),
                checks=checks,
                **listings,
            )
            if not settled:
                return
            for name, vm in list(self.vms.items()):
                if vm["state"] in ("lost", "unknown") or self.life[name] not in self.stamped:
                    if self.order([name], "vm", "delete", name, tidy=True)["code"]:
                        self.order([name], "vm", "delete", name, "--force", tidy=True)
            self.look()
            for host in HOSTS:  # So that an old folder is not always the first.
                if rng.random() < 0.5:
                    shutil.rmtree(self.cluster.scratch / f"{host}.old")
                    with contextlib.suppress(shutil.Error):
                        self.cluster.back_up_folder(host)

    def close(self):
        with self.lock:
            self.clients.stdin.close()
        self.clients.wait(20)
        self.cluster.note_points()


def main(kind, plan, folder):
    recorder = Recorder(folder)
    if worker := os.fork():  # This process stays to reap the VMs whose agents have died.
        while (ended := os.wait())[0] != worker:
            if os.WIFSIGNALED(ended[1]) and os.WTERMSIG(ended[1]) not in (
                signal.SIGKILL,
                signal.SIGTERM,
            ):
                recorder.note(
                    "exit", node=f"orphan {ended[0]}", status=-os.WTERMSIG(ended[1]), caused=False
                )
        return
    trial = None
    clusters.CAP_FRAMES = plan["cap"]
    threading.excepthook = lambda failure: recorder.note(
        "failure", what="".join(traceback.format_exception(failure[1]))
    )
    recorder.note("plan", clock_offset=time.time() - now(), **plan)
    try:
        trial = kind(plan, folder, recorder)
        trial.run()
    except Exception:
        recorder.note("failure", what=traceback.format_exc())
    if trial:
        trial.close()
    recorder.note("end")
    os._exit(0)


if __name__ == "__main__":
    main(Churn, draw(int(sys.argv[1])), Path(sys.argv[2]))
