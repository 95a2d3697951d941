"""Holds the record of a churn trial to the numbered promises. Usage: churn_judge.py FOLDER..."""

import collections
import functools
import itertools
import math
import re
import sys
from pathlib import Path

from judge import Finding, describe
from judge_clients import conflicts, out_of_order
from record import FINAL, MEMBERS, Record, Request, host_at
from story import without

KILLS = ("host_kill", "power_off", "guest_kill")
FEW_S = 15  # The most that the "few seconds" of promise 76 can mean.


def is_in_doubt(command):
    """It failed, and said that it may have had its effect."""
    return bool(command["code"]) and (
        command["hung"]
        or bool(re.search(r"may have|not known|was made, but|is left paused", command["said"]))
    )


class History:
    def __init__(self, record):
        self.record, self.events, self.promises, self.findings = record, record.events, set(), {}
        self.zero = record.events["plan"][0]["t"]
        self.made = {each["makes"]: each for each in self.events["command"] if "makes" in each}
        self.served = {
            life: [
                each
                for each in record.requests[life]
                if each.outcome == "ok" and each.address != "-"
            ]
            for life in self.made
        }
        self.rests = [each for each in self.events["rest"] if each["settled"]]

    def broken(self, promise, key, at, what):
        restored = any(each["t"] < at for each in self.events["restore"])
        where = f"at {at - self.zero:.1f}" + ", after a restore" * restored
        self.promises.add(promise)
        self.findings.setdefault((promise, key), Finding(promise, what, where, False))

    @functools.cache
    def commands(self, *words, life=None):
        found = [
            each for each in self.events["command"] if tuple(each["words"][: len(words)]) == words
        ]
        return [each for each in found if not life or life in each.get("lives", {}).values()]

    def listings(self):
        for command in self.commands("vm", "list"):
            for vm in command["value"] if command["code"] == 0 else []:
                life = command["lives"].get(vm["name"])
                namesakes = [each for each in command["value"] if each["name"] == vm["name"]]
                if vm["state"] == "lost" and any(each["state"] == "running" for each in namesakes):
                    continue  # A restore has brought back the record of an earlier life.
                later = [
                    each
                    for each in self.made.values()
                    if each["makes"].startswith(vm["name"] + "g") and each["t"] < command["end"]
                ]
                if life and self.made[life]["end"] < command["t"] and later[-1]["makes"] == life:
                    yield command, life, vm

    def forgotten(self, start, until=math.inf):
        """Whether a restore before `until` may have undone what etcd was told at `start`."""
        return any(
            each["taken"] < start < each["end"] and each["t"] < until
            for each in self.events["restore"]
        )

    def restoring(self, command, slack=0):
        return any(
            each["t"] < command["end"] and command["t"] < each["end"] + slack
            for each in self.events["restore"]
        )

    def between(self, life, start, end=math.inf):
        return [each for each in self.served[life] if start < each.start and each.end < end]


def without_the_given_up(history, life):
    """A revived copy lacks what another acknowledged after its list of arrivals.

    Those requests count as unanswered.
    """
    requests = list(history.record.requests[life])
    for dump in (each for each in history.events["dump"] if each["life"] == life):
        requests += [
            Request(life, "dump", "GET", *each, dump["t"], dump["end"], "ok", "-", "-")
            for each in enumerate(dump["values"])
        ]
    for revival in history.commands("vm", "revive", life=life):
        if revival["code"] and not is_in_doubt(revival):
            continue
        host = revival["words"][4]
        here = [
            each.end
            for each in history.between(life, 0, revival["t"])
            if host_at(each.address) == host
        ]
        leaves = [
            each["t"]
            for each in history.events["point"]
            if each["name"] == "admitting" and each["t"] < revival["t"]
        ]
        since = max(here, default=min(leaves, default=0))
        others = {host_at(each.address) for each in history.between(life, since, revival["t"])}
        lists = [
            each["t"]
            for each in history.events["point"]
            if each["name"] == "confirming" and each["host"] in others and each["t"] > since
        ]
        since = min(lists, default=math.inf)
        history.promises.add(70)
        requests = [
            each._replace(outcome="unknown")
            if each.outcome == "ok"
            and since < each.end
            and each.start < revival["end"]
            and host_at(each.address) != host
            else each
            for each in requests
        ]
    return requests


def values(history):
    for life in history.made:
        history.promises.update((2, 3, 4, 59, 62, 64, 67))
        pages = collections.defaultdict(list)
        for each in without_the_given_up(history, life):
            pages[each.page].append(each)
        for page, requests in pages.items():
            outcomes = {each.value: each.outcome for each in requests if each.verb == "SET"}
            for each in requests:
                if each.outcome == "error":
                    history.broken(3, life, each.end, f"{life} gave an error to {each.verb} {page}")
                elif (
                    each.verb == "GET"
                    and each.outcome == "ok"
                    and outcomes.get(each.value) not in ("ok", "unknown")
                ):
                    promise = {"moved": 4, "barred": 59, "half": 62}.get(
                        outcomes.get(each.value), 2
                    )
                    history.broken(
                        promise,
                        life,
                        each.end,
                        f"{each.client} read {each.value} ({outcomes.get(each.value)}) in "
                        f"{life} at {each.address}",
                    )
            plain = [each for each in requests if each.address != "-"]
            revived = any(each["code"] == 0 for each in history.commands("vm", "revive", life=life))
            for promise, client in ((70 if revived else 3, None), (64, "clone"), (67, "dump")):
                more = [each for each in requests if each.client == client]
                found = (
                    [*conflicts(plain + more), *out_of_order(plain)] if more or not client else []
                )
                if found:
                    at = re.search(r" at ([\d.]+\d)", found[0])
                    history.broken(promise, life, float(at[1]) if at else history.zero, found[0])
                    break


def given_up_writes(history):
    """Client q closes each connection before it writes on the next, so the numbers in its
    page never fall."""
    for life in history.made:
        history.promises.add(58)
        acknowledged = 0
        for each in without_the_given_up(history, life):
            if each.client == "q" and each.outcome == "ok" and ".q." in each.value:
                number = int(each.value.split(".")[3])
                if each.verb == "GET" and number < acknowledged:
                    history.broken(
                        58,
                        life,
                        each.end,
                        f"{each.value} landed after write {acknowledged}, at {each.address}",
                    )
                acknowledged = number


def deletions(history):
    for command in history.commands("vm", "delete"):
        for name, life in command["lives"].items() if command["code"] == 0 else ():
            forced = "--force" in command["words"] or name in str(
                command["value"] and command["value"].get("may_still_run")
            )
            promise = 43 if "--force" in command["words"] else 63
            if forced and any(
                command["end"] < each["end"] and each["taken"] < command["end"] + 35
                for each in history.events["restore"]
            ):
                continue
            history.promises.add(promise)
            healed = min(
                (each["t"] for each in history.events["healed"] if each["t"] > command["end"]),
                default=math.inf,
            )
            if late := history.between(life, healed + 35 if forced else command["end"]):
                history.broken(
                    promise,
                    life,
                    command["end"],
                    f"{life} answered at {late[-1].address} "
                    f"{late[-1].start - command['end']:.1f} s after "
                    f"`{' '.join(command['words'])}`",
                )


def creations(history):
    for life, command in history.made.items():
        history.promises.add(53)
        if command["code"] and not is_in_doubt(command) and history.served[life]:
            history.broken(
                53,
                life,
                command["t"],
                f"{life} serves, although its creation said: {command['said'].strip()}",
            )
    for command, life, vm in history.listings():
        made = history.made[life]
        if (
            made["code"]
            and not is_in_doubt(made)
            and "listed as lost" not in made["said"]
            and not history.events["restore"]
        ):
            history.broken(
                53,
                life,
                command["t"],
                f"{life} is listed as {vm['state']}, although its creation said: "
                f"{made['said'].strip()}",
            )


def survival(history):
    for rest, life in itertools.product(history.rests, history.made):
        history.promises.update((5, 6, 23, 65), [44] * bool(history.events["restore"]))
        if not (before := history.between(life, 0, rest["end"])):
            continue
        addresses = {each.address for each in history.between(life, rest["t"], rest["end"])}
        name = life.partition("g")[0]
        listed = next(
            (vm for vm in rest["vms"] if vm["name"] == name and rest["lives"][name] == life), {}
        )
        orders = [
            each for each in history.commands("vm", "delete", life=life) if each["t"] < rest["end"]
        ]
        deleted = any(each["code"] == 0 or is_in_doubt(each) for each in orders)
        for each in history.commands("host", "delete"):
            if "--force" in each["words"] and history.made[life]["t"] < each["end"] < rest["t"]:
                deleted |= (
                    is_in_doubt(each) or each["code"] == 0 and f"'{name}'" in str(each["value"])
                )
        kills = [
            each
            for each in history.events["fault"]
            if each["kind"] in KILLS
            and name in each["hit"]
            and history.made[life]["t"] < each["t"] < rest["t"]
        ]
        kills = [
            each
            for each in kills
            if before[-1].start < each["struck"] + 3
            or host_at(before[-1].address) != each["host"]
            and before[-1].start < each["struck"] + 20
        ]
        if listed.get("state") == "lost" and not history.events["restore"]:
            kills = [each for each in kills if each["host"] == listed["host"] or each["switch_off"]]
        if listed.get("waiting_for_memory"):
            continue
        if len(addresses) > 1:
            history.broken(5, life, rest["t"], f"{life} answers at {sorted(addresses)} at rest")
        elif not addresses and not deleted and all(each["switch_off"] for each in kills):
            promise = (
                21
                if kills
                else 44
                if any(each["t"] < rest["t"] for each in history.events["restore"])
                else 6
            )
            promise = (
                65
                if any(
                    name in each["words"]
                    and each["t"] < before[-1].end + 1 < each["end"] + 2
                    and each not in orders
                    for each in history.commands("vm", "delete")
                )
                else promise
            )
            history.broken(
                promise,
                life,
                before[-1].end,
                f"{life} last answered at {before[-1].address}, and nothing destroyed it; "
                f"listed: {listed.get('state')} {listed.get('note')}",
            )
        elif addresses != (
            {listed["address"]} if listed.get("state") == "running" else set()
        ) and not (deleted and not listed):
            history.broken(
                23,
                (life, "rest"),
                rest["t"],
                f"{life} answers at {sorted(addresses)}, and is listed as "
                f"{listed.get('state')} {listed.get('address')} {listed.get('note')}",
            )
        elif listed.get("state") == "unknown" and "cannot say" not in listed["note"]:
            history.broken(
                23, (life, "rest"), rest["t"], f"{life} is unknown at rest: {listed['note']}"
            )


def lost_is_final(history):
    for command, life, vm in history.listings():
        if vm["state"] == "lost" and history.between(life, command["end"]):
            history.broken(
                77 if history.restoring(command, 3) else 23,
                (life, "lost"),
                command["t"],
                f"{life} was listed as lost on {vm['host']}, and answered later",
            )
    history.promises.update([77] * bool(history.events["restore"]))


def pauses(history):
    for life in history.made:
        pausing, resuming = (
            history.commands("vm", verb, life=life) for verb in ("pause", "resume")
        )
        for command in (each for each in pausing if each["code"] == 0):
            history.promises.add(61)
            others = resuming + history.commands("vm", "revive", life=life)
            until = min(
                (
                    each["t"]
                    for each in others
                    if each["end"] + 10 * is_in_doubt(each) > command["t"]
                    and (not each["code"] or is_in_doubt(each) or len(each["lives"]) > 1)
                ),
                default=math.inf,
            )
            if late := history.between(life, command["end"], until):
                history.broken(
                    61,
                    life,
                    late[0].end,
                    f"{life} answered at {late[0].address}, "
                    f"{late[0].end - command['end']:.1f} s after it was paused",
                )
    for command, life, vm in history.listings():
        if vm["state"] == "paused" and not is_in_doubt(history.made[life]):
            history.promises.add(66)
            resumed = max(
                (
                    each["t"]
                    for each in history.commands("vm", "resume", life=life)
                    if each["code"] == 0 and each["end"] < command["t"]
                ),
                default=0,
            )
            causes = history.commands("vm", "pause", life=life) + history.commands(
                "vm", "revive", life=life
            )
            if not any(
                each["t"] < command["end"]
                and each["end"] + 10 * is_in_doubt(each)
                > (resumed if not each["code"] or is_in_doubt(each) else command["t"])
                for each in causes
            ):
                history.broken(
                    66,
                    life,
                    command["t"],
                    f"{life} is paused, and no order that stands has paused it",
                )


def labels(history):
    for command, life, vm in history.listings():
        orders = history.commands("vm", "label", life=life)
        if history.events["restore"]:
            return
        if any(
            each["t"] < command["end"] and command["t"] < each["end"]
            for each in history.commands("vm", "delete", life=life)
            + history.commands("host", "delete", vm["host"])
        ):
            continue
        history.promises.add(83)
        last = max(
            (each["t"] for each in orders if each["code"] == 0 and each["end"] < command["t"]),
            default=0,
        )
        allowed = {
            each["words"][-1][5:]
            for each in orders
            if each["t"] < command["end"]
            and (each["code"] == 0 and each["end"] > last or is_in_doubt(each))
        }
        if vm["labels"].get("mark") not in allowed | (set() if last else {None}):
            failed = [
                each["said"].strip()
                for each in orders
                if each["code"] and each["words"][-1][5:] == vm["labels"].get("mark")
            ]
            history.broken(
                53 if failed else 83,
                life,
                command["t"],
                f"{life} has the label {vm['labels']}, and not one of {allowed} {failed}",
            )


def drains(history):
    for command in history.commands("drain"):
        host = command["words"][1]
        if command["code"]:
            continue
        history.promises.update((21, 68))
        ends = [
            each["t"]
            for each in history.commands("host", "uncordon") + history.commands("host", "delete")
            if host in each["words"] and each["end"] > command["end"]
        ]
        until = min(
            ends + [each["t"] for each in history.events["restore"] if each["end"] > command["t"]],
            default=math.inf,
        )
        for life in history.made:
            late = [
                each
                for each in history.between(life, command["end"], until)
                if host_at(each.address) == host
            ]
            if late:
                deleted = any(
                    each["t"] < command["end"] and (not each["code"] or is_in_doubt(each))
                    for each in history.commands("vm", "delete", life=life)
                )
                was_there = any(
                    each.address == late[0].address
                    for each in history.between(life, 0, command["end"])
                )
                history.broken(
                    21 if was_there else 68,
                    (life, "drain"),
                    command["end"],
                    f"{'deleted ' * deleted}{life} answered on {host} after its drain "
                    "exited with 0",
                )


def statuses(history):
    seen = collections.defaultdict(list)
    for command in history.events["command"]:
        if command["words"][0] in ("migration", "migrate", "drain"):
            value = command["value"] or {}
            # A drain's own figures are the sums of its groups'.
            for status in value if isinstance(value, list) else value.get("groups") or [value]:
                if status.get("id") and "state" in status:
                    seen[status["id"]].append((command, status))
    for id, reports in seen.items():
        history.promises.update((22, 29))
        finals = [each for each in reports if each[1]["state"] in FINAL]
        if not finals:
            continue
        first, final = min(finals, key=lambda each: each[0]["end"])
        for command, status in reports:
            if (
                command["words"][:2] == ["migration", "cancel"]
                and command["code"] == 0
                and finals[-1][1]["committed_vms"]
            ):
                history.broken(
                    29,
                    id,
                    command["t"],
                    f"the cancel of {id} exited with 0, and {finals[-1][1]['committed_vms']} moved",
                )
            if command["t"] > first["end"] or status["state"] in FINAL:
                was, now = (
                    (each["state"], sorted(each["committed_vms"])) for each in (final, status)
                )
                if was != now:
                    history.broken(
                        22,
                        id,
                        command["t"],
                        f"{id} was {was} by `{' '.join(first['words'][:2])}`, and "
                        f"{command['t'] - first['end']:.1f} s later {now} by "
                        f"`{' '.join(command['words'][:2])}`: {final['reason'][:90]} / "
                        f"{status['reason'][:90]}",
                    )


def rests(history):
    for rest in history.events["rest"]:
        history.promises.update((11, 14))
        if not rest["settled"]:
            what = [
                f"{each['id']} {each['state']} {each['reason'][:80]}"
                for each in rest["migrations"]
                if each["state"] not in (*FINAL, "fits")
            ]
            what += [
                f"{vm['name']} {vm['state']} {vm['note']}"
                for vm in rest["vms"]
                if vm["state"] in ("migrating", "unknown")
            ]
            what += [
                f"{each['name']} {each['state']} {each['frames_reserved']}"
                for each in rest["hosts"]
                if each["state"] == "unreachable" or each["frames_reserved"]
            ]
            history.broken(11, rest["t"], rest["t"], f"not settled a minute after healing: {what}")
        elif any(rest["checks"].values()):
            history.broken(14, rest["t"], rest["t"], f"host check gave {rest['checks']}")


def addresses(history):
    history.promises.add(28)
    owners = {}
    for each in history.events["process"]:
        if owners.setdefault(each["address"], each["name"]) != each["name"]:
            history.broken(
                28,
                each["address"],
                each["t"],
                f"{each['address']} went from {owners[each['address']]} to {each['name']}",
            )


def templates(history):
    orders = [
        each
        for each in history.commands("template")
        if each["words"][1] in ("create", "copy") and each["code"] == 0
    ]
    for rest in (each for each in history.rests if "templates" in each):
        history.promises.update((47, 48, 80))
        for name in ("web", "t0", "t1"):
            copies = [each for each in rest["templates"] if each["name"] == name and each["held"]]
            if len({each["digest"] for each in copies}) > 1:
                history.broken(
                    47,
                    (name, "bytes"),
                    rest["t"],
                    f"{name} has different bytes on {[each['host'] for each in copies]}",
                )
            made = max(
                (
                    each["t"]
                    for each in orders
                    if each["words"][2] == name and each["end"] < rest["t"]
                ),
                default=None,
            )
            if made is None or copies:
                continue
            causes = [
                each for each in history.events["fault"] if each.get("folder", "kept") != "kept"
            ]
            causes += [
                each
                for each in history.commands("template", "delete", name)
                + history.commands("host", "delete")
                if "--force" in each["words"]
            ]
            if not any(made < each["end"] and each["t"] < rest["t"] for each in causes):
                suspects = (
                    history.commands("template", "delete", name)
                    + history.commands("template", "prune")
                    + history.commands("host", "delete")
                )
                last = max(
                    (
                        each
                        for each in suspects
                        if made < each["end"] < rest["t"] and each["code"] == 0
                    ),
                    key=lambda each: each["end"],
                    default=None,
                )
                promise = (
                    47
                    if not last or name in last["words"]
                    else 80
                    if "prune" in last["words"]
                    else 48
                )
                history.broken(
                    promise,
                    (name, "gone"),
                    made,
                    f"no host holds {name} at {rest['t'] - history.zero:.0f}: "
                    f"{[each['problem'] for each in rest['templates'] if each['name'] == name]}",
                )


def rules(history):
    bound = {
        life
        for life, each in history.made.items()
        if "role=x" in each["words"] and each["code"] == 0
    }
    for rest in history.rests if bound else ():
        history.promises.add(49)
        hosts = collections.Counter(
            vm["host"]
            for vm in rest["vms"]
            if rest["lives"].get(vm["name"]) in bound and vm["state"] == "running"
        )
        if together := [host for host, count in hosts.items() if count > 1]:
            names = [
                vm["name"]
                for vm in rest["vms"]
                if vm["host"] in together and rest["lives"].get(vm["name"]) in bound
            ]
            history.broken(49, "apart", rest["t"], f"{names} must be apart, and run on {together}")


def cordons(history):
    for command in history.commands("host", "list") if not history.events["restore"] else ():
        for host in command["value"] if command["code"] == 0 else ():
            orders = (
                history.commands("host", "cordon")
                + history.commands("host", "uncordon")
                + history.commands("host", "delete")
            )
            orders = [each for each in orders if host["name"] in each["words"]] + history.commands(
                "drain", host["name"]
            )
            last = max(
                (each["t"] for each in orders if each["code"] == 0 and each["end"] < command["t"]),
                default=0,
            )
            allowed = {"unreachable"} | (set() if last else {"ready"})
            for each in orders:
                unsure = each["code"] in (4, 5) or is_in_doubt(each)
                # A drain that leaves something on its host exits with 1, and has cordoned it.
                done = not each["code"] or (each["value"] or {}).get("state") == "committed"
                if each["t"] < command["end"] and (
                    each["end"] + 30 * unsure > last
                    if unsure or done
                    else each["end"] > command["t"]
                ):
                    allowed.add("ready" if each["words"][1] == "uncordon" else "cordoned")
            if "ready" in allowed:
                allowed.add("closed")  # That is a host without a cordon whose agent is stopping.
            if host["state"] not in allowed:
                failed = [
                    f"`{' '.join(each['words'][:3])}` gave {each['code']}: "
                    f"{each['said'].strip()[-200:]}"
                    for each in orders
                    if each["code"] and last < each["end"] and each["t"] < command["t"]
                ]
                history.broken(
                    53 if failed else 68,
                    (host["name"], "cordon"),
                    command["t"],
                    f"{host['name']} is {host['state']}, against the last order; {failed[-1:]}",
                )


def caps(history):
    for each in history.events["sample"]:
        history.promises.add(15)
        if max(each["used"] + each["reserved"], each["peak"], each["real"]) > history.events[
            "plan"
        ][0].get("cap", math.inf):
            history.broken(15, each["host"], each["t"], f"a host passed its cap: {each}")


def silences(history):
    """A VM is silent for over 6 s only if something is the matter with it, or with a host
    that has a process of it."""
    faults = [each for each in history.events["fault"] if each["kind"] != "command_freeze"]
    for life in history.made if history.events["plan"][0].get("cap", math.inf) > 5000 else ():
        history.promises.add(10)
        for one, other in itertools.pairwise(history.served[life]):
            if other.end - one.end < 6:
                continue
            hosts, name = {host_at(one.address), host_at(other.address)}, life.partition("g")[0]
            excuses = [
                (each["t"], each["end"] + 1)
                for each in faults
                if each["host"] in hosts
                or name in each["hit"]
                or each["kind"].startswith(("etcd", "operator"))
            ]
            excuses += [(each["t"], each["end"]) for each in history.events["restore"]]
            excuses += [(0, each["end"]) for each in history.commands("vm", "revive", life=life)]
            for pause in history.commands("vm", "pause", life=life):
                ends = (
                    each["end"]
                    for each in history.commands("vm", "resume", life=life)
                    if each["t"] > pause["end"] and not each["code"]
                )
                excuses.append((pause["t"], min(ends, default=math.inf)))
            for start, end in without((one.end, other.end), excuses):
                if end - start > 6:
                    history.broken(
                        10,
                        life,
                        start,
                        f"{life} was silent for {end - start:.1f} s with no cause, between "
                        f"{one.address} and {other.address}",
                    )


def endings(history):
    history.promises.update((34, 35))
    for each in history.events["exit"]:
        retired = any(
            command["code"] != 2
            and each["node"] in command["words"]
            and 0 < each["t"] - command["t"] < 20
            for command in history.commands("host", "delete")
        )
        # Promise 71: an agent whose host was deleted stops, however late it reaches etcd.
        retired |= each["status"] == 1 and any(
            command["code"] == 0 and each["started"] < command["end"] < each["t"]
            for command in history.commands("host", "delete", each["node"])
        )
        if not each["caused"] and not each["node"].startswith("e") and not retired:
            history.broken(
                34,
                (each["status"], history.restoring({"t": each["t"], "end": each["t"]}, 15)),
                each["t"],
                f"{each['node']} ended by itself, with {each['status']}",
            )
    for each in history.events["command"]:
        if each["hung"] or each["code"] not in range(6) or each["value"] is None:
            history.broken(
                35,
                each["t"],
                each["t"],
                f"`{' '.join(each['words'])}` gave {each['code']} after "
                f"{each['end'] - each['t']:.0f} s: {each['said'][-150:]!r}",
            )


def libraries(history):
    """They write page 13 one after the other, so it never falls below what they were told."""
    for life in history.made:
        acknowledged = 0
        for each in without_the_given_up(history, life):
            if each.client in ("cli", "cluster", "pipeline") and each.outcome == "ok":
                history.promises.add(60)
                number = int(each.value.split(".")[3]) if ".13.l." in each.value else 0
                if number < acknowledged:
                    history.broken(
                        60,
                        life,
                        each.end,
                        f"{each.client} read {each.value} after its write {acknowledged}",
                    )
                acknowledged = number


def quarantines(history):
    listings = [each for each in history.commands("host", "list") if each["code"] == 0]
    for one, other in itertools.pairwise(listings):
        before, after = (
            {
                (host["name"], name)
                for host in each["value"]
                if host["state"] != "unreachable"
                for name in host.get("vms_set_aside", ())
            }
            for each in (one, other)
        )
        for host, name in before & after:
            history.promises.add(69)
            for life in (each for each in history.made if each.startswith(f"{name}g")):
                if any(
                    host_at(each.address) == host
                    for each in history.between(life, one["end"], other["t"])
                ):
                    history.broken(69, life, one["end"], f"{life} answered in quarantine on {host}")
    for command in history.commands("drain") + history.commands("migrate"):
        for field in ("lost_vms", "missing_vms"):
            for name in (command["value"] or {}).get(field, ()):
                life = command["lives"].get(name)
                if (
                    life in history.made
                    and history.made[life]["end"] < command["t"]
                    and history.between(life, command["end"])
                ):
                    history.broken(
                        69, life, command["end"], f"{life} was in {field}, and answered later"
                    )


def ledger(history):
    """Every member lists the rules that were confirmed, unless a restore has taken them back."""
    made, deleted = (
        {each["words"][2]: each for each in history.commands("rule", verb)}
        for verb in ("create", "delete")
    )

    def stands(order, listing):
        undone = any(
            each["taken"] < order["end"] and order["t"] < each["end"] and each["t"] < listing["end"]
            for each in history.events["restore"]
        )
        return order["code"] == 0 and order["end"] < listing["t"] and not undone

    for listing in (each for each in history.commands("rule", "list") if each["code"] == 0):
        history.promises.update(
            [56] * any(each["kind"].endswith("disk") for each in history.events["fault"])
        )
        names, member = {rule["name"] for rule in listing["value"]}, listing["through"]
        for name, creation in made.items():
            deletion = deleted.get(name, {"t": math.inf, "end": math.inf, "code": 1})
            if name not in names and stands(creation, listing) and listing["end"] < deletion["t"]:
                history.broken(56, name, listing["t"], f"rule {name} is missing, through {member}")
            elif name in names and stands(deletion, listing):
                history.broken(56, name, listing["t"], f"rule {name} is back, through {member}")
            elif name in names and creation["code"] and not is_in_doubt(creation):
                history.broken(
                    53,
                    name,
                    creation["t"],
                    f"rule {name} was made in spite of: {creation['said'].strip()}",
                )


def members(history):
    returns = history.events["members"]
    for each in returns:
        if not each["back"]:
            history.broken(76, "back", each["t"], "a member had not come back after a minute")
    outages = [
        each for each in history.events["fault"] if each["kind"].startswith(("etcd", "operator"))
    ] + history.events["restore"]
    outages = [
        (
            each["t"],
            each["end"] + 1
            if each.get("host") == "operator"
            else min(
                (back["end"] for back in returns if back["end"] > each["end"]), default=math.inf
            ),
        )
        for each in outages
    ]
    for command in (each for each in history.commands("rule") if "through" in each):
        history.promises.add(76)
        order, took = " ".join(command["words"][:3]), command["end"] - command["t"]
        excused = any(start < command["end"] and command["t"] < end for start, end in outages)
        if took > FEW_S:
            history.broken(76, "slow", command["t"], f"`{order}` took {took:.0f} s")
        elif command["code"] and command["through"] == "all" and not excused:
            history.broken(
                76,
                "failed",
                command["t"],
                f"`{order}` failed with two members up: {command['said'].strip()}",
            )
    for rest in history.rests:
        if rest["recovery"].get("recovering"):
            history.broken(
                44, "recovery", rest["t"], f"every host is back, and yet: {rest['recovery']}"
            )


def trespasses(history):
    for each in history.events["trespass"]:
        promise = {"stranger": 51, "revoked": 84, "viewer": 86}[each["who"]]
        history.promises.add(promise)
        if each["code"] == 0 or each["printed"]:
            history.broken(
                promise,
                each["order"],
                each["t"],
                f"`{each['order']}` was obeyed, from a {each['who']}",
            )


def metrics(history):
    for rest in history.rests:
        for host in rest["hosts"]:
            history.promises.update((54, 88))
            name, figures = host["name"], rest["metrics"][host["name"]]
            states = collections.Counter(vm["state"] for vm in rest["vms"] if vm["host"] == name)
            truths = {f'vms{{state="{state}"}}': states[state] for state in ("running", "paused")}
            truths |= {"cordoned": host["state"] == "cordoned", "etcd_up": 1, "frames_leaked": 0}
            for key, truth in (truths | {"/healthz": 200, "/readyz": 200}).items():
                if figures.get(key) != truth:
                    history.broken(
                        88 if key[0] == "/" else 54,
                        (name, key),
                        rest["t"],
                        f"{key} of {name} is {figures.get(key)} at rest, and not {truth}",
                    )


def events(history):
    """An order that succeeded is an event, unless its agent ended or a restore came since."""
    offset = history.events["plan"][0]["clock_offset"]
    actions = dict(create="create", clone="create", pause="pause", label="label")
    for rest, command in itertools.product(history.rests, history.events["command"]):
        words, value = command["words"], command["value"]
        action = (
            actions.get(words[1])
            if words[0] == "vm"
            else words[0] == "migrate" and "--dry-run" not in words and "migrate"
        )
        if not action or command["code"] or command["end"] > rest["t"]:
            continue
        if history.restoring({"t": command["t"], "end": rest["end"]}) or not isinstance(
            rest["log"], list
        ):
            continue
        hosts = {
            each.get("source") or each.get("host")
            for each in (value if isinstance(value, list) else [value])
        }
        writers = MEMBERS if action == "label" else hosts
        if any(
            each["node"] in writers and command["t"] < each["t"] < rest["end"]
            for each in history.events["exit"]
        ):
            continue
        history.promises.add(88)
        mark = (
            value["id"]
            if action == "migrate"
            else words[-1]
            if action == "label"
            else words[2 + (words[1] == "clone")]
        )
        if not any(
            (each["who"], each["action"]) == ("operator", action)
            and command["t"] - 1 < each["time_unix_ms"] / 1000 - offset < command["end"] + 1
            and mark in (each["migration"], *re.split(r"[ ,:]+", each["what"]))
            for each in rest["log"]
        ):
            history.broken(88, action, command["t"], f"`{' '.join(words[:4])}` left no event")


JUDGES = (
    libraries,
    quarantines,
    ledger,
    members,
    trespasses,
    metrics,
    events,
    values,
    given_up_writes,
    deletions,
    creations,
    survival,
    lost_is_final,
    pauses,
    labels,
    drains,
    statuses,
    rests,
    addresses,
    templates,
    rules,
    cordons,
    caps,
    silences,
    endings,
)


def judge(record):
    history = History(record)
    for each in JUDGES:
        each(history)
    return history


if __name__ == "__main__":
    for folder in sys.argv[1:]:
        for finding in judge(Record.load(Path(folder))).findings.values():
            print(Path(folder).name, describe(finding))
