"""Promise: --return-timeout is how long "the agent has to answer and pass host check"
(docs/fleet.md); "You need do nothing when etcd returns" (docs/etcd.md); reasons are true.

Steps: the hook reboots a, which answers again within a second. The runner gets no answer from etcd
from then until --return-timeout has passed.
Expected: the roll goes on when etcd is back.
Instead: a fails with "its agent has not returned", and the roll halts.
Control: etcd is back within the time.
"""

import os
from time import monotonic as now, sleep

from lab import CONTROL, judge, wait
from lab_rolls import Site, SlowReplies, reasons_of, steps_of


def case():
    with Site("ab") as lab:
        way = SlowReplies(lab, b"never")
        os.environ["CARAVAN_ETCD"] = way.url
        roll = lab.roll("--no-restart", "--exec", lab.hook(), "--return-timeout", "10s")
        os.environ["CARAVAN_ETCD"] = lab.url
        assert wait(lambda: lab.hooks() == ["a"], 20)
        lab.power_off("a")
        lab.release()
        assert wait(lambda: lab.steps()["a"] == "returning", 10)
        began = now()
        sleep(0.3)
        way.open.clear()
        lab.power_on("a")
        lab.cli("host", "check", "a")
        back = now() - began
        assert back < 7
        sleep(0 if CONTROL else 25)
        way.open.set()
        end = lab.result(roll, 60)
        return (
            steps_of(end)["a"] == "done",
            (
                f"a passed its check after {back:.1f} s of 10; the roll ended as {end['state']}:"
                f" {steps_of(end)}, {reasons_of(end)}"
            ),
        )


judge(case)
