"""Promise: a VM that is deleted with --force stays deleted, even if it was moving; its host ends it
once it is in touch with etcd.

Steps: v1 and v2 are in a paused migration from a to b. The operator cannot reach a's API for a
moment, and runs `vm delete --force v1`. Host a has etcd throughout. A new v1 is then made on c. The
control has no migration.
Expected: the deleted v1 stops answering within 45 s (agents look every 30 s), or the deletion is
refused.
Instead: it goes on acknowledging writes, unlisted and beside the new v1, for as long as the
migration lasts.
"""

from time import monotonic as now

from lab import CONTROL, Lab, judge, wait
from lab_agents import TWO, ask, make_vms, said


def case():
    with Lab({**TWO, "c": "512MiB"}) as lab:
        address = make_vms(lab, "v1", "v2")["v1"]["address"]
        if not CONTROL:
            move = lab.begin(
                "migrate", "v1", "v2", "--to", "b", "--mode", "precopy", "--bandwidth", "5mbit"
            )
            assert wait(lambda: lab.show(move).get("state") == "copying", 10)
            lab.cli("migration", "pause", move)
        lab.nft("a", "add rule inet f x iifname to-ctl tcp dport 7400 reject with tcp reset")
        deleted = lab.run("vm", "delete", "--force", "v1")
        lab.heal()
        if deleted.returncode:
            return "v1" in lab.vms(), f"the deletion is refused: {said(deleted)}"
        began = now()
        lab.cli("vm", "create", "v1", "--host", "c", "--template", "t")
        ended = wait(lambda: ask(address, "SET", 1, "x") != b"+OK", 45, 0.5)
        return (
            bool(ended),
            (
                f"{now() - began:.0f} s after `vm delete --force` exited with 0, the deleted v1"
                f" answers SET with {ask(address, 'SET', 1, 'x')}; v1 is listed on"
                f" {lab.vms()['v1']['host']}"
            ),
        )


judge(case)
