# A planner that a crowd does not break

## The problem

`sandboxes` at 1/16 has 1,000 forks and a floor of 1.3 s. At f4877fe it took 23 to 46 s by default, and 5.6 s by pre-copy.
A wave was one guest, and nothing was sent while that guest paused. The gauge took the resulting rate for the link's, and the messages,
the assumed way back and the test for a finished wave all shrank with it. Each message also walked over every guest about ten times, under the host's lock.

## The design

`model.h` has what each choice costs, `wave.h` says when copying is over, and `ladder.h` says why a migration ends. The deadline planner uses the first two as well.
The header of `wave_planner.h` states the plan in six rules. These are new:

- A wave is as many guests as are together under 2% of the drain and write under 2% of the link.
- The cold pages of those in line fill any room in a message.
- At most 64 guests are lent in a tick.
- The default relays quiet guests too, if a late audit would cost over 2% of the drain.
- The order weighs a guest's splits against its writes, at 0.5 µs each. So the busiest go first at 1 Gbit/s, and last from about 3 Gbit/s.
- The gauge forgets its past when two samples in a row are twice as fast.

**The constants did not get fewer.** The 81 that were counted are all of `tuning.h`, most of which serve admission, the credit and the gauges.
The plan itself read 21 of them, and now reads 22.

## Figures

| sandboxes at 1/16, on a quiet machine of 32 cores | default | worst stall | pre-copy |
| --- | --- | --- | --- |
| f4877fe | 23 to 46 s | 420 ms | 5.6 s |
| Waves and the line (8dcb8c06) | 4.4 and 5.3 s | 115 ms | 5.4 s, 247 ms |
| The busiest last | 3.85 to 4.24 s | 84 to 127 ms | |

Each row also has the changes to loans, the audit and the streams of its time. No rule's gain was measured by itself on real processes, and the goals of 3 s and 50 ms are missed.
In the second row, the 40 busy guests sent 200 MB/s back for the whole drain, which led to the third. The 0.5 µs is no measurement. It was chosen so that the order turns between 1 and 10 Gbit/s.

On a machine with two to four times more work than processors, the second row's copy fell to between 0.3 and 1.2 Gbit/s once the busy guests were lent, while pre-copy kept 2.7 to 4.6.
The planner has no sign that the hosts, and not the link, are the limit.

## What the simulator charges

`tests/outcomes/costs.h` has the prices. The audit's follows its measured rate, and a start's is a little under the 0.85 ms a guest that `sandboxes` took to get ready.
Those of a handover and a checkpoint are estimates. With them, the worst stall of lumenfield by pre-copy went from 7 to 17 ms, where real processes show 15.
They also showed a message that was chosen ahead at 1 Gbit/s, and then waited 9 ms behind faults with pages that a client needed.
The simulator does not charge for bulk, so it does not show loans slowing the copy.

In 13 crowds of the range, the default was within 0.01 s of the fastest fixed mode that kept 95% of the work.

## What failed

| trial, in simulated time | result |
| --- | --- |
| Dropping the rule that a wave leaves when only its hottest pages are left | `heavy` went from 1.05 to 1.26 times its floor. It is back, for waves that waste the link. |
| Letting the way back cost 3% of the work | `uniform` at 30 ms kept 94.6%. At 2.5% it kept 95.5 to 96.2, and at 1.5% it took up to 1.29 times its floor. We took 2%. |
| Handing over at a waste of 0.5% or 0.1%, and not 2% | Lumenfield stayed at 1.022, and its work fell to 99.5 and 98.9%. Post-copy takes 1.009, so what is left is mostly splits. |
| Letting one large, bursty guest lack 4.5% or 10% of its pages, and not 3.5% | 1.093 and 1.083, against 1.091. Its pages are written again all through the copy, and not at its end. With a milder guest, post-copy took 1.005 and kept 40% of the work. |

So neither lumenfield nor the large guest got faster. To send each template's shares just before its guests would save lumenfield about 0.3%, by arithmetic. It was not built.

## The forecast of a deadline

It now adds 2 ms for each guest that is still at home. One real run of 1,000 forks, on a starved machine, called 1 VM in time and saved 99.
That shows no more than that it erred on the late side once. A rate that was measured before the first loan can still be too high.
