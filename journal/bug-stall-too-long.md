# `stall_ms` counted time for which the migration had stopped no VM

An independent tester of the core found both of these.

## A freeze of the destination's whole host

**How it showed.** The destination's agent and guests were stopped for 1.9 s as leave was given. The VMs ran at home after 0.55 s, but in 9 drains of 16 the report said 1.9 s.

**Cause.** As it woke, the destination read a receipt, released the reply that it had held, and told the source of a wait as long as the freeze. The source took that for a stop, although it had long been running the VM.

**Fix.** If the destination has sent no heartbeat for a lease, the source cuts its waits off 200 ms and a round trip after the VM has settled, or after that silence began if that is later.
A first try cut every wait off so, but on a slow link a sound destination sends its clients home later, and `Recalls/ReportedStall.*` caught that.
A client that a frozen host keeps for longer does wait, but not for a VM that stands still.
We have since found that test to be wrong, and [every wait is now cut off](bug-stall-counts-a-held-client.md).

**Test.** `Stall.EndsAtHomeThoughAFrozenDestinationHeldAReply`.

## A VM that an operator had paused

**How it showed.** A paused VM was lent, and taken back 2.1 s later. That was reported as the stall.

**Cause and fix.** The source timed every VM. It now leaves out one that is paused as it is handed over. If all are, the figure is zero.

**Test.** `Stall.LeavesOutAGuestThatAnOperatorHasPaused`.

**Cost.** Neither fix changes anything but the source's report. After such a freeze the figure is still up to 200 ms and a round trip longer than the stop.
