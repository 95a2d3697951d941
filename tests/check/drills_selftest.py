"""Shows that the judge accepts each drill's sound outcome, and rejects each planted lie."""

from churn_selftest import LIFE, Sample
from drills_judge import JUDGES, judge

HOOKS = {"a": [30, 31], "b": [5, 6], "c": [8, 9]}
KEPT = {"data": 3, "http": 5, "api": 10}
# For each drill: what it should see, and then (promise, what it sees instead).
CASES = {
    "recalls": [
        dict(life=LIFE, span=(5, 9), written="2", read="2"),
        (57, dict(span=(39, 41))),
        (60, dict(read="1")),
    ],
    "quitter": [dict(fallen=[]), (58, dict(fallen=["page 1: 7 after 8"]))],
    "followers": [
        dict(answers=[("cli", "1", "1")]),
        (55, dict(answers=[("cli", "1", "error")])),
        (60, dict(answers=[("cli", "2", "1")])),
    ],
    "plain_clients": [
        dict(pages=[""], replies=9),
        (59, dict(pages=["new"])),
        (62, dict(replies=0)),
    ],
    "damage": [
        dict(state="aborted", mismatches=1, home=True),
        (37, dict(state="committed")),
        (37, dict(mismatches=0)),
    ],
    "lease": [dict(answered=False, written=0), (38, dict(answered=True)), (38, dict(written=1))],
    "crowding": [
        dict(state="aborted", full=True, waits=True),
        (39, dict(state="suspended")),
        (39, dict(waits=False)),
    ],
    "orphans": [dict(ended=3, swept=4), (40, dict(ended=6)), (40, dict(swept=9))],
    "stuck_vm": [
        dict(state="aborted", named=True, took=10),
        (41, dict(named=False)),
        (41, dict(took=13)),
    ],
    "doubt": [dict(commits=0, said=True, open=1), (42, dict(commits=1)), (42, dict(said=False))],
    "again": [dict(state="committed", resent=0), (72, dict(state="refused")), (72, dict(resent=1))],
    "two_copies": [
        dict(serving=["a"], kept=True),
        (78, dict(serving=["a", "b"])),
        (78, dict(kept=False)),
    ],
    "second_agent": [dict(joined=[False, False], untouched=True), (45, dict(joined=[False, True]))],
    "unknown_holder": [dict(joined=[False], untouched=True), (73, dict(joined=[True]))],
    "terminal": [dict(served=[True], untouched=True), (74, dict(served=[False]))],
    "bad_folder": [dict(states=["running"]), (46, dict(states=["running", "unknown"]))],
    "lost_file": [dict(code=0, held=True), (79, dict(held=False))],
    "deleted_host": [
        dict(stopped=True, ended=True, state="cordoned", untouched=True),
        (71, dict(stopped=False)),
        (71, dict(state="ready")),
    ],
    "outage": [
        dict(code=1, took=3, state="ready", health=[200, 503], followed=1),
        (76, dict(state="cordoned")),
        (88, dict(health=[200, 200])),
        (88, dict(followed=0)),
    ],
    "noise": [
        dict(kept=KEPT, untouched=True),
        (52, dict(untouched=False)),
        (87, dict(kept=KEPT | {"data": 9})),
    ],
    "damaged_record": [dict(missing=[], untouched=True), (85, dict(missing=["a"]))],
    "which_cluster": [
        dict(right_flag=0, wrong_flag=1, kept=True),
        (75, dict(wrong_flag=0)),
        (75, dict(kept=False)),
    ],
    "roll": [
        dict(code=0, hooks=HOOKS, lives=[LIFE], homes=["b"], cordoned=["c"]),
        (50, dict(hooks=HOOKS | {"c": [8, 9, 11, 12]})),
        (50, dict(hooks=HOOKS | {"c": [5.5, 7]})),
        (81, dict(hooks=HOOKS | {"a": [11, 13]})),
        (82, dict(cordoned=[])),
    ],
}


def violations(name, saw):
    sample = Sample()
    sample.ask(40.7, "GET", 0, "unknown")  # A connection breaks.
    sample.add("drill", 2, name=name, saw=saw)
    return sample.violations(judge)


def main():
    assert CASES.keys() == JUDGES.keys()
    for name, (sound, *lies) in CASES.items():
        assert not violations(name, sound), f"the judge rejects a sound {name}"
        for promise, lie in lies:
            assert promise in violations(name, sound | lie), f"the judge missed {lie} in {name}"
    count = sum(len(case) - 1 for case in CASES.values())
    print(f"Self-test: the judge of drills rejects {count} planted records.")


if __name__ == "__main__":
    main()
