"""Promise: "A drain that is given no --to goes to a neighbour that is reachable, is not cordoned
and has room" (docs/fleet.md).

Steps: the path between a and b drops large packets, as with a wrong MTU. c is empty and sound.
`drain a` is run twice.
Expected: the VMs go to c.
Instead: each drain picks b, waits for --resume-within, and exits 3 without having tried c, which it
lists as fitting.
Control: the link is up.
"""

from lab import CONTROL, judge
from lab_rolls import Site


def case():
    with Site("abc") as lab:
        lab.populate(a=2, b=0)
        if not CONTROL:
            lab.drop_large("a", "b")
        drains = [lab.do("drain", "a")]
        if drains[0]["rc"] != 0:
            drains.append(lab.do("drain", "a"))
        return (
            drains[0]["rc"] == 0,
            (
                f"{[(d['rc'], d['destination'], d['reason']) for d in drains]}; candidates that"
                f" fit: {[c['host'] for c in drains[-1]['candidates'] if c['fits']]};"
                f" {lab.layout()}"
            ),
        )


judge(case)
