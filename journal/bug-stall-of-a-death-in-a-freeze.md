# `stall_ms` was too short if a VM died while the destination's agent stood still

**How it showed.** A fresh seed of the simulator, 940275952, reported 108 ms for a stop of 484. The destination was held still, and the lent VM's process was killed there meanwhile.

**Cause.** The agent woke to a lease that had lapsed, and returned the VM before it saw the death. So it took the wait to have begun at the end of the lease.
A wait that begins while the agent stands still is counted from the start of that standstill, but this was done only as the wait was closed.
A dead VM's wait is left open, so the source was never told more than the later start.

**Fix.** The news of an open wait counts it from the start of the standstill too.

**Test.** `Stall.AndThoughTheGuestDiesDuringTheFreeze` reported 101 ms without the fix, for a stop of at least 400. `Waits.*` holds the rule to both sides. The seed passes.

**Cost.** It changes only a number in the destination's news, which the source uses for nothing but the report. It needs this release on the destination.
