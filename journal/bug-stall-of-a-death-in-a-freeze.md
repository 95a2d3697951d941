# `stall_ms` was too short if a VM died while the destination's agent stood still

**How it showed.** A fresh seed of the simulator, 940275952, reported 108 ms for a stop of 484. The destination was held still, and the lent VM's process was killed there meanwhile.

**Cause.** The agent woke to a lease that had lapsed, and returned the VM before it saw the death. So it took the wait to have begun at the end of the lease.
A wait that begins while the agent stands still is counted from the start of that standstill, but this was done only as the wait was closed.
A dead VM's wait is left open, so the source was never told more than the later start.

**Fix.** The news of an open wait counts it from the start of the standstill too.

**Test.** `Stall.AndThoughTheGuestDiesDuringTheFreeze` reported 101 ms without the fix, for a stop of at least 400. `Waits.*` holds the rule to both sides. The seed passes.

**Cost.** It changes only a number in the destination's news, which the source uses for nothing but the report. It needs this release on the destination.

## A shorter freeze hid the death again

**How it showed.** Seed 2721 at f729567a reported 12 ms, where the judge had seen 52 and the guest had stood for 180. Its process was killed on the destination, which then stood still for 175 ms, while the source took the guest back.

**Cause.** A standstill counts only from 200 ms, and the lease had not lapsed. The agent woke to the source's word, and ended the guest before it was told of the exit. So it said that the wait had only just begun.

**Fix.** As a guest departs, the destination asks whether its process has been killed, and if so counts from its last sign of life. It asks before it ends the guest itself.
To ask on every tick would cost system calls for each guest. To count every standstill would blame the migration for a busy agent, and would still miss a slow exit.

**Tests.** `Stall.BeginsAtADeathThatIsUnseenAsTheGuestIsReturned` and `Stall.AndAsAGuestWithLeaveIsEnded` reported 0.4 ms without the fix, for a stop of 150. With it, 6,000 seeds and all 778 scripted tests pass.
The seed itself takes that path only at f729567a, and was not run again there.

## The news of a death came just too late

**How it showed.** Seed 11719 at 0a21cf48 reported 6 ms for a stop of 35. The lent guest's process was killed, and the destination saw the exit 40 ms later.

**Cause.** The drain was aborted before the next heartbeat. So the wait was first told with the guest's return, which came just behind the destination's abort, and by then the source's report took no more news.

**Fix.** The report still takes the waits that come with a return. The seed passes, and is one of those that CI runs.
A return that the source never reads is still missed, so the figure can be short by the time that a pulse needs to be missed. To carry the waits in `Failing` would close that, and was not built.
