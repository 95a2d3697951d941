# A short cut at the commit aborted the drain, although its leave was retracted

**How it showed.** An independent tester of the commit cut the destination off from the source and from etcd for 1 or 2 s, just after it had taken the leave. The VMs were home after 0.5 s and no write was lost,
but in 7 runs of 7 the drain aborted, saying that a VM had stood still for a whole lease. After a cut of 3 or 5 s it was [tried again](bug-aborted-rounds.md#a-whole-group), as it should be.

**Cause.** The link came back before the destination's call to etcd did. The source recalled the guests and granted leases again, and the destination found that their last checkpoints had had no receipt for a whole lease.
A guest with leave that is overdue ends the migration, so that the source takes it home. These were home already, and no receipt was ever going to come.

**Fix.** A guest that has been recalled in spite of its leave is never overdue (`Destination::report_overdue`). No state machine has changed, and the copy is kept until etcd has spoken, as before.

**Test.** `Retries.ACheckpointOfAGuestThatIsHomeAgainIsNotOverdue`.

**Cost.** If the destination stays without etcd, such a drain now waits for it, with its VMs running at home, as one with idle VMs always did.

## That wait was not explained

An independent tester found that this wait is not explained. With the link back and the destination still without etcd, the drain was `copying` with no reason for 58 s. It then aborted because it "came no nearer to its end",
blamed a link that was idle, and advised pausing VMs or allowing more bandwidth. That happened in 2 runs of 2, and nothing was lost. Before the fix, the same drain aborted at once and named the destination.

**Cause.** The destination does not give recalled guests back until etcd has spoken. The source said that the destination has not reached etcd only while it was in doubt itself.

**Fix.** It also says so once a guest whose leave is void has not been returned for 2 s over a link that works. The same sentence is the reason if the drain then aborts.
It is not said while the destination names a silent process, since that holds a return up too.

**Tests.** `Retries.ADrainThatWaitsInVainForTheDestinationsEtcdSaysSo` and the one that follows it.

**Cost.** We know of none. No message has changed.
