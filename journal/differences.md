# Small writes go back as lines

## The problem

The guests of `counters.toml` write 64 bytes in each of 90,000 pages a second. A checkpoint sent each of those pages back whole, which is three times what the link carries. So only about ten of the thirty guests could be lent at full speed, the others were slowed, and the full way back held up the acknowledgements of the way there.

## Options

The source has the base of every difference, since its copy is as of the last checkpoint. The question is how the destination knows what has changed, when the guest has overwritten the page in place.

- **A cache of pages as they were last sent**, as in 09f7980. It helps only a page that is written again while it is in the cache. These guests write a page once in several seconds, so the cache would have to be as large as the guest. It was not built.
- **A hash for each part of each page**, kept by the agent. It needs nothing of the hypervisor, but sixteen hashes a page are 3% of the guest's memory, and every page that lands would be hashed once more. It was not built.
- **The hypervisor says which lines have changed.** It already sees each page before the write, for the read set. So it keeps that page aside, compares it afterwards, and notes a bit for each 64 bytes. This is what was built. A hypervisor that cannot tell says nothing, and whole pages go. That is so for QEMU, whose keeper could do the same between opening a page and sweeping it.

The bits are in a table of 2,048 words for each guest, in which pages share slots. A shared slot can only name too many lines. A word for each page would have been exact, but it would stay outside the cap for the guest's whole life.

The source puts each page together and checks it against a digest of the destination's whole pages. A missed line therefore aborts the drain, and never reaches the copy that a rollback needs. A repeated checkpoint goes whole, since the destination does not know which base the source has.

## What it gained by itself

These are single runs of `counters.toml` at 1/16 and 1 Gbit/s, with the wave planner of 0.1.0, on a busy machine.

| | over the floor | sent back | least work kept | worst stall |
| --- | --- | --- | --- | --- |
| Whole pages, at 88c9ed3d | 1.73 | 4.01 GiB | 70.1% | 88 ms |
| Lines | 1.15 | 0.25 GiB | 98.4% | 45 ms |

We expected to have to count the credit in bytes. It still counts pages, and its scale grew enough by itself.

## What is left

The way there carried 3.53 GiB for a footprint of 3.20. Going by the rate of splits, nearly all of the rest is pages that split while their guests waited at home. Sending those against their shares would save about a tenth of the floor here, and nothing where writes fill their pages. It needs the destination to keep a share after `Stale` has taken its last page away, which costs frames under the cap, or else a way back to the whole page that cannot race a handover. It was not built.
