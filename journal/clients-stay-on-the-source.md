# Clients stay on the source until the commit

## The problem

A lent guest's clients were sent to the destination, which held each reply until the source had its checkpoint. When the loan ended they were sent home again. Three bugs followed from that.

- Behind a deep queue a client waited for over a second, or lost its connection. [A destination that holds the client cannot avoid both](bug-slow-link-ends-loans.md#what-no-protocol-can-do), since it does not know what the source has applied.
- A connection that had been told `MOVED` could run nothing more, so [a recall cut a pipeline short](bug-recall-closes-a-pipeline.md).
- Writes waited on two hosts, so [their order](order-of-writes.md) needed a rule for pages that had been written elsewhere.

## The design

The guest's process on the source keeps its connections. It parses, refuses and orders requests as it does at home, and in place of executing one it appends it to a queue in shared memory (`guest/waiting_room.h`).
The agents copy that queue's bytes to the destination (`forwarder.h`), whose guest executes them in order. Each checkpoint has the replies to the requests whose effects it has. The source applies pages and replies as one, by its redo log.
So a request is either answered and in the source's copy, or has left no trace there. No timing comes into that.

| what happens | what becomes of a request that is forwarded and unanswered |
| --- | --- |
| A recall, an abort, a cut, a dead destination, a take-back after the commit | The guest executes it at home, before later writes to its page. |
| The source's agent dies before the leave | The same, once the next agent has brought the guest home. |
| The source's process dies | Its connection has died too. The next process drops it, or skips its reply. |
| A new link, while the guest has leave | Both streams are repeated from what the peer is known to have. Offsets make that harmless. |
| Its client gives up | It keeps its place in the one queue, so it cannot land on a later write. |
| The commit | The destination closes the queue as it takes the guest over, and sends the last replies ahead of its word. The source answers `MOVED` to all the rest, so a pipeline is executed up to one request. |
| The source reads the word in etcd first | It keeps the link open until the last replies have come. |
| The leave is given, and then the link or the source's agent dies | If the guest is not home 2 s after its lease, the process closes the connections that wait, and answers `MOVED` to new requests. |

The destination's copy closes every connection until it is a resident. So `vm show` gives the source's address for as long as the loan lasts, and the destination's `pid`.

The source sees every client's wait, so one rule keeps P4's second: it recalls a guest whose request has waited 600 ms, and grants no lease that would outlast 900 ms of that wait.
`clients.cc`, `homecoming.cc`, the last receipt, held and retracted output, and `written_elsewhere_by` are gone.

A guest of 0.1.0 or of 469a55b7 has a region with no queue, so it has no `Lending`. Its group is handed over without a loan, as from a full source, and its clients are sent on only after the commit.

## The options

Only the design above was built.

- **To stop forwarding at the leave** would need no last replies. But every client would wait for two writes to etcd, and hosts in doubt could not keep their guests serving.
- **To send clients on at the leave** would keep all of the old code, for aborts after it.
- **Never to send clients on in doubt** would strand them for as long as the source has no agent, though the VM runs. It is for this case that a connection which was told `MOVED` still runs nothing more.
- **One connection at the destination for each at the source** would bring the ordering of writes back to two hosts.
- **To keep the old loan for old guests** would keep all that this deletes.
- **To put the queue in the region's spare 31 KiB** would let an earlier agent adopt new guests. But it would hold three pages each way for each round trip.

## Wrong guesses

- We first had a guest that came home execute the queue strictly in order. On a full source, one write that needed a frame then held up every read (`Loan.ASourceThatRunsOutOfFramesKeepsEveryWriteThatItAcknowledged`). Such a request now holds up only its connection and the writes to its page.
- Releasing held output had happened to wake a guest whose faults were dropped as it came home. Without that, a guest that was handed over without a loan could sleep for good. `drop_faults` now rings.
  11 of the first 3,600 seeds failed before these two were mended. One of them, with "does not run on its source again in time", was not traced, and has not come back.
- We expected a recall to be enough for clients that ask for more than the link carries. But each recall voids the audit, so such a drain never ended. After 15 s without progress the source now forwards four requests at a time, and counts a wait from the last reply.
- We expected the code to shrink. `src`, without its tests, has grown by SRCLINES lines.
