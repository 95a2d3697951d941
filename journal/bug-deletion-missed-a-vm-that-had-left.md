# `vm delete` exited with 0, and the VM ran on at its destination

**How it showed.** An independent tester of the clients deleted a VM just as it committed, while etcd's answers to the source were late. The command said that it had deleted the VM, which went on serving, in 12 of 12 trials.

**Cause.** The agent read its records, and then looked for the VM. If that had left in between, it had a record and no VM, and so passed for lost. Its tombstone was for a place that the VM no longer had, so nothing was written, and nothing said so.

**Fix.** The write that deletes such a VM is void if the VM has moved. The agent then deletes nothing, and says so.
The first fix only read the record once more. Another tester showed that a destination could still commit between that read and the write, if the source had rebooted and so lacked the VM.

**Tests.** `Deletion.DoesNotTakeAVmThatHasJustLeftForLost` and `Deletion.NorOneWhoseDestinationCommitsAtAnyStepOfIt`.

**Cost.** The write that deletes a lost VM has more conditions, and so may be tried again more often.
