# A guest that does nothing should cost nothing

## The problem

[crowd.md](crowd.md) left three things: starting processes was quadratic, every tick visited every guest, and the planner could not tell when the hosts were the limit.
On a machine with three times more work than processors, `sandboxes` at 1/16 took 14 s and `crowd` at 1/64 took 18.8 s, with hundreds of guests recalled and lent again several times.

## Starting processes

There were two quadratic costs, and we knew of only one.

**Descriptors.** A new process copies its parent's table of descriptors and closes them again, and an agent has four for each guest. In a bare loop on a busy machine, a start took 0.9 to 1.3 ms of processor time
with up to 1,000 descriptors, 2.4 ms with 4,000 and 6.4 ms with 16,000. Four threads with tables of their own now start the guests (`launcher.h`).

| option | why not |
| --- | --- |
| A thread for each start, which takes its descriptors by `pidfd_getfd` | The packaged unit's filter forbids that call. |
| The same, by a socket with a low number | It needs a lock until the thread has begun, which would put starts in series on a busy host. |
| A `clone` of our own | It means writing `posix_spawn` again. |

**Locks.** Linux walks all of a file's locks for each new lock and each `close`. A *cohort* of up to 64 guests now inherits one lock in each of the common files, and each guest has its own in the cohort's file.
A process that cannot be recognised still shows: either its cohort is unknown, or it holds a byte there that nobody accounts for. A guest of 0.2.0 is found by its own lock, as before.

| option | why not |
| --- | --- |
| One lock for all guests | It cannot show one hidden process among many. |
| A lock only until the guest has booted | A process that is later hidden from `/proc` would not count. |
| System V semaphores, or abstract sockets | The first can be removed by anybody with the right, and the second are bound to one network namespace. |

## Ticks, messages and the commit

In a profile of `crowd` on the busy machine, ticks took 10% of the source's samples and 6% of the destination's agent's, nearly all in misses of the cache on guests' shared memory, with the host's lock held.

- A tick looks at 200 guests in turn (`Rota`), and at every guest that writes a page in a tick. The source looks for waiting requests only in turn, and where a guest has rung. Scans of the agent's own vectors remain.
- Among more than 64 lent guests, a message looks only at those that it concerns.
- A checkpoint that no reply waits for is put off by the square of the guests for each of its pages.
- Each hole that is punched in the arena walks every guest's mapping, which was 4% of the source's samples, in turns of 30 holes under both locks. A turn now has two.
- A commit rings every guest three times on the destination and twice on the source. The worst stall was that of the last guest in the group. Up to eight threads now share such rings, and a retired guest
  waits 200 ms before it unmaps the arena. These two were made after the figures below, and **their gain has not been measured**.

## The planner

- **A crowd is recalled only after as long as it takes to lend it again.** One late tick had passed for a starved way back.
- **Loans drag.** Each lent guest adds about 2 ns to each page of the copy: `sandboxes` copied in 2.7 s by relay and 1.9 s by pre-copy, and sent as much. That figure is from one pair of runs, of which the first had a profiler on.
  `auto` now weighs it against the pages sent twice and the late audit, at every review. It used to choose the relay for good while it still assumed a link of 1 Gbit/s. The simulator charges the same.
- **Guests that outrun the link end their own copy.** Lumenfield at 1/128 and 100 Mbit/s had about 12 s left for a long time, while four fifths of what it sent was written again. That was just too good to count as a setback, so nobody was slowed,
  and its splits filled the destination. Such guests are promised 80% of their work, so the last wave now leaves once the rest is 17% of the drain.
  In simulated time that case went from 1.61 to 1.43 times its floor, and from 92% to 88% of the work. At 1/512 it went from 1.68 to 1.46. On real processes, on a machine with no idle core, it had aborted after 77 s.
  It now committed in 84.8 s with 86% of the work, and with only 5 MiB of the destination to spare.

- **The ladder goes back only once.** With 150 threads waiting for 32 cores, `sandboxes` at 1/64 took 107 s. It copied at 1 MB/s until it counted as stuck. The guests were then slowed, which freed the processors, and the copy ran at 100 to 400 MB/s.
  The ladder took that for a better link and let the guests go, six times in a row. With the mend, one run under a like load took 51 s, of which 35 came before the slowing held. This may also be why two drains on a starved cluster stayed `lent`, and handed VMs over again and again, but we have not shown that.

## Figures

These are single runs on a quiet machine of 32 cores, with the changes to starts, ticks and recalls, and before the other two of the planner. The machine's own host took up to three cores away in the runs of `sandboxes`.

| case | floor, s | seconds | notes |
| --- | --- | --- | --- |
| `crowd` 1/64, verified, with a profiler | 9.39 | 10.04 | The worst stall was 360 ms, at the commit, and the median 68. |
| The same with the old rules for ticks, checkpoints and recalls | | 9.96 | So they gain nothing here. 89,000 of 92,000 checkpoints remain, since replies ask for them. |
| `crowd` beside 32 busy processes | | 11.3 | 11.1 with the old rule for recalls, and 12.2 by pre-copy. |
| The same, spinning 20 µs for the host's lock and not 300 | | 10.6 | It used a seventh less processor time. It was not tried on a quiet machine, so it is not adopted. |
| `herd` 1/16 at 10 Gbit/s, verified, with a profiler | 0.70 | 1.57 | The worst stall was 127 ms. Pre-copy took 1.45 s. |
| `sandboxes` 1/16, with a profiler | 1.26 | 4.02 | Pre-copy took 3.17 s: 0.28 to admit, 0.7 for maps, 1.5 to copy, 0.45 to lend and audit, and 0.22 to commit. |
| 4,000 such guests | 5 | not ended | Pre-copy had sent 19.7 GB after 24.7 s, of which 6.4 s went on the survey and the maps. Neither it nor the default had lent every guest when the run was cut off. |

A fault in our script lost that machine's profiles, and the runs that were to show what the launcher and the cohorts gain by themselves.

## What is left

- The link idles for the first second of `sandboxes`, while 17 million entries are surveyed and installed.
- With 4,000 guests the copy ran at only 1.1 GB/s, and the guests were rationed. We have no profile of that.
- The planner goes by the rate that it measures, so on a starved machine it still takes a slow processor for a slow link. With 150 threads waiting for 32 cores, `crowd` went down the whole ladder, and committed after 71 s.
- A large guest that writes in bursts is no faster.

## A standstill of 5.02 s

Seed 871 of the random planner found a guest of three steps a second that took none for too long. Its clock on the destination had been ahead of the one at home, so after a recall it waited a whole interval afresh,
and was then stopped for 4.8 s without a loan. A guest that comes home ahead of its clock now takes its next step within 20 ms (`StepPacer.*`). We worked the cause out from the seed's trace. The mend changes that seed's timing, so its passing shows little.
