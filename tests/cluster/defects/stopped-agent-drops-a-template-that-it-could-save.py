"""A missing template file is written again from memory (79), and an agent can be restarted.

Steps: a host loses the file of a last copy and cannot write another. Its drain moves the VM, exits
with 1 and names the template. The operator mends the state folder, and restarts the agent.
Expected: the agent writes the file before it ends.
Instead: it exits with 0 and says nothing, and the template is lost with no reboot.
Control: the operator drains again before the restart.
"""

import shutil
from time import sleep

from lab import CONTROL, judge
from lab_quarantines import start_agent, stop_agent
from lab_rolls import Site


def case():
    with Site("ab") as lab:
        lab.populate(a=1, b=0)
        assert lab.import_template("gold", "a").returncode == 0
        shutil.rmtree(lab.dir / "a/templates")
        (lab.dir / "a/templates").touch()
        sleep(5)
        drain = lab.do("drain", "a")
        assert (drain["rc"], drain["unsaved_templates"]) == (1, ["gold"]), drain
        (lab.dir / "a/templates").unlink()
        sleep(10)
        if CONTROL:
            lab.cli("drain", "a")
        stop_agent(lab, "a")
        code = lab.agents["a"].returncode
        start_agent(lab, "a")
        kept = {t["name"] for t in lab.json("template", "list") if t["held"] or t["on_disk"]}
        return "gold" in kept, f"the agent exited {code}, and the fleet has {sorted(kept)}"


judge(case)
