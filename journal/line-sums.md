# A stale page goes again as its lines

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
| **Sums of the lines' hashes, by rows and columns of 8** | Chosen (`transfer/line_sums.h`). The same 128 bytes name a lone write's lines almost exactly. Scattered writes name more lines than have changed. |

Shorter hashes would miss a change now and then. The audit would find that, but the drain would abort.

## When the base is there

A Stale can overtake the page that it voids, and the destination then drops those bytes. So a base counts only if its stamp had settled before the Stale was stamped. The hottest pages fail that, and are left to the copies.
A new link or a second loan voids all sums. A page that goes as lines never fills a slot of the copies: if it is old news, its base may be gone, and the slot would get noise. Our first draft had that bug.

The destination takes nobody's word for it. An absent frame may hold another VM's old bytes, so it refuses a difference from a frame that has not held this page.

It serves only simulated guests, since the bytes of a QEMU guest's stale pages are not kept in the arena. Sums are taken on links of up to 100,000 pages a second, for at most 1 GiB of pages at once.

## The planner

It counted a stale page as a whole one. So a lone guest that outran the link seemed to get nowhere, and was lent with its pages missing. It now takes off what differences have lately spared.

