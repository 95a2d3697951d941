# The stall counted the whole freeze of the destination's agent

**How it showed.** An independent tester of the commit froze the destination's agent for 8 s, during a loan or just after the leave. The VMs were home after 0.5 s, and no client waited for longer, but `stall_ms` said 8,032.
It was new with [the fix for a frozen destination](bug-stall-figure.md#a-frozen-destination-was-not-counted-while-its-lease-lasted).

**Cause.** That fix counted the time for which the agent had stood still as a wait that was over. But a guest turns its clients away by itself soon after its lease, and its source then answers them.

**Fix.** If the guest is still hindered when its agent wakes, as it is once its lease has run out, that hindrance is counted from the start of the standstill (`Waits::note`).
It ends as any other does: when the guest runs there again, or when its clients were sent home.

**Tests.** `Stall.EndsAtHomeThoughTheDestinationsAgentStaysFrozen` and `Stall.AndThoughThatAgentHadLeave`.

**Cost.** None: it changes only the report. A first try also moved the start of [a client's whole wait](bug-waits-add-up.md), and so ended a loan after a freeze of less than a lease, which `Stopped.NorDoesADestination` caught.
