"""Promise: a roll leaves a site "as spread out as it was", and its dry run gives the plan
(docs/fleet.md).

Steps: a has one small VM, b two large ones, and the small host c three small ones. There is no
spare, and no fault. A dry run, and then the roll.
Expected: each group ends on a host of its own, as the plan says; the VM of a would fit on c. Or the
plan warns.
Instead: the plan refills c with the large VMs, which need twice its memory. The roll fails that,
and can never be done.
Control: c is as large as the others.
"""

from lab import CONTROL, judge
from lab_rolls import QUIET, Site, reasons_of


def case():
    with Site({"a": "128MiB", "b": "128MiB", "c": "128MiB" if CONTROL else "24MiB"}) as lab:
        lab.cli("template", "create", "large", "--host", "b", "--size", "32MiB")
        for name in ("b0", "b1"):
            lab.cli("vm", "create", name, "--host", "b", "--template", "large", *QUIET)
        lab.populate(a=1, c=3)
        plan = lab.do("fleet", "roll", "--no-restart", "--exec", "true", "--dry-run")
        end, after = (
            lab.result(lab.roll("--no-restart", "--exec", "true", "--backoff", "100ms"), 80),
            lab.layout(),
        )
        warned = (
            plan["rc"] != 0 or plan["stranded"] or plan["most_vms_after"] > plan["most_vms_before"]
        )
        planned = [
            (m["host"], m["destination"]) for wave in plan.get("waves", []) for m in wave["moves"]
        ]
        return (
            end["rc"] == 0 or bool(warned),
            (
                f"the plan was {planned}; the roll exited {end['rc']} as {end['state']}, and left"
                f" {after}; {reasons_of(end)}"
            ),
        )


judge(case)
