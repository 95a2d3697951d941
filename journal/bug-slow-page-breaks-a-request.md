# A late page or receipt broke a request

A test of our own found it.

**How it showed.** Under the thread sanitizer, `test_writes_before_and_during_a_drain_are_all_there_after` failed now and then. A request lost its connection although neither host
had stood still for a lease, and its VM had answered some 50 ms before. No acknowledged write was lost.

**Cause.** A loan ends when a page or a receipt is about a lease late. Of 460 such loans in three drains, 363 waited for a page, 96 for a receipt, and one for both.
The destination then rolled the guest back at once. It could not know which of the checkpoints on their way the source would still apply, so it closed every connection.

**Fix.** The destination keeps the replies held, and the source tells it. When the source runs a guest again, it sends a *last receipt* (`Applied.last`), which names the last checkpoint of that loan that it has applied.
It never applies another, since the guest now runs on that copy. The replies up to that checkpoint are released. The other requests have left no trace on the only copy that counts,
so the guest's process answers each with `MOVED` (`Output::retract`), and its client makes it again at home.

We did not wait for a last checkpoint, as a gentle recall does. It would queue behind the very checkpoints that are late, and P4 leaves no time for that. The last receipt needs only the control lane,
and serves for every end of a loan alike: a late page, a late receipt, a process without a pulse, a lapsed lease. When the guest stops and when the source runs it are as before, so the protocol's machines are unchanged.

Connections are still closed if no last receipt comes: when the link is lost, or no heartbeat has been answered for a lease and 150 ms. Before, a late answer was counted twice against that time.

**Tests.** `LateLoan.APageThatOnlyTheWorkloadWaitsForBreaksNoRequest`, `HeldReply.*` and `OutputTest.Retracting…`. In every seed, a client that is answered `MOVED` now checks that its write is not in the VM's memory.
`Recall.AWriteThatHadNoReceiptIsGoneFromTheNextLoanToo` had a client wait 500 ms in vain. That one would now be answered at home, so it gives up after 300 ms.

The cluster test is no longer expected to fail under any build. It allows a broken request only just after it has itself measured that the agents stood still for over 0.4 s. A VM's own silence excuses nothing any more.

**Cost.** A message has a new field, and the control block has three, in which zero means as before. If either agent is of 411e67d, the connections are closed as they were.
A client whose reply is held when the link is cut may wait up to 0.75 s before its connection is closed, where a late receipt closed it after 0.45 s.
The patience was 200 ms at first, with which `LumenfieldThroughACut` stalled a client for 601 ms, where its limit is 600. It now stalls one for 550 ms.
