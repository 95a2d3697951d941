# The wall clock could swap two writes that were given up

**How it showed.** It was known from the [earlier fix](bug-stale-write-lands-last.md), and never seen.

**The cause.** Connections that closed during one freeze were ordered by their packets' stamps, which are of the wall clock.

**The fix.** The kernel's count of ticks since a connection's last data decides. A stamp is used only if it agrees with that to 25 ms.

**What it cost.** Each read takes one more system call. The kernel has no finer record, so setting the clock can still swap two writes that arrived within one tick, or within 50 ms if it is set by less than that.

**The tests.** `Arrival.KeepsItsOrderIfTheWallClockIsSet`. No test sets the machine's clock.
