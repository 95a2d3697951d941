"""Promise 33: a drain that is refused changes nothing.

Steps: the paths from a to both neighbours drop large packets. `drain a --split` is run.
Expected: if it is refused, a stays ready.
Instead: it exits with 3, and a is cordoned.
Control: the paths are sound.
"""

from lab import CONTROL, judge
from lab_rolls import Site


def case():
    with Site({"a": "128MiB", "b": "26MiB", "c": "26MiB"}) as lab:
        lab.populate("8MiB", a=6)
        if not CONTROL:
            for neighbour in "bc":
                lab.drop_large("a", neighbour)
        drain = lab.do("drain", "a", "--split", "--resume-within", "10s")
        state = lab.host("a")["state"]
        return (
            drain["rc"] != 3 or state == "ready",
            f"the drain exited with {drain['rc']}, and a is {state}",
        )


judge(case)
