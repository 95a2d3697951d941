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

## One was not in the agent

After the commit, each of the source's turns at tidying held the lock for 12.5 ms, and came every 16 ms.
No work is that regular: it was the scheduler, sharing a processor. The 40 retired guests were all
unmapping the arena at once, which takes time for every page that they had ever touched.

That was worse than the load. A retired guest stays only to redirect clients, and it did the unmapping
in the loop that answers them. The benchmark could not see this, because its clients ask every 5 ms and
have all moved by then. A client that first came to the old address as the drain ended waited:

| | 1/16 | 1/4 | 1/2 |
| --- | --- | --- | --- |
| One `munmap` | 112 ms | 600 ms | not run |
| **Slices of 8 MiB, for 0.2 ms in every millisecond** | 0.5–0.9 ms | 0.5–1.2 ms | 0.9–1.4 ms |

A thread of the lowest priority would finish sooner, but could be starved while it holds a kernel lock
that the agent needs, to give frames back. It was not built.

`caravan bench` now has such a late client. It also reports the time that a hypervisor stole from the
machine, so that a hiccup need not be guessed at again.

A review then named five more holds from reading, of up to tens of milliseconds at full size: the first harvest
under heavy writes, the audit's books at a handover, and three at the start and the end. They were
bounded in the same ways, without being measured.

## And still it grew

With all that mended, 1/2 still stalled for 31 and 39 ms, on a machine from which nothing was stolen. The
trace had eight episodes of up to 0.6 s, each just after a handover, and showed this chain:

1. Eight threads audit the guest that was handed over. That lasts as long as the guest is large, and
   meanwhile the thread that lands frames loses the race for the lock, for up to 9 ms.
2. It then catches up from the socket, far faster than the link. The [window](queues.md) follows the
   peak rate of *reading*, so it grew, and took a second to shrink again.
3. The queue on the way there doubled. The way back has its acknowledgements in that queue, and a window
   made for the short one, so it fell to 15,000 pages a second when it needed 20,000.

So a delay that no client would have noticed became half a second of backlog, and so would any hiccup of
the reader. The window now follows what the kernel received, the way back has a margin of 30%, and one
thread audits unless the audit is behind. With the reader stopped on purpose once a second, at 1/16:

| worst stall (p99 reply), ms | stopped for 8 ms | for 13 | for 18 |
| --- | --- | --- | --- |
| The rate of reading | 12 (5.2) | 48 (17.6) | 42 (17.6) |
| The kernel's count | 19 (4.0) | 33 (7.0) | 35 (6.9) |
| **and the margin** | 10 (3.5) | 23 (6.5) | 26 (6.8) |

A margin of 100% was no better at 8 ms: 13 (3.5). At scale 1/2 the worst stall went from 39 to 7.8 ms.

## What still grows

- With `--commit each` the full size takes 1.067 times the floor and stalls for 41 ms, though only 1.018
  times the footprint is sent. We suspect the source's return of each guest's memory, which takes the
  lock from the copy slice after slice.
- On an abort the destination's guests are killed, and the kernel closes their sockets only after it has
  unmapped their memory. Their clients wait for that; it has not been measured apart from P4's 5 s.
- On eight cores an independent check saw late clients wait for up to 44 ms, and once for 110, after a
  group's second move. With 500 guests on 32 cores one waited 246 ms. The cause was not found. So many
  guests may fill the cores, or queue for the lock on the arena's mappings, which each `munmap` takes;
  `MADV_DONTNEED` would not take it, and is the next thing to try.
- A guest's digests go in one message ahead of checkpoints: 4 ms for 64 GiB at 1 Gbit/s.
- Creating or deleting a template walks it under the lock, for about 15 ms a GiB. That is no part of a
  drain, but residents that need a frame wait for it.
