"""Promises 88 and 54: `events --follow` outlives a restore, and events are true.

Steps: a follower has shown 1,100 events of the last minute. A snapshot is taken, a host is
cordoned, and the snapshot is restored.
Expected: each event is shown once.
Instead: all of them are shown again.
Control: there are only 100.
"""

import json
import subprocess
from collections import Counter

from lab import BIN, CONTROL, judge, wait
from lab_clients import api
from lab_tools import Fleet


def case():
    with Fleet("a") as lab:
        lab.add_vms("a", "v")
        _, messages, agent = api(lab, "a")
        shown = lab.dir / "events.json"
        words = [BIN, "events", "--follow", "-o", "json"]
        follower = subprocess.Popen(words, stdout=open(shown, "w"))

        def mark(reason):
            lab.cli("host", "cordon", "a", "--reason", reason)
            assert wait(lambda: reason in shown.read_text()), f"the follower missed {reason}"

        mark("at-first")
        order = messages.VmOrder(names=["v"])
        for _ in range(5 if CONTROL else 55):
            for call in [agent.ResumeVms.future(order, timeout=30) for _ in range(20)]:
                call.result()
        mark("in-the-snapshot")
        snapshot = lab.snapshot()
        mark("after-the-snapshot")
        lab.restore(snapshot)
        assert lab.ready()
        mark("after-the-restore")
        follower.terminate()
        follower.wait()
        counts = Counter(event["id"] for event in json.loads(shown.read_text()))
        twice = sum(count > 1 for count in counts.values())
        return twice == 0, f"{twice} of {len(counts)} events were shown twice"


judge(case)
