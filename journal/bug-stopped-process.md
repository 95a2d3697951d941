# A stopped process was committed

An independent check of 411e67d reported it.

Cases: `commit:stopped_lent_vm_is_committed`, `endings:stopped_process_is_committed`, and `restarts:thousand_lent_vms_starve_their_leases`.

**How it showed.** A lent VM whose process got `SIGSTOP` on the destination answered nobody. It passed the audit all the same, the drain exited with 0, and the good copy was freed.

**Cause.** The destination watched only what a guest waited for, and whether the kernel said that it was dying. A stopped process waits for nothing.
Asking the kernel also meant reading /proc for every lent VM on every tick, with the host's lock, which held up the leases of a large group.

**Fix.** A guest clears a flag in its control block whenever it runs, and the destination takes that as its pulse (`pulse.h`). Nothing reads /proc on a tick any more.

- An idle guest is woken every 20 to 200 ms, by the size of its group. One that has been woken in vain for a lease is *silent*. Time in which the agent itself was held up hardly counts.
- A silent guest is returned. Heartbeats name it, so the source recalls it even if it stopped in the middle of a step, and does not lend it again until it runs. After 10 s the migration aborts.
- A guest passes the audit only once it has run on the destination.
- The list of arrivals waits until each guest on it has run since the commit won. If one stays silent, the migration aborts, and the source takes the guests back.
  The list does not wait without a link, because the copy may then be the only one. No timer ends a copy.

A process that is stopped while the list is on its way [has that list withdrawn](bug-parted-at-the-list.md).

**Tests.** `Stopped.*` and `StoppedAtTheCommit.*`. `Commit.AGuestThatIsOnlyFrozenIsConfirmedIfItsCopyMayBeTheOnlyOne`, under an earlier name, demanded the bug, and now demands it only where the source is gone.
A trial no longer lets the victim of `freeze-destination-guest` be silent, and lets that fault abort a drain that has leave.

**Cost.** The audit and the commit each wait for one wake-up of every guest, and idle lent guests are woken up to 5,000 times a second in all.
A client that is connected to the stopped process waits until that runs again or is ended. The control block has a new byte, which is zero in an earlier version's, and a tally has a new field.

**Checked.** An independent check stopped real processes at `proposing`, `won` and `confirming`. At the first two the VMs went home, within 0.7 s for a whole group and 2.2 s with `--commit each`, where the command exits with 5 before they are back.
At `confirming` the stopped process was committed, which has been mended since.
