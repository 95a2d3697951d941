# The last gains on a fast link, and what stands in the way

[The profile](profile-of-a-fast-drain.md) left a list of small changes. We timed each behind a throwaway switch, by turns, on quiet machines of 32 AMD cores without AVX-512.
The *first series* is of bc17aca6, and the *second* of a49ede26, on another machine. All drains were unshaped and had TLS. Each passed its audit and committed, but the comparison with twins was left out to save time.
Here `lumenfield` is at 1/4 (17.9 GiB) and `dense` at 1/16 (17.5 GiB). The limit of either was 1.6 to 1.9 s.

## Digests waited for a pause

In `linked`, both agents were idle for 0.36 to 0.38 s between the end of the destination's audit and the commit.
The digests of forty guests of 4 GiB are 1,280 messages, which take turns with checkpoints on the way back. After a small message of checkpoints that lane pauses for 1 ms, to let more gather, and it did so even while digests waited.
Now it makes no pause then. That is one line, and the wait fell to 0.02 s.
Without any pause while digests waited, a simulated crowd of 219 small guests took 0.451 s where pre-copy took 0.421, which `Range.EveryModeKeepsEveryPromise` forbids. So the pause is left out only before a slice that others of its guest follow.
That is 31 of 32 slices in `linked`. The figures here are from before that narrowing.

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

## What stands in the way

[bench/README.md](../bench/README.md#the-figures) has 9c19c987, which holds all three changes. Its runs were compared with twins, and their scripts are in e1c65f5c.
Of the goals for time, only that for 10 Gbit/s is met, in one run. The three unshaped cases that took turns with 0.2.0 take about half of its time.

| goal | measured | what stands in the way |
| --- | --- | --- |
| `lumenfield` 3/4 in 1.4 times the limit | 1.52 to 1.62 | The link is nearly idle for the first 0.74 to 0.80 s and the last 0.2 s. What lies between is 1.34 to 1.42 times the limit. The survey and the new tables are written under `frames_lock`, and [keep fewer than five cores busy](profile-of-a-fast-drain.md#the-start). |
| `dense` in 1.5 times the limit | 2.01 to 2.14 | The guests and their clients take [a quarter of the processor time](profile-of-a-fast-drain.md#the-processors), which the limit does not count. The start takes 0.3 s, and the end 0.3 s after the last byte. Without those two it would still be 1.7 times. |
| Its stall within 50 ms | 84 to 116 ms. **Release 0.2.0 has 49 to 69,** at half the speed. | The way back is one lane, with one thread on each host, on a full machine. In two traces of the first series, the 300 slowest replies spent 40 and 58% of their time in the line for a checkpoint, and 40 and 27% between its taking and its staging. Several lanes were not built. |
| `uniform` in half of QEMU's time | 0.63 to 0.71, pair by pair | The bare copy alone takes 0.39 to 0.43 of QEMU's time. So the goal is 1.2 to 1.3 times the limit, and the drain takes 1.6. Its stall is 30 to 70 ms, against 16 to 18 in 0.2.0. We did not trace that. |
| 1.7 processor seconds a GiB | In `dense`, 2.0 + 1.8. In `lumenfield` 3/4, 1.8 to 1.9 + 1.7. | The cipher, the kernel's copies and the hashes are the bare copy's too. Beyond those, each byte is copied into a message and through TLS's buffers, which only a record layer of our own or TLS in the kernel would spare. |
| 1.05 times the floor at 25 Gbit/s | 1.055, in one run | The 0.35 s over the floor are the start and the end. |
| `linked` in 1 s | 1.07 to 1.24 s | In a trace of 1.10 s, admission took 0.33 s, the tables 0.23, and the audit 0.48. The audit hashes 16 GiB on each host, on some 25 cores in all. The other two use about three, under `frames_lock`. |
| 1.02 times the floor at 1 Gbit/s | 1.023 to 1.024 | The miss is 0.14 s of 41.4, and the start and the end take about 0.2 s. |
| 0.35 cores on each host there | 0.63 to 0.72, as in 0.2.0 | In a profile on a busy machine, about two thirds of the agents' time went on lent guests and their checkpoints. Nothing was done about that. |
| A thousand forks in 1.5 times the floor, with a stall of 100 ms | 1.78 to 1.81, and 92 to 144 ms | The start takes 0.3 to 0.4 s and the end 0.3 s, beside a floor of 1.26 s. [four-thousand.md](four-thousand.md) has a crowd's costs. |
| With 4 GiB: `template create --from` in 3 s, and `vm dump` at 2 GB/s | 8.4 s, and 0.9 GB/s, in one run | Each crosses [one gRPC stream](template-speed.md#the-file-is-written-beside-the-import). The command itself computed for 7.5 s in the first, and for 3.4 of 4.7 s in the second. |
| `template copy` in 1.2 times its floor | 4.4 s on loopback, in one run | Loopback has no floor, and we did not time it on a shaped link. So this goal is not shown to be met. |

All of these had both hosts on one machine. This commit was not timed between separate machines, or on processors with AVX-512.
