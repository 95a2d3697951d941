"""What was deleted stays deleted.

Steps: a host's state folder is backed up, and its template is deleted. The backup is put back while
the agent is stopped.
Expected: the fleet has no such template.
Instead: it is listed again, and makes VMs.
Control: the agent keeps its folder.
"""

import shutil

from lab import CONTROL, Lab, judge, sh, wait
from lab_quarantines import hosts, make_vms, start_agent, stop_agent


def case():
    with Lab(hosts("a")) as lab:
        make_vms(lab, "a")
        stop_agent(lab, "a")
        sh(f"cp -a {lab.dir}/a {lab.dir}/backup")
        start_agent(lab, "a")
        lab.cli("template", "delete", "t", "--host", "a", "--force")
        stop_agent(lab, "a")
        if not CONTROL:
            shutil.rmtree(lab.dir / "a")
            (lab.dir / "backup").rename(lab.dir / "a")
        start_agent(lab, "a")
        made = wait(
            lambda: lab.run("vm", "create", "v", "--host", "a", "--template", "t").returncode == 0,
            5,
            1,
        )
        return not made, f"the deleted template makes {'a' if made else 'no'} VM"


judge(case)
