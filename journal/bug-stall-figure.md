# `stall_ms` was not what clients saw

An independent check of 411e67d reported it.

Cases: `endings:stall_counts_the_time_at_home_between_two_loans`, `endings:stall_is_longer_than_the_migration` and `endings:stall_counts_on_after_the_takeover`.

**How it showed.** Of 2,991 draws from [the whole range](range.md), `stall_ms` was too high in 71 and too low in 46. It could count the time that a VM ran at home, exceed the whole migration, or go on after the destination had taken over.

**Cause.** The source inferred a guest's stops from its own events, from the heartbeats' silence, and from three separate figures that the destination sent.
One of those outlived its loan, and another needed the destination's clock before any heartbeat had shown it.

**Fix.** It comes from 09f7980. Each host times the waits that it sees.

- On the source, a client waits from the pause until it is sent to the destination, and from when it comes back until the guest runs (`stalls.h`).
- On the destination, a wait runs from when the guest could first not take a request until the reply leaves (`waits.h`). The source joins these to its own.
- A lent guest answers nobody without its source, so time that the destination has not accounted for is a stop. But if the VM has moved, and the word came only through etcd, nobody knows when it began to run. Then `stall_ms` is not given, and in JSON it is null.

A wait of the workload for a page is not a stall, since clients are answered meanwhile. `fault_ms` has those.

**Tests.** `Stall.*`, `Stalls.*`, `ReportedStall.*` and `Recall.AGuestThatDiesUnseenHasStalledSinceItWasLastSeenAlive`. The simulator's judge accepts a missing figure only for a VM that has had leave, and whose word the source did not hear over the link before it let its copy go.

**Cost.** Three fields of the wire protocol have given way to `Waits`. Between this version and 411e67d, the figure is not to be relied on.

**Checked.** An independent check found that a migration which ended with a copy in quarantine counted the whole wait as a stall, although the VM might have been running on the destination.
The figure is now not given then (`Stall.IsNotGivenIfTheCopyIsQuarantinedWhileTheGuestMayRun`). With a real agent of 411e67d at either end, it was up to 8 s too high.

## It grew while the source was in doubt

This was a known issue, left by the fix for the independent check's finding above.

**How it showed.** A source without a link or etcd reported ten seconds for a VM that the destination had been running all that time.

**Cause and fix.** Only a VM that was known to have moved counted as possibly running there. Now every VM with leave does, unless the list of arrivals leaves it out.
So the figure is absent once the lease is over. If the VM then comes home, it never ran there, and the whole wait is reported.

**Tests.** `Stall.DoesNotGrowWhileTheSourceIsInDoubtOfAGuestThatRuns` and `Stall.IsTheWholeDoubtOnceThatHasEndedInAnAbort`.

## It joined several stops

**How it showed.** An independent check got 2.65 s where the longest silence was 1.40 s, and 7.24 s for 2.32 s, on long or slow paths where VMs were recalled again and again.
In range seeds 50178 and 50683, as post-copies, one client did wait 7.2 s and 5.9 s, against P10, while its VM ran at home several times.

**Cause.** The destination sends a returned VM's clients home only when it knows that the source has heard. The VM rested at home for 200 ms, which on such a path was over
before they came. So a client could miss every stay at home, and the report joined the stops in order to match that client.

**Fix.** The rest lasts until the destination has answered a heartbeat from after those 200 ms. By then it has sent the clients home, and the report has nothing to join.
The two seeds now have waits of 2.5 s.

**Tests.** `Stall.EndsAtHomeForAClientThatWasLeftOnTheDestination`, `Stalls.KeepsTwoTripsApartIfTheGuestHasRunAtHomeBetweenThem` and `Recalls/ReportedStall.*`.

**Cost.** A VM that has come home leaves again a round trip later. The two drains took 69 s and 59 s, where they took 62 s and 48 s.

## It was too short

Range seed 9083, as a post-copy, once reported 1,051 ms where a client waited 1,690. That draw has passed since 42842d5, and we did not find its cause.
Range seeds 6906 and 6281, which an independent check named for a reply that was held and for a wait that was left out, pass at ae5605b.

## A frozen destination was not counted while its lease lasted

A test of our own found it, while we mended another bug.

**How it showed.** `Stall.BeginsAsTheDestinationFreezesAndNotAsItsLeaseEnds` failed once [heartbeats were paced](bug-narrow-paths.md), since the lease then outlasted both of its freezes. The figure left out a freeze of 800 ms.

**Cause and fix.** Unless a request had come meanwhile, the destination counted only the time after the lease. It now counts any time of over 200 ms for which its agent has stood still, since no reply can leave then. This changes only the report.

## It is missing after some freezes

We froze either agent for 0.3 to 8 s at seven moments of a drain, in 210 simulated drains. The figure was missing in 14, all of which committed, and had the freeze between the leave and the word.
In each the source had learnt from etcd that the VM had moved, and not from the word over the link. That is the case above, in which nobody has told it when the VM began to run, so we changed nothing.

## It seemed too low on a narrow link

At ae5605b we ran 197 fresh draws from the range in all four modes, of which 97 lay inside the target. In one of them the default was slower than a fixed mode, and in one the figure was wrong.
That is range seed 860053 as a relay, which reports 1,280 ms where a client waited 1,542. Its 249 VMs write more than their link of 1.2 Mbit/s carries, which is outside the target.
That client's VM had been running at home for the last second of the wait, so the stop was shorter than the figure, and [the judge was wrong](bug-stall-counts-a-held-client.md). `Trickle.TheReportedStallOfManyGuestsIsNotTooLow` replays it.
