# A low rate is not always a slow link

## The problem

A drain of 4,000 guests did not end. Two of 300 drains in a fleet stayed `lent` for minutes after a burst of load. `dense` at 1/1024, which takes 0.8 s, had not ended after 40 s on four cores that it shared with other work.
A trace of the planner's figures showed one fault in all three. The gauge measured what had crossed, and everything else went by that as if it were what the link could carry.

| the rate was low because | what shrank with it | and so |
| --- | --- | --- |
| The source had no processor. | Messages, to 4 pages. | Each 16 KiB waited twice for the host's lock, and the rate stayed at 50 to 3,000 pages a second. Loans then took most of what processors there were. |
| The copy was nearly done. | The guests' ration, the backlog that a handover may wait for, and the probes of the way back. | With 4,000 guests the "link" fell from 600,000 pages a second to 2,000. |
| A crowd's handovers kept the hosts busy. | The way back, which then seemed starved. | The rest of the last wave stayed at home, and those who had left kept it seeming so. 866 guests were on loan for 9 s, and then 2,528 until the run was ended. |

## The design

- **Only time in which the link had work counts** towards its rate. BBR treats its samples alike.
- **Messages go by the rate over the share of ticks in which the link was busy,** which is what it could carry.
- **A source is short of processors** if the link is idle in three ticks of four, and yet it sends less than one processor would. Then `auto` lends only for the commit, and slows the guests as soon as the backlog stops shrinking.
- **Once the last wave is leaving, only a loan that fails stops it.** While it waits for a starved way back, nobody stays on loan, and the way back is probed however slow the other way has seemed.
- **After a failed loan, the guests stop without one** if the source is short of processors, or if there are over 2,500 of them. At most 1,024 stop in a tick. 4,000 at once held the host's lock for 400 ms, which ended the lease and began it all again.
- A host's own tick looks at each VM once and not six times, and lets go of the lock after every 128. Its figures take one walk and not six, and a list of its VMs lets go after every 64.
  The planner no longer adds a wave up for each message.

## The two drains that stayed `lent`

We have no trace of them, so this is a likely cause and not a proven one. They had 40 guests of 1 MiB that wrote a page a second, and 16 Mbit/s.

| trial on such a host, before the mend | result |
| --- | --- |
| Both hosts stand still for nine tenths of the time, in the simulator (`--load`), 40 runs | All committed within 4 s of the load's end. |
| The same with real agents that are stopped and continued, 3 runs | The same. |
| A path with packets of 60,000 bytes that stalls, with and without loss, 9 runs | The same. We had suspected the window limiter and the restarts of BBR. |
| The way back falls below 1 Mbit/s late in the copy, and is clear again at 16 s, in the simulator | **Three of five committed only after 39 to 41 s.** |

In the last, the way back was measured as starved, and the last wave waited for it. Our first guess was that the link, with nothing left to send, seemed too slow for the way back to be worth a probe. To mend that alone still took 39.9 s.
A slow way back is also averaged over 2 s, and a probe lasts 0.1 s, so no probe could show more than a twentieth of what it had offered. Such a probe is now measured by itself, and two of those three commit at 16.3 and 16.4 s; the third was not run again.
Before, only the ladder's last step ended the wait, 30 s after the last progress.
Each new low of the backlog puts that step and P10 off, which would explain minutes. `QuietGuests.CommitSoonAfterAStarvedWayBackHasCleared` has the case.

## Figures

These are from a quiet machine of 32 AMD cores, at 224da1c4 and 8dec2b92, which have throwaway switches and timers. Each figure is one run, and only one of `sandboxes` was verified.
The second commit also has [the streams without locks](streams-without-locks.md), so the gain from one column to the next is not this entry's alone.

| | floor, s | 224da1c4: the second, third and last rules | 8dec2b92: all, but for the stop of thousands | goal |
| --- | --- | --- | --- | --- |
| `sandboxes` 1/16 | 1.26 | 2.28, 2.51 s; stalls of 163, 102 ms | 2.25, 2.29, 2.13 s; 91, 111, 90 ms | 2 s, 100 ms |
| 4,000 such guests | 5.1 | not ended after 31 s | 21.3 s, and 2.1 s | 9 s |
| `herd` 1/16 at 10 Gbit/s | 0.70 | 1.83 s, with 3 cores stolen | 1.23 s, 33 ms | 1.4 s |
| `crowd` 1/64 | 9.39 | 9.94 s, 69 ms | | 10.1 s, 100 ms |
| The same beside 32 busy processes | | 11.1 s, 105 ms | | 14.1 s |
| One guest of `bench/few.toml`, verified | 13.5 | 1.02 times that, 10 ms | | 1.10 |

Lumenfield at 1/128 and 100 Mbit/s committed and was verified, in 1.39 times its floor. That was on a machine with a load of 100, where the worst guest kept only 61% of its work.

| tried, by itself | result |
| --- | --- |
| Messages by the rate alone, as before | `sandboxes` took 2.54 s, which is within the noise. The rule is for hosts that lack processors. |
| 160 handovers in a tick, not 64 | `sandboxes` took 2.14 s and stalled for 135 ms. `herd` was the same. Not adopted. |
| Larger messages of checkpoints while their line is long | 2.25 and 2.29 s with them, and 2.13 without. Not adopted. |
| The agent at a niceness of -10 | `crowd` took 9.84 s, and 11.2 s beside the busy processes. On shared cores it did not help `dense` either, since Linux shares processors among sessions first. Not adopted. |
| Spinning 20 µs for the host's lock, not 300 | `sandboxes` took 2.61 s, on a tenth less processor time. Not adopted. |
| `sandboxes` by relay | 5.5 s, with 7 cores stolen. `herd` by pre-copy took 1.30 s. So `auto` chose the quicker for both. |

## The model

The plan read 22 constants of `tuning.h`. `model.h` now has five prices, one negligible share in place of three, and the two budgets of work. The limits for a recall and for a migration that is stuck follow from those budgets, the stall budget and P10.
A few thresholds remain beside the rules that use them. `tuning.h` keeps some 65 numbers for the gauges, the messages, the credit and admission, and those did not get fewer.

The simulator now charges for messages and pages too, and has slow hosts (`--slow`), bursts of load (`--load`), and draws of large guests with bursts and busy clients.

## What stands in the way

- **4,000 guests.** The link idles for 2.5 s while their 68 million entries are surveyed and installed, and the copy ends at 9 s. Their clients then make 20,000 requests a second, and the way back carries 4,000 to 7,000 checkpoints,
  since each tick of the source holds its lock for 4 to 6 ms. So their loans fail, and they move by a stop. To lend them, no tick may visit every loan, and that includes the protocol's own.
- **`sandboxes`.** Its first pages leave after 0.35 s, the copy ends at 1.65 s, the handovers and the audit take 0.35 s, and the commit 0.17 s. Half of that goes on asking every guest twice for a sign of life.
- **After a crowd's commit,** the source's agent holds its lock for 100 to 200 ms at a time, for some ten seconds, and for up to 900 ms after 4,000. It begins when the retired guests unmap the arena, so we suspect that its holes wait for them.
  That is after the drain, but would hold up a second group.
- `sandboxes` at 1/2 was not run.
