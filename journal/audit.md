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
nothing is kept for each page but a bit, and 42 million pages cross the wire as 1.3 MB instead of
336 MB. A mismatch names a block, not a page. A shared frame is hashed once.

## What it costs

In pre-copy the whole audit comes after the last page: 0.3 s of a 24 s drain. In relay only the last
guest's does, which is 20 to 60 ms at every scale up to 1/4.
