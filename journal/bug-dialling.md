# Dials that were given too little time

An independent check of 411e67d reported it.

Cases: `endings:longer_path_is_never_dialled_again`, `endings:second_cut_of_a_pause_gets_no_time`, and check seed 2124.
All but the last of these fixes come from 09f7980. The tests are in `tests/sim/waiting_test.cc` unless another file is named, and each failed before its fix.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| A path whose round trip had grown by 250 ms could never be dialled again. | The migration's end waited for a dial, so later dials had only the first one's time and 250 ms. | A dial has a thread of its own, which the end does not wait for, and every dial has 3 s. | `faults/test_dialling.py`, `TheEndDoesNotWaitForADial` |
| A cut before the first link refused the drain after 3 s. | The first dial was made only once. | A first dial that gets no answer suspends the migration. A call says whether it is still for the first link. | `ACutBeforeTheFirstLinkOnlySuspends` and the two after it |
| Two cuts of a paused migration shared one `--resume-within`. | A link counted only once pages had landed by it, or after 6 s. | Nothing is due to land during a pause, so any link counts. | `APausedMigrationOutlastsEachOfTwoCuts` |
| A plain cut was blamed on the MTU. | There was one reason for both. | The MTU is named only if a new connection came up and carried nothing. | `APlainCutIsNotBlamedOnTheMtu` |
| With `--resume-within 0`, hosts in doubt never dialled again, and their VMs stood still until etcd was back. | The link was over as soon as it was lost. | The migration gives up at once, as before, but the link stays suspended until the round is settled. | `HostsInDoubtDialAgainThoughTheMigrationWouldNotWait` |

A stream's BBR is also no longer restarted on a path that has become much longer, where each restart kept it from learning the new round trip. That too comes from 09f7980,
which measured it. No test guards it, since only a timed one could.

**The cost.** A drain to a host that is alive in etcd, and behind a firewall that drops packets, is refused after `--resume-within` and not after 3 s.
`Hello` has a new field, `first_link`. A destination of the earlier version ignores it, and turns a repeated first call down unless it heard the very first.

**Checked.** An independent check read the fix and ran fresh seeds of the simulator over it, and found no way to break it.
