# `stall_ms` was not what clients saw

Cases: `endings:stall_counts_the_time_at_home_between_two_loans`, `endings:stall_is_longer_than_the_migration` and `endings:stall_counts_on_after_the_takeover`.

**How it showed.** Of 2,991 draws from [the whole range](range.md), `stall_ms` was too high in 71 and too low in 46. It could count the time that a VM ran at home, exceed the whole migration, or go on after the destination had taken over.

**Cause.** The source inferred a guest's stops from its own events, from the heartbeats' silence, and from three separate figures that the destination sent.
One of those outlived its loan, and another needed the destination's clock before any heartbeat had shown it.

**Fix.** It comes from 09f7980. Each host times the waits that it sees.

- On the source, a client waits from the pause until it is sent to the destination, and from when it comes back until the guest runs (`stalls.h`).
- On the destination, a wait runs from when the guest could first not take a request until the reply leaves (`waits.h`). The source joins these to its own.
- A lent guest answers nobody without its source, so time that the destination has not accounted for is a stop. But if the VM has moved, and the word came only through etcd, nobody knows when it began to run. Then `stall_ms` is not given, and in JSON it is null.

While the source is in doubt or unconfirmed, it counts the stop as going on, although the destination may have taken over. A wait of the workload for a page is not a stall, since clients are answered meanwhile. `fault_ms` has those.

**Tests.** `Stall.*`, `Stalls.*`, `ReportedStall.*` and `Recall.AGuestThatDiesUnseenHasStalledSinceItWasLastSeenAlive`. The simulator's judge accepts a missing figure only if a VM has moved whose word the source did not hear over the link.

**Cost.** Three fields of the wire protocol have given way to `Waits`. Between this version and 411e67d, the figure is not to be relied on.

**Checked.** An independent check found that a migration which ended with a copy in quarantine counted the whole wait as a stall, although the VM might have been running on the destination.
The figure is now not given then (`Stall.IsNotGivenIfTheCopyIsQuarantinedWhileTheGuestMayRun`). With a real agent of 411e67d at either end, it was up to 8 s too high.

## Still open

Of 85 fresh draws from the range, one had a wrong stall: seed 9083, as a post-copy, reported 1,051 ms where a client waited 1,690. The cause is not known, and since 42842d5 that draw passes, with a longest wait of 1,004 ms.

The figure that grows while the source is in doubt is shown by `Stall.DoesNotGrowWhileTheSourceIsInDoubtOfAGuestThatRuns`, which is expected to fail.
