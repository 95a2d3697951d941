"""Promise: every command ends, and an error gives its reason (35, 53).

Steps: a VM's only copy is in quarantine on its own host, after a restore of etcd that forgot its
loan. The operator runs `vm dump`, to see what the copy holds. The control revives the VM first.
Expected: a dump, or a refusal, within a few seconds.
Instead: the command prints nothing for a whole minute, and then says to try again "when that is
over".
"""

from time import monotonic as now

from lab import CONTROL, Lab, judge, wait
from lab_orders import TWO, make_vms, restart_agent, restore, said, snapshot


def case():
    with Lab(TWO) as lab:
        make_vms(lab, "v", size="16MiB")
        snapshot(lab)
        id = lab.begin("migrate", "v", "--to", "b", "--mode", "postcopy", "--bandwidth", "2mbit")
        assert wait(lambda: lab.show(id).get("vms_lent"), 20), "the VM was not lent"
        lab.kill_agent("a")
        restore(lab)
        restart_agent(lab, "a")
        restart_agent(lab, "b")
        if CONTROL:
            lab.cli("vm", "revive", "v", "--host", "a", "--force")
        state, start, done = lab.vms()["v"]["state"], now(), lab.run("vm", "dump", "v")
        took = now() - start
        return (
            took < 15,
            (
                f"v is {state}; after {took:.0f} s `vm dump`"
                f" {said(done) if done.returncode else 'exits with 0'}"
            ),
        )


judge(case)
