"""One fault at one moment of a drain, and what is promised of it (docs/promises.md)."""

import time

from harness import PAGE, wait_until

from .catalogue import DESTINATION, SOURCE
from .history import longest_silence

RESUME_S = 5  # P4
FREE_S = 10  # P5
_FAULT_S = RESUME_S + 0.5  # Long enough that healing cannot be what meets a deadline.


class Trial:
    def __init__(self, drain, moment, fault, commits_each):
        self._drain = drain
        self._moment = moment
        self._fault = fault
        self._commits_each = commits_each
        self.figures = {}

    def run(self):
        """With the drain at the moment."""
        drain, fault = self._drain, self._fault
        self.figures["phase"] = drain.points[SOURCE].passed()[-1]
        self._struck_at = time.monotonic()
        fault.inject(drain)
        self._passed = {role: points.passed() for role, points in drain.points.items()}
        if fault.mutes != self._moment.role:
            drain.points[self._moment.role].release()
        self._endure()
        if fault.severs and fault.mutes != DESTINATION and not self._in_doubt(DESTINATION):
            self._check_destination_frees(self._struck_at)

        healed_at = time.monotonic()
        drain.command.thaw()
        drain.rig.heal()
        if fault.severs:
            self._check_destination_frees(healed_at)
        status = drain.wait_for_end() or {"state": "unrecorded", "committed_vms": []}
        self.figures["outcome"] = status["state"]
        self._check_outcome(status)
        self._check_owners(status)
        self._check_service(status)
        drain.finish()
        self.figures["requests"] = drain.witnesses.requests()

    def _endure(self):
        """Keeps the fault in force, unless the drain ends and every mover answers regardless."""
        drain = self._drain
        ended_at = None
        while time.monotonic() < self._struck_at + _FAULT_S:
            if not ended_at and not drain.command.running():
                ended_at = time.monotonic()
            if ended_at and drain.witnesses.served_since(ended_at, drain.movers):
                return
            drain.look()
            time.sleep(0.25)

    def _in_doubt(self, role):
        """The one exception to the deadlines: leave was given, and there is nobody to ask."""
        leave = "committing" if role == SOURCE else "proposing"
        return self._fault.isolates == role and leave in self._drain.points[role].passed()

    def _check_destination_frees(self, since):
        drain = self._drain
        host = drain.hosts[DESTINATION]
        if self._fault.destroys == DESTINATION:
            return

        def freed():
            figures = host.show()
            if "won" in drain.points[DESTINATION].passed():
                owned = len(drain.rig.cli("vm", "list", "--host", host.name))
                return (figures["vms"], figures["frames_reserved"]) == (owned, 0)
            return (figures["frames_used"], figures["frames_reserved"]) == (drain.frames_before, 0)

        def returned():
            return host.store_bytes() <= host.show()["frames_used"] * PAGE

        wait_until(freed, "the destination to free its frames", since + FREE_S - time.monotonic())
        self.figures.setdefault("freed_s", time.monotonic() - since)
        wait_until(returned, "its memory to return", since + FREE_S + 1 - time.monotonic())

    def _check_outcome(self, status):
        fault, moved = self._fault, status["committed_vms"]
        if status["state"] == "committed":
            assert moved == self._drain.movers
        elif not self._commits_each:
            assert moved == [], "P8: part of the group has moved"

        if not (fault.severs or fault.lethal or self._moment.name == "admitting"):
            assert status["state"] == "committed", f"nothing stood in its way: {status}"
        if fault.mutes == DESTINATION and not self._may_have_asked():
            assert moved == [], "a destination that never asked to commit is the owner"

    def _may_have_asked(self):
        """Whether the destination may have asked etcd to commit before the fault struck."""
        return self._moment.name != "proposing" and "proposing" in self._passed[DESTINATION]

    def _check_owners(self, status):
        drain, fault = self._drain, self._fault
        roles = {host.name: role for role, host in drain.hosts.items()}
        movers = drain.wait_until_settled()
        for name, vm in movers.items():
            assert roles[vm["host"]] == (DESTINATION if name in status["committed_vms"] else SOURCE)
        if any(movers[name]["state"] == "lost" for name in status["committed_vms"]):
            drain.rig.cli("migration", "reclaim", status["id"], expect=None)

        vms = drain.rig.vms()
        assert set(vms) == set(drain.witnesses)
        self._survivors = [name for name, vm in vms.items() if vm["state"] != "lost"]
        for name, vm in vms.items():
            role = roles.get(vm["host"], "bystander")
            if role == fault.destroys:
                assert vm["state"] == "lost", f"{name} has outlived its host"
            assert vm["state"] == "running" or self._may_be_lost(name, role), vm

    def _may_be_lost(self, name, role):
        """Only if the copy that was struck was the only one."""
        drain, fault = self._drain, self._fault
        if name in drain.residents or role == SOURCE == fault.destroys:
            return role == fault.destroys
        if fault.lethal and name == drain.victim and role == fault.victim:
            if role == SOURCE:
                all_lent = {"auditing"} if self._commits_each else {"auditing", "committing"}
                return all_lent.isdisjoint(self._passed[SOURCE])
            return self._may_have_asked()  # Otherwise it missed the roll call.
        # The source keeps its copies until the destination has confirmed.
        may_have_confirmed = self._moment.name != "won" and "won" in self._passed[DESTINATION]
        return role == fault.destroys and may_have_confirmed

    def _check_service(self, status):
        drain = self._drain
        drain.look()
        drain.witnesses.wait_for_service(self._survivors)
        now = time.monotonic()
        for name in self._survivors:
            if self._may_wait(name, status):
                continue
            silence = longest_silence(drain.witnesses[name].history(), self._struck_at, now)
            assert silence <= RESUME_S, f"{name} answered nobody for {silence:.2f} s"
            self.figures["silence_s"] = max(self.figures.get("silence_s", 0), silence)

    def _may_wait(self, name, status):
        """Whether a guest may be silent until the fault is over: only if its owner is stricken."""
        drain, fault = self._drain, self._fault
        if name in drain.residents:
            return fault.stops and drain.hosts[fault.stops].name == drain.residents[name]
        if fault.victim and name == drain.victim and not fault.lethal:
            return True
        if name in status["committed_vms"]:
            killed = fault.victim == DESTINATION and name == drain.victim
            return killed or fault.mutes == DESTINATION or self._in_doubt(DESTINATION)
        return fault.mutes == SOURCE or self._in_doubt(SOURCE)
