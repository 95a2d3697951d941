# A profile of a fast drain, and a trace of its stalls

[The fast cases miss their goals](../bench/README.md#the-figures), and the worst stall had never been traced on a machine that ran nothing else.
These runs are of 428bb6ca, which is 17d6bddd with [one change](#held-templates-are-pinned-once), a throwaway trace and switches. The machine has 32 AMD cores without AVX-512, and every run was verified.
**Each figure is one run.** During the profiles the machine's own host took 1 to 3.4 cores away.

## The processors

This is `dense` at 1/16 (17.5 GiB), which took 5.5 s. `lumenfield` at 1/4 has nearly the same figures for its streams, and a third of those for its guests.

| | processor seconds, of 109 |
| --- | --- |
| The guests and their clients, which the limit does not count | 25.7 |
| The cipher, in the streams of both hosts | 15.5 |
| The kernel's copies into and out of sockets | 11.7 |
| The audit's hashes, and its waits for memory | 10.4 |
| The streams' own copies: out of frames, through TLS, and into frames | 9.9 |
| The two threads of the way back | 4.0 |
| Reading the clock, which is mostly spinning for a lock | 3.2 |
| Clearing huge pages | 3.1 |

The bare copy also pays for the cipher, the kernel's copies, the hashes and the clearing. So no single cost is left whose removal would reach the goal.
With a quarter of the work in its guests, `dense` at 1.5 times the limit needs agents that cost little more than the bare copy does.

Intel's cipher was tried again (d6527200). On a busy machine with AVX-512 it took 1.3 processor seconds where OpenSSL's took 4.4. No quiet machine of that kind was to be had, so it stays out.
TLS in the kernel would spare each host two copies, but the kernel here has none.

## The stalls

Each of the 300 slowest replies of `dense` was followed through both agents. **About 80% of their time is spent on the way back:** 47 to 50% between the taking of the checkpoint and its staging on the source,
and 28 to 34% in the line before it is taken. They come all through the second half of the drain, and not only at its end. The host's lock was never held for over 18 ms.
The source's thread for that lane computed for only half of the drain, so it may lack a core more than it lacks help.

| `dense` 1/16 | seconds | the limit | worst stall, ms | replies of over 50 ms | work kept, % |
| --- | --- | --- | --- | --- | --- |
| 17d6bddd, in its two runs with no cores stolen | 4.64, 4.56 | 1.90, 1.94 | 100, 146 | not counted | 83, 80 |
| Time slices of 0.1 ms for the threads that serve guests | 4.06 | 1.67 | 107 | 421 | 85 |
| Streams and workers at `SCHED_IDLE` | 4.36 | 1.65 | 83 | 78 | 93 |
| `--max-stall 20ms` | 4.51 | 1.68 | 97 | 156 | 83 |
| **6 workers on each host, and not 16** | **3.74** | 1.65 | **56** | **14** | 89 |

Fewer workers were the best in both time and stall, and took 2.0 + 2.0 processor seconds a GiB. That was one run, and [a second did not bear it out](last-gains-on-a-fast-link.md#what-gained-nothing).

## The start

`lumenfield` at 1/4 had sent 1% of its bytes after 0.38 s, and kept fewer than five cores busy from 0.05 s to 0.35 s. Both cases wait for work that is done under `frames_lock`. These are milliseconds from the order:

| | surveyed | linked | accepted | tables whole | audited on the destination | ended |
| --- | --- | --- | --- | --- | --- | --- |
| `lumenfield` 1/4 | 89 | 119 | 214 | 357 | 3,911 | 3,978 |
| `linked` | 398 | 544 | 569 | 880 | 1,418 | 1,520 |
| `linked`, with no profile and no cores stolen | 304 | 399 | 420 | 682 | 1,124 | 1,543 |

In `linked` the survey (`ShareMap::enrol`) and the tables (`AddressSpace::lay_out`) each use about three cores, and the audit uses 24. The second run waited 0.4 s after the destination's audit, [for its digests](last-gains-on-a-fast-link.md#digests-waited-for-a-pause).

## Held templates are pinned once

A destination pinned each frame of a template that it holds twice, to link it and as a base for differences, and dropped the first pins before any guest could be handed over.
Now the pins of the bases serve both, and a template that is there whole is neither claimed nor indexed again. The source looks only at the shares that are not linked.
The audit pins shared frames without `frames_lock`, and remembers their hashes under one of 256 locks. These were timed only together, by turns: `linked` took 1.51 and 1.54 s, against 1.84 and 1.71.

## By turns with bcc4ce99

The figures of 17d6bddd looked worse than those of bcc4ce99, which came from another machine. So bcc4ce99 and d3b5dc6d took turns on one quiet machine of 32 AMD cores, unshaped and with TLS. All twelve drains were verified, and show no regression. Lumenfield at 3/4 was not among them.

| | bcc4ce99, seconds | d3b5dc6d, seconds | worst stalls, ms |
| --- | --- | --- | --- |
| `dense` 1/16, `--rtt 0ms` | 5.10, 3.81, 3.82 | 3.83, 3.72, 3.77 | 85 to 137, and 92 to 111 |
| `lumenfield` 1/4 | 3.11, 3.05, 3.11 | 3.07, 3.02, 3.32 | 33 to 43, and 33 to 41 |

The machine's host took 4.9 cores from the run of 5.10 s, and 1.4 from that of 3.32 s.

Two earlier attempts at these runs gave next to nothing, because of scripts that had not been tried. [last-gains-on-a-fast-link.md](last-gains-on-a-fast-link.md) goes on from here.
