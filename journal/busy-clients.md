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
Two variants of `counters` took 1.28 and 1.72 times the floor on that machine, but 1.10 and 1.09 in the simulator at half the size, so we put those down to the load.
**One guest that changes 64 bytes in three times as many pages as the link carries is a real gap:** 1.15 times the floor and 84% of its work, in the simulator too.
Its pages are all written again before its handover, and the 16 MiB of copies hold few of them. It needs what [`counters` needs](more-bases.md#what-is-left).

Four sources with one template of 512 MiB and three VMs each committed on a host of 800 MiB in 6.2 s, and sent 683 MiB in all, which the link needs 6.0 s for.
