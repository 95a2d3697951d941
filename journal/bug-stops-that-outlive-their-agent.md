# A brake and a dump's stop lasted for as long as the agent was away

An independent check of 411e67d reported it.

**How it showed.** In `endings:slowed_vm_stands_while_its_agent_is_frozen` and `restarts:adopted_vm_stays_slowed_when_its_agent_dies` a slowed VM took no step. In
`restarts:stopped_agent_leaves_a_dumped_vm_stopped` a VM never ran again, and in `restarts:slow_dump_stops_a_vm_without_limit` it stood for as long as a slow reader took.

**The cause.** Only the agent could lift either. A guest notices the death of its first agent alone, and the limit on a dump was for each chunk.

**The fix.** Both now end by themselves, as a lease does. A dirty limit lapses 2 s after it was last set, unless the guest is on loan, where the lease ends the wait. A dump's stop lapses after 5 s: the guest opens its own
gate, which any later pause forbids atomically. The agent checks after copying each chunk that the guest is still stopped, and otherwise fails the dump.
The stop of a VM that is being cloned lapses in the same way, but the agent renews it as it works, and fails the clone if the parent has run meanwhile.

**Tests.** `test_lapses.py`, `Guest.IsSlowedOnlyWhileItsAgentRenewsTheLimitUnlessItIsOnLoan` and `Guest.EndsAPauseItselfUnlessItWasPausedAgain`.

**What it cost.** A running VM that cannot be dumped in 5 s must be paused first. The control block has two new fields, where zero means never. A guest that 411e67d started ignores them until it is moved.

**An independent check** read the gate, and found no way to a torn dump or to a paused VM that runs. It killed and froze an agent during a clone, which left the parent stopped for good, and mended that (`test_a_vm_that_is_being_cloned_goes_on_without_its_agent`).

## So did the stop of a pause that was never given

We found this by reading, and the simulator showed it. `vm pause` stops its VMs first, and marks them once all have stopped. If the agent died or froze in between, they stood still until an agent ran again, although none was paused.
That stop now lapses after 5 s too, and an agent that wakes to find a VM running fails the command. The test is `Pause.LeavesNoGuestStoppedIfItsAgentStandsStillMeanwhile`.
The command waits 4.5 s for a frozen VM, where it waited 5 s.
