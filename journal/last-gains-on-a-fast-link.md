# The last gains on a fast link, and what stands in the way

[The profile](profile-of-a-fast-drain.md) left a list of small changes. We timed each behind a throwaway switch, by turns, on quiet machines of 32 AMD cores without AVX-512.
The *first series* is of bc17aca6, and the *second* of a49ede26, on another machine. All drains were unshaped and had TLS. Each passed its audit and committed, but the comparison with twins was left out to save time.
Here `lumenfield` is at 1/4 (17.9 GiB) and `dense` at 1/16 (17.5 GiB). The limit of either was 1.6 to 1.9 s.

## Digests waited for a pause

In `linked`, both agents were idle for 0.36 to 0.38 s between the end of the destination's audit and the commit.
The digests of forty guests of 4 GiB are 1,280 messages, which take turns with checkpoints on the way back. After a small message of checkpoints that lane pauses for 1 ms, to let more gather, and it did so even while digests waited.
Now it makes no pause then. That is one line, and the wait fell to 0.02 s.

| `linked`, second series | seconds | worst stall, ms |
| --- | --- | --- |
| With the pause | 1.35, 1.58, 1.48 | 32, 39, 25 |
| **Without** | **1.09, 1.09, 1.02** | 33, 31, 28 |

## The buffer for reading was too large

A stream read 264 KiB of TLS records from its socket at once, to save system calls. With 66 KiB the destination does an eighth less work.
We take the cause to be the processor's cache, which that buffer shared with a message of 256 KiB, but we did not count misses.

| `lumenfield`, second series | seconds | the destination's processor seconds a GiB |
| --- | --- | --- |
| 264 KiB | 2.89, 2.94, 3.06 | 1.91, 1.88, 1.96 |
| **66 KiB** | **2.80, 2.83, 2.81** | **1.68, 1.67, 1.66** |
| 33 KiB; no buffer | 2.81; 2.90 | 1.70; 1.72 |

The buffer for writing stays at 264 KiB. At 132 it made no difference, and at 66 the source took 1.96 processor seconds a GiB, against about 1.83.

## Four threads audit beside the copy

Whenever two guests waited for the audit, all 16 workers of a host set to it, beside 16 streams. Now at most four do, until the last guest has been handed over. **That gains no time.** It shortens `lumenfield`'s stall somewhat, by a figure that is noisy.

| worst stall of `lumenfield`, ms | all workers | four |
| --- | --- | --- |
| First series | 49, 53 | 27; with two, 39 and 35 |
| Second series, with the smaller buffer | 32, 60, 28 | 35, 30, 23 |

With all three changes `lumenfield` took 2.77, 2.78 and 2.85 s. `dense` took 3.47 s in one run, against 3.62 and 3.67, and its stall was no shorter: 117 ms against 90 and 106.

## What gained nothing

These are single runs of the first series, unless two figures are given. Where a row names no number of threads, three audited beside the copy.

| | `dense`: seconds | worst stall, ms | `lumenfield`: seconds | worst stall, ms |
| --- | --- | --- | --- | --- |
| As it was | 3.72, 4.01 | 92, 96 | 3.09, 3.26 | 49, 53 |
| Four threads beside the copy | 3.71, 3.72 | 102, 92 | 3.06 | 27 |
| Two | 3.82, 3.86 | 90, 118 | 3.08, 3.18 | 39, 35 |
| One | 4.17 | 104 | 3.17 | 49 |
| Six workers for everything, which had been the best in one earlier run | 4.29 | 114 | 3.15 | 23 |
| At most eight threads after the copy | 3.76 | 82 | 2.97 | 42 |
| Spinning for the host's lock for 20 µs, and not 300 | 3.78 | 78 | 3.00 | 30 |
| Eleven streams, and not 16 | 3.71 | 83 | 3.08 | 20 |
| Streams and workers at `SCHED_BATCH` and nice 10 | 3.93 | 92 | 3.14 | 29 |
| Shared frames hashed only after the last handover | 3.64 | 112 | 2.88 | 25 |

The last row may be worth 0.1 s. It was not taken, since it finds damage later and leaves more for the end of a drain on a slower link.
**Our guess was wrong that the audit's threads cause the stall of `dense`.** No number of them brought it under 78 ms.
