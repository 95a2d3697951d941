"""Promise 12: a migration ends only for a fault or an order.

Steps: the agents may use six processors. 120 VMs of 256 KiB leave one host, each in its own
migration.
Expected: all commit, and none loses its link.
Instead: on a busy machine some links are lost, and some commands fail.
"""

import collections
import os
from time import monotonic as now

from lab import Lab, judge

SCENARIO = """
source = { memory = "1GiB" }
destination = { memory = "1GiB" }
template = [{ name = "t", size = "256KiB" }]
[[guests]]
name = "g"
count = 120
template = "t"
writes_per_s = 1
reads_per_s = 1
cow_fraction = 0
"""


def case():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:6])
    with Lab({host: "1GiB" for host in "abc"}) as lab:
        (lab.dir / "s.toml").write_text(SCENARIO)
        lab.cli("scenario", "apply", lab.dir / "s.toml", "--source", "a", "--destination", "b")
        names, began = sorted(lab.vms()), now()
        moves = [lab.bg("migrate", name, "--to", "bc"[i % 2]) for i, name in enumerate(names)]
        ends = [lab.result(move) for move in moves]
        codes = collections.Counter(end["rc"] for end in ends)
        reason = next((end.get("error") or end["reason"] for end in ends if end["rc"]), "")
        lost = open(lab.dir / "a.log").read().count("state=suspended")
        return (
            set(codes) == {0} and not lost,
            (
                f"exit codes {dict(codes)} in {now() - began:.0f} s; {lost} links lost; "
                f"VMs are {set(vm['state'] for vm in lab.vms().values())}; {reason[:200]}"
            ),
        )


judge(case)
