"""Promises 44 and 23: after a restore as the guide describes it, each VM is recorded again where it
runs, and `lost` is true.

Steps: a's agent and host b die during a drain, and a is deleted with --force, which records v on b.
A snapshot is taken. Both hosts return, a records v as its own again, and is drained to c. etcd is
restored, and every agent restarted. With --control a is not deleted.
Expected: v is listed as running on c.
Instead: v is `unknown` on b, and c keeps it in quarantine until it is revived. The deletion made up
an epoch, which the real move has used too.
"""

import signal
from time import sleep

from lab import CONTROL, judge, wait
from lab_tools import Fleet, answers


def case():
    with Fleet("abc") as lab:
        lab.add_vms("a", "v")
        lab.cli("template", "copy", "t", "--to", "c")
        lab.begin("drain", "a", "--to", "b", "--bandwidth", "2mbit", "--mode", "precopy")
        sleep(1)
        lab.agents["a"].send_signal(signal.SIGSTOP)
        lab.power_off("b")
        lab.kill_agent("a")
        if not CONTROL:
            lab.say("host", "delete", "a", "--force")
        snapshot = lab.snapshot()
        lab.start("a")
        lab.start("b")
        assert lab.ready()
        if not wait(lambda: lab.vms().get("v", {}).get("state") == "running", 40):
            return not lab.processes("a"), "v was given up with its host"
        assert wait(lambda: lab.run("drain", "a", "--to", "c").returncode == 0, 20, 1)
        address = lab.vms()["v"]["address"]
        lab.restore(snapshot)
        lab.restart(*"abc")
        wait(lambda: lab.vms()["v"]["state"] == "running", 65, 1)
        vm = lab.vms()["v"]
        return (vm["state"], vm["host"]) == (
            "running",
            "c",
        ), f"vm list has v as {vm['state']} on {vm['host']}; it answers on c: {answers(address)}"


judge(case)
