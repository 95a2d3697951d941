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

## Going deeper

`packed` seemed to send 1.4 times what its image's ratio of .253 allows, and we had blamed resends. But its private pages are drawn from the image at random, and in that order level 1 packs them to only .311.
An idle drain at level 1 sends 685 MiB, and one of lumenfield with the same image 725 MiB. Those are the packed floors: 6.06 and 6.38 s.

We packed 48 MiB of the image in messages of 64 pages, on a busy machine. A window spans a stream's messages.

| | in order | at random | cores for 1 Gbit/s |
| --- | --- | --- | --- |
| Level 1 | .264 | .311 | 1.4 |
| With a window of 2 MiB | .263 | .316 | 1.7 |
| Level 3 | .252 | .299 | 2.3 |
| With a window of 2 MiB, or of 8 | .242 | .290 | 3 to 5 |
| Level 5, 8 MiB | .232 | .276 | 9 to 10 |
| Level 9, 8 MiB | .222 | .255 | 19 to 20 |
| Level 1, each word's bytes in planes | .388 | .413 | 1.3 |
| Level 1, each pointer less the last like it | .270 | .317 | 1.4 |
| Level 3, 8 MiB, the best of four such forms for each page | .236 | .277 | over 20 |

No rearrangement paid. To look a page's base up by its contents would gain much here, but only because simulated guests copy their template's pages, so it was not built.

A slow link's streams now keep a window, and go as deep as a third of the processors allow (`Effort`). The first version went only by the time spent, and so could stay too deep where a stream also waits for other things. It now backs off when the link carries 6% less than it did at level 1.

| 0fcf5ffe at 1/32, quiet, 32 cores | level 1 | as deep as it pays | over the packed floor |
| --- | --- | --- | --- |
| `packed`, three runs each | 6.48 to 6.61 s, 2.4 cores | 6.01 to 6.13 s, 6 cores | **0.99 to 1.01** |
| Lumenfield with the image | 6.58 s in one run, 2.2 cores | 5.82 to 5.86 s, 6.5 cores | **0.91 to 0.92** |

Every guest kept 99% of its work. The floors are of one run each, and the first is scaled to the busy guests' footprint.
