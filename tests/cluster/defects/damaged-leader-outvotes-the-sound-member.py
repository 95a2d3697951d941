"""Promises 56 and 76: a damaged member loses no write.

Steps: all members stop. `two` gets a flipped bit in a rule's key, and `three` an empty disk. All
start.
Expected: the rule stays.
Instead: if `two` leads, `three` is sent its data, and the two outvote `one`.
Control: `three` keeps its disk.
"""

from pathlib import Path
from time import sleep

from lab import CONTROL, judge, sh, wait
from lab_members import M, fleet, flip, members, ok, recovered, restore, rules, say, stop, working


def case():
    # A restore cuts etcd's log, so that a new member is sent the leader's database.
    fleet("")
    ok("host list")
    ok("etcd snapshot snap")
    restore("snap")
    recovered()
    ok("rule create dongle --stay licence=usb")
    sleep(2)
    stop(*M)
    flip("two")
    if not CONTROL:
        sh("rm -rf three")
    members()
    working()
    sleep(8)
    say("etcd status")
    print(sh("grep -hE 'giving up the seat|not that of|old or damaged' one.log || true"))
    seen = {n: (wait(lambda: (r := rules(n)) is not None and [r], 30) or [None])[0] for n in M}
    return (
        all(r == ["dongle"] for r in seen.values()),
        (
            f"the members list {seen}; the sound member `one` gave up its data:"
            f" {'giving up the seat' in Path('one.log').read_text()}"
        ),
    )


judge(case)
