# A lease from a slow start outlasts the second that P4 allows

This defect is open. No write is lost, and the deadline of 5 s holds.

**How it showed.** Seed 940195344 found it at `ae5605b`. The way back slowed to a trickle just as the migration began, on a path with a round trip of 3 ms.
A second later a VM was handed over, and the control stream to the destination was cut as its leave set out. The source ran the VM again 1.13 s after the cut, where P4 allows 1 s.

**The cause.** The destination's first two round trips took 475 and 37 ms, so it took the path for a long one and asked for a lease of 1.35 s. Its next round trip was short, and so were all later leases.
But the source goes by the latest end of any lease that it has granted, since it cannot tell which grants have arrived. That was still the first one's, which it had granted 0.2 s before the handover.
The VM's leave and its lack of a loan play no part: the test has a VM on loan, without leave.

It takes two faults. The path must be slow for every round trip from the start of the migration, since a single short one caps all later leases. The cut must then come within 0.6 s of the last long lease, since the source waits for at most 1.6 s.

**Why it is not mended.** While the path has only ever been slow, no host can tell it from a long one, which needs the long lease, and to run a VM before its lease is over could run it twice.
The source could put a handover off until such a lease has no longer to run than a short one. That would mend this seed, but not the case of a VM that was lent before the path recovered.
It would also change when VMs are handed over, and we did not try it so late in the round.

**The test.** `KnownDefect.AGuestIsHomeWithinASecondOfACutThatFollowsASlowStart` is expected to fail.
