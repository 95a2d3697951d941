"""Judges what the VMs' clients saw: values, order, addresses and silences."""

import bisect
import collections
import itertools
import math

from record import host_at
from story import BREAKS_LINK, HITS_GUEST, KILLS_AGENT, STOPS_AGENT, both, overlaps, since, without

POLL_S = 0.1  # A reader may ask this much after a VM is back.
REUSE_S = 600


def conflicts(requests):
    """Why the requests of one page are not linearizable, by the zones of Gibbons and Korach.

    Values are unique. A value must have been current at least from the first end to the last start
    of the requests that name it. A write whose outcome is unknown has no end, and counts only if
    it is read.
    """
    writes = {
        each.value: each
        for each in requests
        if each.verb == "SET" and each.outcome in ("ok", "unknown")
    }
    zones = {
        value: [write.end, write.start] for value, write in writes.items() if write.outcome == "ok"
    }
    for read in requests:
        if read.verb == "GET" and read.outcome == "ok" and (write := writes.get(read.value)):
            if read.end < write.start:
                yield f"{read.value} was read before it was written"
            zone = zones.setdefault(read.value, [math.inf, write.start])
            zone[:] = min(zone[0], read.end), max(zone[1], read.start)
    lasting = sorted(
        (first_end, last_start, value)
        for value, (first_end, last_start) in zones.items()
        if first_end < last_start
    )
    for earlier, later in zip(lasting, lasting[1:]):
        if later[0] < earlier[1]:
            yield f"{earlier[2]} was read at {earlier[1]:.3f}, after {later[2]} had replaced it"
    for value, (first_end, last_start) in zones.items():
        around = bisect.bisect_left(lasting, (last_start,)) - 1
        if first_end >= last_start and around >= 0 and first_end < lasting[around][1]:
            yield (
                f"the write of {value} at {first_end:.3f} was lost: {lasting[around][2]} was "
                "read after it"
            )


def out_of_order(requests):
    """A pipeline's requests overlap in time, but a read must still see its own
    connection's writes in order."""
    last_write, acknowledged, sent = {}, set(), set()
    for (
        each
    ) in requests:  # In the order of the replies, which on one connection is that of the requests.
        if each.verb == "SET":
            sent.add(each.value)
            if each.outcome == "ok":
                last_write[each.client] = each.value
                acknowledged.add(each.value)
        elif each.outcome == "ok" and each.value.split(".")[2:3] == [each.client]:
            if each.value not in sent or (
                each.value in acknowledged and each.value != last_write[each.client]
            ):
                yield f"{each.client} read {each.value} out of the order of its pipeline"


def values(story, verdicts):
    for vm in story.vms:
        verdicts.judged(2, 3, 4)
        pages = collections.defaultdict(list)
        for each in story.record.requests[vm]:
            pages[each.page].append(each)
            if each.outcome == "error":
                verdicts.broken(3, f"{vm} gave an error to {each.verb} {each.page}", each.end)
        for page, requests in pages.items():
            outcomes = {each.value: each.outcome for each in requests if each.verb == "SET"}
            for read in requests:
                if read.verb != "GET" or read.outcome != "ok":
                    continue
                if read.value not in outcomes:
                    verdicts.broken(
                        2, f"page {page} of {vm} held {read.value} at {read.address}", read.end
                    )
                elif outcomes[read.value] == "moved":
                    verdicts.broken(
                        4, f"{read.value} was answered MOVED, and yet was read", read.end
                    )
            for conflict in (*conflicts(requests), *out_of_order(requests)):
                verdicts.broken(3, conflict)


def one_host(story, verdicts):
    for episode in story.episodes:
        for vm, home in episode.homes.items():
            verdicts.judged(5)
            move = episode.move_of(vm)
            hosts = {
                host_at(each.address)
                for each in story.served_between(vm, episode.start, episode.end)
            }
            if strays := hosts - {home, move and move.destination}:
                verdicts.broken(
                    5, f"{vm} answered on {strays}, which had no right to it", episode.start
                )
            addresses = {
                each.address for each in story.served_between(vm, episode.rest["t"], episode.end)
            }
            if len(addresses) > 1 and episode.rest["settled"]:
                verdicts.broken(5, f"{vm} answered at both of {addresses} at rest", episode.start)


def silences(story, verdicts):
    for episode in story.episodes:
        for vm, home in episode.homes.items():
            if vm in episode.facts["paused"]:
                continue
            move = episode.move_of(vm)
            excuses = move.excuses(vm) if move else episode.cannot_run(vm, home)
            verdicts.judged(*(deadlines_of(move) if move else [9]))
            for silence in story.silences(vm, episode.start, episode.end):
                for start, end in without(silence, excuses):
                    if move:
                        judge_silence(move, vm, start, end, verdicts)
                    else:
                        verdicts.timed(
                            9, start, end, 1 + POLL_S, f"{vm}, which was not moving, was silent"
                        )


def trouble(move, vm=None):
    """The faults that P4 speaks of: those of the destination and of the link."""
    episode = move.episode
    faults = episode.struck((*STOPS_AGENT, *HITS_GUEST), move.destination, vm)
    return faults + [
        each
        for each in episode.struck(BREAKS_LINK)
        if {each["host"], each["peer"]} == {move.source, move.destination}
    ]


def deadlines_of(move):
    return [10] + ([7] + [8] * move.episode.is_fast if trouble(move) else [])


def judge_silence(move, vm, start, end, verdicts):
    episode, what = move.episode, f"{vm} was silent"
    faults = [
        each
        for each in trouble(move, vm)
        if each["t"] < end and (each["end"] > start or each["kind"] == "guest_kill")
    ]
    # A reply from a VM on loan takes a round trip more, in which the VM does run.
    longest = max(5, move.facts["max_stall"] or 0) + POLL_S + episode.facts["link"]["rtt_ms"] / 1000
    longest += 0.5 * bool(episode.struck(("lengthen",)))
    if not faults:
        return verdicts.timed(10 if start < move.leave else 7, start, end, longest, what)
    first_fault = min(each["struck"] for each in faults)
    verdicts.timed(10, start, min(end, first_fault), longest, what)
    if verdicts.timed(7, max(start, first_fault), end, 5 + POLL_S, what):
        return
    committing = any(
        start - 2 < moment < end or (moment < end and not move.each) for moment in move.proposals
    )
    asks_etcd = end > move.leave and overlaps(episode.no_etcd(move.source), start, end)
    source_crashed = overlaps(episode.spans(KILLS_AGENT, move.source), -math.inf, end)
    if episode.is_fast and not (committing or asks_etcd or source_crashed or start > move.listed):
        last_fault = max(each["struck"] for each in episode.faults if each["t"] < end)
        verdicts.timed(8, max(start, last_fault), end, 1 + POLL_S, what)


def stalls(story, verdicts):
    for move in story.moves:
        episode, final = move.episode, move.final
        stopped = episode.spans((*STOPS_AGENT, *HITS_GUEST), move.source) + episode.spans(
            ("guest_freeze",)
        )
        stopped += both(
            episode.spans((*STOPS_AGENT, *HITS_GUEST), move.destination), [(move.listed, math.inf)]
        )
        stopped += episode.no_memory(move.source) + episode.no_memory(move.destination)
        start, end = move.facts["t"], move.ended + 0.2
        if (
            not final
            or not final.get("stall_ms")
            or overlaps([each for each in stopped if each[1] - each[0] > 0.2], start, end)
        ):
            continue
        verdicts.judged(25)
        running = [vm for vm in move.vms if vm not in episode.facts["paused"] and episode.place(vm)]
        spans = [
            span
            for vm in running
            for span in story.silences(vm, start, episode.end)
            if span[0] < end
        ]
        longest = max(spans, key=lambda span: span[1] - span[0], default=(start, start))
        seen, said = longest[1] - longest[0], final["stall_ms"]["max"] / 1000
        if running and (excess := abs(said - seen) - 0.5 - max(said, seen) / 5) > 0:
            allowed = story.allowance(*longest) if seen > said else 0
            verdicts.broken(
                25,
                f"stall_ms says {said:.2f} s, and clients saw {seen:.2f} s",
                start,
                machine=excess < allowed,
            )


def addresses(story, verdicts):
    sightings = collections.defaultdict(list)
    for command, vm in story.listings("vm"):
        sightings[vm["address"]].append((command["t"], command["end"], vm["name"]))
    for vm in story.vms:
        for each in story.record.requests[vm]:
            if each.outcome in ("ok", "moved"):
                sightings[each.address].append((each.start, each.end, vm))
    verdicts.judged(28)
    for address, seen in sightings.items():
        for (start, _, old), (_, end, new) in itertools.pairwise(sorted(seen)):
            if address and old != new and end - start < REUSE_S:
                verdicts.broken(
                    28, f"{address} was given to {new} within {end - start:.0f} s of {old}"
                )


def unanswered(asked):
    """The spans in which an address was being asked, and gave no MOVED."""
    start, answered = math.inf, -math.inf
    for each in asked:
        start = max(answered, min(start, each.start))
        if each.outcome == "moved" or each is asked[-1]:
            yield start, each.end
            start, answered = math.inf, each.end


def old_addresses(story, verdicts):
    for move in story.moves:
        for vm in move.committed:
            before = story.served_between(vm, move.episode.start - 5, move.facts["t"] + 0.05)
            if not before or move.episode.place(vm) != move.destination:
                continue
            ends = [
                fault["t"]
                for each in story.episodes
                for fault in each.destroyed(move.source, vm)
                if fault["t"] > move.episode.start
            ]
            until = min([move.leave + 60, story.retired.get(vm, math.inf), *ends])
            asked = [
                each for each in story.record.requests[vm] if each.address == before[-1].address
            ]
            asked = [each for each in asked if move.ended < each.start < until]
            verdicts.judged(*[26] * bool(asked))
            if closed := [each for each in asked if each.outcome == "refused" and each.end < until]:
                after = closed[0].start - move.ended
                verdicts.broken(
                    26,
                    f"the old address of {vm} was closed {after:.1f} s after the commit",
                    move.facts["t"],
                )
            # The source may not know of the commit while it is out of touch.
            excuses = move.apart() + since(until)
            for episode in story.episodes:
                excuses += episode.spans(("host_freeze", "guest_freeze"), move.source, vm)
            for span in unanswered(asked):
                for start, end in without(span, excuses):
                    verdicts.timed(
                        26, start, end, 1 + POLL_S, f"the old address of {vm} gave no MOVED"
                    )


def circles(story, verdicts):
    for vm in story.vms:
        verdicts.judged(27)
        chains = collections.defaultdict(list)
        for each in story.record.requests[vm]:
            if each.outcome == "ok":
                chains.clear()
            elif each.verb == "SET" and each.outcome == "moved":
                chain = chains[each.client]
                if not chain or chain[-1].address != each.address:
                    chain.append(each)
                if len(chain) == 17 and chain[-1].address == chain[-3].address:
                    verdicts.broken(
                        27,
                        f"{each.address} and {each.target} sent a client of {vm} to each other",
                        each.end,
                    )
            elif each.outcome != "moved":
                chains.pop(each.client, None)


JUDGES = (values, one_host, silences, stalls, addresses, old_addresses, circles)
