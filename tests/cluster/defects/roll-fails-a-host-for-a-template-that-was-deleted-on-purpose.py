"""Promise: a host fails if "a hook wipes the disk, and the host returns without the fleet's last
copy of a template" (docs/fleet.md), and reasons are true.

Steps: during the hook of a, which touches nothing, another operator deletes an old template with
`template prune --force`.
Expected: the roll goes on, or the deletion is refused.
Instead: a fails, since it "has lost the fleet's last copy", and the roll halts.
Control: the template is pruned before the roll.
"""

from lab import CONTROL, judge, wait
from lab_rolls import Site, reasons_of


def case():
    with Site("ab") as lab:
        assert lab.import_template("old", "a").returncode == 0
        if CONTROL:
            lab.cli("template", "prune", "--force")
        roll = lab.roll("--no-restart", "--exec", lab.hook())
        assert wait(lambda: lab.hooks() == ["a"], 20)
        lab.run("template", "prune", "--force")
        lab.release()
        end = lab.result(roll, 60)
        return end["rc"] == 0, f"the roll exited {end['rc']} as {end['state']}: {reasons_of(end)}"


judge(case)
