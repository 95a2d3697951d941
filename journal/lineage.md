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

In one run on a very busy machine, `touching.toml` at 1/16 sent 708 MiB for a footprint of 983, and took 1.06 times its floor.
