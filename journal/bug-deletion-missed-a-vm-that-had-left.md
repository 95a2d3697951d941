# `vm delete` exited with 0, and the VM ran on at its destination

**How it showed.** An independent tester of the clients deleted a VM just as it committed, while etcd's answers to the source were late. The command said that it had deleted the VM, which went on serving, in 12 of 12 trials.

**Cause.** The agent read its records, and then looked for the VM. If that had left in between, it had a record and no VM, and so passed for lost. Its tombstone was for a place that the VM no longer had, so nothing was written, and nothing said so.

**Fix.** The agent reads the record of such a VM again after it has found it absent. If the VM has moved, it deletes nothing and says so.

**Test.** `Deletion.DoesNotTakeAVmThatHasJustLeftForLost`.

**Cost.** To delete a lost VM takes one more read of etcd.
