# Lent VMs without leave waited for etcd

Case: `commit:lent_vms_without_leave_wait_for_etcd`.

**How it showed.** The source's agent was restarted during a loan, while etcd was down. No leave had been given, and still the VMs stayed stopped until etcd was back.

**Cause.** Only etcd said whether leave had been given.

**Fix.** The source notes `before_leave` beside a guest as it hands it over, and clears that before it sends a leave. A new agent waits out the longest lease, and then resumes the guests that still have the note.
An agent that does reach etcd clears the notes before it asks anything, because it may propose `commit` for a group of which it has lost some. So with etcd everything goes as before.
The exploration has the new step.

**Test.** `Hindered.ANewAgentWithoutEtcdResumesAGuestThatHadNoLeave`, with `Hindered.ButNotOneThatHadLeave`.

**Cost.** One byte of a guest's metadata, which was padding. An earlier version's guests have zero there, and wait for etcd. So do guests whose new agent loses etcd between reading their record and aborting it.

**Checked.** An independent check restarted a real source's agent twice in a row without etcd, before leave and after it. VMs without leave answered after 2.7 s, and none ran twice.
By reading, it found that the note stayed on a guest that had come home. Had the host gone back to 411e67d, given leave, and been upgraded again, the new agent would have resumed a VM that had moved.
A guest now loses the note as it comes home (`Hindered.AGuestThatHasComeHomeIsNotNotedAsLentWithoutLeave`).

## Still open

A VM whose process dies on the destination after leave is silent for as long as neither host can settle the round in etcd, although the link is sound (seed 2003 of the independent check).
The destination's `commit` may be on its way, so the source would have to run the VM on a refusal that no record holds, and a restart of either agent would forget it.
We did not build that. `Hindered.AGuestThatDiesAfterLeaveDoesNotWaitForEtcd` shows it, and is expected to fail.
