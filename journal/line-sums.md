# A stale page goes again as its lines

**This is not in the product.** It gained up to 12% of a drain, but in two of four runs of `counters` between real agents it recalled guests and was slower than before, and we never found why.
The code is in the history: a92d677b (the sums), 9527beb3 (the planner), 901b2aca (every page tried) and e6a1ad69, and whole in 97e618bd. The present tense below is that of those commits.

## The problem

`counters` took 1.066 times its floor, and its variants up to 1.22 ([busy-clients.md](busy-clients.md#on-a-quiet-machine)). Each sent about as much over its footprint as it took over its floor.
That is pages which are written between their first sending and their guest's handover. They went whole, for 8 to 128 bytes. The 16 MiB of [copies](more-bases.md#the-page-as-it-was-last-sent) serve only hot pages.

## Options

The destination has the base for nothing, since a stale page keeps its frame. The question is how the source knows what has changed.

| option | why, or why not |
| --- | --- |
| The hypervisor logs lines at home, as it does on loan | That was our plan. It needs a word for each page, costs every write a copy, and guests that are already running lack it. |
| Pin and protect each frame that has been sent | It costs frames under the cap, and a fault for each first write. |
| The destination sends hashes back for each stale page | A round trip before each resend, and the handover has no time for one. |
| A hash for each of 16 parts | 128 bytes a page, but a write of 64 bytes would cost 320 on average. |
| **Sums of the lines' hashes, by rows and columns of 8** | Built (`transfer/line_sums.h`). The same 128 bytes name a lone write's lines almost exactly. Scattered writes name more lines than have changed. |

Shorter hashes would miss a change now and then. The audit would find that, but the drain would abort.

## When the base is there

A Stale can overtake the page that it voids, and the destination then drops those bytes. So a base counts only if its stamp had settled before the Stale was stamped. The hottest pages fail that, and are left to the copies.
A new link or a second loan voids all sums. A page that goes as lines never fills a slot of the copies: if it is old news, its base may be gone, and the slot would get noise. Our first draft had that bug.

The destination takes nobody's word for it. An absent frame may hold another VM's old bytes, so it refuses a difference from a frame that has not held this page.

It serves only simulated guests, since the bytes of a QEMU guest's stale pages are not kept in the arena. Sums are taken on links of up to 100,000 pages a second, for at most 1 GiB of pages at once.

## The planner

It counted a stale page as a whole one. So a lone guest that outran the link seemed to get nowhere, and was lent with its pages missing. It now takes off what differences have lately spared.

## Splits among a guest's own pages

The sums gained little at 30 ms, so resends were not that case's cause. A list of pages was tried against the template only if a sample of one in 16 resembled it, and after 64 misses only one list in 16 was sampled.
A guest of `counters` has a few split pages among many that are wholly its own. Those that it still lacked on loan went whole. A guest that has its lines summed now has every page tried.

## What each gains

These are single runs of `simulate-drain`, which are exact. Each cell is times the floor, and the least work kept. Each column adds to the one before it.

| | before | sums | the planner | every page tried |
| --- | --- | --- | --- | --- |
| `counters` 1/128 | 1.078; 100% | | 1.029; 100% | **0.994**; 100% |
| 12 guests, 128 bytes, uniform, 200 Mbit/s | 1.096; 99% | | 1.054; 99% | **1.003**; 99% |
| 20 guests, 8 bytes, 300 Mbit/s, 30 ms | 1.087; 97% | | 1.076; 97% | **1.013**; 98% |
| Two busy guests among 14, 200 Mbit/s | 1.024; 96% | 1.021; 99% | the same | 1.020; 99% |
| One guest that writes 2.7 times the link | 1.148; 84% | **1.041; 99%** | the same | the same |
| 4.6 times | 1.095; 74% | 1.018; 78% | 1.061; **95%** | |
| 6.6 times | 1.129; 73% | 1.028; 76% | 1.091; **91%** | |
| `touching` with writes of 1 KiB | 1.333; 100% | | 1.329; 100% | **1.244**; 100% |

An empty cell was not run. The variants are those of 849cb6ce at half their size. The planner's part trades 4 to 6% of the time for work, where without it guests kept less than the 80% that they are promised.
**None of this has been timed on a quiet machine, and nor has what the sums cost guests whose writes fill their pages.**

Our first version took any memory that the kernel does not map to keep its bytes. The guest of `tests/boundary` does not, and its drain aborted. A hypervisor now says so (`GuestMemory::keeps_old_bytes`).

## What stands in the way of `touching` with 1 KiB

This is a reckoning. Its guests split 20,000 pages a second, and 1 KiB of each is 57% of the link. The template takes 56% of the floor, and nobody is lent before it has crossed.
So the new bytes of that time alone are about 0.3 of the floor. To reach 1.10 the guests would have to run there while their template is missing, which costs far more than 5% of their work.

## A seed that this moved

At 97e618bd, seed 3459 of the simulation fails in the registry, which those commits do not touch. After a restore the liar rejoins and names a neighbour, which is then awaited, as `recovery/stamps.h` says. `Liar::check_changes` does not allow that. Which of the two is wrong has not been decided.

## Between real agents

These ran in turn on a machine with a load of 30 to 90, and all were verified. The variants are single runs, five side by side, at their full size.

| times the floor; least work kept | before | with the sums |
| --- | --- | --- |
| 12 guests, 128 bytes | 1.126; 98% | 1.028; 98% |
| 20 guests, 8 bytes, 30 ms | 1.207; 97% | 1.065; **94%** |
| One guest | 1.189; 83% | 1.065; 99% |
| `touching` with 1 KiB | 1.385; 100% | 1.343; 99% |
| `counters` 1/32 beside those: times the floor, and recalls | 1.60 (28) | **1.79 (65)** |
| `counters` 1/32 alone, four runs | 1.131, 1.068, 1.067, 1.064, with no recall | **1.178 (8)**, 1.025, 1.013, **1.220 (21)** |
| Their worst stalls in ms | 48, 12, 15, 20 | 59, 32, 33, 85 |

**So `counters` met its goal in two runs, and in the other two it recalled guests and was slower than before.** That has not been traced, and the simulator does not show it.
A guess is that the guests are now lent sooner than the way back is shown to carry them. The late [receipts](busy-clients.md#receipts-for-reads-could-wait-for-the-tick) were in the same build, and have not been ruled out.
