# A lease from a slow start outlasts the second that P4 allows

This is K47. No write was lost, and the deadline of 5 s held.

**How it showed.** Seed 940195344 found it at `ae5605b`. The way back slowed to a trickle just as the migration began, on a path with a round trip of 3 ms.
A second later a VM was handed over, and the control stream to the destination was cut as its leave set out. The source ran the VM again 1.13 s after the cut, where P4 allows 1 s.

**The cause.** The destination's first two round trips took 475 and 37 ms, so it took the path for a long one and asked for a lease of 1.35 s. Its next round trip was short, and so were all later leases.
But the source goes by the latest end of any lease that it has granted, since it cannot tell which grants have arrived. That was still the first one's, which it had granted 0.2 s before the handover.
The VM's leave and its lack of a loan play no part: the test has a VM on loan, without leave.

It takes two faults. The path must be slow for every round trip from the start of the migration, since a single short one caps all later leases. The cut must then come within 0.6 s of the last long lease, since the source waits for at most 1.6 s.

**The fix.** A grant has always replaced the lease before it on the destination, even a longer one. The source only did not know that it had arrived. Each `Renew` now names the grant that the destination holds.
If that is the newest, the source forgets the earlier ones (`protocol.cc`). On a long path a grant is always on its way, so nothing changes there. The cost is two fields on the wire.

**The tests.** `SlowStart.AGuestIsHomeWithinASecondOfACutThatFollowsIt` is the scenario that was expected to fail, with the same times. `Protocol.ALongLeaseCountsUntilTheDestinationHoldsTheNewest` has the rule.
The exploration does not use the new field, so it is the seeds that hold the rule against P3.

**What is left.** In that scenario a cut still costs over a second if it comes within 90 ms of the handover, and no longer at 95 ms. Before, that time was up to 0.6 s. `SlowStart.KnownDefectAndOfOneThatComesJustAsThePathRecovers` shows it.
Quicker renewals would narrow it, but cannot close it: until some answers have crossed the recovered path, neither host can tell it from a long one, which needs the long lease.

- To run the VM at home before its lease is over would now mislead no client, since they all stay on the source. But it would execute on two hosts, against P3.
- To cap every lease at 0.8 s would close it. But paths of over some 300 ms could then have no loans.
