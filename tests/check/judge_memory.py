"""Judges the VMs' memory, its sharing, and the hosts' frames."""

import collections
import math
import zlib

from clients import encode
from record import HOSTS
from story import DESTROYS, KILLS_AGENT, STOPS_AGENT, both, since, without

ZEROS = zlib.crc32(bytes(4096))
CLIENT_PAGES = 16
HUGE_PAGE = 512  # The arena may be held in pieces of this many frames.


def contents(story, verdicts):
    for inspection in story.record.events["inspection"]:
        for name, vm in inspection["vms"].items():
            if vm["twin"]:
                verdicts.judged(1)
                if pages := [
                    page
                    for page in range(CLIENT_PAGES, len(vm["twin"]))
                    if vm["twin"][page] != vm["checksums"][page]
                ]:
                    verdicts.broken(
                        1, f"{name} differs from its twin in the pages {pages[:8]}", inspection["t"]
                    )
    for move in story.moves:
        if move.final and (move.final["mismatches"] or move.final["suspect_vms"]):
            verdicts.broken(
                1, f"the audit failed with no damage done: {move.final['reason']}", move.facts["t"]
            )


def may_be_current(writes, start, end):
    """The writes of which a page must hold one at some time in that span.

    None is known before one is acknowledged.
    """
    replaced = max(
        (each.start for each in writes if each.outcome == "ok" and each.end < start),
        default=math.inf,
    )
    return [
        each
        for each in writes
        if replaced < end
        and each.start < end
        and (each.outcome == "unknown" or each.end >= replaced)
    ]


def client_pages(story, verdicts):
    """The twin knows nothing of the pages that clients write, so those are held to the
    clients' own record."""
    events, writes = story.record.events, collections.defaultdict(list)
    for name in story.vms:
        for each in story.record.requests[name]:
            if each.verb == "SET" and each.outcome in ("ok", "unknown"):
                writes[name, each.page].append(each)
    starts = [each["t"] for each in events["command"] if each["words"][:2] == ["vm", "pause"]]
    starts += [each["end"] for each in events["rest"]]
    for inspection in events["inspection"]:
        start = max((moment for moment in starts if moment < inspection["t"]), default=-math.inf)
        for name, vm in inspection["vms"].items():
            for page in (
                range(CLIENT_PAGES) if vm["twin"] else []
            ):  # A resident is dumped as it runs.
                current = may_be_current(writes[name, page], start, inspection["t"])
                if current and not any(
                    zlib.crc32(encode(each.value)) == vm["checksums"][page] for each in current
                ):
                    verdicts.broken(
                        1,
                        f"page {page} of {name} does not hold its clients' last write",
                        inspection["t"],
                    )


def misfits(before, after, names):
    """How many unwritten pages would have to change their frames for the sharing to be as
    it was."""
    pairs = collections.Counter(
        (before[name]["frames"][page], after[name]["frames"][page])
        for name in names
        for page in range(CLIENT_PAGES, len(after[name]["frames"]))
        if before[name]["checksums"][page] == after[name]["checksums"][page]
    )
    parted = len(pairs) - len({old for old, _ in pairs})
    merged = len(pairs) - len({new for _, new in pairs})
    return parted, merged


def sharing(story, verdicts):
    for episode in story.episodes:
        before = story.record.between("inspection", -math.inf, episode.start)[-1]["vms"]
        after = episode.inspection["vms"] if episode.inspection else {}
        groups = collections.defaultdict(list)
        for name in before.keys() & after.keys():
            groups[before[name]["host"], after[name]["host"]].append(name)
        for (old, new), names in groups.items():
            verdicts.judged(*[18] * (old != new))
            parted, merged = misfits(before, after, names)
            # A VM may have been paused between a split and the write that asked for it.
            if parted > len(names) or merged > len(names):
                what = (
                    f"of the frames of {sorted(names)} on {old}, {parted} were parted and "
                    f"{merged} merged on {new}"
                )
                verdicts.broken(18, what, episode.start)


def template_frames(story, inspection, host):
    """For each page of a template, the frames in which the host's VMs have it."""
    images = {each["name"]: each["checksums"] for each in story.record.events["template"]}
    frames = collections.defaultdict(set)
    for name, vm in inspection["vms"].items():
        template = story.vms[name]["template"]
        for page, checksum in enumerate(vm["checksums"] if vm["host"] == host else []):
            if checksum == images[template][page] != ZEROS:
                frames[template, page].add(vm["frames"][page])
    return frames


def template_sharing(story, verdicts):
    """Pages that have once got a second frame keep it through later moves, so only more
    of them are news."""
    most = 0
    for inspection in story.record.events["inspection"]:
        verdicts.judged(19)
        twice = {
            host: sum(len(each) - 1 for each in template_frames(story, inspection, host).values())
            for host in HOSTS
        }
        if sum(twice.values()) > most + len(inspection["vms"]):
            verdicts.broken(
                19,
                f"pages of a template that have a second frame on their host: {twice}",
                inspection["t"],
            )
        most = max(most, sum(twice.values()))


def counts(story, verdicts):
    # Until a template's page has a second frame, which could pass for the held template's own.
    exact = True
    for inspection in story.record.events["inspection"]:
        for host in inspection["hosts"]:
            name = host["name"]
            vms = [vm for vm in inspection["vms"].values() if vm["host"] == name]
            frames = template_frames(story, inspection, name)
            verdicts.judged(14)
            mapped = {
                frame
                for vm in vms
                for frame, checksum in zip(vm["frames"], vm["checksums"])
                if checksum != ZEROS
            }
            held = [each for each in host["templates"] if each["held"]]
            most = len(mapped) + sum(each["frames"] for each in held)
            least = most - sum(
                template in (each["name"] for each in held) for template, _ in frames
            )
            exact &= sum(len(each) - 1 for each in frames.values()) <= len(vms)
            if (
                not least - len(vms) <= host["frames_used"] <= (least if exact else most) + len(vms)
                or host["frames_reserved"]
            ):
                what = (
                    f"{name} uses {host['frames_used']} frames, reserves "
                    f"{host['frames_reserved']} and maps {least}"
                )
                verdicts.broken(14, what, inspection["t"])
    for command in story.record.events["command"]:
        if command["words"][:2] == ["host", "check"] and command["code"]:
            verdicts.broken(
                14, f"host check {command['words'][2]}: {command['value']}", command["t"]
            )
    for host, samples in story.samples.items():
        if leak := next((each for each in samples if each["leaked"]), None):
            verdicts.broken(14, f"{host} reports {leak['leaked']} leaked frames", leak["t"])
        for emptied in story.record.events["emptied"]:
            last = samples[-1]
            if last["t"] > emptied["t"] and (last["used"] or last["reserved"] or last["real"]):
                verdicts.broken(14, f"with everything deleted, {host} still has {last}")


def cap(story, verdicts):
    for host, samples in story.samples.items():
        verdicts.judged(*[15] * bool(samples))
        for each in samples:
            if (
                max(each["peak"], each["used"] + each["reserved"], each["real"] - HUGE_PAGE)
                > story.plan["cap"]
            ):
                verdicts.broken(
                    15, f"{host} is over its cap of {story.plan['cap']} frames: {each}", each["t"]
                )


def admission(story, verdicts):
    for move in story.moves:
        episode, final = move.episode, move.final
        if not final:
            continue
        sent = final["shared_frames_sent"] + final["private_pages_sent"]
        if final["state"] == "refused" and sent:
            verdicts.broken(16, f"{sent} frames were sent before the refusal", episode.start)
        if episode.facts["filled"] == move.destination and not episode.faults:
            verdicts.judged(16)
            free = (
                story.plan["cap"]
                - [each for each in story.samples[move.destination] if each["t"] < episode.start][
                    -1
                ]["used"]
            ) * 4096
            if final["footprint_bytes"] > free and final["state"] != "refused" and sent:
                verdicts.broken(
                    16,
                    f"{final['footprint_bytes']} bytes were admitted where {free} were free",
                    episode.start,
                )


def resending(story, verdicts):
    for move in story.moves:
        verdicts.judged(17)
        for _, status in move.statuses:
            if status["shared_frames_resent"] or status["fault_requests"] > status["faults"]:
                figures = {
                    key: status[key] for key in ("shared_frames_resent", "faults", "fault_requests")
                }
                verdicts.broken(17, f"the status has {figures}", move.facts["t"])
                break


def freeing(story, verdicts):
    for move in story.moves:
        episode, source, host = move.episode, move.source, move.destination
        if (
            move.committed
            or len(episode.moves) > 1
            or episode.struck(DESTROYS, host)
            or not move.id
        ):
            continue
        silent = [
            each
            for each in episode.struck(("cut", "cut_one_way", "isolate", "reset"))
            if {each["host"], each["peer"]} == {source, host}
        ]
        limits = [
            (each["struck"] + 3 + move.resume_within, each["end"])
            for each in silent + episode.struck(STOPS_AGENT, source)
        ]
        given_up = min((limit for limit, end in limits if limit < end), default=math.inf)
        excuses = episode.no_agent(host) + both(
            both(episode.no_etcd(host), move.apart()), [(-math.inf, given_up)]
        )
        leave = min(
            [move.leave]
            + move.points(source, "auditing") * bool(episode.struck(KILLS_AGENT, source))
        )
        excuses += both(
            since(leave), episode.no_etcd(host) + episode.no_etcd(source) + episode.no_agent(source)
        )
        if any(each["name"] == host and each["vms_set_aside"] for each in episode.rest["hosts"]):
            continue
        # Its own VMs only grow, so they had no more frames than they have afterwards.
        samples = [each for each in story.samples[host] if each["t"] > min(move.ended, given_up)]
        own = [each for each in story.samples[host] if each["t"] < episode.start][-1:] + [
            each for each in samples if each["t"] < episode.end
        ][-1:]
        most = max(each["used"] for each in own)
        is_free = (
            each
            for each in samples
            if not each["reserved"]
            and each["used"] <= most
            and each["real"] <= most + 2 * HUGE_PAGE
        )
        freed = min(next((each["t"] for each in is_free), math.inf), episode.end)
        verdicts.judged(13)
        for start, end in without((min(move.ended, given_up), freed), excuses):
            verdicts.timed(
                13, start, end, 10.3, f"{host} kept the frames of a migration that was over"
            )


def templates(story, verdicts):
    for episode in story.episodes:
        before = story.record.between("inspection", -math.inf, episode.start)[-1]["hosts"]
        for old, new in zip(before, episode.rest["hosts"]):
            restarts = episode.struck(KILLS_AGENT, old["name"])
            if (
                restarts
                and all(each["folder"] == "kept" for each in restarts)
                and new["state"] != "unreachable"
            ):
                verdicts.judged(36)
                had, has = (
                    {each["name"] for each in host["templates"] if each["on_disk"]}
                    for host in (old, new)
                )
                if had - has:
                    verdicts.broken(
                        36, f"{old['name']} has lost the templates {had - has}", episode.start
                    )


JUDGES = (
    contents,
    client_pages,
    sharing,
    template_sharing,
    counts,
    cap,
    admission,
    resending,
    freeing,
    templates,
)
