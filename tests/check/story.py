"""What the judges need to know of a record: each episode, its moves, and when a deadline
does not run.

Every excuse here is one of the exceptions that stand in PROMISES.md. A *span* is (start, end).
"""

import bisect
import math

from record import FINAL, HOSTS, host_at

DESTROYS = ("host_kill", "power_off")
KILLS_AGENT = (*DESTROYS, "agent_kill", "agent_stop")
STOPS_AGENT = (*KILLS_AGENT, "host_freeze", "agent_freeze", "held")
HITS_GUEST = ("guest_kill", "guest_freeze")
BREAKS_LINK = (
    "cut",
    "cut_one_way",
    "isolate",
    "reset",
    "lengthen",
    "trickle",
    "cut_one_stream",
    "small_packets",
)
HIDES_ETCD = ("no_etcd", "no_etcd_replies", "isolate")
ETCD_RECOVERY_S = 4  # For an election, and for a connection to be made again.
FULL_WITHIN = 64  # A host counts as full with so few frames to spare.
LATE_MOST_S = 2  # What the machine may explain beyond its longest single stall.
ALWAYS = [(-math.inf, math.inf)]


def without(span, holes):
    """The pieces of a span that lie in none of the holes."""
    start, end = span
    for hole_start, hole_end in sorted(holes):
        if start < hole_start and start < end:
            yield start, min(hole_start, end)
        start = max(start, hole_end)
    if start < end:
        yield start, end


def both(some, others):
    spans = ((max(one[0], other[0]), min(one[1], other[1])) for one in some for other in others)
    return [span for span in spans if span[0] < span[1]]


def overlaps(spans, start, end):
    return bool(both(spans, [(start, end)]))


def since(moment):
    return [(moment, math.inf)]


class Story:
    def __init__(self, record):
        self.record, self.plan = record, record.events["plan"][0]
        self.vms = {vm["name"]: vm for vm in record.events["vm"]}
        self.retired = {event["name"]: event["t"] for event in record.events["retired"]}
        self.served = {
            vm: [each for each in record.requests[vm] if each.outcome == "ok"] for vm in self.vms
        }
        self._served_ends = {
            vm: [each.end for each in served] for vm, served in self.served.items()
        }
        self.samples = {
            host: [each for each in record.events["sample"] if each["host"] == host]
            for host in HOSTS
        }
        self.episodes = [
            Episode(self, *pair) for pair in zip(record.events["episode"], record.events["rest"])
        ]
        self.moves = [move for episode in self.episodes for move in episode.moves]

    def served_between(self, vm, start, end):
        """The requests that were both sent and answered in that time."""
        ends = self._served_ends[vm]
        answered = self.served[vm][bisect.bisect_left(ends, start) : bisect.bisect_right(ends, end)]
        return [each for each in answered if each.start >= start]

    def silences(self, vm, start, end):
        ends = self._served_ends[vm]
        moments = [
            start,
            *ends[bisect.bisect_left(ends, start) : bisect.bisect_right(ends, end)],
            end,
        ]
        return [span for span in zip(moments, moments[1:]) if span[1] - span[0] > 0.02]

    def lateness(self, start, end):
        return sum(stop - begin for begin, stop in both(self.record.lateness, [(start, end)]))

    def allowance(self, start, end):
        """How much of a delay the machine may explain.

        It may have held up both hosts in turn, but not without end.
        """
        stalls = [stop - begin for begin, stop in both(self.record.lateness, [(start, end)])]
        return min(2 * sum(stalls), max(stalls, default=0) + LATE_MOST_S)

    def statuses(self):
        """Every status of a migration that any command printed, with that command."""
        for command in self.record.events["command"]:
            for value in (
                command["value"] if isinstance(command["value"], list) else [command["value"]]
            ):
                if isinstance(value, dict) and "committed_vms" in value:
                    yield command, value

    def listings(self, noun):
        for command in self.record.events["command"]:
            if command["words"] == [noun, "list"] and isinstance(command["value"], list):
                yield from ((command, each) for each in command["value"])


class Episode:
    def __init__(self, story, facts, rest):
        self.story, self.facts, self.rest = story, facts, rest
        self.start, self.end, self.homes = facts["t"], rest["end"], facts["homes"]
        self.number = story.record.events["episode"].index(facts)
        self.faults = [each for each in self.events("fault") if each["kind"] != "missed"]
        self.listed = {vm["name"]: vm for vm in rest["vms"]}
        self.is_fast = facts["link"]["rtt_ms"] == 0 and story.plan["kind"] != "slow"
        self.inspection = next(iter(story.record.between("inspection", self.end, math.inf)), None)
        self.moves = [Move(self, each) for each in self.events("move")]

    def events(self, event):
        return self.story.record.between(event, self.start, self.end)

    def move_of(self, vm):
        return next((move for move in self.moves if vm in move.vms), None)

    def place(self, vm):
        """The host that answered for a VM at rest, or None.

        One that is paused is taken on trust.
        """
        if vm in self.facts["paused"] and self.listed.get(vm, {}).get("state") == "paused":
            return self.listed[vm]["host"]
        served = self.story.served_between(vm, self.rest["t"], self.end)
        return host_at(served[-1].address) if served else None

    def struck(self, kinds, host=None, vm=None):
        return [
            fault
            for fault in self.faults
            if fault["kind"] in kinds
            and host in (None, fault["host"])
            and vm in (None, fault.get("vm", vm))
        ]

    def spans(self, kinds, host=None, vm=None):
        return [(fault["t"], fault["end"]) for fault in self.struck(kinds, host, vm)]

    def destroyed(self, host, vm):
        return self.struck((*DESTROYS, "guest_kill"), host, vm)

    def no_agent(self, host):
        """A new agent counts from when it has reached etcd, since until then it settles nothing."""
        spans = []
        for fault in self.struck(STOPS_AGENT, host):
            back = (
                each["t"]
                for each in self.story.samples[host]
                if each["t"] > fault["end"] and each["etcd"]
            )
            spans.append(
                (fault["t"], next(back, math.inf) if fault["kind"] in KILLS_AGENT else fault["end"])
            )
        return spans

    def no_etcd(self, host):
        outages = self.spans(HIDES_ETCD, host) + self.spans(("etcd_kill", "etcd_freeze"))
        elections = [(start, start) for start, _ in self.spans(("member_kill", "member_freeze"))]
        return [(start, end + ETCD_RECOVERY_S) for start, end in outages + elections]

    def no_memory(self, host):
        """A host's word that a VM waits for memory counts only while that host is full."""
        full = self.story.plan["cap"] - FULL_WITHIN
        samples = (
            each for each in self.story.samples[host] if each["used"] + each["reserved"] >= full
        )
        return [(each["t"] - 0.6, each["t"] + 0.6) for each in samples if each["waiting"]]

    def waits_at_rest(self, vm):
        """The host on which a VM may be waiting for memory at rest, or None.

        One that is lost waits for nothing.
        """
        listed = self.listed.get(vm, {})
        if listed.get("state") == "running" and overlaps(
            self.no_memory(listed["host"]), self.rest["t"], self.end
        ):
            return listed["host"]
        return None

    def cannot_run(self, vm, host):
        """When a host that has a VM cannot be expected to run it."""
        spans = self.spans(("host_freeze", "guest_freeze"), host, vm) + self.no_memory(host)
        spans += [(fault["t"], math.inf) for fault in self.destroyed(host, vm)]
        return spans if self.story.vms[vm]["resident"] else spans + self.no_agent(host)

    def describe(self):
        faults = (
            f"{fault['kind']}"
            f"({' '.join(filter(None, (fault['host'], fault.get('vm'), fault['point'])))})"
            f"@{fault['t'] - self.start:.1f}-{fault['end'] - self.start:.1f}"
            for fault in self.faults
            if fault["kind"] != "held"
        )
        moves = (
            f"{move.source}>{move.destination} {move.facts['mode']}{' each' * move.each}"
            for move in self.moves
        )
        link = (
            ""
            if self.is_fast
            else " link {there}/{back} Mbit/s {rtt_ms} ms, loss {loss};".format(
                **{"loss": 0} | self.facts["link"]
            )
        )
        filled = f" {self.facts['filled']} filled;" if self.facts["filled"] else ""
        return (
            f"episode {self.number}: {', '.join(moves)};{link}{filled} "
            f"{' '.join(faults) or 'no fault'}"
        )


class Move:
    def __init__(self, episode, facts):
        self.episode, self.facts, story = episode, facts, episode.story
        self.id, self.vms, self.each = facts["id"], facts["vms"], facts["each"]
        self.source, self.destination = facts["source"], facts["destination"]
        self.command = next(
            each for each in episode.events("command") if each.get("source") == self.source
        )
        self.statuses = [
            (command, status) for command, status in story.statuses() if status["id"] == self.id
        ]
        finals = [
            (command, status) for command, status in self.statuses if status["state"] in FINAL
        ]
        self.final = finals[-1][1] if finals else None
        self.committed = self.final["committed_vms"] if self.final else []
        self.ended = min(
            [command["end"] for command, _ in finals]
            + self.points(self.source, *FINAL)
            + [math.inf]
        )
        self.released = self.command["end"] if self.command["code"] == 0 else math.inf
        self.resume_within = 30 if facts["resume_within"] is None else facts["resume_within"]
        # When leave may first have been given. An early round of --commit each has no
        # phase of its own.
        giving = self.points(self.source, "committing", *["lent", "auditing"] * self.each)
        self.leave = min(giving + self.points(self.destination, "proposing") + [math.inf])
        self.proposals = self._passed("proposing")
        self.listed = min(self._passed("confirming") + self._unlogged() + [math.inf])

    def points(self, host, *names):
        return [
            each["t"]
            for each in self.episode.events("point")
            if each["host"] == host and each["name"] in names
        ]

    def orders(self, order):
        return [
            each
            for each in self.episode.events("command")
            if each["words"][:3] == ["migration", order, self.id]
        ]

    def _passed(self, name):
        """When the destination went on from a fault point.

        An agent that was killed there never did.
        """
        moments, faults = [], self.episode.struck(STOPS_AGENT, self.destination)
        for moment in self.points(self.destination, name):
            holds = [each for each in faults if each["kind"] == "held" and each["point"] == name]
            hold = next((each for each in holds if abs(each["t"] - moment) < 0.5), None)
            meanwhile = [each for each in faults if hold and hold["t"] <= each["t"] <= hold["end"]]
            if not any(each["kind"] in (*DESTROYS, "agent_kill") for each in meanwhile):
                ends = (each["end"] for each in meanwhile if each["kind"] != "agent_stop")
                moments.append(max(ends, default=moment) - 0.01)
        return moments

    def _unlogged(self):
        """An agent that is killed loses its last lines, unless it was held at a fault point."""
        held = self.episode.spans(("held",), self.destination)
        kills = self.episode.spans(KILLS_AGENT, self.destination)
        until = math.inf if self.each else self.leave + 1
        return [
            start
            for start, _ in kills
            if self.leave < start < until and not overlaps(held, start, start + 1e-3)
        ]

    def _last_unaudited(self, vm):
        """The logs do not say which round a VM was in, but it was in none while a status
        had it unaudited."""
        phases = (
            (command, dict(zip(status["vms"], status["guests"])).get(vm))
            for command, status in self.statuses
        )
        early = ("waiting", "copying", "handed_over")
        return max(
            (command["t"] for command, guest in phases if guest and guest["phase"] in early),
            default=-math.inf,
        )

    def _was_lent_at(self, vm, fault):
        served_between = self.episode.story.served_between
        around = (
            served_between(vm, moment, moment + 0.2)
            for moment in (fault["t"] - 0.2, fault["struck"])
        )
        return all(
            {host_at(each.address) for each in served} == {self.destination} for served in around
        )

    def lost_at_home(self, vm):
        """The faults that destroyed the source's copy.

        A lent VM's outlives its process, unless the agent dies too.
        """
        faults = self.episode.destroyed(self.source, vm)
        if self.episode.struck(KILLS_AGENT, self.source):
            return faults
        return [each for each in faults if not self._was_lent_at(vm, each)]

    def lost_after_list(self, vm):
        """The faults that destroyed the destination's copy once it may have listed it."""
        return [
            each
            for each in self.episode.destroyed(self.destination, vm)
            if each["struck"] > self.listed
        ]

    def no_link(self):
        hosts = {self.source, self.destination}
        faults = [
            each
            for each in self.episode.struck(BREAKS_LINK)
            if each["host"] in hosts and each["peer"] in hosts
        ]
        return [(each["t"], each["end"] + 1) for each in faults]

    def apart(self):
        """When the two agents cannot talk."""
        return (
            self.no_link()
            + self.episode.no_agent(self.source)
            + self.episode.no_agent(self.destination)
        )

    def excuses(self, vm):
        """When no deadline runs for one of its VMs."""
        episode, source, destination = self.episode, self.source, self.destination
        spans = both(
            episode.cannot_run(vm, source), [(-math.inf, self.released)]
        ) + episode.no_memory(destination)
        apart = (
            self.apart() if episode.is_fast else ALWAYS
        )  # A slow link may fail a lease at any time.
        if episode.facts["filled"] == source:
            spans += both(since(self.leave), episode.no_etcd(source) + episode.no_etcd(destination))
        spans += both(since(self.leave), both(episode.no_etcd(source), apart))
        if not self.each or vm in self.committed or episode.destroyed(destination, vm):
            spans += both(since(self.listed), both(episode.no_etcd(destination), apart))
            lasting = (
                episode.cannot_run(vm, destination)
                if vm in self.committed
                else episode.no_agent(destination)
            )
            spans += both(since(max(self.listed, self._last_unaudited(vm))), lasting)
        return spans
