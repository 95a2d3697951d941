# Judging P10 over the whole range

## The problem

The planner had been fitted to 40 guests at 1 Gbit/s, and so had its tests. Away from there, real processes at f70948f
showed drains that never ended, guests that were silent for minutes, and reports that denied it. No judge looked
at how long a guest stood still if pages were still moving, at whether a migration got anywhere, or at `stall_ms`.

## The judges

| judge | where | what it goes by |
| --- | --- | --- |
| Every seed, and every drain in `tests/outcomes` | `tests/sim/standstill.cc` | The guests' steps and gates, the destination's page tables, and the wire. |
| A planner that answers at random | `simulate --random-planner` | The same, with every other promise. |
| Any policy and any peer | `tests/explore/standstill_test.cc` | The effects of the source's protocol, in every order of events. |
| The whole range | `simulate-drain --range` | Clients' waits, the report, and the four modes side by side. |
| Real processes | `test_standstill.py`, `faults/test_large_packets.py`, `bench/range` | Clients' waits and the report. |

**A stop** is time without a step, before leave. A guest that takes less than a step a second is judged by whether anything
hinders it, because several short stops between two of its steps would look like one long stop. Time without memory is excused, but only for
a copy that could otherwise execute: the first version excused a guest that had been stopped for 5.4 s, because it had been waiting for a frame
when it was stopped.

**Progress** is a page that lands for the first time, or a new low of what the destination lacks. The judge allows 150 s without either, and not the
source's minute, since the source looks five times as often and so finds lows that the judge does not.

**The reported stall** must be within 10%, two ticks and a round trip of the longest wait of any client. In seeds, where clients give up, it
is held only against the time for which no copy of a guest could execute.

**The default's time** may be 2% and two ticks above that of the best fixed mode that is easy on guests. Draws are small, and many last only a few ticks.

## Options that were not taken

- **P10 in the exploration of both hosts.** There, time passes only to the next deadline, and a lease is renewed every 400 ms, so a minute is
  some 900 steps, each of which multiplies the worlds. We did not try it. P10 is the source's promise whatever its peer does, so the source is explored alone, in
  equal steps of time. Steps of 100 ms gave 5.6 million states in 25 s, and steps of 200 ms give 550,000 in 2 s.
- **An interface for the planner,** so that a test could pass in another. The agent has no use for one. The linker routes five calls
  through the test instead, as it already did for `TableWatch`.
- **The full load on fast links.** Thirty times 25 Gbit/s is 23 million writes a second. A draw is kept to about a million writes and 12,000
  pages, so on a fast and long link the load is lower than was drawn. Each line gives the load that it had.

## What they found

At 9719abe, before P10 was built, 300 draws had 4 that did not end, 9 in which a guest stood still, 78 with a stall that was reported too low
and 4 too high, and 5 in which the default was slower than a fixed mode. Of 1,500 seeds, 6 had a guest that stood still and 424 had a stall that was reported too low.

They then found these in the first version of P10 (b16eac2):

- A guest's three seconds at the brake and its stop without a loan added up to more than five. Only the random planner showed it, in 11 of 400 seeds.
- The report took a lent guest to be running for as long as heartbeats came, though its process had died after leave, or its lease had lapsed: 35 of 2,000 seeds.
- A client's wait is the sum of a handover, a fault and a held reply, and the report gave the longest of the three: 90 runs in 386 draws.

One older rule of the simulator was wrong under the random planner. It blamed a migration for any five seconds in which all guests that were away
stood still, even if they took turns and none stood for more than one. It now asks that one of them stood throughout, and allows for `--max-stall`.
