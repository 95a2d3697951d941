"""Judges how each move ended, and all that operators were told, against where the VMs
really ran."""

import math

from record import FINAL, host_at
from story import BREAKS_LINK, ETCD_RECOVERY_S, HIDES_ETCD, KILLS_AGENT, overlaps, without

EXIT_STATES = {0: "committed", 3: "refused", 4: "aborted"}
PASSING = (*BREAKS_LINK, *HIDES_ETCD, "held", "host_freeze", "agent_freeze", "command_kill")
ETCD_FAULTS = ("member_kill", "member_freeze", "etcd_kill", "etcd_freeze")


def may_be_lost(episode, vm):
    move = episode.move_of(vm)
    if not move:
        return bool(episode.destroyed(episode.homes[vm], vm))
    if move.lost_after_list(vm) and (vm in move.committed or episode.destroyed(move.source, vm)):
        return True
    at_home = move.lost_at_home(vm)
    if at_home and episode.destroyed(move.destination, vm):
        return True
    return vm not in move.committed and any(may_be_last_copy(move, fault) for fault in at_home)


def may_be_last_copy(move, death):
    """Whether the source's copy may have been the only one.

    A destination with leave keeps its own until an abort.
    """
    episode, leave = move.episode, min(move.points(move.destination, "proposing"), default=math.inf)
    if move.each or leave == math.inf or move.ended < death["t"]:
        return True
    giving = min(move.points(move.source, "committing"), default=math.inf)
    if death["struck"] + 1 < min(giving, leave):  # Another move to that host has proposed.
        return True
    if death["kind"] == "guest_kill" and death["t"] < leave:
        return True
    trouble = [
        (each["t"], each["end"] + ETCD_RECOVERY_S)
        for each in episode.faults
        if each["host"] in (move.source, move.destination) or each["kind"] in ETCD_FAULTS
        if each is not death and each["kind"] not in ("held", "command_kill")
    ]
    if overlaps(trouble, move.leave, death["struck"]):  # The source may have taken the group back.
        return True
    may_abort = (
        move.orders("cancel")
        or move.facts["timeout"]
        or episode.facts["filled"]
        or not episode.is_fast
    )
    return bool(may_abort) and not move.points(move.destination, "won")


def losses(story, verdicts):
    for episode in story.episodes:
        for vm in episode.homes:
            verdicts.judged(6)
            waits = episode.waits_at_rest(vm)
            if (
                episode.rest["settled"]
                and not episode.place(vm)
                and not waits
                and not may_be_lost(episode, vm)
            ):
                listed = episode.listed.get(vm, {})
                what = (
                    f"{vm} does not answer after healing, and is {listed.get('state')}: "
                    f"{listed.get('note')}"
                )
                verdicts.broken(
                    6,
                    what,
                    episode.start,
                    machine=story.lateness(episode.rest["t"], episode.end) > 0.4
                    and listed.get("state") == "running",
                )


def wholeness(story, verdicts):
    for move in story.moves:
        episode = move.episode
        if move.each or not episode.rest["settled"]:
            continue
        verdicts.judged(20)
        places = {vm: episode.place(vm) for vm in move.vms if episode.place(vm)}
        died_there = episode.spans(("guest_kill",), move.destination)
        lost_touch = overlaps(
            [span for span in move.apart() if span not in episode.spans(("held",))],
            move.leave,
            move.ended,
        )
        only_there = any(
            move.lost_at_home(vm) for vm, host in places.items() if host == move.destination
        )
        if len(set(places.values())) > 1 and not only_there and not (died_there and lost_touch):
            verdicts.broken(20, f"the group was parted: {places}", episode.start)


def endings(story, verdicts):
    for episode in story.episodes:
        verdicts.judged(11)
        if not episode.rest["settled"]:
            open_ones = [
                (each["state"], each["reason"])
                for each in episode.rest["migrations"]
                if each["state"] not in FINAL
            ]
            odd = {
                vm["name"]: (vm["state"], vm["note"])
                for vm in episode.rest["vms"]
                if vm["state"] not in ("running", "paused", "lost")
            }
            hosts = {
                each["name"]: (each["state"], each["frames_reserved"], each["vms_arriving"])
                for each in episode.rest["hosts"]
            }
            verdicts.broken(
                11,
                f"not settled a minute after healing: {open_ones}, {odd}, {hosts}",
                episode.start,
            )
    for move in story.moves:
        if move.final and move.final["state"] != "committed" and not move.final["reason"]:
            verdicts.broken(11, "it ended with no reason", move.facts["t"])
        low, low_at = math.inf, move.facts["t"]
        excuses = [(fault["t"], fault["end"] + 10) for fault in move.episode.faults]
        for command, status in move.statuses:
            if status["state"] in FINAL:
                break
            if status["waits_for"] in ("etcd", "operator") or 0 < status["remaining_bytes"] < low:
                low, low_at = min(low, status["remaining_bytes"] or low), command["t"]
            elif sum(end - start for start, end in without((low_at, command["t"]), excuses)) > 90:
                verdicts.broken(
                    11, f"what is left made no new low for 90 s, after {low} bytes", move.facts["t"]
                )
                break


def persistence(story, verdicts):
    """A drain that met only passing trouble, and none around its leave, must commit."""
    for move in story.moves:
        episode, final = move.episode, move.final
        faults = [
            each
            for each in episode.faults
            if each["host"] in (move.source, move.destination) or each["kind"] in ETCD_FAULTS
        ]
        faults = [each for each in faults if each["t"] < move.ended]
        if (
            not final
            or move.orders("cancel")
            or move.facts["timeout"]
            or episode.facts["filled"]
            or len(episode.moves) > 1
        ):
            continue
        if any(each["kind"] not in PASSING + ETCD_FAULTS for each in faults):
            continue
        serious = [
            each
            for each in faults
            if each["kind"] != "command_kill" and each["end"] - each["t"] > 0.15
        ]
        if serious:
            start, end = min(each["t"] for each in serious), max(each["end"] for each in serious)
            kinds = {each["kind"] for each in serious}
            begun = min(move.points(move.source, "copying", "lent"), default=math.inf)
            seems_dead = len(kinds - {"held"}) > 1 and kinds & {"reset", "lengthen"}
            if (
                start < begun
                or end + 1 > move.leave
                or end - start + 3 > move.resume_within
                or end - start > 9
                or seems_dead
            ):
                continue
        if not episode.is_fast and (move.resume_within < 30 or "no nearer" in final["reason"]):
            continue
        verdicts.judged(12)
        if final["state"] != "committed":
            late = story.lateness(move.ended - 3, move.ended)
            verdicts.broken(
                12,
                f"it was {final['state']}: {final['reason']}",
                move.facts["t"],
                machine=late > 0.25,
            )


def exit_codes(story, verdicts):
    for move in story.moves:
        episode, command, at = move.episode, move.command, move.facts["t"]
        code, report = command["code"], command["value"] or {}
        if command["killed"]:
            continue
        verdicts.judged(21)
        troubled = any(each["t"] < command["end"] for each in episode.faults) or not episode.is_fast
        if code in EXIT_STATES and (
            report.get("state") != EXIT_STATES[code]
            or (move.final or report)["state"] != EXIT_STATES[code]
        ):
            verdicts.broken(
                21,
                f"exit code {code} for {report.get('state')}, and later "
                f"{move.final and move.final['state']}",
                at,
            )
        elif code not in EXIT_STATES and not troubled and len(episode.moves) == 1:
            verdicts.broken(
                21,
                f"exit code {code} with no fault: {command['said']}",
                at,
                machine=story.lateness(at, command["end"]) > 0.5,
            )
        if code != 0:
            continue
        if (
            move.facts["drain"]
            and report.get("source_empty")
            and any(map(episode.place, move.facts["staying"]))
        ):
            verdicts.broken(21, f"source_empty is true, and {move.facts['staying']} stayed", at)
        for vm in set(move.vms) - set(report.get("lost_vms", [])):
            if move.source in {
                host_at(each.address)
                for each in story.served_between(vm, command["end"], episode.end)
            }:
                verdicts.broken(21, f"{vm} ran on the source after exit code 0", at)
            held = episode.spans(("held",), move.destination)
            later = [
                each
                for each in move.lost_after_list(vm)
                if not overlaps(held, each["t"], each["struck"]) or move.each
            ]
            waits = episode.waits_at_rest(vm) == move.destination
            if (
                episode.place(vm) != move.destination
                and not later
                and not waits
                and (vm in report["vms"] or move.facts["drain"] and episode.place(vm))
            ):
                verdicts.broken(21, f"exit code 0, and {vm} does not run on the destination", at)


def statuses(story, verdicts):
    for move in story.moves:
        episode, at = move.episode, move.facts["t"]
        if not move.statuses or not episode.rest["settled"]:
            continue
        verdicts.judged(22)
        moved, stayed = (
            {vm for vm in move.vms if episode.place(vm) == host}
            for host in (move.destination, move.source)
        )
        finals, first_final = set(), math.inf
        for command, status in move.statuses:
            named, state = set(status["committed_vms"]), status["state"]
            if named & stayed or (state in FINAL and moved - named):
                verdicts.broken(
                    22, f"a status of {state} named {sorted(named)}, and {sorted(moved)} moved", at
                )
            if state in FINAL:
                finals.add((state, *sorted(named)))
                first_final = min(first_final, command["end"])
            elif command["t"] > first_final:
                verdicts.broken(
                    22, f"it was {state} ({status['reason']}) after it had been final", at
                )
        if len(finals) > 1:
            verdicts.broken(22, f"its final statuses disagree: {sorted(finals)}", at)


def figures(story, verdicts):
    for move in story.moves:
        for command, status in move.statuses:
            if status["state"] != "committed":
                continue
            verdicts.judged(24)
            pages = sum(story.vms[vm]["pages"] for vm in status["vms"])
            longest = command["end"] - move.facts["t"] + 0.1
            if (
                status.get("pages_verified", pages) != pages
                or not 0 < status.get("seconds", longest) <= longest
            ):
                said = {key: status.get(key) for key in ("pages_verified", "seconds")}
                verdicts.broken(24, f"a commit of {pages} pages reports {said}", move.facts["t"])
                break
        if move.final and move.final.get("seconds") and move.facts["mbit"]:
            verdicts.judged(30)
            mbit = max(move.facts["mbit"], 60 if move.orders("set") else 0)
            if move.final["wire_bytes"] > mbit * 1e6 / 8 * move.final["seconds"] * 1.1 + 2**20:
                verdicts.broken(
                    30,
                    f"{move.final['wire_bytes']} bytes in {move.final['seconds']:.2f} s at "
                    f"{mbit} Mbit/s",
                    move.facts["t"],
                )


def listings(story, verdicts):
    verdicts.judged(23)
    lost = {}
    for command, vm in story.listings("vm"):
        name, state = vm["name"], vm["state"]
        if state == "lost" and name not in lost:
            lost[name] = command["end"]
            if story.served_between(name, command["end"], math.inf):
                verdicts.broken(23, f"{name} answered after it had been called lost", command["t"])
        elif state != "lost" and command["t"] > lost.get(name, math.inf):
            verdicts.broken(23, f"{name} was {state} after it had been called lost", command["t"])
        episode = next(
            (each for each in story.episodes if each.start < command["t"] < each.end), None
        )
        if state == "unknown" and episode and name in episode.homes:
            move = episode.move_of(name)
            hosts = (move.source, move.destination) if move else (episode.homes[name],)
            if not any(
                each["host"] in hosts or each["kind"] in ETCD_FAULTS for each in episode.faults
            ):
                late = story.lateness(command["t"], command["end"])
                verdicts.broken(
                    23,
                    f"{name} was unknown with no fault: {vm['note']}",
                    command["t"],
                    machine=late > 0.5,
                )
    for episode in story.episodes:
        if episode.rest["settled"]:
            listings_at_rest(episode, verdicts)


def listings_at_rest(episode, verdicts):
    set_aside = [name for host in episode.rest["hosts"] for name in host["vms_set_aside"]]
    for name in episode.homes:
        listed, served = episode.listed.get(name, {}), episode.story.served_between(
            name, episode.rest["t"], episode.end
        )
        said = tuple(listed.get(key) for key in ("state", "host", "address"))
        if served and said != ("running", host_at(served[-1].address), served[-1].address):
            verdicts.broken(
                23,
                f"{name} answers at {served[-1].address}, and is listed as {said}",
                episode.start,
            )
        if said[0] == "unknown" and name not in set_aside:
            verdicts.broken(
                23,
                f"{name} is unknown, although every host answers and none has a copy",
                episode.start,
            )
    for host in episode.rest["hosts"]:
        count = sum(
            vm["host"] == host["name"] and vm["state"] in ("running", "paused")
            for vm in episode.rest["vms"]
        )
        said = tuple(host[key] for key in ("vms", "vms_in_doubt", "vms_arriving"))
        if said[1:] != (0, 0) or not count <= said[0] <= count + len(host["vms_set_aside"]):
            verdicts.broken(
                23,
                f"{host['name']} runs {count} VMs at rest, and its (vms, in doubt, "
                f"arriving) are {said}",
                episode.start,
            )


def orders(story, verdicts):
    for move in story.moves:
        episode, at = move.episode, move.facts["t"]
        for cancel in move.orders("cancel"):
            verdicts.judged(29)
            if cancel["code"] == 0 and move.final and move.final["state"] == "committed":
                verdicts.broken(29, "a cancel succeeded, and the migration committed", at)
        if move.facts["timeout"] and move.statuses:
            verdicts.judged(29)
            due = (
                min(move.points(move.source, "admitting"), default=math.inf) + move.facts["timeout"]
            )
            for start, end in without(
                (due, min(move.leave, move.ended, episode.end)),
                episode.no_agent(move.source) + episode.no_etcd(move.source),
            ):
                verdicts.timed(29, start, end, 5, "it went on past its timeout")
        for pause in move.orders("pause"):
            verdicts.judged(29)
            until = min([each["t"] for each in move.orders("resume")] + [episode.end])
            for vm in set(move.vms) if pause["code"] == 0 else []:
                hosts = [
                    host_at(each.address) for each in story.served_between(vm, pause["end"], until)
                ]
                if move.destination in hosts and (
                    not move.each or vm not in pause["value"]["committed_vms"]
                ):
                    verdicts.broken(29, f"{vm} ran on the destination during a pause", at)
        for meddled in (
            episode.events("meddled") if move is episode.moves[0] and not move.each else []
        ):
            if min(move.points(move.source, "admitting"), default=math.inf) < meddled[
                "t"
            ] and meddled["end"] < min(move.ended - 0.2, move.leave):
                verdicts.judged(32)
                if (
                    meddled["code"] == 0
                    and meddled["vm"] in move.vms
                    and not episode.struck(KILLS_AGENT)
                ):
                    verdicts.broken(32, f"{meddled['vm']} took a command while it was moving", at)


def left_alone(story, verdicts):
    for episode in story.episodes:
        for vm in episode.facts["paused"]:
            verdicts.judged(31)
            state = episode.listed.get(vm, {}).get("state")
            if state == "running" or story.served_between(vm, episode.start, episode.end):
                verdicts.broken(31, f"{vm} was paused, and ran; it is {state}", episode.start)
        for move in episode.moves:
            if move.command["code"] == 3 and not episode.faults:
                verdicts.judged(33)
                if any(
                    each["name"] == move.source and each["state"] == "cordoned"
                    for each in episode.rest["hosts"]
                ):
                    verdicts.broken(33, f"a refusal left {move.source} cordoned", episode.start)
    for dry_run in story.record.events["dry_run"]:
        verdicts.judged(33)
        if any(each["state"] == "cordoned" for each in dry_run["hosts"]):
            verdicts.broken(33, "a dry run left a host cordoned", dry_run["t"])


def crashes(story, verdicts):
    verdicts.judged(34, 35)
    for each in story.record.events["exit"]:
        if not each["node"].startswith("e") and (
            not each["caused"] or each["status"] not in (0, -9, -15)
        ):
            verdicts.broken(
                34, f"the process of {each['node']} ended with status {each['status']}", each["t"]
            )
    for each in story.record.events["stuck"]:
        verdicts.broken(34, each["what"], each["t"])
    for move in story.moves:
        # An arriving copy ends by itself if its agent is away for too long.
        caused = move.episode.struck((*KILLS_AGENT, "guest_kill")) + move.episode.struck(
            ("agent_freeze", "host_freeze"), move.destination
        )
        if move.final and "died on" in move.final["reason"] and not caused:
            verdicts.broken(34, move.final["reason"], move.facts["t"])
    for each in story.record.events["command"]:
        if not each["killed"] and (
            each["hung"] or each["value"] is None or not 0 <= each["code"] <= 5
        ):
            how = (
                "hung"
                if each["hung"]
                else f"exited with {each['code']} and printed {each['value']}"
            )
            verdicts.broken(
                35, f"`caravan {' '.join(each['words'])}` {how}: {each['said']}", each["t"]
            )


JUDGES = (
    losses,
    wholeness,
    endings,
    persistence,
    exit_codes,
    statuses,
    figures,
    listings,
    orders,
    left_alone,
    crashes,
)
