"""Promise: an agent records every call that changes something as an event in its caller's name, and
logs it (docs/monitoring.md).

Steps: the operator eve is revoked on a machine that cannot reach etcd. The operator ada gives the
list to an agent with TakeRevocations, as docs/api.md allows, and the agent then refuses eve. In the
control ada pauses a VM instead.
Expected: `caravan events --who ada` shows it.
Instead: no event names ada. ClaimHook, ExpectRestart and CheckTemplates, which all write to the
host's disk, record none either.
"""

from lab import CONTROL, Lab, judge, wait
from lab_clients import api, make_vms


def case():
    with Lab({"a": "256MiB"}) as lab:
        certs = lab.dir / "certs"
        make_vms(lab, "v", size="4MiB")
        for name in ("ada", "eve"):
            lab.cli("certs", "issue", certs, "--operator", name)
        _, messages, agent = api(lab, "a", certs / "operator-ada")
        if CONTROL:
            agent.PauseVms(messages.VmOrder(names=["v"]), timeout=10)
        else:
            lab.no_etcd("ctl")
            lab.run("certs", "revoke", certs, "--operator", "eve")
            lab.heal()
            assert agent.GetHost(messages.Empty(), timeout=10).revoked_certificates == 0
            agent.TakeRevocations(messages.Chunk(data=(certs / "ca.crl").read_bytes()), timeout=10)
            assert agent.GetHost(messages.Empty(), timeout=10).revoked_certificates > 0
        events = wait(lambda: lab.json("events", "--who", "ada"), 8, 0.5) or []
        return (
            bool(events),
            (
                f"ada has {'paused a VM' if CONTROL else 'had the agent shut eve out'}, and her"
                f" events are {[event['action'] for event in events]}"
            ),
        )


judge(case)
