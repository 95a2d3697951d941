# Lending what the way back carries

## The problem

A lent guest's writes come back to the source as checkpoints. The planner took the way back to be as fast as
the way there, and lent by that. On a slower one it lent far too many, who then kept as little as a third of
their work. It had a sign of strain, but that took two seconds to show, and could only stop further loans.

All figures here are from simulated time ([policy.md](policy.md)), one seed each. That wire has no TCP windows,
so they judge the plan and not the transport, which is the subject of [both-ways.md](both-ways.md).
We have not timed this planner with real processes.

## What was built

**A gauge.** With each heartbeat the destination says whether it has had more to send than room. While it has,
what arrives is the capacity. Otherwise that is only a lower bound, so whenever the guests write more than the
way back has been seen to carry, the source asks for 80 ms of padding, about once a second. The gauge also
learns what a loan costs for each page written at home, which is less on a long path. The credit follows the
gauge. This retired the sign of strain, the warm-up of long paths, and the credit's guess from the way there.

**A plan that changes.** The lightest guests are lent, up to 88% of the capacity, and the rest converge
together in a last wave. When the way back shrinks, the heaviest are recalled, unless the end is near. When it
grows, the last wave is broken up. Below 10 Mbit/s the default is a plain pre-copy. If the way back cannot even
carry a reply for each guest, a finished copy waits at home; after a minute its guests go without a loan, and
stand still for the audit. A seed of the simulator showed the need: its loans lapsed and began again for ever.

**A source that is short of frames** recalls its guests once their splits have eaten a quarter of the frames
that checkpoints are staged in. The rest is kept for the loans that end the migration.

## Lumenfield

Each cell is the time over the floor, the worst stall and the least work kept. The way there is 1 Gbit/s.

| the way back, in Mbit/s | before, at 1/256 | now, at 1/256 | now, at 1/32 |
| --- | --- | --- | --- |
| 1,000 | 1.022, 8 ms, 100% | 1.022, 9 ms, 100% | |
| 700 | 1.023, 7 ms, 100% | 1.032, 10 ms, 99.8% | |
| 400 | 1.024, 36 ms, 77% | 1.041, 27 ms, 98% | 1.034, 28 ms, 98% |
| 200 | 1.050, 69 ms, 42% | 1.071, 31 ms, 98% | |
| 100 | 1.058, 163 ms, 31% | 1.115, 45 ms, 97% | 1.091, 56 ms, 98% |
| 1,000, and 600 there | 1.054, 9 ms, 99.8% | 1.027, 8 ms, 99.3% | |
| falls to 100 halfway | 1.031, 196 ms, 52% | 1.132, 149 ms, 92% | 1.112, 152 ms, 97% |
| rises from 100 | 1.023, 150 ms, 92% | 1.035, 7 ms, 100% | |
| a late cut of 1 s | 1.089, 497 ms, 87% | 1.087, 488 ms, 87% | 1.041, 490 ms, 98% † |
| a late cut of 5 s | 1.108, 497 ms, 94% | 1.108, 488 ms, 94% | 1.071, 490 ms, 98% † |
| falls to 2 for 4.5 s, or 30 s at 1/32 | 2.80, 773 ms, 56% | 2.82, 675 ms, 90% | commits, 765 ms, 98% † |
| 1,000, and 4 MiB free, or 32 at 1/32 | | 1.021, 11 ms, 23% | 1.011, 10 ms, 22% |

† These were measured before the fall back to pre-copy was added.

Guests on a full source stop working at their next split, in any mode. A client's first write to a page waits
for a frame in the same way, for 1.5 s in one run, so with a full source the harness writes those pages first.

## Early or late

Lending late sends every guest's cold pages before the first loan. It is in the history as "Lend late".

| at 1/256 | early: over floor, VM-seconds on loan | late |
| --- | --- | --- |
| a clean link | 1.022, 44 | 1.125, 9 |
| 400 Mbit/s back | 1.041, 45 | 1.131, 15 |
| 100 Mbit/s back | 1.115, 25 | 1.154, 9 |
| a late cut of 1 s | 1.087, 57 | 1.127, 11 |

Stall and work were alike, except in the cut. That fell before the first late loan, so nobody noticed it: 7 ms
and 99.6%, against 488 ms and 87%. Early is quicker even then, and a cut costs it half a second, so it stays.

## Against the fixed modes

`simulate-drain --contest --seed N` draws a host, a link, tenants and outages, and runs the default, pre-copy
and relay. A drain is *sound* if it keeps the stall and 95% of the work. CI runs eight seeds, and we ran 240. In
eight of those no fixed mode was sound. Of the other 232:

| the default is a pre-copy below | over 2% slower than the best sound mode | not sound |
| --- | --- | --- |
| 20 Mbit/s | 10 | 5 |
| **10 Mbit/s** | 2, by 2.3% and 5.5% | 5 |

For the second row we ran again only the 51 seeds whose way back is ever under 25 Mbit/s. The limit was chosen
on these same seeds. Above it the default is relay unless guests write next to nothing, so the two mostly tie.

## What is still missed

- **A sudden fall stalls guests once,** for as long as the old credit takes to drain at the new rate: 150 ms for
  a tenfold fall at 1 Gbit/s. Three of the five unsound drains had such a fall, the worst with 380 ms and 84%.
  One stalled for 57 ms on a steady link. One kept 90.5% of its work on a 30 ms path; we have not found why.
- **Uniform at 400 Mbit/s and 30 ms now takes 1.46 times the floor, and took 1.20.** It keeps 98% of its work,
  and kept 93%. The old planner seems to have lent too many there because its meter lagged. Lumenfield at
  300 Mbit/s each way went from under 1.16 to 1.164. The limits of both tests have moved.
- A drain that is cut for 3 s in every 20 was not run.

## What failed

At first the gauge remembered 60 ms at any rate, and a drain handed its guests over on a way back of 2 Mbit/s.
One message takes longer than that there, so its arrival looks like a burst. It now remembers 200 pages or more.
