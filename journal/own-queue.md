# The drain's own queue

## The problem

A window is at least 24 KiB, and follows the best rate of the last second. On a link that is slow or has just fallen, that is a long queue, and leases and receipts wait in it.

## The options

- **A smaller least window** would slow every stream that wakes on a fast link. Not built.
- **Always offering what was lately delivered in 25 ms** spirals down behind somebody else's queue. Not built.
- **Doing that only after two rounds with over 50 ms of queue,** and giving up for 10 s if four cuts do not help. This is `Ceiling`.

These are a neighbour's pings during lumenfield, on real processes and a busy machine, one run each.

| link | before: median, p99 | after |
| --- | --- | --- |
| 1 Gbit/s, falling to 2 Mbit/s each way for 8 s | 144 and 341 ms; worst stall 1,038 ms | 21 and 366 ms; worst stall 793 ms |
| The first 3 s at 1 Mbit/s | 134 and 594 ms | 67 and 420 ms |

## What is left

What is already in flight when a link falls cannot be taken back, so the first second or two still have a deep queue.
Paths of over 4 ms are left to BBR, whose queue at 30 ms and 2 to 5 Mbit/s was 10 to 24 ms at the median, and up to 180.
The tests of the two known defects lengthen the path itself, as somebody else's queue would, so they still fail as expected.
