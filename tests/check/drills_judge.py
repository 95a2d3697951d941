"""Holds the record of a trial of drills to the promises. Usage: drills_judge.py FOLDER...

The judge of a drill has its name. It yields a promise and whether that held.
"""

import itertools
import re
import sys
from pathlib import Path
from types import SimpleNamespace

import churn_judge
from judge import describe
from record import FINAL, Record, host_at

SLACK_S = 2  # For the drill's own polling and commands.
JUDGES = {}


def judges(function):
    JUDGES[function.__name__] = function


@judges
def recalls(saw, history):
    start, end = saw.span
    asked = [each for each in history.record.requests[saw.life] if start < each.start < end]
    unanswered = [each for each in asked if each.client[0] == "f" and each.outcome == "unknown"]
    yield 57, all(each.end - each.start > 0.45 for each in unanswered)  # The client gave those up.
    if hasattr(saw, "read"):
        yield 60, saw.read == saw.written


@judges
def quitter(saw, _):
    yield 58, not saw.fallen


@judges
def followers(saw, _):
    saw.answers = [(name, value, read) for name, value, read in saw.answers if read != value]
    yield 60, not saw.answers
    yield 55, not saw.answers


@judges
def plain_clients(saw, _):
    yield 59, "new" not in saw.pages
    yield 62, saw.replies > 0


@judges
def damage(saw, _):
    yield 37, saw.state == "aborted" and saw.mismatches and saw.home


@judges
def lease(saw, _):
    yield 38, not saw.answered and not saw.written


@judges
def crowding(saw, _):
    yield 39, saw.state == "aborted" and (saw.waits or not saw.full)


@judges
def orphans(saw, _):
    yield 40, saw.ended < 3 + SLACK_S and saw.swept < 6 + SLACK_S


@judges
def stuck_vm(saw, _):
    yield 41, saw.state in ("aborted", "refused") and saw.named and saw.took < 10 + SLACK_S


@judges
def doubt(saw, _):
    yield 42, not saw.commits and (saw.said or not saw.open)


@judges
def again(saw, _):
    yield 72, saw.state == "committed" and not saw.resent


@judges
def two_copies(saw, _):
    yield 78, saw.serving == ["a"] and saw.kept


@judges
def second_agent(saw, _):
    yield 45, not any(saw.joined) and saw.untouched


@judges
def unknown_holder(saw, _):
    yield 73, not any(saw.joined) and saw.untouched


@judges
def terminal(saw, _):
    yield 74, all(saw.served) and saw.untouched


@judges
def bad_folder(saw, _):
    yield 46, set(saw.states) == {"running"}


@judges
def lost_file(saw, _):
    yield 79, saw.held


@judges
def deleted_host(saw, _):
    yield 71, saw.stopped and saw.ended and saw.state == "cordoned" and saw.untouched


@judges
def outage(saw, _):
    yield 76, saw.code == 1 and saw.took < churn_judge.FEW_S and saw.state == "ready"
    yield 88, saw.health == [200, 503] and saw.followed == 1


@judges
def noise(saw, _):
    yield 52, saw.untouched
    for port, limit in dict(data=3, http=5, api=10).items():
        yield 87, saw.kept[port] < limit + SLACK_S


@judges
def damaged_record(saw, _):
    yield 85, not saw.missing and saw.untouched


@judges
def which_cluster(saw, _):
    yield 75, saw.right_flag == 0 and saw.wrong_flag == 1 and saw.kept


@judges
def roll(saw, history):
    spans = sorted(saw.hooks.values())
    once = saw.code == 0 and all(len(span) == 2 for span in spans)
    yield 50, once and all(one[1] < other[0] for one, other in itertools.pairwise(spans))
    for (host, span), life in itertools.product(saw.hooks.items(), saw.lives):
        served = history.between(life, span[0], span[-1]) if span else []
        yield 81, all(host_at(each.address) != host for each in served)
    yield 82, saw.cordoned == ["c"] and len(saw.homes) == 1


@judges
def loan_damage(saw, _):
    yield 37, saw.state == "aborted" and saw.same


@judges
def no_link(saw, _):
    yield 39, saw.code == 0


@judges
def thousand(saw, _):
    yield 40, saw.code == 0 and saw.moved == 1000


@judges
def lumenfield(saw, _):
    yield 55, saw.unshared == 3 and saw.shared == 0 and saw.moved


@judges
def full_source(saw, _):
    refused = saw.code == 3 and saw.named and saw.homes == ["a"]
    yield 41, refused or saw.code == 0 and saw.homes == ["b"]


@judges
def frozen_vm(saw, _):
    if saw.state == "committed":  # It was stopped between two steps, so it could be moved.
        return
    yield 41, saw.state in ("aborted", "refused") and saw.named and saw.took < 10 + SLACK_S


@judges
def crowd(saw, _):
    yield 62, saw.served == 4090 and saw.later == 110
    yield 26, saw.code == 0 and saw.sent_on == 4000


@judges
def garbage(saw, _):
    yield 62, not saw.hung and not saw.differ and saw.same and saw.kib < 64 << 10
    yield 52, saw.untouched


@judges
def vanished(saw, _):
    yield 62, saw.took < 180


@judges
def instant(saw, _):
    yield 67, not saw.torn and saw.served and (saw.whole or saw.code)


@judges
def slowed(saw, _):
    yield 67, saw.seconds_of_work > 8 - 2


@judges
def interrupted(saw, _):
    yield 72, not saw.wrong and saw.home


@judges
def wire(saw, _):
    yield 51, not saw.plain and saw.renewed == 0 and saw.state == "committed"


@judges
def figures(saw, _):
    yield 54, saw.outcomes == [1, 1, 1] and saw.vms == saw.running == [1, 1, 0]
    yield 54, 0.9 < saw.share_of_bytes < 1.1


@judges
def other_machine(saw, _):
    yield 73, not any(saw.joined) and saw.untouched


@judges
def unread_log(saw, _):
    yield 46, not any(saw.codes) and saw.alive and saw.state == "running"


@judges
def failed_fetch(saw, _):
    others = set(saw.holders) - {"a"}
    named = all(re.search(rf"\b{host}\b", saw.said) for host in others)
    yield 80, named if saw.code else others == {"b", "c"}
    yield 47, "a" in saw.holders and others.issuperset(saw.grown + saw.files)


@judges
def last_copy(saw, _):
    yield 47, all(saw.left)


@judges
def rotten_file(saw, _):
    yield 47, all(saw.codes)
    yield 79, len(saw.problems) == 1 and "damaged" in saw.problems[0]


@judges
def replaced_template(saw, _):
    yield 77, all(saw.new)


@judges
def placement(saw, _):
    yield 49, saw.chosen and saw.code == 0 and saw.families == ["bb", "cc"]


@judges
def steered_roll(saw, _):
    yield 50, not saw.early and saw.failed and saw.code == 0
    yield 82, saw.rival and len(saw.paused) == 1 and saw.hooks == ["a", "a", "b", "c"]


@judges
def cancelled_roll(saw, _):
    yield 82, saw.code == 0 and saw.home and saw.other == "committed"
    yield 82, set(saw.states) == {"ready"}


@judges
def revoked_host(saw, _):
    yield 84, saw.state == "aborted" and saw.took < 1 + SLACK_S and saw.home and saw.again


@judges
def no_certificate(saw, _):
    yield 51, not saw.answered


@judges
def every_order(saw, _):
    yield 88, not saw.unrecorded


@judges
def ledger(saw, _):
    yield 3, not saw.lost and not saw.disorder
    yield 4, not saw.executed


@judges
def calm_ledger(saw, history):
    yield from JUDGES["ledger"](saw, history)
    yield 57, not saw.broken and not saw.errors


@judges
def commit_ledger(saw, history):
    yield from JUDGES["ledger"](saw, history)


@judges
def split_ledger(saw, history):
    yield from JUDGES["ledger"](saw, history)
    yield 89, not saw.missing and not saw.untrue and not saw.hung


@judges
def deadline_ledger(saw, history):
    yield from JUDGES["ledger"](saw, history)
    yield 90, not saw.missing and not saw.untrue and not saw.overtaken


@judges
def save_ledger(saw, history):
    yield from JUDGES["ledger"](saw, history)
    yield 91, not saw.missing and not saw.twice


def kept_all(promise):
    """The judge of a drill in which nothing excuses a missing VM or an untrue report."""

    def judge_drill(saw, history):
        yield from JUDGES["ledger"](saw, history)
        yield promise, not saw.missing and not saw.untrue and not saw.hung

    return judge_drill


KEEP_ALL = {
    "to_disk_ledger": 92,
    "shutdown_ledger": 92,
    "busy_saves": 92,
    "stranded_saves": 92,
    "roll_ledger": 93,
    "rebalance_ledger": 94,
    "upgrade_ledger": 95,
    "real_moves": 96,
    "real_saves": 96,
    "disk_moves": 97,
    "large_ledger": 89,
    "timed_shutdown_ledger": 92,
    "joining_ledger": 98,
}
JUDGES |= {name: kept_all(promise) for name, promise in KEEP_ALL.items()}


@judges
def busy_roll(saw, history):
    for (host, start, end), life in itertools.product(saw.hooks, history.served):
        yield 81, all(host_at(each.address) != host for each in history.between(life, start, end))
    for one, other in itertools.pairwise(sorted(saw.hooks)):
        yield 50, one[0] != other[0] or one[2] < other[1]


@judges
def failed_orders(saw, _):
    yield 53, not saw.changed


@judges
def parted_member(saw, _):
    yield 56, not saw.stale
    yield 76, not saw.failed and not saw.away


@judges
def racer(saw, _):
    yield 1, saw.same


@judges
def greedy(saw, _):
    yield 8, saw.wait < 1
    yield 11, saw.state in FINAL
    yield 30, saw.share_of_limit < 1.1


JUDGES["many_writers"] = JUDGES["greedy"]


def judge(record):
    history = churn_judge.History(record)
    for name in (
        "values",
        "given_up_writes",
        "libraries",
        "statuses",
        "addresses",
        "caps",
        "endings",
    ):
        getattr(churn_judge, name)(history)
    for drill in record.events["drill"]:
        saw = SimpleNamespace(**drill["saw"])
        for promise, held in JUDGES[drill["name"]](saw, history):
            history.promises.add(promise)
            if not held:
                history.broken(
                    promise, drill["name"], drill["t"], f"{drill['name']} saw {vars(saw)}"
                )
    return history


if __name__ == "__main__":
    for folder in sys.argv[1:]:
        for finding in judge(Record.load(Path(folder))).findings.values():
            print(Path(folder).name, describe(finding))
