"""Promise 88: every call that reads a VM's memory is an event in its caller's name.

Steps: an operator dumps a VM, and has read 4 MiB of it when the agent is stopped cleanly and
started again, as by an upgrade. Nothing crashes, and etcd answers throughout.
Expected: `caravan events` shows the dump.
Instead: neither it nor the agent's log does, since a call is recorded only when it returns.
Control: the reader goes away before the agent is stopped.
"""

import subprocess
from time import sleep

from lab import BIN, CONTROL, Lab, judge, wait
from lab_quarantines import hosts, make_vms, start_agent, stop_agent


def case():
    with Lab(hosts("a", "256MiB")) as lab:
        make_vms(lab, "a", "v", size="128MiB")
        dump = subprocess.Popen([BIN, "vm", "dump", "v"], stdout=subprocess.PIPE)
        assert len(dump.stdout.read(4 << 20)) == 4 << 20
        if CONTROL:
            dump.kill()
        sleep(3)
        stop_agent(lab, "a")
        assert lab.agents["a"].returncode == 0
        start_agent(lab, "a")

        def actions():
            return [event["action"] for event in lab.json("events")]

        held = wait(lambda: "dump" in actions(), 10, 0.5)
        return held, f"4 MiB of the VM's memory were read, and the events are {actions()}"


judge(case)
