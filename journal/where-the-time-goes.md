# Where the time goes

`caravan bench` prints this table for any drain. Times are seconds from the order. The *floor* is the footprint over 0.954 times the link's rate.
On a fast link the *limit* is what a bare copy of the footprint takes over the same cable, with encryption, fresh memory and a hash of every page on both sides (`src/lab/bench/bare_copy.cc`).
The customer's host does not fit twice into 128 GiB, so its full size here is a scale of 3/4.

The latest tables for a fleet are in [bench/fleet.md](../bench/fleet.md) and [overload.md](overload.md#the-question-for-separate-machines).

## The first table, of cc9486b8

These figures are from an independent review of that commit, and were not measured again for this table. The first column is one run on 32 Intel cores. The second is the quickest of three runs on 32 AMD cores, whose own host took up to eight cores away in some.
That review's limit is three times what a prototype of the whole job took at a scale of 1/4.

| lumenfield | 5/8 (44.8 GiB), 1 Gbit/s | 3/4 (53.8 GiB), unshaped |
| --- | --- | --- |
| **Took** | **414.6** | **15.9** (23.8, 28.0) |
| **The least** | 403.5, the floor | 5.7 |
| Admitted; 1% of the bytes sent | 1.2; 7.2 | 1.0; 2.9 |
| Half, 90% and all of the bytes | 209, 373, 414 | 9.0, 14.4, 15.6 |
| Half, 90% and all of the VMs lent | 231, 378, 414 | 9.9, 14.5, 15.6 |
| Audited; committed | 414.55; 414.60 | 15.8; 15.9 |
| Cores of the two agents | 0.7 + 0.7 | not measured |
| Replies: typical, slowest 1%, worst, ms | 0.14, 4.2, 14 | not measured |

At 1 Gbit/s the link is busy for 99% of the time, so only fewer bytes can help. The last VMs were last because they waited for their turn on it.
Unshaped, there is no long tail. A fifth of the time passes before the link is in use, and the rest runs at under half of the limit's rate, since pages are chosen one by one under the host's lock.

For a fleet the same review ran 600 real agents on separate machines, once for each case.

| | 100 drains at once | 300 at once | a roll, 100 at once |
| --- | --- | --- | --- |
| **Took, and the least** | **17.2, 8.2** | **43.1, 8.3** | **179, 78** |
| Half, 90% and all were ordered | 2.7, 3.3, 3.6 | 6.8, 9.6, 12.2 | 60.6, 102.8, 141.1 |
| Copied | 13.3, 14.9, 16.5 | 20.4, 38.0, 42.2 | 70.8, 114.0, 152.6 |
| Seen to be empty | 14.4, 15.9, 17.2 | 21.5, 38.5, 43.1 | 72.6, 118.8, 153.5 |
| Up to the 90%, hosts computed for | 26% | 39% | 32% |
| Members computed, and synced, for | 17%, 35% | 20%, 39% | 21%, 17% |

No member was short of processors. They waited, since each small question was several trips to etcd in series.

## The second table, of 056ae013

This is `lumenfield` at 3/4 (53.8 GiB), unshaped, with TLS, on a quiet machine of 32 AMD cores without AVX-512, whose memory had been touched. The three runs took turns with three of cc9486b8, and were verified.
Those of cc9486b8 committed after 17.9, 18.2 and 15.8 s, and were stopped before their verification. In the second pair the machine's own host took one core away from cc9486b8, and 2.4 from this commit.

| | first run | second | third |
| --- | --- | --- | --- |
| **Took** | **11.6** | **13.7** | **10.7** |
| **The limit** | 5.38 | 5.15 | 5.10 |
| Admitted; 1% of the bytes sent | 0.56; 0.83 | 0.69; 1.00 | 0.58; 0.86 |
| Half, 90% and all of the bytes | 5.8, 10.3, 11.5 | 7.5, 12.3, 13.5 | 5.6, 9.5, 10.5 |
| Half, 90% and all of the VMs handed over | 6.3, 10.4, 11.5 | 8.0, 12.5, 13.5 | 6.1, 9.6, 10.5 |
| Half, 90% and all of the VMs verified | 6.6, 11.4, 11.6 | 8.3, 13.4, 13.6 | 7.7, 10.5, 10.6 |
| Up to the 90%: cores of the two agents | 10.8 + 9.4 | 8.6 + 7.6 | 10.6 + 9.4 |
| Their threads that waited for a core; idle cores | 5.7; 8.8 | 4.4; 12.1 | 5.7; 9.1 |
| The link, Gbit/s. The disks moved next to nothing. | 40.4 | 34.5 | 44.3 |
| The mean VM waited for its turn, was copied, and ran unverified | 6.4, 0.24, 1.1 | 7.9, 0.28, 1.2 | 6.1, 0.22, 1.0 |
| Processor seconds a GiB, source + destination | 2.33 + 2.03 | 2.19 + 1.91 | 2.10 + 1.86 |
| Replies: typical, slowest 1%, worst, ms | 0.32, 25, 76 | 0.35, 19, 55 | 0.31, 19, 88 |

That is 2.1 to 2.7 times the limit, where the goal is 1.4, and **the worst stall is over its 50 ms in every run.** There is no long tail: the last VM had as much memory as any other, and only waited for its turn.
The link now fills within a second. What is left is the steady rate, and [data-path.md](data-path.md#what-stands-in-the-way) says what holds that back.

The same machine ran these three times each, all verified, without cc9486b8 beside them. The last column is from the earlier review.

| | took | worst stall, ms | least work kept | cc9486b8 |
| --- | --- | --- | --- | --- |
| `sandboxes` 1/16, `--rtt 0ms` | 1.81, 2.30, 1.76 times the floor of 1.26 s | 106, 235, 124 | 87 to 91% | 16 to 38 s |
| `dense` 1/16, unshaped, `--rtt 0ms` | 4.44, 4.91, 4.28 s, or 2.6 to 3.1 times the limit | 198, 142, 90 | 88 to 90% | 10.6 to 17.6 s |
| `uniform` 1/16, unshaped, no TLS | 0.93, 0.97, 1.02 s, or 2.2 to 2.3 times the limit | 17, 18, 24 | 97 to 98% | 1.35 to 1.9 s |
| `counters` 1/32 | about 1.06 times the floor | 8, 15, 12 | 99.5% | 1.67 |
| `lumenfield` 1/16 at 1 Gbit/s | about 1.02 times the floor, on 0.65 cores of each host | 13, 11, 18 | 100% | 1.03 |

Our filter dropped the line with the last two rows' times. Those are worked out from the agents' cores and their seconds a GiB, and are good to about 0.01.

## The third table, of bcc4ce99

This is `lumenfield` at 3/4 (53.8 GiB) again, unshaped, with TLS, on the same kind of machine, after [the streams lost their locks](streams-without-locks.md). All three runs were verified, and the machine's host took nothing away.

| | first run | second | third |
| --- | --- | --- | --- |
| **Took** | **8.32** | **9.37** | **8.77** |
| **The limit** | 5.15 | 5.28 | 5.13 |
| Admitted; 1% of the bytes sent | 0.42; 0.65 | 0.42; 0.70 | 0.48; 0.75 |
| Half, 90% and all of the bytes | 4.4, 7.4, 8.2 | 4.5, 8.3, 9.1 | 4.6, 7.8, 8.6 |
| Half, 90% and all of the VMs handed over | 4.8, 7.5, 8.2 | 5.0, 8.4, 9.1 | 5.1, 8.0, 8.6 |
| Half, 90% and all of the VMs verified | 5.0, 8.2, 8.3 | 5.2, 9.2, 9.3 | 5.3, 8.6, 8.7 |
| Up to the 90%: cores of the two agents | 11.6 + 12.1 | 10.7 + 12.4 | 11.5 + 12.1 |
| Of those, in the kernel | 3.1 + 5.6 | 3.0 + 6.4 | 3.1 + 5.6 |
| Their threads that waited for a core; idle cores | 11.7; 5.5 | 11.2; 6.1 | 11.2; 5.7 |
| The link, Gbit/s. The disks moved next to nothing. | 56.8 | 50.3 | 53.9 |
| The mean VM waited for its turn, was copied, and ran unverified | 4.8, 0.17, 0.8 | 5.1, 0.19, 0.9 | 5.0, 0.17, 0.8 |
| Processor seconds a GiB, source + destination | 1.79 + 1.86 | 1.86 + 2.13 | 1.87 + 1.95 |
| Replies: typical, slowest 1%, worst, ms | 0.31, 16, 56 | 0.31, 21, 69 | 0.31, 16, 57 |

That is 1.6 to 1.8 times the limit, where the goal is 1.4, and **the worst stall is still over its 50 ms in every run.** There is no long tail: the last VM only waited for its turn.
The hosts now mostly compute, so what is left is to give them less to do. [streams-without-locks.md](streams-without-locks.md#what-stands-in-the-way) says what that could be.

## The fourth table, of 17d6bddd

This is the same case on another machine of that kind. All three runs were verified.

| | first run | second | third |
| --- | --- | --- | --- |
| **Took** | **12.14** | **11.57** | **10.51** |
| **The limit** | 6.60 | 6.23 | 5.38 |
| Cores that the machine's host took away | 3.6 | 1.8 | 0.2 |
| Admitted; 1% of the bytes sent | 0.58; 0.98 | 0.54; 0.86 | 0.53; 0.86 |
| Half, 90% and all of the bytes | 6.4, 10.8, 12.0 | 5.9, 10.1, 11.2 | 5.5, 9.3, 10.3 |
| Half, 90% and all of the VMs handed over | 7.0, 10.9, 12.0 | 6.4, 10.2, 11.3 | 6.0, 9.4, 10.3 |
| Half, 90% and all of the VMs verified | 7.2, 11.9, 12.1 | 6.6, 11.1, 11.5 | 7.7, 10.3, 10.5 |
| Up to the 90%: cores of the two agents | 9.8 + 9.3 | 10.7 + 10.3 | 11.3 + 11.2 |
| Of those, in the kernel | 2.8 + 4.2 | 3.0 + 4.7 | 3.1 + 5.1 |
| Their threads that waited for a core; idle cores | 11.8; 8.1 | 11.8; 7.1 | 12.2; 6.1 |
| The link, Gbit/s. The disks moved next to nothing. | 38.8 | 41.5 | 44.9 |
| The mean VM waited for its turn, was copied, and ran unverified | 6.9, 0.25, 1.2 | 6.5, 0.21, 1.1 | 5.9, 0.21, 1.0 |
| Processor seconds a GiB, source + destination | 2.21 + 2.08 | 2.28 + 2.18 | 2.21 + 2.17 |
| Replies: typical, slowest 1%, worst, ms | 0.49, 28, 81 | 0.45, 24, 109 | 0.38, 25, 104 |

That is 1.84 to 1.95 times the limit, and **worse than the third table.** The two commits did not take turns on one machine, so we do not know whether the machine or the code is to blame.
The streams and the audit have hardly changed between them. There is no long tail: the last VM only waited for its turn. [profile-of-a-fast-drain.md](profile-of-a-fast-drain.md) goes on from here.
