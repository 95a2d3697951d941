"""Promises 53 and 66, and agent.proto: UndoOrder leaves the VMs as they would be had that order
never been given.

Steps: the answer to a program's PauseVms is lost in a short cut, so it repeats the request, with
the same id. It then takes the order back.
Expected: the VM runs.
Instead: UndoOrder succeeds, and the VM stays paused, since it undoes only one of the two.
Control: there is no cut, so nothing is repeated.
"""

import grpc
from lab import CONTROL, Lab, judge
from lab_clients import api, make_vms


def case():
    with Lab({"a": "64MiB"}) as lab:
        make_vms(lab, "v", size="4MiB")
        _, messages, agent = api(lab, "a")
        agent.GetHost(messages.Empty(), timeout=30)
        order = messages.VmOrder(names=["v"], id=4711)
        if not CONTROL:
            lab.nft("ctl", "add rule inet f x tcp sport 7400 drop")
        try:
            agent.PauseVms(order, timeout=30 if CONTROL else 2)
        except grpc.RpcError:
            lab.heal()
            agent.PauseVms(order, timeout=30)
        agent.UndoOrder(order, timeout=30)
        state = lab.vms()["v"]["state"]
        return state == "running", f"UndoOrder has succeeded, and the VM is {state}"


judge(case)
