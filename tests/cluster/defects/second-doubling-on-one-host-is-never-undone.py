"""Promise: a roll leaves the site "as spread out as it was", and exits 0 only if "no refill is left
to do" (docs/fleet.md).

Steps: with no spare, the roll puts the VMs of a on b. The hook of a fails, so it puts those of c on
b too. The operator mends a, retries it and resumes.
Expected: a is refilled, or the roll is incomplete and names the VMs.
Instead: exit code 0 and no word, with the VMs of a and c on one host, and a empty.
Control: the hook does not fail.
"""

from lab import CONTROL, judge
from lab_rolls import Site


def case():
    with Site("abc") as lab:
        lab.populate(a=2, b=3, c=4)
        lab.release()
        if not CONTROL:
            lab.spoil("a")
        end = lab.result(lab.roll("--no-restart", "--exec", lab.hook(), "--max-failures", 1), 60)
        if not CONTROL:
            lab.mend("a")
            lab.cli("fleet", "retry", "a")
            end = lab.do("fleet", "resume")
        after = lab.layout()
        mixed = any(len({name[0] for name in names}) > 1 for names in after.values())
        return (
            not mixed or end["rc"] != 0,
            f"the roll exited {end['rc']} as {end['state']}, and left {after}",
        )


judge(case)
