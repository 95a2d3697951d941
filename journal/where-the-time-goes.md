# Where the time goes

`caravan bench` prints this table for any drain. Times are seconds from the order. The *floor* is the footprint over 0.954 times the link's rate.
On a fast link the *limit* is what a bare copy of the footprint takes over the same cable, with encryption, fresh memory and a hash of every page on both sides (`src/lab/bench/bare_copy.cc`).
The customer's host does not fit twice into 128 GiB, so its full size here is a scale of 3/4.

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
