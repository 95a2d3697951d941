# VMs waited for the source's etcd, though a new link could have freed them

Two independent testers of the commit found it.

**How it showed.** The source lost etcd just after it had given leave. In one case the destination rebooted. In the other a VM's process died there during a short cut, and the destination ended the migration.
The hosts could reach each other again within seconds, but the VMs were silent until the source had etcd, for over 30 s.

**The cause.** Dead copies were named only by a migration that was under way. A repeated last word named none, and a new agent said only that it did not have the migration.
Nor did a real source ever reach a new agent, which has another data port. The simulator has no ports, so this showed only when the first case was run again.

**The fix.** A repeated last word names the copies that were dead when its round was settled. An agent without a last word asks etcd.
It names the VMs of which it has no copy, and which the settled migration leaves to the source, provided that nobody has revived or deleted them since.
That is what the source would learn from etcd itself. In both cases the source only [runs them ahead](bug-dead-copy-waits-for-etcd.md), so no copy ends sooner than it did.

A source whose dial is refused tries the destination's second port, which a new agent tells it when it calls to compare VMs. It now calls even if it has none.
A source that is answered dials no more. So a new agent drops the dial for as long as it has not settled that migration.

**The tests.** `RunningAhead.ADestinationThatHasEndedNamesTheDeadWhenTheLinkIsBack` and `RunningAheadOfAReboot.*`. The exploration gives both answers.
`test_the_vms_of_a_destination_that_reboots_do_not_wait_for_the_sources_etcd` has real ports.

**The cost.** `Abort` has a new field, and with an earlier agent at either end the VMs wait as before. An agent without a last word waits up to 2 s for etcd before it answers a dial.
A VM that the last agent had listed is never named, since it may have run there.

## A call that failed was not repeated

An independent tester of the commit found this hole in the fix.

**How it showed.** The new agent could not call the source in its first seconds. The VMs then waited for the source's etcd, although the hosts could reach each other again.

**The cause.** An agent that had no VM took its call for done, whether or not it had been answered.

**The fix.** It repeats that call like any other comparison, until it is answered.

**The test** is `test_nor_do_they_if_its_new_agent_cannot_call_the_source_at_first`.

**The cost.** A host without VMs now keeps calling a peer that has been switched off, as one with VMs always did. The pause between two calls is 2 s at first, and grows to a sixteenth of the wait so far, or five minutes at most.
