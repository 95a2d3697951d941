"""Promise: "The drain itself first cordons the host", and one that finds a VM in another migration
fails "before a migration exists" (docs/operating.md).

Steps: while another operator moves one VM of a, `drain a --split` is run. There is no fault.
Expected: nothing moves, as without --split, or a is cordoned.
Instead: one group moves, the command exits 5, and a is left ready, so that placement sends it new
VMs.
Control: nobody else moves a VM.
"""

from lab import CONTROL, judge
from lab_rolls import Site


def case():
    with Site({"a": "128MiB", "b": "26MiB", "c": "26MiB", "z": "64MiB"}, {"z": "site=y"}) as lab:
        lab.populate("8MiB", a=6)
        if not CONTROL:
            lab.begin("migrate", "a5", "--to", "z", "--bandwidth", "10mbit")
        drain = lab.do("drain", "a", "--split")
        assert all(lab.final(move["id"], 60) for move in lab.migrations())
        after, state = lab.layout(), lab.host("a")["state"]
        return (
            state == "cordoned" or not after["b"] + after["c"],
            f"the drain exited {drain['rc']}; a is {state}; {after}; {drain.get('error', '')}",
        )


judge(case)
