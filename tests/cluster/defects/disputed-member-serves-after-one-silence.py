"""Promises 56 and 49: a member whose data is disputed refuses calls until a third decides.

Steps: `three` is down, and `two` restarts with a flipped bit. `one` then stands still for 8 s.
Expected: `two` goes on refusing.
Instead: it answers, and lacks a rule.
Control: `one` does not stand still.
"""

import signal
from pathlib import Path
from time import sleep

from lab import CONTROL, judge, sh, wait
from lab_members import M, P, fleet, flip, member, ok, rules, run, say, stop


def case():
    fleet("")
    ok("rule create dongle --stay licence=usb")
    sleep(2)
    stop("three")
    stop("two")
    flip("two")
    member("two")
    assert wait(lambda: "no answer from three" in sh("tail -3 two.log"))
    Path("two.vouched").touch()
    assert wait(
        lambda: "a third must decide" in run(f"rule list --etcd https://{M['two']}:2379").stderr, 40
    )
    say("etcd status")
    print("one lists", rules("one"))
    if not CONTROL:
        P["one"].send_signal(signal.SIGSTOP)
    sleep(8)
    P["one"].send_signal(signal.SIGCONT)
    sleep(10)
    seen = rules("two")
    return (
        seen != [],
        f"10 s later the damaged member lists {seen}, and the sound one {rules('one')}",
    )


judge(case)
