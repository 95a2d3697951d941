# Stalls that grew with size

## The problem

The stall must not grow with the guests, and it seemed to: 10 ms at scale 1/64, 28 at 1/4 and 39 at 1/2.
Our first guess was that a longer drain only meets more of the machine's hiccups. A traced run at 1/4
seemed to bear that out, with a worst stall of 8.8 ms. But the same trace had holds of the host's lock of up
to 8.5 ms, in places where the benchmark's clients happened not to be waiting. So we logged every hold of
over 2 ms, with its stack, at scale 1/2.

## What that found

| where | held for, ms | why | now |
| --- | --- | --- | --- |
| The source, taking the order | 45 | It cleared seven bitmaps for every guest. | under 2 |
| The source, at its first harvest | 54 | It touched their heat counters for the first time, at random. | 2.8 |
| A slice of the survey | 30 | The table of shares grew by a whole template, or doubled. | 8 |
| The destination, indexing a template | 9 | It cleared an entry for every page. | 3 |
| The source, at its end | 99 | See below. | 5 |
| The destination, at its end | 180 | The same, and it freed its books. | 16, and since then without the lock |

The books now grow with the survey, slice by slice, and large tables are cleared by the kernel as they
are touched. What is left above 2 ms is mostly cold memory, which costs 10 µs a page here.

## The largest was not in the agent

After the commit, each of the source's turns at tidying held the lock for 12.5 ms, and came every 16 ms.
No work is that regular: it was the scheduler, sharing a processor. The 40 retired guests were all
unmapping the arena at once, which takes time for every page that they had ever touched.

That was worse than the load. A retired guest stays only to redirect clients, and it did the unmapping
in the loop that answers them. The benchmark could not see this, because its clients ask every 5 ms and
have all moved by then. A client that first came to the old address as the drain ended waited:

| | 1/16 | 1/4 | 1/2 |
| --- | --- | --- | --- |
| One `munmap` | 112 ms | 600 ms | not run |
| **Slices of 8 MiB, for 0.2 ms in every millisecond** | | | 0.9 ms |

A thread of the lowest priority would finish sooner, but could be starved while it holds a kernel lock
that the agent needs, to give frames back. It was not built.

`caravan bench` now has such a late client. It also reports the time that a hypervisor stole from the
machine, so that a hiccup need not be guessed at again.

## What still grows

Creating or deleting a template walks it under the lock, for about 15 ms a GiB. That is no part of a
drain, but residents that need a frame wait for it.
