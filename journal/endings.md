# How every drain ends, and no guest stands still

## The problem

At f70948f the planner alone decided when guests stopped and when a drain had got somewhere, and it had been fitted to 40 guests at 1 Gbit/s.
With real processes, a link that fell from 100 to 5 Mbit/s silenced all guests for 150 s, and the report said 1 s. A round trip of a second,
a limit of 10 Mbit/s, or a path that drops large packets each gave a drain that never ended. [range.md](range.md) says how this is now judged.

## The rules

Three rules are in the protocol, where no planner can break them. Their clocks are in `protocol/timing.h`.

1. **A stop has a deadline.** A guest without a loan is resumed at home after 5 s, or after `--max-stall`. One that is slowed may write a page every 2.5 s, and takes a step before it is handed over.
2. **Progress is a new low of what is left**, and a minute without it ends the drain. The clock stands during a cut, and while a setback is being made up for.
3. **A link over which nothing lands** does not start `--resume-within` again.

The planner has one ladder in place of its separate memories of setbacks, failed loans and waits: lend, slow, slow more, leave with pages missing,
stop without a loan. It steps down when a wave does not shrink or the drain is stuck, and goes back up only when the link has become twice as fast.

## What was tried for progress

| what counts | what happened |
| --- | --- |
| A new low of the frames left, with a planner that forgot its setbacks at each change of plan | Lumenfield at 10 Mbit/s went round in circles, and was given up after 157 s. So the ladder belongs to the drain, and not to a wave. |
| The same, less the frames that guests have split (b16eac2) | This was a wrong guess. We reasoned that only so many pages can split. A review showed that one split in 10 s then keeps any stuck drain going for hours. It also showed that a drain whose link falls late is given up while it converges, since it cannot regain its old mark in a minute. |
| No credit for splits, and one second mark whose new lows give a fresh minute | Both were mended, but a planner that answers at random kept 13 of 1,211 seeds going for over 150 s. |
| **The same, but the clock only stands while the second mark keeps falling** | Those seeds end in time, and the late falls commit. |

## What was taken out of the planner

Each rule was switched off in turn, and the 17 cases of `tests/outcomes` were run in simulated time.

| rule | without it | kept? |
| --- | --- | --- |
| No guest may take over four times its fair part of the way back | `heavy` went from 1.06 times the floor to 1.045 | no |
| Stop copying when even the coldest pages would be written again | no change | no |
| A second, lower threshold of waste for early handovers | no change | no |
| The credit adapts to the queue of checkpoints | no change, but the simulated wire has no acknowledgements, and we had no runs on real links | yes |
| The limit on how long a guest runs with pages missing, the gauge of a loan's cost, more work at stake for guests that outrun the link, the head start | each made some case worse | yes |

How much is lent is a real trade. This is uniform at 400 Mbit/s and 30 ms, whose goal is 1.30 with 95% of the work.

| share of the way back | over floor | work kept, % |
| --- | --- | --- |
| 0.88, as it was | 1.45 | 98.4 |
| 0.95 | 1.39 | |
| 1.00 | 1.35 | 98.4 |
| **1.03**, with recalls from 1.25, and without the rules above | 1.25–1.27 | 95.3–96.1 |
| 1.05, likewise | 1.24 | 94.9 |
| 1.10 | 1.23 | 93.7 |

We chose 1.03 from simulated time alone, and real links then showed a price that the simulator does not. So we ran it alternately against 0.88 with recalls from 1.0 (837b4a0),
three times each, at scale 1/64 and four cases at a time. One run of 1.03 met a busy host, and is the far end of its ranges for time.

| case | 1.03: over floor | worst stall, ms | work kept, % | 0.88: over floor | worst stall, ms | work kept, % |
| --- | --- | --- | --- | --- | --- | --- |
| `lumenfield` | 1.033–1.038 | 14–33 | 100 | 1.032–1.033 | 9–10 | 100 |
| `heavy` | 1.049–1.060 | 39–60 | 92.4–92.6 | 1.047–1.049 | 34–47 | 92.4–92.7 |
| `storm` | 1.044–1.056 | 8–22 | 100 | 1.043–1.044 | 8–10 | 100 |
| `wan` | 1.096–1.118 | 139–146 | **91.4–94.2** | 1.105–1.144 | 133–141 | 95.1–98.0 |

Neither meets every goal. With 0.88, `wan` keeps its 95% and stalls are shorter, but in simulated time uniform on the long link takes 1.46 times its floor, and
lumenfield at 300 Mbit/s 1.16 in place of 1.13. We kept 1.03, which all other figures and checks were made with. A share of about 1.0 has not been tried on real links, and is the next thing to try.
These runs did not show the large losses of `heavy` and `storm` that [the benchmark](figures.md#a-steady-link) found at scale 1/16 with more drains at once.

`tuning.h` has 81 constants where it had 83, and `planner.cc` has grown from 314 lines to 385, partly by its advice to the operator. So the aim of a
much smaller planner is missed.

## The cases, in simulated time

| case | at f70948f, with real processes | now |
| --- | --- | --- |
| 100 Mbit/s falls to 5 | silent for 150 s | It commits in 368 s, for a floor of 70 s. The longest wait is 4.8 s, and is reported. Guests keep 4% of their work. |
| `--bandwidth 10mbit` | no end after 480 s | It commits in 94 s, or 1.47 times the floor, with a longest wait of 0.4 s. Guests keep 12% of their work. |
| A round trip of 1 s | no end | It commits in 5 s. At 1.4 s it is given up after 66 s, with the reason. |
| Packets over 1,400 bytes are dropped | no end | It is given up after 33 s, and the reason names the MTU. |
| 50 quiet guests at 8 Mbit/s | 2.7 to 3.6 times the floor | 1.014 |

The first case also showed that a wave's hottest pages were always sent from its first guest. On a slow link that guest's client pages took all
of it, and the others' never went. Guests now take turns.

## The whole range

We ran 2,991 fresh draws in all four modes, on separate machines, with the policy of ebef43e. Of those, 1,423 lay inside the target. Nine more draws were cut off for time.

| verdict | draws that fail it |
| --- | --- |
| A guest stands still for too long | 0, where 15 of 1,183 did before a stop allowed for time at the brake |
| No progress for 150 s | 1, outside the target |
| Still going when the judge stopped watching | 11, all outside the target |
| Inside the target, and no commit | 7: three were cut before their first connection, and four during a round of the commit |
| The default is over 2% slower than a fixed mode | 22 |
| The reported stall is too high, or too low | 71, 46 |

Of 144,000 fresh seeds of the same code, 22 failed, and none lost a copy. Fifteen showed the wrong report that 9ca6dd8 mends, and [open.md](open.md#seen-before-and-not-since) has the others.
