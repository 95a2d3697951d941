# A VM without a loan waited 2 s for etcd

**Who found it.** The recorded check of the promises, in one trial of twelve (seed 338909008).

**How it showed.** A full source handed its VMs over without a loan, and lost etcd at that moment. Half a second later the destination's agent stood still for 0.3 s. A VM was silent for 1.49 s after that, where P4 allows 1 s.

**Cause.** The freeze was too short for anybody to notice, and cost nothing. The VM passed its audit, and the source then waited 2 s for etcd to record the leave before it took the VM home. The check counts from the last fault, which came 0.516 s into that wait. The wait was chosen for VMs on loan, which run meanwhile. A VM without a loan already came home when nothing had advanced for a lease, but only while its audit was still due. Release 0.1.0 has the same rule.

**The fix.** That rule now holds until the VM has leave, whatever it is waiting for (`Source::stalled`).

**What it cost.** If etcd takes over 0.6 s for a write, VMs without a loan are stopped and resumed up to three times before the source waits the whole 2 s. Each time puts the next handover off by 3 s.

**Tests.** `Outage.GuestsWithoutALoanRunWithinASecondThoughTheDestinationStandsStillToo` failed before the fix. `Outage.GuestsWithoutALoanStillCommitIfEtcdIsOnlySlow` shows that such a drain still ends.

The silence of 5.7 s that was once seen at a load of 400 came after a commit, so this does not explain it.
