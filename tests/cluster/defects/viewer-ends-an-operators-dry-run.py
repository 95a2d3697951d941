"""Promise: a viewer can look at the fleet and change nothing (docs/security.md).

Steps: an operator's dry run of 200 small VMs takes over 10 s, on a link of 64 kbit/s. Meanwhile a
viewer runs `vm pagemap`. The control has no viewer.
Expected: the dry run says that the VMs fit.
Instead: the viewer's call cancels it, and the operator gets exit code 4.
"""

import re
from time import sleep

from lab import CONTROL, Lab, brief, judge, sh
from lab_clients import TWO, api, make_vms


def case():
    with Lab(TWO) as lab:
        make_vms(lab, "v", size="1MiB")
        _, messages, agent = api(lab, "a")
        boot = agent.GetWorkload(messages.Name(name="v")).boot
        agent.CreateVms(
            messages.CreateVmsRequest(
                template_name="t",
                guests=[
                    messages.CreateVmsRequest.Guest(name=f"v{i}", boot=boot) for i in range(199)
                ],
            ),
            timeout=60,
        )
        lab.cli("certs", "issue", lab.dir / "certs", "--viewer", "noc")
        sh(
            f"tc -n {lab.ns['a']} qdisc replace dev to-b root tbf rate 64kbit burst 4kb latency"
            " 500ms"
        )
        dry_run = lab.bg("drain", "a", "--to", "b", "--dry-run")
        sleep(0.5)
        if not CONTROL:
            lab.run("--certs", lab.dir / "certs/viewer-noc", "vm", "pagemap", "v")
        result = lab.result(dry_run, 90)
        assert result.get("state") == "fits" or not re.search(
            "link|reach", result.get("reason", "link")
        ), result
        return result["state"] == "fits", f"the operator's dry run ended as {brief(result)}"


judge(case)
