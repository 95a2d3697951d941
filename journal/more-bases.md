# Differences from a fork's parent, from the last sending, and from the last checkpoint

## The problem

[The first differences](lineage.md) had one base, the template's page. That does little for real guests, whose private pages are mostly zeros in their template.
We dumped a Redis guest under writes and a PostgreSQL guest under `pgbench`, both under TCG, and packed their changed pages at zstd's level 1, 64 at a time. These are kilobytes, of one run each.

| pages | how many | whole | against the template | against the new base |
| --- | --- | --- | --- | --- |
| Redis: its own, after 200,000 keys and 8 s of writes | 10,486 | 3,943 | 3,771 | |
| A fork's, after 6 s | 1,342 | 977 | 898 | **148**, its parent's |
| Changed between two dumps | 672 | 597 | 561 | **27**, the earlier dump's |
| PostgreSQL: its own | 4,723 | 1,998 | 1,740 | |
| A fork's | 2,869 | 1,138 | 1,005 | **931** |
| Changed between two dumps | 565 | 207 | 165 | **85** |

That is the most that each base can give, since a drain does not always have it.

## A fork's parent

| option | why, or why not |
| --- | --- |
| Record each split's old frame | Four bytes for every page of every guest, for life, and the record would have to move with the guest. |
| Record who forked whom | It is lost with the parent, and guests of 0.2.0 lack it. |
| **Find relatives in the page tables** | Chosen (`transfer/kin.h`). Guests that map one frame of no template at one page are kin, and the share that one of them has at a page is the likely base. |

The source samples 16 pages first, and asks the destination to keep those shares only if one is like its base. So forks whose pages are wholly new cost 32,000 looks at tables, and no pins.
A frame that only one guest still maps is no share, and so no base. That is the case where all forks have split the same page.

## The page as it was last sent

Guests write in place, so the source needs a copy. The destination has the old bytes in the page's frame, unless that was pinned when the page went stale. To rely on that would have tied the differences to the receiver's rules for frames.
So both ends keep up to 16 MiB of copies (`transfer/sent_pages.h`), and only of pages that were written during the drain. If one in eight does not pay, the copying stops after 4,096 pages.

## The last checkpoint

Real guests' pages already went back as lines. We expected to need words, but most of a checkpoint was QEMU's state of its devices, which went whole in the header. It is now compressed with the last one as the dictionary (`transfer/states.h`).

| KB on the way back for each checkpoint, one run on a busy machine | before | now |
| --- | --- | --- |
| Redis, two writers | 80 | **22** |
| PostgreSQL, `pgbench -N` with two clients | 94 | **33** |

With whole pages an independent review had found 1 MB for PostgreSQL, on a larger guest with a disk. Ours kept its data in memory and managed only 5 transactions in the 50 checkpoints of a second, so a faster guest will have larger ones.

## What each gains by itself

These are three runs each of 0fcf5ffe, which has a switch for each, on a quiet machine of 32 cores. Up to three cases ran side by side, and all were verified.

| | without | with |
| --- | --- | --- |
| Kin: `bench/forked.toml` 1/32 | 1.01 times the floor, 1,292 MiB | **0.27**, 212 MiB |
| Last sent: `bench/rewriting.toml` 1/32, `--mode precopy` | 1.070 to 1.071, 307 MiB | **1.039 to 1.040**, 297 MiB |

The worst stall of `forked` rose from 11 to 14 ms to 49 to 56 ms, in a drain that is a quarter as long. We did not trace that.
Families of three real guests at 100 Mbit/s sent 5.5 MB in place of 7.2 (Redis), and 3.5 in place of 6.0 (PostgreSQL), with all of this and [deeper packing](compression.md#going-deeper). Those are single runs, whose footprints were also 6% and 16% smaller.

## What is left

`counters` at 1/32 stays at 1.064 to 1.065, against a goal of 1.05. It sends 1,731 MiB for 1,640. By its rates, the rest is cold pages that are written between their first sending and their guest's handover.
No cache can foresee those. The hypervisor would have to say which lines were written at home, as it does on loan, and the destination to keep a stale page's bytes. [Sums of lines](line-sums.md) did without the first, and were left out for the recalls that came with them.

## What each kind gains in a drain of real guests

The first table says what a base could give. Here the source packed each message of private pages five ways at level 1, so every column is of the same pages.
These are kilobytes of three moves each, there and back, in pre-copy at 100 Mbit/s, under TCG on a busy machine.

| | unpacked | zstd alone | template | kin | last sent | all three |
| --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL with a disk, under `pgbench` | 120,400 to 122,900 | 7,879 to 8,175 | **5 to 8% less** | none | under 0.3% | 5 to 9% |
| Redis: a parent, its fork and a cousin, each written 200 times a second at most | 18,100 to 21,000 | 2,091 to 2,565 | 0.3% | none | **4 to 7%** | 5 to 7% |
| Redis: a parent and three forks, likewise | 28,800 to 32,400 | 3,451 to 4,112 | 0.1% | under 0.1% | **6 to 12%** | 6 to 12% |

So real guests gain a tenth, where the dumps had promised up to 85% from a parent. Our reading, which we did not trace, is that forks of one server write the same pages, so the frame that they split from is gone.
The base that would be left is a sibling's private page, as it was sent. It was not built.
