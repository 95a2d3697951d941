# A VM that ran ahead was put in quarantine, and called committed

An independent tester of the commit found it.

**How it showed.** A VM's process died on the destination as the list of arrivals came back, while that host had no etcd. The source [ran the VM ahead](bug-dead-copy-waits-for-etcd.md), and it served clients.
Then the destination's agent was restarted, or the operator cancelled. The source stopped the only copy, put it in quarantine, and reported the VM as committed. No write was lost.

**The cause.** Only a refusal in etcd gave a VM on the list back to the source. The destination's next agent cannot refuse it, since it does not know whether the last one had taken it over.
The source did know, and had acted on that, but its commit did not use the knowledge.

**The fix.** The source keeps one set of the copies that the destination has called dead, which both its loans and its commit read. A new agent makes that set from the copies that it finds running ahead.
Once the list is final, the source *reclaims* those VMs as it takes back any other. It waits until then so that it never acts on a list that may yet be withdrawn, and the VM runs meanwhile.

The write that takes such a VM back also leaves the key `reclaimed/VM`, so that reports which are made from etcd agree. Until the source has spoken, a destination whose word omits a VM on its list reports no end.
The command line already called that state `unconfirmed`.

**The tests.** `RunningAhead.ItStaysThoughTheDestinationsNextAgentCannotRefuseIt` and the three that follow it. The exploration fails if a copy that runs is put in quarantine.
The simulator took etcd's account of an open migration with a missing VM for a final report. Nobody is shown that as an end, so it now allows the source to reclaim that VM. In all else the account must stay true.

**The cost.** There is one new key in etcd. An earlier version does not read it, and so calls the VM missing until the source has closed the record.

## If the VM is paused

**How it showed.** The same tester's case still ended in quarantine if the VM was paused and the source's agent restarted too.

**The cause.** An earlier version can leave the mark `runs_ahead` on a VM and lend it anew. So a new agent believed the mark only on a copy that it found running.

**The fix.** The copy also notes the round in which it ran ahead. A new agent believes the mark if that is the round which the copy waits for.

**The tests.** `RunningAhead.APausedGuestStaysThoughBothAgentsAreNew`. The one that follows it shows that a stale mark is still not believed.

**The cost.** A guest's provenance has one more field, in room that was zeros. A paused VM that an agent of 3bd9e5b let run ahead has no such note, and goes into quarantine as before.

## If the destination is deleted first

An independent tester of the commit found this hole in the fix.

**How it showed.** The destination died, and was deleted while the source had no agent. The migration then stayed `unconfirmed` through every cancel, or called the VM committed and missing while it ran on the source. No write was lost.

**The cause.** The deletion had already returned the VM's record to the source. The key `reclaimed/VM` was written only together with that return, and so never.

**The fix.** The source also writes the key when it finds the returned record there already.

**The test** is `AccountTest.AVmIsReclaimedThoughItsRecordHasComeBackAlready`.

**The cost.** Taking VMs back reads one more range of keys, and in this case needs a second write.
