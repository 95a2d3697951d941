# A loan with leave was not watched

An independent check of 411e67d reported it.

Case: `endings:loan_with_leave_is_not_watched`.

**How it showed.** The destination had leave and no etcd, and the way back dropped checkpoints but not heartbeats. The VMs answered nobody until the link was given up, where P4 allows 1 s.

**Cause.** A guest with leave cannot be returned, so `Overdue` was ignored for it. The source saw nothing, since leases were still asked for.

**Fix.** The destination gives the migration up, which tells the source to propose `abort`. It still ends no copy and proposes `commit`, as with any trouble after leave.
It does so only once the leave has stood for most of a lease, with leases coming all the while, so that neither a sound commit nor a cut is mistaken for this.

**Test.** `Stopped.AGuestWithLeaveWhoseCheckpointsAreLostGoesHomeThoughHeartbeatsPass`.

**Cost.** Such a drain aborts, where it might have committed after a longer silence.

**Checked.** An independent check read the fix and ran fresh seeds of the simulator over it, and found no way to break it.
