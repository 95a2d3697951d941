"""Carries out the plan of one seed, and records all that happens. It judges nothing.

Usage: trial.py SEED FOLDER, as the first process of private namespaces: see `run`.
"""

import array
import concurrent.futures
import contextlib
import itertools
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
import traceback
import zlib
from pathlib import Path
from time import monotonic as now

import plan as plans
from cluster import BIN, CAP_FRAMES, Cluster, wait_for
from faults import Faults
from record import FINAL, HOSTS, Recorder

PAGE = 4096
RESIDENT = {"writes_per_s": 100, "reads_per_s": 300, "cow_fraction": 0}  # It needs no new frame.
SETTLE_S = 60


def checksums(memory):
    return [zlib.crc32(memory[at : at + PAGE]) for at in range(0, len(memory), PAGE)]


class Move:
    """One drain or migration, with the command that waits for it."""

    def __init__(self, cluster, plan, source, destination, vms, staying):
        self.cluster, self.plan = cluster, plan
        self.source, self.destination, self.vms, self.staying = source, destination, vms, staying
        self.third = next(host for host in HOSTS if host not in (source, destination))
        self.id = self.process = self.result = None
        self.over, self.succeeded = threading.Event(), threading.Event()

    def words(self):
        plan = self.plan
        words = ["drain", self.source] if plan["drain"] else ["migrate", *self.vms]
        words += ["--except", ",".join(self.staying)] if plan["drain"] and self.staying else []
        words += [
            "--to",
            self.destination,
            "--mode",
            plan["mode"],
            "--commit",
            "each" if plan["each"] else "group",
        ]
        words += ["--compress", "auto" if plan["compress"] else "off"]
        words += ["--bandwidth", f"{plan['mbit']}mbit"] if plan["mbit"] else []
        for key in ("resume_within", "timeout", "max_stall"):
            words += (
                [f"--{key.replace('_', '-')}", f"{round(plan[key] * 1000)}ms"]
                if plan[key] is not None
                else []
            )
        return words

    def run(self):
        self.start = now()
        self.result = self.cluster.command(
            *self.words(), timeout=400, started=self._started, source=self.source
        )
        if self.result["code"] == 0:
            self.succeeded.set()

    def _started(self, process, errors):
        self.process = process
        while not self.id:
            ended = process.poll() is not None
            if found := re.search(r"Migration (m-\w+)", errors.read_text()):
                self.id = found[1]
            if ended:
                return
            time.sleep(0.01)

    def kill_command(self):
        if self.id:
            self.cluster.ended_by_us.add(self.process)
            self.process.kill()

    def note(self):
        self.cluster.note(
            "move",
            t=self.start,
            id=self.id,
            source=self.source,
            destination=self.destination,
            vms=self.vms,
            staying=self.staying,
            **self.plan,
        )


class Trial:
    def __init__(self, plan, folder, recorder):
        self.plan, self.note = plan, recorder.note
        self.rng = random.Random(plan["seed"])
        self.cluster = Cluster(folder, recorder, long_links=plan["kind"] == "slow")
        command = [
            sys.executable,
            Path(__file__).with_name("clients.py"),
            folder / "requests.log",
            str(plan["seed"]),
        ]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.clients = subprocess.Popen(
            command, start_new_session=True, **pipes
        )  # Scheduled as a host is.
        self.pool = concurrent.futures.ThreadPoolExecutor(12)
        self.vms = {}  # name: its host, address, group (None for a resident), workload and origin.
        self.names = itertools.count()
        self.statuses = {}
        self.watching = threading.Event()
        threading.Thread(target=self.watch, daemon=True).start()

    def run(self):
        self.make_image("web", self.plan["pages"])
        self.make_image("base", 128)
        for host in HOSTS:
            self.cluster.back_up_folder(host)
        for episode in self.plan["episodes"]:
            if self.replenish():
                self.inspect()
            if not self.run_episode(episode):
                return
        self.delete_everything()

    def tell_clients(self, *words):
        self.clients.stdin.write(" ".join(map(str, words)) + "\n")
        self.clients.stdin.flush()

    def watch(self):
        """An operator who keeps looking."""
        while self.watching.wait():
            self.look()
            time.sleep(0.6)

    def look(self):
        vms = self.cluster.listing("vm")
        for vm in vms:
            if vm["address"]:
                self.tell_clients("seen", vm["name"], vm["address"])
        self.statuses |= {status["id"]: status for status in self.cluster.listing("migration")}
        return vms

    # Making VMs.

    def make_image(self, template, pages):
        """Random pages, some of zeros, and some twice: equal bytes must stay in separate frames."""
        contents = [self.rng.randbytes(PAGE) for _ in range(pages)]
        for page in range(20, pages, 10):
            contents[page], contents[page - 1] = bytes(PAGE), contents[page - 2]
        (self.cluster.scratch / template).write_bytes(b"".join(contents))
        self.note("template", name=template, checksums=checksums(b"".join(contents)))

    def replenish(self):
        """Makes the VMs at first, and again those that faults have destroyed."""
        made = []
        for host in self.plan["residents"]:
            if not any(vm["host"] == host and vm["group"] is None for vm in self.vms.values()):
                made += self.make_vms(
                    host, "base", None, [{"clone": False, "busy": False, "workload": RESIDENT}]
                )
        for group, specs in enumerate(self.plan["groups"]):
            members = [name for name, vm in self.vms.items() if vm["group"] == group]
            if len(members) < 2:
                self.retire(members)
                made += self.make_vms(self.rng.choice(HOSTS), "web", group, specs)
        return made

    def make_vms(self, host, template, group, specs):
        cluster, made = self.cluster, []
        if not any(
            each["name"] == template and each["held"]
            for each in cluster.must("host", "show", host)["templates"]
        ):
            cluster.must(
                "template", "create", template, "--host", host, "--from", cluster.scratch / template
            )
        for spec in specs:
            name, workload = f"v{next(self.names)}", spec["workload"] | {"seed": self.plan["seed"]}
            flags = [
                "--paused",
                *(f"--{key.replace('_', '-')}={value}" for key, value in workload.items()),
            ]
            origin = cluster.scratch / template
            if spec["clone"]:
                origin = cluster.scratch / f"{made[0]['name']}.image"
                if not origin.exists():
                    origin.write_bytes(cluster.raw("vm", "dump", made[0]["name"]).stdout)
                made.append(cluster.must("vm", "clone", made[0]["name"], name, *flags))
            else:
                made.append(
                    cluster.must(
                        "vm", "create", name, "--host", host, "--template", template, *flags
                    )
                )
            workload |= {"name": name, "set": name} if spec["clone"] else {"name": name}
            self.vms[name] = {
                "host": host,
                "group": group,
                "workload": workload,
                "origin": origin,
                "address": made[-1]["address"],
            }
            self.note(
                "vm", name=name, template=template, pages=made[-1]["pages"], resident=group is None
            )
        cluster.must("vm", "resume", *(vm["name"] for vm in made))
        for vm, spec in zip(made, specs):
            self.tell_clients(
                "add", vm["name"], vm["address"], spec["busy"], 0.1 if len(specs) > 10 else 0.04
            )
            self.clients.stdout.readline()
        return made

    def retire(self, names):
        for name in names:
            self.tell_clients("drop", name)
            self.note("retired", name=name)
            self.cluster.command("vm", "delete", name, "--force")
            del self.vms[name]

    # An episode.

    def choose_moves(self, episode):
        def move(plan, source, destination, groups):
            here = [name for name, vm in self.vms.items() if vm["host"] == source]
            moving = [name for name in here if self.vms[name]["group"] in groups]
            staying = [name for name in here if name not in moving]
            return Move(self.cluster, plan, source, destination, moving, staying)

        def host_of(group):
            return self.rng.choice([vm["host"] for vm in self.vms.values() if vm["group"] == group])

        def other_than(host):
            return self.rng.choice([other for other in HOSTS if other != host])

        source, second = host_of(0), host_of(1)
        alone = self.rng.random() < 0.3
        first = move(episode["move"], source, other_than(source), (0,) if alone else (0, 1))
        if not episode["beside"] or second == source:
            return [first]
        # Two drains into one host, two that cross, or one that passes through the other's hosts.
        for each in (first.plan, episode["beside"]):
            each["drain"] = each["drain"] and second == first.third
        return [first, move(episode["beside"], second, other_than(second), (1,))]

    def set_link(self, move, link):
        self.cluster.shape(move.source, move.destination, link["there"])
        self.cluster.shape(move.destination, move.source, link["back"])
        self.cluster.delay(move.source, move.destination, link["rtt_ms"], link["loss"])

    def fill(self, host, leaving):
        """Takes all but so many of a host's frames, with a template that nothing maps."""
        frames = CAP_FRAMES - self.cluster.must("host", "show", host)["frames_used"] - leaving
        self.cluster.command(
            "template", "create", "filler", "--host", host, "--size", f"{frames * 4}KiB"
        )
        return frames

    def run_episode(self, episode):
        cluster, moves = self.cluster, self.choose_moves(episode)
        first, filled, filler = moves[0], None, 0
        self.set_link(first, episode["link"])
        paused = first.vms[-1:] if episode["paused_vm"] else []
        if paused:
            cluster.must("vm", "pause", *paused)
        if episode["dry_run"] or episode["room"]:
            forecast = cluster.command(*first.words(), "--dry-run")["value"] or {}
            self.note("dry_run", hosts=cluster.listing("host"))
        if episode["spare_frames"] is not None:
            filled, filler = first.source, self.fill(first.source, episode["spare_frames"])
        elif episode["room"] and forecast.get("footprint_bytes"):
            room = int(forecast["footprint_bytes"] / PAGE * episode["room"])
            filled, filler = first.destination, self.fill(first.destination, room)
        homes = {name: vm["host"] for name, vm in self.vms.items()}
        self.note(
            "episode",
            homes=homes,
            paused=paused,
            link=episode["link"],
            filled=filled,
            filler=filler,
        )

        self.watching.set()
        faults = Faults(cluster, first, episode["link"])
        faults.begin(episode["faults"])
        work = [
            self.pool.submit(
                self.run_first, first, faults, episode["switch_off"] and len(moves) == 1
            )
        ]
        work += [self.pool.submit(move.run) for move in moves[1:]]
        work += [self.pool.submit(self.give_order, first, order) for order in episode["orders"]]
        wait_for(lambda: all(self.has_ended(move) for move in moves), episode["patience"], 0.02)
        first.over.set()
        faults.wait_until_healed()
        self.set_link(first, plans.FAST)
        self.note("healed")
        settled = wait_for(lambda: self.is_settled(moves), SETTLE_S, 0.3)
        for move in moves:
            move.kill_command()
            move.note()
        for each in work:
            each.result()
        faults.wait_until_healed()
        self.watching.clear()
        self.rest(bool(settled))
        if settled:
            self.tidy(filled)
            self.inspect()
        return settled

    def run_first(self, move, faults, switch_off):
        move.run()
        if switch_off and move.result["code"] == 0:  # As `caravan drain a && ssh a reboot` would.
            faults.strike({"kind": "power_off", "role": "source", "lasts": 1.5, "folder": "kept"})

    def has_ended(self, move):
        if not move.result:
            return False
        time.sleep(0.1)
        return (
            move.result["code"] in (0, 2, 3, 4)
            or not move.id
            or self.statuses.get(move.id, {}).get("state") in FINAL
        )

    def give_order(self, move, order):
        if move.over.wait(order["after"]) or not wait_for(lambda: move.id, 1, 0.01):
            return
        command = self.cluster.command
        if order["order"] == "cancel":
            command("migration", "cancel", move.id)
        elif order["order"] == "set":
            command("migration", "set", move.id, "--bandwidth", "60mbit", "--max-stall", "200ms")
        elif order["order"] == "pagemap":
            start, result = now(), self.cluster.raw("vm", "pagemap", move.vms[0])
            self.note("meddled", t=start, end=now(), vm=move.vms[0], code=result.returncode)
        else:
            command("migration", "pause", move.id)
            time.sleep(order["lasts"])
            wait_for(
                lambda: command("migration", "resume", move.id)["code"] == 0
                or self.has_ended(move),
                40,
                0.5,
            )

    def is_settled(self, moves):
        hosts = self.cluster.listing("host")
        if len(hosts) < len(HOSTS) or any(
            host["state"] == "unreachable" or host["frames_reserved"] for host in hosts
        ):
            return False
        vms, set_aside = self.look(), [name for host in hosts for name in host["vms_set_aside"]]
        if not vms or not all(move.result for move in moves):
            return False
        if any(
            vm["state"] == "migrating" or (vm["state"] == "unknown" and not set_aside) for vm in vms
        ):
            return False
        if any(host["vms_arriving"] for host in hosts) and not set_aside:
            return False
        return all(status["state"] in FINAL for status in self.statuses.values())

    def rest(self, settled):
        """Shows who answers, and what an operator is told, once all is over."""
        self.look()
        time.sleep(0.3)
        start = now()
        time.sleep(0.7)
        listings = {f"{noun}s": self.cluster.listing(noun) for noun in ("vm", "host", "migration")}
        self.note("rest", t=start, end=now(), settled=settled, **listings)
        self.last_rest = listings

    def tidy(self, filled):
        """Does what an operator would after a failure: discards copies, and deletes what
        is lost."""
        for host in self.last_rest["hosts"]:
            for name in host["vms_set_aside"]:
                self.cluster.command("vm", "discard", name, "--host", host["name"])
        alive = {
            vm["name"]: vm for vm in self.last_rest["vms"] if vm["state"] in ("running", "paused")
        }
        self.retire([name for name in self.vms if name not in alive])
        for name in self.vms:
            self.vms[name] |= {key: alive[name][key] for key in ("host", "address")}
            self.tell_clients("home", name, alive[name]["address"])
        if filled:
            self.cluster.command("template", "delete", "filler", "--host", filled, "--force")
        self.cluster.must("host", "uncordon", *HOSTS)

    def inspect(self):
        """Records every VM's memory and frames, and what its memory should be after as
        many steps."""
        movers = [name for name, vm in self.vms.items() if vm["group"] is not None]
        if movers:
            self.cluster.must("vm", "pause", *movers)
        steps = {vm["name"]: vm["steps"] for vm in self.cluster.listing("vm")}
        vms = {}
        for name, vm in self.vms.items():
            dump, pagemap = (self.cluster.raw("vm", what, name) for what in ("dump", "pagemap"))
            assert dump.returncode == pagemap.returncode == 0, (dump.stderr, pagemap.stderr)
            vms[name] = {
                "host": vm["host"],
                "checksums": checksums(dump.stdout),
                "frames": list(array.array("Q", pagemap.stdout)),
                "twin": checksums(self.replay(name, steps[name])) if name in movers else None,
            }
        for host in HOSTS:
            self.cluster.command("host", "check", host)
        self.note("inspection", vms=vms, hosts=self.cluster.listing("host"))
        if movers:
            self.cluster.must("vm", "resume", *movers)

    def replay(self, name, steps):
        vm, image = self.vms[name], self.cluster.scratch / "twin"
        boot = " ".join(f"{key}={value}" for key, value in vm["workload"].items())
        command = [BIN / "caravan-guest", "--replay", "--boot", boot, "--steps", str(steps)]
        subprocess.run(
            [*command, "--origin", vm["origin"], "--image", image], capture_output=True, check=True
        )
        return image.read_bytes()

    def delete_everything(self):
        for name in self.vms:
            self.tell_clients("drop", name)
            self.note("retired", name=name)
        if self.vms:
            self.cluster.must("vm", "delete", *self.vms)
        for host in self.cluster.listing("host"):
            for template in host["templates"]:
                self.cluster.command(
                    "template", "delete", template["name"], "--host", host["name"], "--force"
                )
        self.note("emptied")
        wait_for(lambda: not any(self.cluster.real_frames(host) for host in HOSTS), 11)
        time.sleep(0.6)

    def close(self):
        self.watching.clear()
        with contextlib.suppress(OSError):
            self.clients.stdin.close()
        self.clients.wait(20)
        self.cluster.note_points()


def main(seed, folder):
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
    plan, trial = plans.draw(seed), None
    threading.excepthook = lambda failure: recorder.note(
        "failure", what="".join(traceback.format_exception(failure[1]))
    )
    recorder.note("plan", cap=CAP_FRAMES, clock_offset=time.time() - now(), **plan)
    try:
        trial = Trial(plan, folder, recorder)
        trial.run()
    except Exception:
        recorder.note("failure", what=traceback.format_exc())
    if trial:
        trial.close()
    recorder.note("end")
    os._exit(0)


if __name__ == "__main__":
    main(int(sys.argv[1]), Path(sys.argv[2]))
