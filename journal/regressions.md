# Why the main job had become slower

## The problem

At ebef43e nearly every case was slower than at e3a8a32: stalls were twice as long, `heavy` took 15% longer, and `wan` kept 90% of the work
where it had kept 98%. We profiled both builds, and compared their timelines. Then we switched one thing at a time, and ran the variants side by side with
e3a8a32, so that all met the same noise. A cell has the runs in their order. The machine had 32 cores, and its host took 0.1 to 0.6 of them away
unless a table says otherwise. Only the newer builds had etcd's access control on.

## The destination read `/proc` on every tick

Since 2af3ea6 the destination tells the source which lent guests are down. For that it read `/proc/PID/stat` for each of them, a hundred times a second and
under the host's lock. A profile showed it in the tick's thread. These are lumenfield at 1/16 and `storm` at 1/32.

| | lumenfield: worst stall, ms | destination's cores | `storm`: worst stall, ms | destination's cores |
| --- | --- | --- | --- | --- |
| e3a8a32 | 21, 21, 13 | 0.66–0.68 | 17, 12, 15 | 0.66–0.67 |
| reading it for every guest | 34, 22, 22 | 0.75–0.79 | 34, 26, 14 | 0.76–0.77 |
| never reading it | 21, 20, 17 | 0.66–0.68 | 18, 18, 14 | 0.68–0.69 |

Never reading it was wrong. A killed process takes a while to exit, and 10 of 5,002 seeds then reported too short a stall. So it is now read for
a guest that has taken no step since the last tick. Idle guests and those that wait for credit still cost what they did.

## Greedy guests were lent early

e3a8a32 kept a guest at home until the last wave if it wrote over four times its part of the link, unless all guests fitted. That rule was
[removed](endings.md#what-was-taken-out-of-the-planner), since the simulator gained 1.5% without it. But the simulated wire has no acknowledgements. On a real one, two of `heavy`'s guests
filled the way back for the whole drain, and slowed the way there. And in `wan` a busy guest was lent early. When the way back is full, the credit is shared
equally, so a few per cent too much in all cost that guest a tenth of its work. These are at 1/32.

| | `heavy`: over floor | MiB back | source's cores | `wan`: over floor | work kept, % |
| --- | --- | --- | --- | --- | --- |
| e3a8a32 | 1.054, 1.045, 1.048 | 212–224 | 0.49–0.50 | 1.094, 1.095, 1.092 | 97.6, 97.8, 97.9 |
| without the rule | 1.071, 1.062, 1.059 | 1,670–1,694 | 0.65–0.66 | 1.113, 1.102, 1.089 | 88.6, 90.8, 92.0 |
| with it | 1.065, 1.057, 1.052 | 223–232 | 0.47–0.48 | 1.110, 1.099, 1.128 | 98.2, 94.9, 98.1 |

We take the run that kept 94.9% for one in which all guests seemed just to fit. Three more runs kept 97.8, 94.1 and 97.9%, and with a share of 0.95 in place of 1.03 they kept
97.9, 96.8 and 98.0%; the host took 3 to 6 cores away during these. But 0.95 takes uniform on the long link to 1.39 in simulated time. So the share stays 1.03, and only greedy guests need a tenth of
the way back to spare. Greed goes by a guest's size and not by its backlog, which shrinks while it is copied.

## Busy guests left too late

e3a8a32 handed a guest over with pages missing once its resends took 0.8% of the link, and ebef43e at 2%. That sent 5 MiB more of 4,690. With 0.8% and no
probes, lumenfield took 1.0249–1.0253 times its floor, against 1.0269–1.0279, and kept 99.7% of the work in place of all. The lower threshold now holds on short paths only.

| threshold on every path, in simulated time | uniform at 400 Mbit/s and 30 ms: over floor | work kept, % | lumenfield: work kept, % |
| --- | --- | --- | --- |
| 2% | 1.26–1.28 | 95.7–96.6 | 100 |
| 0.8% | 1.25–1.26 | **94.9–95.0** | 100 |
| 0.4% | 1.22 | **93.6** | 98.5 |
| none | 1.19 | **90.6** | 98.5 |

## The link idled while page tables were built

Messages of shares fill the gaps between maps, but at the start they hold only four pages, and only every fourth message was one. Now every other one is. This is how long
the link idled in the first 0.1 s of lumenfield's copy at 1/16, in alternating runs on a busy machine. We do not know why e3a8a32 lost less with the old rule.

| e3a8a32 | every fourth message | every other |
| --- | --- | --- |
| 16, 5, 7 ms | 40, 34, 41 ms | 0, 23, 0 ms |

A least message of 30 pages closed the gap too (0 and 4 ms), but would hold heartbeats up on a slow link.

## With the first three

The host was quiet for one run only, and took up to 13 cores away in the others. `wan` is at 1/32, and the new build ran it twice in each round. The rest are at 1/16.

| case | cores taken away | new: over floor | worst stall, ms | work kept, % | e3a8a32: over floor | worst stall, ms | work kept, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `lumenfield` | 0.06 | 1.026 | 21 | 99.8 | 1.023 | 29 | 99.8 |
| | 2 | 1.026 | 24 | 99.8 | 1.024 | 26 | 99.8 |
| | 11 | 1.205 | 143 | 96.8 | 1.141 | 131 | 97.5 |
| `storm` | 0.07 | 1.036 | 20 | 99.5 | 1.030 | 11 | 99.7 |
| | 2 | 1.036 | 29 | 99.5 | 1.033 | 40 | 99.6 |
| | 11 | 1.436 | 168 | 95.8 | 1.159 | 113 | 97.3 |
| `heavy` | 0.06 | 1.042 | 32 | 92.8 | 1.038 | 46 | 92.8 |
| | 7 | 1.197 | 87 | 91.3 | 1.212 | 94 | 91.0 |
| | 13 | 1.767 | 385 | 83.3 | 1.699 | 299 | 84.1 |
| `wan` | 0.04 | 1.099, 1.092 | 141, 139 | 97.8, 95.3 | 1.091 | 152 | 97.6 |
| | 7 | 1.159, 1.127 | 264, 202 | 95.3, 96.7 | 1.166 | 275 | 96.1 |
| | 12 | 1.717, 1.896 | 281, 252 | 88.9, 85.8 | 1.756 | 343 | 89.7 |

## With all four

These are d922cfa and e3a8a32 at 1/16, four drains at a time, on a quiet host. `heavy` and `wan` were not run again.

| case | build | over floor | worst stall, ms | p99 reply, ms | source's cores | destination's |
| --- | --- | --- | --- | --- | --- | --- |
| `lumenfield` | d922cfa | 1.0226, 1.0242, 1.0229 | 20.2, 20.8, 19.4 | 4.9–5.6 | 0.50–0.52 | 0.61–0.62 |
| | e3a8a32 | 1.0234, 1.0222, 1.0217 | 19.8, 14.5, 16.4 | 4.0–4.6 | 0.49–0.50 | 0.59–0.60 |
| `storm` | d922cfa | 1.0313, 1.0319, 1.0322 | 8.7, 10.0, 18.2 | 4.1–4.2 | 0.55–0.58 | 0.65–0.66 |
| | e3a8a32 | 1.0322, 1.0335, 1.0303 | 9.5, 9.5, 10.0 | 3.6–3.7 | 0.50–0.52 | 0.62–0.63 |

## Nearly every case, at ae81600

Then ae81600 ran in three rounds, alternately with e3a8a32. [The benchmarks](../bench/README.md) have every figure, and name the cases that ran once or not at all.
Alone on a quiet host, lumenfield took 1.021 to 1.022 times its floor against 1.021, and stalled for 8.6 to 10.6 ms against 7.5 to 9.0. `heavy` and `wan` no longer take longer.
The table has the medians of what is still worse. No profile was taken, so it sets each loss beside what the same case gained, and does not prove a cause.

| case | what is worse than at e3a8a32 | what it bought |
| --- | --- | --- |
| `many` | alone, 1% more time and a stall of 72 ms against 12; in company, 1.70 times the floor against 1.11, and 465 ms against 178 | nothing that we know of |
| `100m` | 78% of the work against 87% | 1.31 times the floor against 1.58 |
| `reordered` | a stall of 197 ms against 156, 96% of the work against 98%, and 0.42 cores on the destination against 0.28 | 1.13 times the floor against 1.63 |
| `wan` | a stall of 179 ms against 157, 95% of the work against 98%, and 0.47 cores on the destination against 0.31 | nothing here; its extra streams are those that serve `reordered` |
| `source-full` | 2.5% more time | a stall of 0.1 s against 12 s |
| `tenants-back-300` | 2% more time, and a stall of 25 ms against 10 | nothing here; when tenants send 600 Mbit/s, the drain takes 1.06 times the floor against 2.4 |
| `mixed`, `lossy`, `lossier`, `storm`, `clear`, `clients-on-link` | 1 to 2% more time, and stalls 1.3 to 2.5 times as long | nothing that we know of; the host's noise and the company may explain some of it |
| `300m` | a p99 reply of 19 ms against 7 | 1% less time |

## What is left

- **`many` stalls six times as long alone, and is much slower in company.** We have not found why. Alone, its destination uses 1.35 cores against 0.88, which points to work for each guest, such as the reading of `/proc` that idle guests still cost.
- **Lumenfield's worst stall is some 2 ms longer** alone, and 4 ms longer beside three other drains. We have not found why.
- **A drain takes 10 to 35 ms longer from the audit on.** Its end has gained the hosts' word and etcd's access control.
- **Starved processors cost more than they did.** With 11 cores taken away, `storm` sent 8% more than e3a8a32. We suppose that a late destination passes for a narrow way back, so that fewer guests are lent.
- **In `wan` the destination uses 0.42 cores against 0.28.** A lossy path now has six streams where it had two, and each wakes its reader for a few packets. With half as many it used 0.37–0.40 against
  0.48, but we did not try that on the `reordered` path, which the streams are for.

## Wrong guesses

These ran while the host took 2 to 7 cores away, so a small gain would not have shown, and that of larger first messages did not. We changed none of them.

- **That probes of the way back slow the start.** The first second lost no more with them than without. Without any, lumenfield at 1/32 took 1.040, 1.029 and 1.031 against 1.039, 1.032 and 1.034.
- **That the way back yields when it need not.** With a threshold three times as high, lumenfield took 1.037, 1.032 and 1.033, and slow ways back did not clearly change.
  Without yielding, on the quieter host, it took 1.025–1.027 against 1.027–1.028. But slow ways back [need it](both-ways.md).
- **That a least window of 24 KiB is too small.** 64 KiB showed no clear gain.
