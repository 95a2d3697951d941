"""Promise: "A drain finds a neighbour with room, or proposes a split" (docs/promises.md).

Steps: b has room for all the VMs of a, but its firewall refuses a. c and d have room for them
between them. `drain a --split`.
Expected: the VMs move to c and d.
Instead: exit code 3, no split, and the advice to make room, since the split gives everything to b
again.
Control: b is cordoned.
"""

from lab import CONTROL, judge
from lab_rolls import Site


def case():
    with Site({"a": "256MiB", "b": "128MiB", "c": "24MiB", "d": "24MiB"}) as lab:
        lab.populate("8MiB", a=6)
        lab.nft(
            "b", f"add rule inet f x ip saddr {lab.ip['a']} ip protocol tcp reject with tcp reset"
        )
        if CONTROL:
            lab.cli("host", "cordon", "b")
        drain = lab.do("drain", "a", "--split")
        return (
            drain["rc"] == 0,
            (
                f"the drain exited {drain['rc']}, with the split"
                f" {[(g['destination'], g['vms']) for g in drain.get('split', [])]}:"
                f" {drain['reason']}"
            ),
        )


judge(case)
