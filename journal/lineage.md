# Private pages cross as differences from their template

## The problem

At 1 Gbit/s the link is busy for 99% of a drain, so only fewer bytes shorten it. A page that was split by a small write went whole. On real processes' changed pages, the words that differ were 1.07 to 19 times smaller than zstd alone.
[An earlier entry](differences.md) left this unbuilt, since the destination must still have the base when the difference comes.

## Which base

We take the page of the same number in the guest's template. No record of splits is needed for that, it needs nothing of the hypervisor, and it covers pages that split long before the drain. A page that is sent again is again a difference from the template.

Two other bases were not built. The frame of a fork's parent needs a record for each split. The page as it was last sent needs a copy of it on the source, since guests write in place. [Checkpoints](differences.md) of simulated guests already go as lines, and QEMU's still go whole.

## How the base is sure to be there

- **Ask again if it is missing.** That needs no pins. But the page counts as sent, its guest may have been handed over, and the request can be lost with a link. It was not built.
- **Pin it.** The destination says at admission which bases it keeps, and pins them until the end. A template that it holds costs nothing. One that arrives is kept only if there is room for it twice over, and is used once all shares have landed.

Our first version used only the pages that some guest still maps. On guests that had half of their private pages in common, it then sent 70% of the bytes of whole pages, since those that all had split had no base.
So the source now samples 32 such pages, and offers the rest of the template if each base would spare one and a half pages. Those frames are freed at the end, before any is indexed, since no audit has seen them.

Wholly new pages must cost nothing. One page in 16 of each run is compared, in three lines, and a run with no match is left alone.
The planner counts what has landed as whole pages, as it does for compression. `--compress off` turns all of this off, since sizes would tell of contents.
`Trap.AShareArrivesAfterItsFrameOnTheDestinationHasANewLife` now runs with that flag, because a base's frame gets no new life.

## Packing

A stream sent a message whole whenever the link was waiting for it, and compressing made the link wait. On real memory that sent 753 to 876 MiB in place of 583.
One stream compresses faster than 150 MB/s, so below that rate a message of frames is now always packed.

## Figures

These are three runs each, in turn, on a quiet machine of 32 cores at 1 Gbit/s, with three or four cases side by side. All were verified. The middle column is the new program with `--compress off`, so the last two show what differences gain by themselves.

| times the floor; least work kept; MiB sent | 0.2.0 | without differences | with them |
| --- | --- | --- | --- |
| `touching` 1/16 | 2.39 to 2.54; 33 to 38%; 2,507 to 2,563 | 2.38 to 2.50; 35 to 37%; 2,516 to 2,582 | **0.70 to 0.73**; 62 to 65%; 700 to 702 |
| `counters` 1/32 | 1.26 to 1.72; 72 to 84%; 2,049 to 2,796 | 1.12; 99%; 1,822 | **1.06**; 99%; 1,729 |
| `collected` 1/32, whose footprint is 2,368 MiB | not run | not run | **0.24 to 0.25**; 100%; 431 |
| `lumenfield` 1/64, whose pages are wholly new | not run | not run | 1.04 to 1.05; 99.7%; 1,178 for 1,151 |

**`touching` misses its goal of 95% of the work.** In a run on a busy machine at most two of its guests were slowed, and they already wrote only 40% of what was due before any was lent. Each of their writes splits a frame and waits for the agent, so we suspect that wait. It was not traced.

**The new rule for packing gained next to nothing.** `packed` at 1/32 took 7.0 to 7.2 s and sent 766 to 793 MiB, against 7.2 to 7.3 s and 786 to 807 MiB in 0.2.0. The image's ratio allows about 545 MiB.
So messages that go whole were not the main cause, as we had guessed. Pages that are sent again are the next suspect.

Later entries have [the other bases and real guests](more-bases.md), [the lost work](splits-in-batches.md), [packing](compression.md#going-deeper) and [sources that bring one template at once](one-template-from-many.md).
