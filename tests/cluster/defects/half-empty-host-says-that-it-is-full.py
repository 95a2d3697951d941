"""Promise: an error gives its reason, and the figures in reasons are true.

Steps: a host of 256 MiB holds a template of 150 MiB and no VM. `vm create` asks for a VM that
overwrites all of its pages, which cannot fit. The control asks for a second template of that size.
Expected: if the error says how much is in use, that is what `host show` gives before and after.
Instead: "256 MiB of its 256 MiB are in use or reserved", with no word of what the VM needs. The
figure counts the VM that was refused.
"""

import re

from lab import CONTROL, Lab, judge


def case():
    with Lab({"a": "256MiB"}) as lab:
        lab.cli("template", "create", "t", "--host", "a", "--size", "150MiB")
        asked = (
            ("template", "create", "u", "--size", "150MiB")
            if CONTROL
            else ("vm", "create", "v", "--template", "t", "--private-fraction", 1)
        )
        refused = lab.run(*asked, "--host", "a")
        assert refused.returncode != 0
        used = sum(lab.frames("a")) / 256
        told = re.search(r"([\d.]+) MiB of its", refused.stderr.decode())
        return (
            not told or abs(float(told[1]) - used) < 2,
            f"the host uses {used:.0f} MiB, and the error is: {refused.stderr.decode()}",
        )


judge(case)
