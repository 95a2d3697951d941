"""Promise: --selector limits a roll to its hosts, and a refill takes "one of the two groups that
were put together" (docs/fleet.md).

Steps: a roll of site x has no spare, and doubles two hosts' VMs up. One of those VMs is deleted,
and a new one of that name is made on host z of site y.
Expected: the new VM stays on z.
Instead: the refill moves it to site x, and the roll exits 0.
Control: the new VM has another name.
"""

from lab import CONTROL, judge, wait
from lab_rolls import Site


def case():
    with Site("abz", {"z": "site=y"}) as lab:
        lab.populate(a=2, b=3, z=1)
        roll = lab.roll("--selector", "site=x", "--no-restart", "--exec", lab.hook())
        assert wait(lab.hooks, 20)
        old = next(
            (host["lodgers"][0] for host in lab.status()["hosts"] if host.get("lodgers")), "b0"
        )
        new = "other" if CONTROL else old
        lab.cli("vm", "delete", old)
        lab.vm(new, "z")
        lab.release()
        end, layout = lab.result(roll, 80), lab.layout()
        return (
            new in layout["z"],
            (
                f"{new} was made on z, in site y; the roll of site x exited {end['rc']}, and left"
                f" {layout}"
            ),
        )


judge(case)
