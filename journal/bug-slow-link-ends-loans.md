# On a slow link, clients waited for over a second and lost their connections

**How it showed.** An independent tester of the commit ran a post-copy of 8 VMs with writing clients, at 4 Mbit/s there and 2 back, with no delay and no fault. The destination closed connections with no reply in 6 of 7 drains,
and the longest silence was 1.00 to 1.18 s in 9 of 9. No write was lost. P4 allows 1 s, and says that the end of a loan breaks no request while the hosts hear each other.
`endings:lease_grows_on_a_trickling_link` also failed now and then, on a link that fell to a trickle later.

## The waits

**Causes.** There were three.

- The copy's first burst was ahead of every answer to a heartbeat, so a path of 1 ms seemed to be one of 45 ms, and got the leases and [the limit on a client's wait](bug-waits-add-up.md) of a long path. In the simulator a client waited 1.67 s.
- The destination counted a client's wait from when the handover came. But the client has waited since it was sent, and on a slow link it stands in a queue.
- A client waits at home until the news comes that its VM runs on the destination. The destination reckoned how long that had taken from the present round trip, so it forgot that part of the wait when the queue shrank.

**Fix.** The destination sends a heartbeat just before its `Accept`. The source answers at once, and its copy begins only when that answer has left, so both hosts see the empty path.
The destination dates a handover by the heartbeat before it (`Borrower::follow_clock`), and takes the news to be on its way until a later heartbeat of its own has been answered.
All of this can only shorten the leases that are asked for. How a lease is granted and counted is unchanged, so P3 is not touched.

**Test.** `Trickle.NorOnALinkThatIsSlowFromTheStart`.

**Cost.** No message has changed. The first part needs both agents to be of this release. On a slow, short path loans end sooner than they did.

## The broken requests

**Cause.** The destination closed connections once no heartbeat had been answered for a lease and 200 ms. That time includes the queues of both ways, so a source that was heard late counted as silent.
And once it had rolled a guest back it ignored ordinary receipts, and waited for the last one, which the source sends only when its lease is over.

**Fix.** The destination keeps its clients for as long as it hears the source at all, until one of them has waited 900 ms, or 4.5 s on a long path (`Destination::hopeful_until`). A receipt releases its replies even after the rollback, since the source has applied that checkpoint.

**Tests.** `HeldReply.KeepsItsConnectionWhileTheHostsHearEachOtherLate`, and `HeldReply.ButNotForOverASecond` for the bound.

**Cost.** If only the way back is cut and no last receipt comes, a client's connection is closed after 900 ms, where it was closed after 550 to 850 ms.

## What no protocol can do

Let a client's write be held on the destination, with its checkpoint sent, and let the way there have a queue of over a second. All that the destination hears in the next second was sent before the source could know of that write.
So it sees the same whether the checkpoint is applied or lost, and whether or not the link has been cut behind that queue. It cannot acknowledge the write, which may be lost. It cannot answer `MOVED`, which says that nothing was executed, since the write may have been applied.
If the link was cut, the client must reach its VM at home within the second. So the destination must close the connection in both cases, although in one of them the hosts still hear each other.
Only a client that named its requests, so that the source could tell a repeat, would escape this, and Redis clients do not.
