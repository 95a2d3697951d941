"""Faults that strike a drain, and what is promised of it (docs/promises.md)."""

import dataclasses
import math
import time

from harness import DONE, PAGE, UNSETTLED, wait_until

from .catalogue import DESTINATION, FAULTS, PHASES, SOURCE, When
from .history import longest_silence, silences
from .lateness import Lateness
from .reports import Limbo, assert_unknowns_explained

LEASE_S = 0.4  # The shortest.
RESUME_S = 5  # P4
PROMPTLY_S = 1  # P4, where the round trip is short and the fault strikes the link or the loan.
FREE_S = 10  # P5
_FAULT_S = RESUME_S + 0.5  # Long enough that healing cannot be what meets a deadline.


class Trial:
    """What holds whatever the faults are. Nobody helps: the cluster is healed, and no more.

    With `reboots` the operator has typed `caravan drain H && reboot`.
    """

    def __init__(self, drain, moment, reboots):
        self._drain = drain
        self._moment = moment
        self._reboots = reboots
        self._reboot = None
        self._discarded = set()
        self._lateness = Lateness(drain.rig.directory)
        self.figures = {"overheld": False}

    def run(self):
        """With the drain at the moment."""
        with self._lateness:
            self._run()

    def _run(self):
        drain = self._drain
        phases = [point for point in drain.points[SOURCE].passed() if point in PHASES]
        self.figures["phase"] = phases[-1]
        self._suffer()
        drain.wait_for_exit()
        if self._reboot_if_drained():
            drain.rig.heal()
        status = drain.wait_for_end() or {"state": "unrecorded", "committed_vms": []}
        self.figures["outcome"] = status["state"]
        self._check_outcome(status)
        self._check_exit()
        self._discard_quarantined(status)
        self._check_owners(status)
        self._check_service(status)
        drain.finish()
        self._check_unknowns()
        self.figures["requests"] = drain.witnesses.requests()
        self.figures["rebooted"] = self._reboot is not None

    def _suffer(self):
        """Strikes, waits, and heals."""
        raise NotImplementedError

    def _check_service(self, status):
        raise NotImplementedError

    def _release(self):
        """A trial that has held an agent for longer than a lease has frozen it: one more fault."""
        drain, role = self._drain, self._moment.role
        if self._any(lambda fault: fault.mutes == role):
            return
        points = drain.points[role]
        points.release()
        if not self._moment.delay_s and time.monotonic() - points.free_at > LEASE_S:
            self.figures["overheld"] = True
            freeze = {"fault": FAULTS[f"freeze-{role}-agent"], "at": points.free_at}
            drain.strikes.insert(0, dataclasses.replace(drain.strikes[0], **freeze))

    def _endure(self, faults):
        """Keeps these in force, unless the drain ends and every mover answers regardless."""
        drain = self._drain
        self._reboot_if_drained()
        if silent := {drain.hosts[fault.mutes].name for fault in faults if fault.mutes}:
            for vm in drain.look(drain.witnesses).values():
                assert vm["host"] not in silent or vm["state"] == "unknown", f"P9: {vm}"
        until, ended_at = drain.strikes[-1].at + _FAULT_S, None
        while time.monotonic() < until:
            if not ended_at and not drain.command.running():
                ended_at = time.monotonic()
                self._reboot_if_drained()
            if ended_at and drain.witnesses.served_since(ended_at, drain.movers):
                return
            time.sleep(0.01)

    def _reboot_if_drained(self):
        drained = self._drain.command.exit_code() == DONE
        if drained and self._reboots and not self._reboot:
            self._reboot = self._drain.strike(FAULTS["kill-source"])
            return True

    def _heal(self):
        self._drain.command.thaw()
        self._drain.rig.heal()

    def _any(self, condition):
        return any(condition(strike.fault) for strike in self._drain.strikes)

    def _has_won(self):
        """Whether the destination has heard that a commit has won."""
        return not {"won", "confirming"}.isdisjoint(self._drain.points[DESTINATION].passed())

    def _check_destination_frees(self, since):
        drain = self._drain
        host = drain.hosts[DESTINATION]
        if self._any(lambda fault: fault.destroys == DESTINATION):
            return

        def freed():
            figures = host.show()
            if self._has_won():
                owned = len(drain.rig.cli("vm", "list", "--host", host.name))
                copies = figures["vms"] + figures["vms_arriving"]
                return (copies, figures["frames_reserved"]) == (owned, 0)
            return (figures["frames_used"], figures["frames_reserved"]) == (drain.frames_before, 0)

        def returned():
            return host.store_bytes() <= host.show()["frames_used"] * PAGE

        wait_until(freed, "the destination to free its frames", since + FREE_S - time.monotonic())
        self.figures.setdefault("freed_s", time.monotonic() - since)
        wait_until(returned, "its memory to return", since + FREE_S + 1 - time.monotonic())

    def _check_outcome(self, status):
        drain, moved = self._drain, status["committed_vms"]
        if moved and not drain.commits_each:
            # The one way to part a group: a guest dies as it wins, either with the source out of
            # reach or with its name on a list that is already on its way.
            severed = self._any(lambda fault: fault.severs)
            excused = any(
                strike.may_have_looked or (severed and strike.may_have_asked)
                for strike in drain.strikes
                if strike.fault.lethal and strike.fault.victim == DESTINATION
            )
            left = set(drain.movers) - set(moved)
            assert left <= ({drain.victim} if excused else set()), f"P8: {left} stayed behind"

    def _check_exit(self):
        """Exit code 5 needs a cause. Drain.finish holds the others against the truth."""
        drain = self._drain
        code = self.figures["exit"] = drain.command.exit_code()
        if code != UNSETTLED or self._any(lambda fault: fault.mutes == SOURCE):
            return
        assert "proposing" in drain.points[DESTINATION].passed(), "P9: no commit was asked for"
        assert any(
            strike.fault.deprives
            or (DESTINATION in (strike.fault.mutes, strike.fault.victim) and not strike.confirmed)
            for strike in drain.strikes
        ), f"P9: nothing kept the destination's word from the source: {drain.report()}"

    def _discard_quarantined(self, status):
        """A copy may need an operator only where a fault has kept the other host from its word."""
        drain = self._drain
        source = drain.hosts[SOURCE]
        for name in status.get("quarantined_vms", ()):
            if self._died_listed(name) and name in drain.quarantined_on(SOURCE):
                assert drain.look()[name]["state"] != "lost", f"P9: {source.name} has {name}"
                drain.rig.cli("vm", "discard", name, "--host", source.name)
                self._discarded.add(name)

    def _died_listed(self, name):
        """Whether the destination may have lost it, and be unable to say that it never ran it."""
        unsure = self._any(lambda fault: fault.ends == DESTINATION)
        return any(
            each.may_have_taken_over
            or (each.may_have_listed if each.fault.destroys else unsure and each.may_have_looked)
            for each in self._killings(name, DESTINATION)
        )

    def _check_owners(self, status):
        drain = self._drain
        roles = {host.name: role for role, host in drain.hosts.items()}
        movers = drain.wait_until_settled()
        for name, vm in movers.items():
            if name in status["committed_vms"]:
                assert roles[vm["host"]] == DESTINATION
            elif roles[vm["host"]] != SOURCE:
                # Its commit won, and nobody was left to confirm it or to take it back.
                assert (roles[vm["host"]], vm["state"]) == (DESTINATION, "lost")
                assert "proposing" in drain.points[DESTINATION].passed(), vm
                assert self._killings(name, SOURCE) and self._killings(name, DESTINATION), vm

        vms = drain.rig.vms()
        assert set(vms) == set(drain.witnesses)
        self._survivors = [name for name, vm in vms.items() if vm["state"] != "lost"]
        for name, vm in vms.items():
            role = roles.get(vm["host"], "bystander")
            if self._any(lambda fault: fault.destroys == role):
                assert vm["state"] == "lost", f"{name} has outlived its host"
            assert vm["state"] == "running" or self._may_be_lost(name, role), vm

    def _killings(self, name, role):
        """The faults that ended this mover's process on that role's host.

        A reboot is not one of them: exit code 0 has said that nothing depends on the source.
        """
        drain = self._drain
        faults = (each for each in drain.strikes if each is not self._reboot)
        return [each for each in faults if each.fault.kills(role, name == drain.victim)]

    def _may_be_lost(self, name, owner):
        """Only if a fault has destroyed the last copy."""
        drain = self._drain
        if name in drain.residents:
            return self._any(lambda fault: fault.destroys == owner)
        on_source, on_destination = self._killings(name, SOURCE), self._killings(name, DESTINATION)
        # Once it is lent, a guest is whole on the source without its process.
        all_lent = {"auditing"} if drain.commits_each else {"auditing", "committing"}
        fatal = [s for s in on_source if s.fault.destroys or all_lent.isdisjoint(s.passed[SOURCE])]
        if owner == DESTINATION:
            # The source keeps its copies until the destination has taken them over.
            restarted = self._any(lambda fault: fault.ends == SOURCE)
            both = on_destination and (fatal or (on_source and restarted))
            taken_over = any(each.may_have_taken_over for each in on_destination)
            return bool(both) or taken_over or name in self._discarded
        if not fatal or drain.commits_each or not self._has_won():
            return bool(fatal)
        # A commit won. A source takes its guests back only from a destination that has failed it.
        earlier = (strike.fault for strike in drain.strikes if strike.at < fatal[0].at)
        return any(fault.severs or fault.lethal for fault in earlier)

    def _check_unknowns(self):
        drain = self._drain
        troubled = {
            host.name
            for role, host in drain.hosts.items()
            if self._any(lambda fault: role == fault.mutes or role in fault.deprives)
        }
        limbos = list(self._limbos())
        for listing in drain.listings:
            assert_unknowns_explained(listing, troubled, limbos)

    def _limbos(self):
        """The victim may run at home before etcd has it back there, but its fellows may not."""
        drain = self._drain
        there = drain.hosts[DESTINATION].name
        for strike in (each for each in drain.strikes if each.fault.victim == DESTINATION):
            since = strike.at
            back = {name: drain.first_served(name, SOURCE, since) for name in drain.movers}
            until = max([back.pop(drain.victim), *filter(math.isfinite, back.values())])
            if strike.fault.lethal or math.isfinite(until):
                yield Limbo(drain.victim, there, since, until)
            for name, until in back.items():
                if math.isfinite(until):
                    yield Limbo(name, there, since, until, notes=("quarantined",))

    def _check_silence(self, names, since):
        drain = self._drain
        drain.look()
        drain.witnesses.wait_for_service(self._survivors)
        now = time.monotonic()
        for name in names:
            silence = longest_silence(drain.witnesses[name].history(), since, now)
            assert silence <= RESUME_S, f"{name} answered nobody for {silence:.2f} s"
            self.figures["silence_s"] = max(self.figures.get("silence_s", 0), silence)

    def _check_promptness(self, names, since):
        """A client may be between two requests when a guest runs again."""
        now = time.monotonic()
        for name in names:
            witness = self._drain.witnesses[name]
            for start, end in silences(witness.history(), since, now):
                if end - start <= PROMPTLY_S / 2:
                    continue
                allowed = self._lateness.allowance(start, end) + witness.longest_pause_s
                own = end - start - allowed
                assert own <= PROMPTLY_S, (
                    f"{name} answered nobody for {end - start:.2f} s, of which the machine and "
                    f"the clients explain {allowed:.2f} s"
                )
                self.figures["prompt_s"] = max(self.figures.get("prompt_s", 0), own)


class OneFault(Trial):
    """The outcome follows from the fault, and the deadlines run while it lasts."""

    def __init__(self, drain, moment, fault, reboots, resumes):
        super().__init__(drain, moment, reboots)
        self._fault = fault
        self._resumes = resumes

    def _suffer(self):
        fault = self._fault
        self._strike = self._drain.strike(fault)
        self._release()
        self._released_at = time.monotonic()
        self._endure([fault])
        self._note_standstill()
        over = fault.ends if self._resumes else fault.severs
        if over and fault.mutes != DESTINATION and not self._in_doubt(DESTINATION):
            self._check_destination_frees(self._strike.at)

        healed_at = time.monotonic()
        self._heal()
        if fault.severs:
            self._check_destination_frees(healed_at)

    def _note_standstill(self):
        """A drain that resumes goes on afterwards, and what it does then excuses nothing before."""
        drain = self._drain
        self._passed = {role: points.passed() for role, points in drain.points.items()}
        self._left_behind = drain.points[DESTINATION].left_behind()
        vms = drain.look() if self._resumes and self._fault.severs else {}
        self._unmoved = [name for name, vm in vms.items() if vm["host"] == drain.hosts[SOURCE].name]

    def _in_doubt(self, role):
        """The one exception to the deadlines: leave was given, and there is nobody to ask."""
        leave = "committing" if role == SOURCE else "proposing"
        return self._fault.isolates == role and leave in self._passed[role]

    def _check_outcome(self, status):
        super()._check_outcome(status)
        fault, moved = self._fault, status["committed_vms"]
        leave_lapsed = self.figures["overheld"] and self._may_have_leave()
        if not (self._may_end_it() or leave_lapsed or self._moment.name == "admitting"):
            assert status["state"] == "committed", f"nothing stood in its way: {status}"
        gone = fault.ends or fault.destroys or not self._resumes
        if fault.mutes == DESTINATION and gone and not self._strike.may_have_asked:
            assert moved == [], "a destination that never asked to commit is the owner"
        if fault.destroys == SOURCE and "proposing" in self._strike.passed[DESTINATION]:
            assert moved or leave_lapsed, f"a destination has given up the only copies: {status}"

    def _may_have_leave(self):
        """With `--commit each`, some guests may have it at any time after the first moments."""
        rounds = self._drain.commits_each and self._moment.name != "copying"
        return rounds or "committing" in self._passed[SOURCE]

    def _may_end_it(self):
        """A migration that resumes outlives a silence, unless that keeps guests with leave from
        running."""
        fault = self._fault
        if fault.lethal or fault.ends or fault.destroys:
            return True
        leave = self._may_have_leave()
        if fault.victim == DESTINATION:  # A process that is stopped is not committed.
            return leave
        return fault.severs and (leave or not self._resumes)

    def _check_service(self, status):
        bound = [name for name in self._survivors if not self._may_wait(name, status)]
        self._check_silence(bound, self._strike.at)
        if self._may_wait_for_commit():
            bound = [name for name in bound if name in self._drain.residents]
        self._check_promptness(bound, self._released_at)  # Until then the trial held an agent.

    def _may_wait_for_commit(self):
        """The second of P4 holds before the commit, for a source that can take its guests back."""
        fault = self._fault
        asked = "proposing" in self._left_behind
        needs_etcd = SOURCE in fault.deprives and "committing" in self._passed[SOURCE]
        return needs_etcd or (asked and (fault.severs or fault.victim or fault.deprives))

    def _may_wait(self, name, status):
        """Whether a guest may be silent until the fault is over: only if its owner is stricken."""
        drain, fault = self._drain, self._fault
        if name in drain.residents:
            return fault.stops and drain.hosts[fault.stops].name == drain.residents[name]
        if fault.victim and name == drain.victim and not fault.lethal:
            return fault.victim == SOURCE or self._strike.may_have_looked
        if name in status["committed_vms"] and name not in self._unmoved:
            return fault.mutes == DESTINATION or self._in_doubt(DESTINATION)
        return fault.mutes == SOURCE or self._in_doubt(SOURCE)


class SeveralFaults(Trial):
    """Either outcome will do, and the deadlines run from the time when the cluster is whole."""

    def __init__(self, drain, moment, fault, sequels, reboots):
        super().__init__(drain, moment, reboots)
        self._fault = fault
        self._sequels = sequels

    def _suffer(self):
        drain = self._drain
        in_force = [drain.strike(self._fault).fault]
        held = True
        for when, fault in self._sequels:
            if when != When.AT_ONCE and held:
                held = False
                self._release()
            if when == When.HEALING:
                self._endure(in_force)
                drain.command.thaw()
                drain.points[self._moment.role].release()
                drain.rig.begin_healing()
                in_force = []
            time.sleep(drain.random.uniform(*when.value))
            in_force.append(drain.strike(fault).fault)
        if held:
            self._release()
        self._endure(in_force)
        self._heal()
        self._healed_at = time.monotonic()

    def _check_service(self, status):
        drain = self._drain
        self._check_silence(self._survivors, self._healed_at)
        self._check_destination_frees(self._healed_at)
        stopped = {drain.hosts[s.fault.stops].name for s in drain.strikes if s.fault.stops}
        untouched = [name for name, host in drain.residents.items() if host not in stopped]
        self._check_silence(untouched, drain.strikes[0].at)
        self._check_promptness(untouched, drain.strikes[0].at)
