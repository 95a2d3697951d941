"""Shows that the judge accepts each drill's sound outcome, and rejects each planted lie."""

from churn_selftest import LIFE, Sample
from drills_judge import JUDGES, KEEP_ALL, judge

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
    "loan_damage": [dict(state="aborted", same=True), (37, dict(same=False))],
    "no_link": [dict(code=0), (39, dict(code=3))],
    "thousand": [dict(code=0, moved=1000), (40, dict(moved=999))],
    "lumenfield": [dict(unshared=3, shared=0, moved=True), (55, dict(unshared=0))],
    "full_source": [
        dict(code=3, named=True, homes=["a"]),
        (41, dict(named=False)),
        (41, dict(code=0)),
    ],
    "frozen_vm": [dict(state="aborted", named=True, took=10), (41, dict(took=13))],
    "crowd": [
        dict(served=4090, later=110, code=0, sent_on=4000),
        (62, dict(later=6)),
        (26, dict(sent_on=3999)),
    ],
    "garbage": [
        dict(hung=[], differ=[], same=True, kib=900, untouched=True),
        (62, dict(same=False)),
        (52, dict(untouched=False)),
    ],
    "vanished": [dict(took=150), (62, dict(took=200))],
    "instant": [
        dict(torn=[], served=True, whole=False, code=1),
        (67, dict(torn=[[1, 2]])),
        (67, dict(code=0)),
    ],
    "slowed": [dict(seconds_of_work=7), (67, dict(seconds_of_work=5))],
    "interrupted": [dict(wrong=[], home=True), (72, dict(wrong=[(1, "")]))],
    "wire": [dict(plain=False, renewed=0, state="committed"), (51, dict(plain=True))],
    "figures": [
        dict(outcomes=[1, 1, 1], vms=[1, 1, 0], running=[1, 1, 0], share_of_bytes=1),
        (54, dict(outcomes=[2, 1, 1])),
        (54, dict(share_of_bytes=2)),
    ],
    "other_machine": [dict(joined=[False], untouched=True), (73, dict(joined=[True]))],
    "unread_log": [dict(codes=[0], alive=True, state="running"), (46, dict(alive=False))],
    "failed_fetch": [
        dict(code=1, said="it stays on b", holders=["a", "b"], grown=["b"], files=["b"]),
        (80, dict(said="it failed")),
        (47, dict(files=["c"])),
    ],
    "last_copy": [dict(left=[1, 2]), (47, dict(left=[1, 0]))],
    "rotten_file": [
        dict(codes=[1, 1], problems=["its file is damaged"]),
        (47, dict(codes=[1, 0])),
        (79, dict(problems=[""])),
    ],
    "replaced_template": [dict(new=[True, True]), (77, dict(new=[True, False]))],
    "placement": [
        dict(chosen=True, code=0, families=["bb", "cc"]),
        (49, dict(families=["bc", "cb"])),
    ],
    "steered_roll": [
        dict(early=[], rival=1, paused=["c"], failed=1, code=0, hooks=["a", "a", "b", "c"]),
        (50, dict(early=["c"])),
        (82, dict(paused=["c", "a"])),
    ],
    "cancelled_roll": [
        dict(code=0, home=True, other="committed", states=["ready"]),
        (82, dict(other="aborted")),
        (82, dict(states=["cordoned"])),
    ],
    "revoked_host": [dict(state="aborted", took=0.1, home=True, again=3), (84, dict(again=0))],
    "no_certificate": [dict(answered=[]), (51, dict(answered=[8900]))],
    "every_order": [dict(unrecorded=[]), (88, dict(unrecorded=["vm dump v1"]))],
    "ledger": [
        dict(lost=[], disorder=[], executed=[]),
        (3, dict(lost=["v1 0"])),
        (3, dict(disorder=["v1 0"])),
        (4, dict(executed=["v1 0"])),
    ],
    "commit_ledger": [dict(lost=[], disorder=[], executed=[]), (3, dict(lost=["v1 0"]))],
    "split_ledger": [
        dict(lost=[], disorder=[], executed=[], missing=[], untrue=[], hung=[]),
        (3, dict(lost=["v1 0"])),
        (89, dict(missing=[("v1", 0)])),
        (89, dict(untrue=["v1"])),
        (89, dict(hung=[["drain", "a"]])),
    ],
    "deadline_ledger": [
        dict(lost=[], disorder=[], executed=[], missing=[], untrue=[], overtaken=[]),
        (90, dict(missing=["v1"])),
        (90, dict(untrue=["v1"])),
        (90, dict(overtaken=[[False, True]])),
    ],
    "save_ledger": [
        dict(lost=[], disorder=[], executed=[], missing=[], twice=[]),
        (3, dict(lost=["v1 0"])),
        (91, dict(missing=[["lost"]])),
        (91, dict(twice=["v1"])),
    ],
    "busy_roll": [
        dict(hooks=[("a", 30, 31), ("a", 32, 33)]),
        (81, dict(hooks=[("a", 11, 13)])),
        (50, dict(hooks=[("a", 30, 32), ("a", 31, 33)])),
    ],
    "failed_orders": [dict(changed=[]), (53, dict(changed=[("vm delete", 1, "")]))],
    "parted_member": [
        dict(stale=[], failed=[], away=[]),
        (56, dict(stale=["e1"])),
        (76, dict(failed=["migrate"])),
        (76, dict(away=["a"])),
    ],
    "racer": [dict(same=True), (1, dict(same=False))],
    "greedy": [
        dict(wait=0.6, state="committed", share_of_limit=1),
        (8, dict(wait=1.5)),
        (11, dict(state="lent")),
        (30, dict(share_of_limit=1.5)),
    ],
    "calm_ledger": [
        dict(lost=[], disorder=[], executed=[], broken=[], errors=[]),
        (3, dict(lost=["v1 0"])),
        (57, dict(broken=["v1"])),
    ],
}
CASES["many_writers"] = CASES["greedy"]
for name, promise in KEEP_ALL.items():
    CASES[name] = [
        dict(lost=[], disorder=[], executed=[], missing=[], untrue=[], hung=[]),
        (3, dict(lost=["v1 0"])),
        *((promise, {what: ["v1"]}) for what in ("missing", "untrue", "hung")),
    ]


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
