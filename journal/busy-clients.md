# Loans under clients that nobody had tuned for

We ran closed-loop clients of other shapes against whole drains: 1 to 300 connections, pipelines of 4 to 20,000, links of 100 Mbit/s to 1 Gbit/s, and one busy VM among idle ones. Two causes explained the worst results.

## A pipeline waited for 3 s

That was a known issue which nobody had traced. We had taken it for the stop without a loan, but it was the loan itself.
The queue holds 256 KiB, and other requests wait in their sockets. A loan ended when a request had waited for 0.6 s *as the first of its connection*, and swamping was judged by the bytes in the queue.
With 160 clients each request had its turn within 0.58 s, so the loan went on, while their pipelines of 16 took 3 s.

| option | why, or why not |
| --- | --- |
| Count the bytes in the sockets | The link's rate was not the limit. It was `--bandwidth`, which binds the checkpoints that replies wait for. |
| End the loan after 0.3 s, if 0.1 s of that was behind the client's own requests | Built first. It gave 0.64 to 0.66 s, since a client that is kept out of the queue has no such part. |
| End it after any wait of 0.3 s | A pause of either host would then count as swamping, which [has been a bug](bug-clients-swamp-a-loan.md). |
| **End it when others are answered 0.3 s after a waiting request was sent** | Chosen (`Forwarder::falls_behind`), with four round trips added. A loan that stands still answers nobody. |

A loan of last resort keeps the old limit, since the drain has no other way to end.

## One busy VM took the link from the copy

A lent VM's requests go ahead of the copy, and the planner knew only what VMs write. So it lent first a VM that writes 16 pages over and over, whose clients then took most of the link.
The source now measures each lent VM's requests. Those that cost more than their writes would at home may take 2% of the link together, and are recalled at 4%. The others wait for the last wave.
They are learnt from a first loan of about 70 ms. To count requests at home would spare that, but needs a counter in every kind of guest.

## What each gains

These are single runs on a machine with a load of 50 to 120.

| | before | with the first option above | with both changes |
| --- | --- | --- | --- |
| 160 writers, `--bandwidth 10mbit`, post-copy: `stall_ms` | 2,896 | 637 | **341** |
| With 160 readers too, at 3 Mbit/s | 3,472 | 657 | **320** |
| One of four VMs is sent 40 MB/s, at 300 Mbit/s: seconds (floor 4.5); `stall_ms` | 16.4; 1,262 | 5.5; 303 | **4.8; 58** |
| Four VMs are sent 15,000 pages a second each, at 1 Gbit/s (floor 1.35) | 2.7; 228 | 3.2; 190 | **1.9; 137** |

The first two rows owe nothing to the planner, which recalls nobody in a post-copy. The last owes nothing to the new limit, which no wait reached.

The tests are `SwampedLoan.NorOneWhosePipelineIsFarLongerThanTheQueue` and `WavePlanner.KeepsGuestsAtHomeWhoseClientsWouldTakeTheLinkFromTheCopy`.

## Other variants of differences

We also ran thirteen variants of `touching`, `counters`, `collected` and `forked`, at 200 to 300 Mbit/s and up to 30 ms. All committed and were verified.
Two variants of `counters` took 1.28 and 1.72 times the floor on that machine, but 1.10 and 1.09 in the simulator at half the size, so we first put those down to the load.
**One guest that changes 64 bytes in three times as many pages as the link carries is a real gap:** 1.15 times the floor and 84% of its work, in the simulator too.
Its pages are all written again before its handover, and the 16 MiB of copies hold few of them. It needs what [`counters` needs](more-bases.md#what-is-left).

Four sources with one template of 512 MiB and three VMs each committed on a host of 800 MiB in 6.2 s, and sent 683 MiB in all, which the link needs 6.0 s for.

## On a quiet machine

These are three runs each of 17d6bddd on 32 cores, with up to five cases side by side. The scripts are in 849cb6ce. Every drain committed, and those of scenarios were verified. No client's request was refused, and no connection closed under one.

| the goals' cases | measured | goal |
| --- | --- | --- |
| `readers`, 40 VMs of 4 GiB: seconds; the longest wait | 9.5 to 9.7; 801 to 839 ms | 14.4; 1 s |
| 50 pipelines of 32 page writes, at rest | 197,000 to 228,000 a second | 36,000 |
| 30,000 page writes a second across a commit: the longest wait | 17 to 50 ms | 100 ms |
| One lent pipeline | **281,000 to 298,000** | 300,000 |
| The same at 10 ms | **51,600** to 61,600 | 60,000 |
| One lent client without a pipeline | **1,970 to 2,020** | 5,000 |
| `touching` 1/16: times the floor; least work kept | 0.61 to 0.65; 98 to 99% | 1.10; 95% |
| `counters` 1/32 | **1.066 to 1.067**; 99% | 1.05; 95% |
| `collected` 1/32 | 0.21 to 0.22; 99% | 0.25 |
| `packed` 1/32, over [its packed floor](compression.md#going-deeper) | 0.97 to 1.01; 99% | 1.0 |
| Four sources, a template of 1 GiB, room for one copy | 10.8 to 10.9 s, 1,366 MiB | all commit |

The lent pipeline had 314,000 to 355,000 [at 0fcf5ffe](loan-windows.md#on-a-quiet-machine). We did not time the two in turn, so we do not know whether that is the machine.

| other clients | seconds | floor | `stall_ms` |
| --- | --- | --- | --- |
| 160 writers, post-copy at 10 Mbit/s | 5.3 | 4.3 | 329 to 365 |
| With 160 readers too, at 3 Mbit/s | 14.4 to 15.1 | 14.2 | 314 to 315 |
| One of four VMs is sent 40 MB/s, at 300 Mbit/s | 4.6 | 4.5 | 32 to 57 |
| Four VMs are sent 15,000 pages a second each | 1.5 | 1.35 | 38 to 42 |
| Four are asked for 5,000 each, half of them writes, at 10 ms | 3.2 to 3.4 | 1.35 | **146 to 497** |
| Four of 20 VMs of 4 GiB are asked for 20,000 each, 70% writes | 8.1 to 8.2 | 7.2 | **196 to 226** |

The path of 10 ms is a loop in Python, which may itself be that case's limit. In the last case the longest wait came at the commit, when the busy VMs are lent and ask for twice the link.

| other guests, at 300 Mbit/s unless it says otherwise | times the floor | least work kept |
| --- | --- | --- |
| `touching` with 16 bytes a write, at 20 ms | 0.94 | 99% |
| With 1,024 bytes | **1.37** | 100% |
| Six guests of 4 GiB, whose template both hosts hold | 0.84 to 0.86 | 100% |
| `counters` with 128 bytes, uniform, at 200 Mbit/s | **1.12** | 99% |
| With 8 bytes, at 30 ms | **1.19 to 1.22** | **94** to 97% |
| Two busy guests among 14, at 200 Mbit/s | 1.05 | 96% |
| One guest | **1.18 to 1.21** | **84 to 85%** |
| Half collected, half wholly new | 0.35 | 99% |
| Three generations of forks | 0.45 to 0.47 | 100% |

So the load was not all of the earlier 1.28 and 1.72. Each variant of `counters` sends about as much over its footprint as it takes over its floor.

## What a lone client costs

We had blamed a machine that wakes threads slowly. That is the smaller part.

| small reads a second, on the quiet machine | at rest | lent |
| --- | --- | --- |
| As it is | 8,300 to 9,700 | 1,950 to 2,040 |
| With every processor kept awake by a loop of the lowest priority | 11,200 to 12,500 | 1,900 to 2,320 |
| With all processes on one processor | 28,400 to 29,000 | 2,940 to 3,060 |

On one processor nothing is woken from afar, and a request still takes 330 µs, where the goal allows 200. So spinning alone is unlikely to reach it.
A request makes three messages and 14 switches between threads. In a profile of ours the scheduler had 29% of the time, the rest of the kernel 31%, TLS 10%, and no function of ours 1%.
To send receipts 16 at a time (8000a519) gave 4,030 to 5,270 reads on one processor for 2,810 to 4,510, but on many processors 1,820 to 2,220 for 1,650 to 2,080. Those are three runs in turn on a busy machine, so it was left out.

## Receipts for reads could wait for the tick

A checkpoint that has replies and no writes has used no credit, so nothing waits for its receipt. In 750e9cd5 those go once a tick. **That was left out,** since no gain in requests was measured, and it was in the build whose `counters` [recalled guests](line-sums.md#between-real-agents).

| turns on a processor for each small read, two runs each | as it is | 750e9cd5 |
| --- | --- | --- |
| The source's `control-out` | 2.9 to 3.5 | 1.7 to 1.8 |
| The destination's `control-in` | 2.4 to 2.5 | 1.5 to 1.6 |
| Both guests' processes, both `guests` threads, and the stream back | 8.5 to 8.6 | 8.5 to 8.9 |

There a read makes two messages in place of three, and 12 turns in place of 14. A write is as it was. The machine had a load of 100, at which the rates (1,170 to 1,200, and 1,240 to 1,580) tell nothing apart.
Eight threads in a row still wake each other. To let the thread that hears a guest write the stream would spare two. It was not built: that thread serves every guest's faults, and a full socket must not stop it.

## What stands in the way of each goal

The figures are those of [the quiet machine](#on-a-quiet-machine). Its other goals were met in every run.

| goal | measured | what stands in the way |
| --- | --- | --- |
| One lent client: 5,000 a second | 1,970 to 2,020 | [14 switches between threads](#what-a-lone-client-costs) for each request. They take 330 µs even on one processor, and the goal allows 200. Late receipts spared two, and a thread that both hears the guest and writes the stream would spare two more. |
| One lent pipeline: 300,000, and 60,000 at 10 ms | 281,000 to 298,000, and 51,600 to 61,600 | It is 1 to 6% short, and up to 14% at 10 ms. An earlier commit had 314,000 to 355,000 and 58,000 to 63,000. We did not trace the difference. The path of 10 ms is a loop in Python, which may itself be the limit there. |
| `counters`: 1.05 | 1.066 to 1.067 | It sends 1,731 MiB for a footprint of 1,640, since a page that is written after its copy goes whole. [Sums of lines](line-sums.md#between-real-agents) gave 1.01 and 1.03 in two runs, but 1.18 and 1.22 in the two that recalled guests. |
| `packed`: 1.0 | 0.97 to 1.01 | One run was 1% over. Deeper packing [takes 9 to 20 cores](compression.md#going-deeper) for 5 to 12% fewer bytes. |
| `touching`: 1.10, with writes of 1 KiB | 1.37 | The guests write new bytes at 57% of the link, and nobody is lent until the template has crossed. By [a reckoning](line-sums.md#what-stands-in-the-way-of-touching-with-1-kib), those alone are 0.3 of the floor. |
| `counters`' variants: 1.05, and 95% of the work | 1.12 to 1.22, and 84% for one guest | Stale pages again. With the sums they took 1.03 to 1.07, and the one guest kept 99%. |
| No wait over 100 ms at a commit, for other clients | 146 to 497 ms at 10 ms; 196 to 226 ms with 4 GiB | At 10 ms the rings carry 63 pages in a round trip, which is about what those clients ask for. With 4 GiB they ask for twice the link, and keep 75 ms of it waiting. Neither wait was traced further. |
| Differences for real guests | [5 to 12% fewer bytes](more-bases.md#what-each-kind-gains-in-a-drain-of-real-guests) than zstd alone | A parent's frame gains under 0.1%, probably because forks of one server write the same pages. A sibling's private page as a base was not built. |
