# A stall shorter than the lease broke requests

An independent check of 411e67d reported it.

Case: `clients:a_stall_shorter_than_the_lease_breaks_requests`.

**How it showed.** An agent that stood still for 0.35 s ended every loan, and clients whose replies were held lost their connections.
On a busy machine that failed `test_writes_before_and_during_a_drain_are_all_there_after`.

**Cause.** The destination gives up on a page or a receipt sooner when its heartbeats go unanswered, since the news of a return has to cross the same queue.
A stall makes the wait longer and the heartbeats older at once, so it was counted twice, and the limit fell to about 0.3 s.

**Fix.** The limit is never less than the shortest lease (`Destination::report_overdue`).

**Test.** `Stopped.ASourceThatStallsForLessThanALeaseEndsNoLoan`.

A stop that is longer than a lease must end the loan, and so may break a request. The cluster test therefore measures stops itself (`harness/stops.py`), and
allows a broken request only if the two agents took over 0.4 s to answer it just before. A recall excuses nothing.

**Cost.** Behind a full queue, a guest whose receipt does not come goes home later than it did, by less than 0.4 s.

**Checked.** An independent check read the cluster test. It then also excused a VM's own silence of over 0.4 s, whatever caused it.
That has gone, since a VM that is sent home while the hosts hear each other [no longer breaks a request](bug-slow-page-breaks-a-request.md).
