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

**Cost.** The first part needs both agents to be of this release. On a slow, short path loans end sooner than they did.

## The broken requests

**Cause.** The destination closed connections once no heartbeat had been answered for a lease and 200 ms. That time includes the queues of both ways, so a source that was heard late counted as silent.
And once it had rolled a guest back it ignored ordinary receipts, and waited for the last one, which the source sends only when its lease is over.

**Fix.** The destination keeps its clients for as long as it hears the source at all, until one of them has waited 900 ms, or 4.5 s on a long path (`Destination::hopeful_until`). A receipt releases its replies even after the rollback, since the source has applied that checkpoint.

**Test.** `HeldReply.KeepsItsConnectionWhileTheHostsHearEachOtherLate`.

**Cost.** If only the way back is cut and no last receipt comes, a client's connection is closed after 900 ms, where it was closed after 550 to 850 ms.

## The fix broke requests that had been answered

**How it showed.** An independent tester ran a post-copy of 4 VMs at 2 Mbit/s with a buffer of 600 ms, and no fault. With both fixes (fb84688) connections were closed with no reply in 9 of 17 drains, and with 3bd9e5b in none.
It also happened with a new source and an old destination. The tester showed too that the exception which fb84688 had added to P4 was wider than its proof: it took in reads, idle connections, younger requests, and paths of 5 to 20 ms.

**Cause.** The hosts now knew that the path was short, so the limit of 900 ms applied behind the copy's own queue. The oldest wait of a VM, even one that had since been answered, closed all its connections.
An old destination got shorter leases from the source's early heartbeat, and closes connections by those.

**Fix.** The destination keeps its clients for up to 4.5 s on any path, for as long as new answers to its heartbeats come no more than a lease and 150 ms apart. A cut of either way stops those answers, so it is noticed as soon as before, but for what was in the queue.
The source lets a heartbeat go ahead of its copy only if the destination's `Accept` asks for that. The exception has been taken out of P4.
With real processes the tester's case broke no request in 16 drains, nor in 4 to an old destination, nor in 3 at 4 Mbit/s there and 2 back. The longest silence was 1.08 s, and 1.11 s with the old destination.

**Test.** `HeldReply.AndThoughThatTakesOverASecond`. It replaces a test that demanded the broken request. That test's limit of 1 s lives on in the first test below.
`Sounding.*` shows that the heartbeat goes ahead, and that it does not for a destination of an earlier release.

**Cost.** `Accept` has a new field, `sounds_path`, which earlier releases ignore. A client that lost its connection after 900 ms now waits for the queue, even if the link has been cut behind it.

## Still open

- Behind a deep queue on a short path, a client waits for over 1 s (`HeldReply.KeepsNoClientWaitingForOverASecond`).
- A queue that makes a round trip of over 3 s ends the link, and one that holds every answer up for longer than a lease is taken for a cut. All of a lent VM's connections are then closed
  (`HeldReply.KeepsItsConnectionBehindQueuesOfSeconds`, `HeldReply.KeepsItsConnectionIfAQueueFormsAtOnce`).

The next section shows that one of the two must happen to a write whose checkpoint has been sent. It excuses nothing else: reads and idle connections could be sent home, and a drain could keep its own queue shorter.

## What no protocol can do

Let a client's write be held on the destination, with its checkpoint sent, and let the way there have a queue of over a second. All that the destination hears in the next second was sent before the source could know of that write.
So it sees the same whether the checkpoint is applied or lost, and whether or not the link has been cut behind that queue. It cannot acknowledge the write, which may be lost. It cannot answer `MOVED`, which says that nothing was executed, since the write may have been applied.
If the link was cut, the client must reach its VM at home within the second. So the destination must either close the connection in both cases, although in one of them the hosts still hear each other, or keep the client waiting in both. It does the latter while answers come.
Only a client that named its requests, so that the source could tell a repeat, would escape this, and Redis clients do not.

**Later.** What is called open here was mended when [clients came to stay on the source](clients-stay-on-the-source.md).
