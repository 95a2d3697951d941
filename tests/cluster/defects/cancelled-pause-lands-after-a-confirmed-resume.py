"""Promise: a dry run changes nothing, and ResumeVms returns the VMs as they are after the call
(docs/api.md). A call that was cut off "may have taken effect", but this one had not, and the agent
had heard that it was cancelled.

Steps: during a dry run, a program calls PauseVms and cancels the call, since it gets no answer. To
be safe it calls ResumeVms, which succeeds. That is tried up to ten times. There is no fault. The
control has no dry run.
Expected: the VM runs.
Instead: the cancelled pause still waits for the dry run, and is carried out after the resume. The
VM stays paused, and its clients hang.
"""

from time import sleep

from lab import CONTROL, Lab, judge
from lab_clients import TWO, api, make_vms


def case():
    with Lab(TWO) as lab:
        make_vms(lab, "v", size="16MiB")
        model, messages, agent = api(lab, "a")
        order = messages.VmOrder(names=["v"])
        for attempt in range(1, 11):
            if not CONTROL:
                agent.StartMigration(
                    messages.StartMigrationRequest(
                        destination="b", drain=True, options=model.MigrationOptions(dry_run=True)
                    ),
                    timeout=30,
                )
            pause = agent.PauseVms.future(order)
            sleep(0.07 + attempt * 0.007)
            pause.cancel()
            sleep(0.1)
            agent.ResumeVms(order, timeout=30)
            sleep(1)
            if lab.vms()["v"]["state"] == "paused":
                return (
                    False,
                    (
                        f"in try {attempt} the VM is paused, although its pause was cancelled and a"
                        " later resume succeeded"
                    ),
                )
        return True, "the VM ran after each of 10 resumes"


judge(case)
