# A stale file took a template's name, if its agent died as it refused it

We had noted this as a cost of [3aa51f3](bug-what-a-revival-overlooked.md), with no test, and then reproduced it in the simulator.

**How it showed.** A host's folder was put back from before a name was given to other bytes, and that host's record of the name was the only one. Its agent died as it refused the old file.
The next agent gave the file the name, so new VMs would have had the wrong bytes. The same happened with no death, if the disk was read-only at one start and the agent was started again.

**Cause.** The agent opened a [dispute](bug-template-refused-after-a-restore.md), renamed the file, withdrew its record, and only then closed the dispute because there was nobody to ask.
An agent that found the dispute open and the name free gave the name back. A file that could not be renamed was simply loaded at the next start.

**Fix.** If the host's own record is the only one, and differs from the file, it is withdrawn last: after the file has been renamed and the dispute closed. If either fails, the record stays.

**Tests.** `StaleFile.TakesNoNameWhereverItsAgentDies` and `StaleFile.TakesNoNameThoughItCannotBeRenamed`.

**Cost.** While such a host's disk cannot be written, the name stays taken by bytes that no host has, until its agent starts with a sound disk. No format has changed.

## After a deletion that failed

An independent tester ran `template delete --force` on such a host while its disk was read-only. The command failed, but had withdrawn the record, so the next agent gave the stale file the name.
Now a forced deletion removes a refused file before the record. The test is `StaleFile.NorAfterADeletionThatCouldNotRemoveIt`. If etcd is away, that command fails although the file has gone, and the agent withdraws the record later.

An independent tester then did the same without `--force`, while the host was cut off from etcd. That command failed too, but the agent took the record for unsettled, and withdrew it once etcd was back, because the host had no usable copy.
Now a deletion that is not forced, of a file that is refused, leaves nothing to settle. The test is `StaleFile.NorAfterADeletionThatCouldNotReachEtcd`. The fix costs nothing.
