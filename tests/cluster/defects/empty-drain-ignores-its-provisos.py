"""agent.proto, StartMigrationRequest.provisos: the migration is refused unless they hold.

Steps: StartMigration drains a host that has no VM, with a proviso that is false. In the control the
host has a VM.
Expected: it is refused, and the host is not cordoned.
Instead: it is COMMITTED, and the host is cordoned.
"""

import grpc
from lab import CONTROL, Lab, judge
from lab_clients import TWO, api, make_vms


def case():
    with Lab(TWO) as lab:
        if CONTROL:
            make_vms(lab, "v", size="4MiB")
        _, messages, agent = api(lab, "a")
        request = messages.StartMigrationRequest(
            drain=True, destination="b", provisos={"caravan/rules/none": "x"}
        )
        try:
            end = lab.final(agent.StartMigration(request, timeout=30).id)["state"]
        except grpc.RpcError as error:
            end = error.code().name
        host = lab.json("host", "show", "a")["state"]
        return end != "committed" and host == "ready", f"the drain is {end}, and a is {host}"


judge(case)
