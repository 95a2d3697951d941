"""A trial of drills: it stages, one after the other, what chance would seldom bring about.

Usage: drills.py SEED FOLDER, as the first process of private namespaces: see `run --drills`.
Each drill returns what it saw, and judges nothing. It fails only if it could not be staged.
"""

import contextlib
import os
import random
import subprocess
import sys
import traceback
import types
from pathlib import Path
from time import monotonic as now

import churn
import drills_disks
import drills_emptying
import drills_fleet
import drills_ledger
import drills_guests
import drills_limits
import drills_moves
import drills_orders
import drills_service
import drills_unattended
import drills_upgrade
import redis
from cluster import CAP_FRAMES, wait_for
from faults import Faults
from libraries import split
from record import FINAL, HOSTS

SETS = (
    drills_moves.DRILLS + drills_fleet.DRILLS,
    drills_limits.DRILLS,
    drills_orders.DRILLS,
    drills_ledger.DRILLS,
    drills_emptying.DRILLS,
    drills_service.DRILLS,
    drills_upgrade.DRILLS,
    drills_guests.REAL_DRILLS,
    drills_disks.DRILLS,
    drills_unattended.DRILLS,
)
DRILLS = {each.__name__: each for drills in (*SETS, drills_guests.LARGE_DRILLS) for each in drills}


def draw(seed):
    names = os.environ.get("DRILLS", "").split()
    names = names or [each.__name__ for each in SETS[seed % len(SETS)]]
    random.Random(seed).shuffle(names)
    plan = churn.draw(seed) | {"kind": "drills", "drills": names, "cap": CAP_FRAMES, "settings": []}
    plan["orders"] |= dict(
        retire=0, revoke=0, template=0, drain=0
    )  # For the drills with operators.
    for name in names:  # Some need a cluster of another kind.
        plan |= getattr(DRILLS[name], "needs", {})
    return plan | {"apart": 0}


class Stage(churn.Churn):
    """The cluster and the clients of a churn trial. A drill finds it sound, and without VMs."""

    def run(self):
        self.rng = random.Random(self.plan["seed"])
        roles = types.SimpleNamespace(source="a", destination="b", third="c")
        self.faults, self.must = Faults(self.cluster, roles, None), self.cluster.must
        for name in self.plan["drills"]:
            self.stock()
            start = now()
            try:
                with contextlib.ExitStack() as self.healing:
                    self.note("drill", t=start, name=name, saw=DRILLS[name](self), end=now())
            except Exception:
                self.note("failure", what=f"{traceback.format_exc().strip()} (in {name})")
            self.clear()

    def stock(self):
        """A drill that replaces state folders may have taken the last copy with it."""
        copies = [each for each in self.must("template", "list") if each["name"] == "big"]
        if any(each["held"] for each in copies):
            return
        for each in copies:
            self.command("template", "delete", "big", "--host", each["host"], "--force")
        self.must("template", "create", "big", "--host", "a", "--size", "8MiB")

    def clear(self):
        self.look()
        for each in self.migrations:
            if each["state"] not in FINAL:
                self.command("migration", "cancel", each["id"])
        assert wait_for(self.is_settled, 60, 0.3), "the cluster did not settle"
        for name, host in self.copies():
            self.command("vm", "discard", name, "--host", host)
        if self.vms:
            self.order(list(self.vms), "vm", "delete", *self.vms, "--force")
        self.must("host", "uncordon", *HOSTS)

    def vm(self, host="a", template="big", clients=True, flags=()):
        """Makes one. With `clients` it is judged by all that they send and get."""
        number = next(self.numbers)
        name, life = f"v{number}", f"v{number}g{number}"
        self.life[name] = life
        words = ["vm", "create", name, "--host", host, "--template", template]
        words += flags or ["--writes-per-s", 20, "--reads-per-s", 20, "--cow-fraction", 0]
        done = self.order([name], *words, **{"makes": life} if clients else {})
        assert done["code"] == 0, done["said"]
        if clients:
            self.tell("add", life, done["value"]["address"], "-", 0, 0)
            assert wait_for(lambda: life in self.stamped, 20), "its clients did not start"
        return types.SimpleNamespace(**done["value"], life=life)

    def begin(self, *vms, mode="precopy", mbit=10, to="b"):
        flags = ["--to", to, "--mode", mode, "--bandwidth", f"{mbit}mbit", "--detach"]
        return self.must("migrate", *(vm.name for vm in vms), *flags)["id"]

    def lend(self, vm):
        """Returns the migration, and the port of the process that runs the VM on loan."""
        id = self.begin(vm, mode="postcopy", mbit=3)
        return id, self.away(vm)

    def away(self, vm):
        def target():
            pid = self.shown(vm).get("pid")
            sockets = subprocess.check_output(["ss", "-N", "b", "-Hltnp"], text=True).splitlines()
            return next((each.split()[3] for each in sockets if f"pid={pid}," in each), None)

        assert (address := wait_for(target, 20, 0.02)), "the VM was not lent"
        return address

    def status(self, id):
        return self.command("migration", "show", id)["value"] or {}

    def outcome(self, id, seconds=60):
        wait_for(lambda: self.status(id).get("state") in FINAL, seconds, 0.3)
        return self.status(id)

    def shown(self, vm):
        return self.command("vm", "show", vm.name)["value"] or {}

    @staticmethod
    def ask(address, *words, timeout=3):
        """The reply or the error, as text."""
        connection = redis.Connection(*split(address), socket_timeout=timeout)
        try:
            connection.send_command(*words)
            return connection.read_response().rstrip(b"\0").decode("latin-1")
        except redis.RedisError as error:
            return str(error)
        finally:
            connection.disconnect()

    def serves(self, address, timeout=3):
        return self.ask(address, "PING", timeout=timeout) == "PONG"

    def is_untouched(self, vm):
        shown = self.shown(vm)
        same = (shown.get("state"), shown.get("pid")) == ("running", vm.pid)
        return same and self.serves(vm.address)

    def fault(self, kind, host, peer=None):
        """It lasts until `healing` is closed, or the drill ends."""
        plan = {"folder": "kept", "choice": self.rng.randrange(1000)}
        self.until_healed(getattr(self.faults, kind)(host, peer, plan, {}))

    def until_healed(self, fault):
        fault.__enter__()
        self.healing.callback(fault.__exit__, None, None, None)

    def heal(self):
        self.healing.close()
        assert wait_for(self.cluster.all_reachable, 60), "the hosts did not come back"

    def hold_at(self, point, vm):
        """Begins a move, and returns once the agent of b has stopped itself at that point."""
        (self.cluster.scratch / "points-b" / point).touch()
        id = self.begin(vm, mbit=200)
        assert wait_for(lambda: self.cluster.is_stopped("b"), 30, 0.002), f"it missed {point}"
        return id

    def mount(self, folder, *words):
        subprocess.run(["mount", *words, folder], check=True)
        self.healing.callback(subprocess.run, ["umount", "--lazy", folder], check=True)


if __name__ == "__main__":
    churn.main(Stage, draw(int(sys.argv[1])), Path(sys.argv[2]))
