# Splits in batches

## The problem

The guests of `touching` kept 63% of their work in a drain, and we had suspected the planner. But they lost as much at rest: 22% against 21% kept, on a busy machine.
They split 80,000 frames a second, and each split was a round trip to one thread of the agent. That thread spent about 30 µs on each, most of it on waking and being woken.

| option | why, or why not |
| --- | --- |
| The guest spins for its answer | It spares one wake of two, and burns several cores. |
| More threads serve faults | They would queue for the host's lock. |
| The guest splits by itself, from a few spare frames | Its table would then change behind the agent's counts, which a crash must not upset. |
| **A fault names all the writes that are due** | Chosen, for 4 to 32 of them. Memory, steps and splits stay as they were. |

## What nearly went wrong

A guest that is paused between the grant and its writes would have up to 32 pages out of their shares, unwritten. P7 allows one. So the grant sets a bit in the gate, and the guest does not count as stopped until it has made those writes.
It may be stopped short by a lease that ends or a read that faults. Both happen only on loan, where the pages are rolled back or are written as soon as it runs on.

## Figures

These are three runs each of 0fcf5ffe at 1/16, on a quiet machine of 32 cores, all verified.

| | one at a time | in batches |
| --- | --- | --- |
| Least work kept | 75 to 85% | **99%** |
| Seconds; times the floor | 6.9 to 7.3; 0.67 to 0.73 | 7.1 to 7.4; 0.62 to 0.64 |
| Worst stall, ms | 11 to 16 | 19 to 22 |

The floor is higher with batches, since the guests have split more by the time of the order.

## What it costs

The agent still copies each page under the host's lock, and a fresh frame's first touch is most of that. On a machine with a load of 100 the splits starved the copy: two drains took 23 and 33 s, and fell back to pre-copy.
The old program took 14 s at a load of 45, and we have no pair at one load. To touch fresh frames ahead, outside the lock, is the next step.
