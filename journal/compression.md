# Below the floor

## The choice

zstd at level 1, on each bulk message by itself, in the link (61d399a). The design's figures for a real
heap were 2.4 times for LZ4 and 5.0 for zstd, and the goal needs over 2.1, so LZ4 was not built. On
an image of compiled programs, lumenfield at 1/32 took 0.455 times the floor, with about one core on
each host. The run on real programs' memory is in [figures.md](figures.md).

It turns itself off in two ways. After a message that does not shrink by a sixteenth, it lets twice as
many go by untried, up to 64. And it compresses only while bytes are waiting for the link: if the
link is waiting for us, compressing would make that worse. The second rule also covers checkpoints,
which are compressed exactly when the way back is short of room.

Streams are added by the rate *before* compression, so the work spreads over processors by itself.

## Deltas

Not built. A delta against the frame that a page split from pays only for pages that were split by a
small write. In the scenarios nearly all of the footprint is pages that were overwritten whole before
the drain, and splits during it are under 2% of the bytes, so that is the most that deltas could save.
They would also need the parent frame kept alive, and at the destination first.

## A caution

Compressing before encrypting lets somebody who can write a guest's memory and watch the link learn
something of what else is in the same message. `--compress off` is for sites where that matters.
