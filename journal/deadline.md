# A drain with a deadline

## The problem

A spot host gets 30 to 120 s of notice. `drain --timeout 60s` on a host that needed 94 s saved none of its 34 VMs, and `--commit each` saved one of the three that mattered.
It sent every shared frame before any VM's own pages, and knew no priorities.

## The design

**No new protocol.** Rounds of `--commit each` already commit whatever has passed its audit while the copy goes on. A slow registry makes them larger, and does not idle the link.
So a deadline is an order, a planner and a forecast.

**Whose turn a shared frame has.** We weighed classes of frames by their exact set of users, and did not build them: forks that each miss a few pages at random give nearly every frame a class of its own.
The survey keeps a sparse bitmap of each VM's shares instead, at about two bits a page. The order is made from *pools*, the shares that a VM is the first to map, which is approximate.
Each share is then given to the first VM in the order that maps it, which is exact, and the forecast goes by that.

**The order** parts each pool's cost among those that still need it, and takes the cheapest. Cheapest first saves the most at any instant, but it leaves the busy VMs splitting frames until the end.
So a VM counts for more by what it splits. These are times over the floor in simulated time, for lumenfield at 1/512:

| link | all or none | `--commit each` | `--deadline` |
| --- | --- | --- | --- |
| 300 Mbit/s | 1.131 | 1.053 | 1.087 |
| 200 Mbit/s | 1.354 | 1.071 | 1.102 |

The weight was not measured by itself.

**Waves** take 2% of the drain's time. Each audit hashes shared frames anew, so a thousand forks must not leave one by one. Sandboxes needed 178 rounds with the registry nearby, and 17 with it up to 300 ms away.

**Writers.** A wave that wastes the link is lent with pages missing, or else slowed, as soon as what is left of it takes 12% of the drain. The usual planner waits for 3.5%, or for a setback.
VMs that wait their turn are not slowed. A fifth off lumenfield's splits would save under 1% at 1 Gbit/s, by arithmetic.

**Several neighbours.** Migrations side by side on one link would let a low priority take the link from a high one, and would each use the whole of `--bandwidth`. So a host's migrations take turns.
Only if VMs are late does the command probe other neighbours, by dry runs of no VMs while the drain goes on. If the rates add up, it starts afresh on all those links.
To probe first would have cost every drain a second.

## Figures

In simulated time, with the source killed at the deadline (`tests/outcomes/deadline_test.cc`). *Useful* is the saved VMs' footprint at the start, over what the link could carry.

| host | floor | at 1.2 floors: saved, time over floor, least work kept | at half the floor: saved, called in time, useful |
| --- | --- | --- | --- |
| lumenfield at 1/256 | 2.44 s | 40 of 40, 1.033, 99.4% | 17, 12, 97.5% |
| heavy at 1/512 | 1.23 s | 40 of 40, 1.029, 100% | 17, 14, 97.2% |
| lineage at 1/256 | 1.69 s | 36 of 36, 1.030, 99.8% | 20, 16, 94.8% |
| lumenfield at 400 Mbit/s and 30 ms | 6.1 s | 40 of 40, 1.090, 97.4% | 16, 12, 93.1% |
| sandboxes at 1/1024 and 50 Mbit/s, writing 250 times less, with a far registry | 9.2 s | 1,000 of 1,000, 1.167, 100% | not run |

In 100 runs on steady links, 2,672 VMs were called in time, after 0.71 s at most. None was lost, and 3,159 were saved.
Sandboxes at its full rate of writes and only 1 Gbit/s reached 84% useful, since the frames that it splits on the way do not count.

Real processes were measured once each, on a machine with nearly three times more work than processors. Lumenfield at 1/64 has a floor of 10.1 s.
With 12 s it saved all 40, in 1.10 times the floor. With 5 s it saved 16, and so all 15 that were called in time after 0.7 s, but only 86.9% was useful.

## What failed, and wrong guesses

- The plan first kept 5% of each host's room free for growth. That refused an idle VM that a second drain then moved. It now goes by each VM's rate of splits.
- It then reckoned that growth for 1 Gbit/s whatever the limit, and filled one host to the brim before the next. At 200 Mbit/s two drains of two outgrew a host, and had to start again.
  With the limit counted, half as much again for growth, and the slack shared among the hosts, neither did.
- The judge of P12 first failed 10 of 420 seeds, because it did not know that the destination had linked a template.
- With 1,000 real processes (sandboxes at 1/128, 500 Mbit/s) on a machine with two to three times more work than processors, the link carried only 141 to 232 Mbit/s, and an ordinary drain 96.
  The first forecast, made while only shares flowed, was then far too hopeful: 269 of 738 and 361 of 965 VMs that it called in time were lost.
  The source's agent spent 42% of its time serving 4,000 splits a second, and its other threads spun for the host's lock. Larger messages for large groups did not help, and were taken out again.
- While the destination starts its processes only shares can land, so the link idles if those run out. That was about 2 s for 1,000 VMs.

## What an independent check found

- A deadline that came during another migration was an error for that migration's VMs, and so was a second deadline. We weighed always cancelling the other, but that throws away a drain that is nearly done.
  It now goes on if it has a deadline, or needs under two thirds of the time. That is judged once, so it is not cancelled if its link slows later.
- The survey has the VMs that are on their way in, and the plan took them for the host's own.
- The plan does not see a replica that is on its way to a neighbour. The rule's refusal then barred that neighbour for every VM, and none was saved.
- Nothing lifted the deadline of a refused drain. A cordon would have shown it, but a refusal is to leave none, so `uncordon` tells the agent.
- After the source's death, the command still named all 12 VMs as in time, of which 5 had not moved.
- A neighbour that has just frozen delays the start by 1.5 s. That is not mended.

## After a crash at either end

A destination that dies between a wave's list and its word leaves the migration unconfirmed, and the later waves' VMs stay in it. To go on without it would need a way to take VMs out of a live migration.
A cancel already frees them, and puts only that wave's copies in quarantine, which the word still lifts. So after 5 s the drain cancels, if the destination does not answer and there is another neighbour. It then exits with code 1, as for any quarantine.

A source's next agent knows neither the deadline nor when a VM moved. To record that would cost a write for each wave, so the command remembers which VMs it saw move in time, and goes on if the source answers again.
At first it went on at once, and a destination with little room refused, because it freed the last migration's frames about 50 ms later. It now waits for that.
