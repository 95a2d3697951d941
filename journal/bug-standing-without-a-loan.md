# A guest without a loan stands still until a stalled link is given up

**This is open.** It breaks the 1 s of P4, but not the 5 s, and loses no data.

**How it shows.** A source with no frames to spare hands its VMs over without a loan, so they stand still until the commit. If one bulk stream stalls, they
stand until the link is given up after 3 s. An independent check measured 2.78 s in seed 710023, and so does the simulator. They then go on at the source,
and the drain resumes on a new link. A source that has some memory to spare lends its VMs, and is not affected.

**The cause.** The control stream goes on renewing the lease. `Overdue` covers only a guest that waits for a page or a receipt, and one that does not run waits for neither.

**The test.** `WithoutLoan.GuestsGoOnWithinASecondIfAStreamStalls` is expected to fail.

**A way to mend it, which has not been tested.** On a short path, the source recalls such guests once a lease has passed in which no stamp was settled, no digests came and its own audit
did no work. It then hands none over for 3 s, by when a stalled link is lost. A destination that is only slow to audit looks the same, so this must happen at most once for each link, or that drain would never end.
