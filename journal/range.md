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
source's minute, since the source looks five times as often and so finds lows that the judge does not. The minute itself is [judged by the source's count](bug-lax-judges.md).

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

## Real processes

Six of the seven tests that were written for the cases of f70948f fail at that commit. The one of a full source passes there too, so it guards
against new defects and does not show the old one.

This is `bench/range --jobs 12 --timeout 4m` at 2af3ea6, on a machine of 32 cores with a load of 60 to 90, so its times are no measure of speed. The *load* is what
the guests write, over what the link carries. Every drain ended, and no client waited for more than 1.3 s. Two reported a stall that was too low, by the sum of waits that is described above.
Seeds 5 and 10 were refused because the cut began before the first link was up. Seed 15 gave up for lack of progress and said which flags would help,
and seed 22 ended because its lease ran out as a round was to commit.

| seed | guests | load | flags | end | stall seen / reported, ms | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 2 | 1.2 | `--mbit 11465 --rtt 113.5ms --mode auto --bandwidth 5332.9mbit --weather back=734.0mbit --weather there=2386.6mbit,at=75%,for=2.7s` | committed in 24.1 s | 389 / 374 | ok |
| 2 | 158 | 0.19 | `--mbit 22919 --rtt 0.2ms --mode precopy --bandwidth 14739.7mbit --weather link=silent,at=40%,for=8.0s` | committed in 8.9 s | 76 / 74 | ok |
| 3 | 3 | 0.0072 | `--mbit 247 --rtt 3.0ms --mode auto` | committed in 5.5 s | 15 / 9 | ok |
| 4 | 3 | 0.74 | `--mbit 5 --rtt 3.8ms --mode auto --bandwidth 2.8mbit --weather back=10892.1mbit --weather there=1.0mbit,at=42%,for=5.0s` | committed in 6.8 s | 18 / 15 | ok |
| 5 | 27 | 0.27 | `--mbit 1830 --rtt 151.6ms --mode relay --weather link=silent,at=26%,for=6.1s --commit each` | refused in 3.5 s | 6 / 0 | ok |
| 6 | 66 | 0.15 | `--mbit 4123 --rtt 8.7ms --mode postcopy --bandwidth 4120.1mbit` | committed in 1.8 s | 149 / 73 | the stall is misreported |
| 7 | 5 | 0.67 | `--mbit 462 --rtt 40.2ms --mode relay --bandwidth 4.6mbit --weather back=1.8mbit --weather there=1.6mbit,at=28%,for=1.0s --source-free 980KiB` | committed in 15.9 s | 93 / 99 | ok |
| 8 | 3 | 0.011 | `--mbit 17065 --rtt 0.3ms --mode relay --weather back=12.3mbit --weather there=692.7mbit,at=82%,for=1.8s --source-free 2176KiB` | committed in 2.5 s | 62 / 59 | ok |
| 9 | 11 | 0.0057 | `--mbit 44 --rtt 0.4ms --mode relay --weather back=162.6mbit --weather link=silent,at=68%,for=0.8s` | committed in 5.7 s | 488 / 498 | ok |
| 10 | 20 | 0.0042 | `--mbit 8493 --rtt 20.5ms --mode auto --bandwidth 77.0mbit --weather link=silent,at=51%,for=7.0s` | refused in 3.3 s | 6 / 0 | ok |
| 11 | 10 | 0.0015 | `--mbit 290 --rtt 497.6ms --mode relay --weather there=6.2mbit,at=43%,for=0.6s --source-free 2460KiB` | committed in 74.5 s | 814 / 810 | ok |
| 12 | 12 | 0.0045 | `--mbit 809 --rtt 46.3ms --mode postcopy --bandwidth 779.0mbit --weather back=16.0mbit` | committed in 4.9 s | 199 / 147 | ok |
| 13 | 3 | 2.2 | `--mbit 1032 --rtt 54.5ms --mode auto --weather back=10.3mbit --source-free 276KiB` | committed in 6.2 s | 139 / 166 | ok |
| 14 | 1 | 3 | `--mbit 1230 --rtt 40.6ms --mode auto --weather back=13.3mbit` | committed in 5.5 s | 130 / 128 | ok |
| 15 | 166 | 1.5 | `--mbit 21805 --rtt 87.9ms --mode auto --bandwidth 1.1mbit --weather back=7378.2mbit` | aborted in 134.4 s | 1217 / 1051 | ok |
| 16 | 6 | 0.0013 | `--mbit 130 --rtt 4.7ms --mode precopy --weather back=780.8mbit --weather there=27.2mbit,at=58%,for=4.8s` | committed in 10.3 s | 18 / 15 | ok |
| 17 | 15 | 1.9 | `--mbit 15816 --rtt 695.0ms --mode precopy --bandwidth 3530.0mbit --weather there=1588.5mbit,at=73%,for=1.0s` | committed in 75.0 s | 1220 / 1567 | ok |
| 18 | 2 | 0.22 | `--mbit 4343 --rtt 2.2ms --mode postcopy --bandwidth 810.8mbit --weather back=128.8mbit --commit each` | committed in 2.2 s | 19 / 19 | ok |
| 19 | 36 | 2.3 | `--mbit 2831 --rtt 12.1ms --mode precopy --weather back=24207.0mbit --source-free 2652KiB` | committed in 2.9 s | 84 / 90 | ok |
| 20 | 121 | 0.0029 | `--mbit 1043 --rtt 116.4ms --mode auto --weather back=625.0mbit --source-free 8092KiB` | committed in 8.9 s | 396 / 448 | ok |
| 21 | 2 | 0.011 | `--mbit 1080 --rtt 34.7ms --mode relay --weather back=3061.6mbit --weather link=silent,at=21%,for=1.4s --source-free 1832KiB` | committed in 6.6 s | 70 / 71 | ok |
| 22 | 160 | 23 | `--mbit 4 --rtt 0.1ms --mode precopy --weather back=3.4mbit --commit each` | aborted in 6.1 s | 1123 / 815 | the stall is misreported |
| 23 | 134 | 0.003 | `--mbit 20217 --rtt 371.3ms --mode auto --bandwidth 14856.3mbit --weather back=214.4mbit --source-free 9404KiB` | committed in 55.2 s | 1048 / 1052 | ok |
| 24 | 43 | 1.3 | `--mbit 4936 --rtt 0.5ms --mode auto --weather back=892.3mbit` | committed in 1.3 s | 57 / 48 | ok |
