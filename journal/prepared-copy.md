# A prepared copy is a store of frames, and not a migration that waits

## The problem

The customer's host takes eleven minutes to drain at 1 Gbit/s, and a spot host gets 30 s. So the memory has to be there beforehand, perhaps for hours.
A migration could not wait that long. Its group is fixed at the offer, its VMs refuse commands, and it ends with either agent.

## The options

1. **A state `Following` in the protocol,** as the design review proposed. The destination would have its page tables and processes ready, so the drain would skip the survey, the maps and the launches.
   But every table that is indexed by guest, the record in etcd and the exploration would need a group that changes. The drain's flags, which are fixed when a migration begins, would have to change too. It was not built.
2. **Frames in numbered slots, outside the protocol.** A later drain is an ordinary one, whose offer claims the slots that are up to date. No rule of the commit changed, any flag works, and a lost copy costs only time. This was built.
   Its price is the survey, the maps and the launches, which took about 0.3 s for lumenfield at 1/16, and grow with the host.

Slots could have been the source's frame numbers. That fails for a page that is written, forked and split between two harvests, since the log then names the page but not the frame that the child keeps.
It also fails for a disk's blocks, which have no frames. So each private page has a slot, and a fork passes that on to the shared frame.

A guest has one dirty log, and a dry run or a save empties it too. So the log shows each page to a watcher, whoever takes it.

The plan is one queue. Each write puts its slot at the back, so the page that has been unwritten longest goes first.

## The forecast

It is what is out of date over the link's rate, plus costs for each guest, page, frame and disk block (`forecast.h`).
A drain has its own `--bandwidth`, so a copy that is held to a limit would never see the rate that matters. It therefore saves up a fifth of a second's allowance every ten seconds, and sends that at once.
Pauses that added up to just that fifth took a slow link 0.2% over its limit, since whole messages overlap them.

The costs are rough estimates. They have not been fitted on a quiet machine, nor at a large scale, and those of real guests and disks have not been measured.

## What was measured

These are single runs of `caravan bench scenarios/lumenfield.toml --prepare` at 1 Gbit/s, on a machine with a load of 35 to 50 on its 32 cores. The data path and the audit have become quicker since.

| scale | copy's limit | drain's mode | floor | out of date | forecast | drain | worst stall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1/16 | none | auto | 42.2 s | 4 MB | 0.56 s | 1.23 s | 70 ms |
| 1/64 | none | auto | 10.7 s | 2 MB | 0.36 s | 1.08 and 1.25 s | 79 and 112 ms |
| 1/64 | none | precopy | 10.7 s | 3 MB | 0.36 s | 0.96 s | 68 ms |
| 1/64 | none | postcopy | 10.7 s | 0.5 MB | 0.35 s | 0.84 s | 156 ms |
| 1/64 | 350 Mbit/s, for 5 s | auto | 11.3 s | 222 MB | 2.20 s | 2.40 s | 22 ms |

At 1/16 the first copy took 41.2 s, and 8.0 and 10.7 processor seconds on the two hosts. To keep it in step took 97 MiB a second, and a sixth of a core on each.
The worst guest kept 99.5% of its work meanwhile, and the p99 reply was 1.05 ms, against 1.40 at rest.

The guess was that the survey and the audit would set the drain's time. At these scales they do not: 0.8 s of the 1.23 went on lending the guests in waves.
The drain's gauge took an idle link for a slow one, at 1.5 to 10 MB a second, so its messages were small. To reset the gauge once the guests were ready gained nothing that showed:
0.80, 0.82 and 2.72 s against 0.70, 0.75 and 1.38, by turns at 1/64 under a load of 200. Two changes are yet to be measured: to start the gauge at the rate that the copy has seen,
and to put huge pages behind the copy's frames, as a cold drain does.

Later runs, under a load of 170 to 250, showed that the first forecast was too hopeful. It left out what the guests write during the drain.

| scenario | copy's limit | floor | out of date | sent by the drain | first forecast | drain |
| --- | --- | --- | --- | --- | --- | --- |
| lumenfield, 1/16 | 350 Mbit/s | 45.9 s | 298 MB | 366 MB | 3.13 s | 4.03 s |
| uniform, 1/64 | none | 10.7 s | 94 MB | 156 MB | 1.14 s | 1.66 s |
| uniform, 1/64 | 350 Mbit/s | 11.8 s | 689 MB | 821 MB | 6.14 s | 7.50 s |
| counters, 1/64 | none | 9.0 s | 609 MB | 845 MB | 5.42 s | 7.37 s |

So the forecast now takes half of those writes off the link's rate, up to a quarter of that. The quarter was chosen by these four runs.
With fresh seeds, under a load of 350, the last three rows were then forecast at 1.37, 6.99 and 7.13 s, and took 1.54, 7.04 and 7.87.
Lumenfield at 1/16 with no limit was forecast at 0.56 s and took 1.49, with a worst stall of 92 ms. So the goals of 0.02 and 0.045 times the floor are not met: the runs give 0.029 to 0.035, and 0.088.

## Disks

A disk's blocks have slots like any other pages, and so wait in the destination's memory. The drain writes them to the overlay, so its time goes by that disk and not by the link.
A standing overlay file would save that write and the memory. It would need its own rules for room and for cleaning up, which frames already have.
