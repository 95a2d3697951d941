# The audit

## The problem

Both sides must be hashed as they were at the handover, but the guest is running again within a
millisecond, and its checkpoints change the source's copy too.

## The options

Hashing each frame as it lands is cheapest, and leaves nothing to do at the end. We rejected it
unbuilt: it would check the transfer and not the memory. A frame that was damaged after it landed, or
a table that points at the wrong frame, would pass.

Instead both ends run the same class over their own page tables, in the background. Whatever is about
to change a page hashes it first: on the source a checkpoint, on the destination a first write, which
faults because pages land read-only. The sweep makes private pages writable as it passes, so few
writes pay for that fault. The cluster tests damage a frame on either host behind the agent's back,
and the drain aborts.

Hashes are keyed by page number and summed over blocks of 256 pages. A sum does not care about order,
nothing is kept for each page but a bit, and 42 million pages cross the wire as about 3 MB instead of
336 MB. A second sum, weighted by page number, names the page if only one in the block differs. A shared
frame is hashed once for all the guests that have been handed over by then ([why](bug-audit-remembers-too-long.md)).

## What it costs

In pre-copy the whole audit comes after the last page: 0.3 s of a 24 s drain. In relay only the last
guest's does, which is 20 to 60 ms at every scale up to 1/4. [A later change](audit-by-frame.md) took the locks out of it.

## A failed audit corrupted the source

An independent check flipped one bit of a frame that had landed. The lent guest served the page and wrote
elsewhere in it, and the checkpoint was applied long before the digests were compared. The migration
aborted, and `BALANCE=1000` read `BALANCE=9000` on the source. The verdict came after the guest had used
the memory, and an abort for any other reason never waited for it at all.

We weighed four designs, and built only the last.

1. Send each page's hash as at the handover with its first write, and compare before applying. That
   protects the page, but not against a guest that reads a damaged page and writes the result elsewhere.
2. Keep a checksum of each frame as it lands, and fault on the first touch to check it. Every first read
   then costs a round trip to the agent. It misses a frame that is damaged after the first touch, a
   template frame that never landed, and a write that the dirty log missed.
3. Keep the frames that checkpoints replace, so that an operator can go back to the handover. That costs
   the source memory, and going back loses writes that clients saw acknowledged.
4. Validate each checkpoint's read set, as optimistic concurrency control does. Replies are held until
   their checkpoint is applied, so a check need not come before the guest uses a page, only before the
   checkpoint is applied.

On its first use of a page after each checkpoint, a lent guest's MMU hashes the page into a digest. The
checkpoint carries the page numbers and that digest. The source's copy is as of the previous checkpoint, so
it must give the same digest. If it does not, the checkpoint is refused and the migration aborts. The
source's copy is then the last sound checkpoint, which is newer than the handover and has every
acknowledged write, so the third design has nothing left to offer to a guest that goes back.

The simulated MMU does here what a real hypervisor would have to do in its fault handler, after taking
access away at each checkpoint. Those faults are not in the numbers below.

One window remains, now that [later uses are checked too](bug-only-first-use-checked.md). A page that is damaged
between its first write and the checkpoint that follows goes back damaged, and both hosts then agree on it. The interval is a fifth of
`--max-stall` for a guest that writes.

### What validation costs

Each pair of runs was made back to back, on a machine that was busy with other work (a load of 14 to 60
on 32 cores), so only the comparison within a pair means anything.

The first version hashed every page of every read set on the source. That was enough for `lumenfield`,
but the guests of `storm` read 800,000 pages a second, and the thread that applies checkpoints fell
behind. We guessed that shared frames were the cost, and they were only part of it. A lent guest's frames
on the source are only ever replaced, so each is now hashed once and its hash is remembered, at 16 bytes a
frame.

| the source hashes | scenario, 1 Gbit/s | median stall, without and with | worst stall | the source's cores |
| --- | --- | --- | --- | --- |
| every page that was used | `lumenfield` 1/64 | 3.9, 4.9 ms | 7.1, 8.6 ms | 0.29, 0.44 |
| every page that was used | `storm` 1/16 | 8.0, 33.0 ms | 11.8, 55.9 ms | 0.38, 0.81 |
| each shared frame once | `storm` 1/64 | 7.3, 34.2 ms | 15.9, 40.2 ms | 0.36, 0.61 |
| each frame once | `storm` 1/64 | 8.2, 8.4 ms | 19.3, 12.2 ms | 0.35, 0.45 |
| each frame once | `lumenfield` 1/16 | 16.0, 17.7 ms | 19.9, 23.9 ms | 0.37, 0.41 |

In that last pair the drain took 41.5 s without validation and 41.3 s with it, the least work kept was
99.8% and 99.9%, and the source's agent grew from 70 to 94 MiB.

On an unshaped link validation seems to cost something. In 15 pairs of `lumenfield` at 1/16, in alternating
order, the median drain took 1.47 s without it and 1.58 s with it, and it was the slower in 12 pairs. Single
runs ranged from 1.2 to 4.2 s. We suspected page faults on the table of remembered hashes, but faulting that
in beforehand gave a median of 1.61 s in seven runs. The cause is not known, and the comparison should be
repeated on a quiet machine.
