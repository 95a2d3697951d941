# A loan's windows, its last replies and its patience

## Small reads were charged a page each

Each read counted 4 KiB against its connection's 64 KiB, so 16 crossed in a round trip. A `GETRANGE` now counts the bytes that it asks for, and a VM's limit of 1,024 requests is a limit of 4 MiB.
The way back also slept for 1 ms after every small message, to gather checkpoints. It no longer does after a lone guest's replies, since its clients send nothing until they have them.

These are single runs of `bench/clients` on a busy machine, in small reads a second to a lent VM.

| | 0.2.0 | now |
| --- | --- | --- |
| One client without a pipeline | 783 | 2,200 |
| One pipeline of 1,000 | 12,000 | 270,000 |
| The same at 10 ms | under 5,000 | 47,000 |

The rings still hold 256 KiB each, so whole pages cross at 63 for each VM and round trip. Their size is part of the layout by which an agent adopts running VMs, and was left alone.

## Readers closed a writer at the commit

The last replies carried every read that had been executed, although the source sends those on anyway. At 5 Mbit/s they took longer than the 2 s for which a writer was kept.

We first thought of keeping a write out of the queue while its connection has reads there. That would cost a mixed pipeline a round trip for each change, so it was not built.
Instead a request's ticket names its connection and says whether it writes. The destination leaves out the bytes of each read that no write follows on its connection (`leave_out_reads`), and sends the shortest guests' replies first.
The source keeps its clients for as long as last replies keep coming, and 2 s more. The old script closed 12 of 12 writers after 3 s. It then closed none, with a longest wait of 0.21 s, in one run on a busy machine.

## `stall_ms` was not what clients saw

It missed two waits. A request counted only from when it was first on its connection, so a pipeline of 3.6 s showed as 28 ms. It now counts from when its bytes arrived, unless its client has left its own replies unread.
And no wait counted from the leave on. One now does if the hosts hear each other until its last replies have come. After a silence it still does not, since the VM has been serving others meanwhile.
The third part of the gap was on the destination after the commit, and went with [its cause](busy-pipelines.md).

## Above 27 GiB, busy clients kept a drain from ending

Clients that ask for more than the link carries end a loan within 20 ms, and the drain then goes on without loans. But a group whose audit takes over 4.8 s may not stand still for it. So it was lent again, a hundred times a second, and each recall voided its audit.

A faster audit only moves that size. To keep a voided audit's hashes would help only while guests write little. So a loan that is given although clients are known to outrun the link is now a last resort (`loan/patience.h`).
It slows those clients to the link's rate, and ends only if a guest has had no answer for 0.8 s, or a request has waited for 3 s. Clients that keep more than 3 s of the link waiting can still make a drain abort, which P10 allows.

The case has not been run at its real size, which is `bench/clients readers`. We ran it on a busy machine with 8 VMs of 512 MiB at 200 Mbit/s, in a build whose audit was slowed and reckoned too long for a stop. Clients asked for 6.5 times the link.
Without the last resort the drain lent its VMs again 621 times, and had not ended at 30 s. With it, two runs committed in 5.2 s after 12 such loans. Their longest waits were 835 and 874 ms, and `stall_ms` said 803 and 832.

## That last resort broke P4

It let a client wait for 3 s and a lease, where P4 allows 1 s. Clients that keep more than a second of the link waiting cannot be served on any loan within P4, so the way out must be a stop.

| option | why, or why not |
| --- | --- |
| Answer reads from the source's copy | It has every acknowledged write. But that executes the guest on two hosts, and no real guest can do it. |
| Keep shared frames' hashes from one loan to the next | The stop would be a tenth of a second. But P1 takes both sides as at the handover. |
| **Measure the audit** | Chosen. The planner's 1.5 million pages a second is for a host with few processors to spare. |

A last resort now ends after P4's 0.8 s like any loan, and is only spared the early end at 20 ms. Either its audit is over by then, or it has shown how fast the audit goes, and the stop is reckoned by that.
A group that can neither be audited within 0.8 s of its clients' patience nor stand still for 4.8 s aborts after a minute, and the reason names `--max-stall`.

## On a quiet machine

These are three runs of `bench/clients` at 0fcf5ffe, on 32 cores. `readers` is the case above at its real size, 40 VMs of 4 GiB with a floor of 7.2 s.

| | now | goal |
| --- | --- | --- |
| `readers`: seconds; the longest wait | 9.6 to 9.9; 820 to 842 ms | 14.4; 1 s |
| 30,000 page writes a second across a commit: the longest wait, with none closed | 48 to 65 ms | 100 ms |
| One lent pipeline, requests a second | 314,000 to 355,000 | 300,000 |
| The same at 10 ms | 58,000 to 63,000 | 60,000 |
| One lent client without a pipeline | **2,040 to 2,260** | 5,000 |

The last misses its goal. We gave this reason, which [proved to be the smaller part](busy-clients.md#what-a-lone-client-costs). That machine wakes a thread slowly: the same client gets 8,500 at rest, where the goal was set beside 23,600. A request at rest takes two wakes, and on loan ten, which is about the ratio that we see.
Two of the ten hand a guest's ring on to a stream's thread, and could go if the stream listened for it. Only spinning would spare the others.
