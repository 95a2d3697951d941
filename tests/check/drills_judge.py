"""Holds the record of a trial of drills to the promises. Usage: drills_judge.py FOLDER...

The judge of a drill has its name. It yields a promise and whether that held.
"""

import itertools
import sys
from pathlib import Path
from types import SimpleNamespace

import churn_judge
from judge import describe
from record import Record, host_at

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
