# Lent VMs without leave waited for etcd

An independent check of 411e67d reported it.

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

A VM whose process died on the destination after leave waited for etcd too. That is [another bug](bug-dead-copy-waits-for-etcd.md).
