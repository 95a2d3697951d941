# A guest without a loan stood still until a stalled link was given up

An independent check found it.

**How it showed.** A source with no frames to spare hands its VMs over without a loan, so they stand still until the commit. If one bulk stream stalled, they
stood until the link was given up after 3 s, where P4 allows 1 s. An independent check measured 2.78 s in seed 710023.

**Cause.** The control stream went on renewing the lease. `Overdue` covers only a guest that waits for a page or a receipt, and one that does not run waits for neither.

**Fix.** On a short path, the source recalls such guests once nothing has brought their commit nearer for the longest lease, which is 600 to 700 ms: no stamp was settled, no digests came, and neither audit did any work.
The destination's heartbeats count its audit's sweeps, so that a large guest's audit is not taken for a stall. The source then stops no guest without a loan for 3 s, by when a link that has stalled for good is lost.

A host or a link that is very slow can look the same. So this happens at most three times on one link. After that, only the 5 s of P10 bound the stop, and the drain can end.

**Tests.** `WithoutLoan.*`.

**Cost.** A false alarm delays the drain by 3 s, and stops the guests once more. A heartbeat has a new field. A destination of 411e67d does not send it, and is waited for as before.
