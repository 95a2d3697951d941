# A migration stayed `unconfirmed` for ever

An independent check of 411e67d reported it.

Cases: `commit:unconfirmed_for_ever_after_revivals`, `commit:unconfirmed_for_ever_after_deletion`, `commit:empty_source_waits_for_ever`.

**How it showed.** The destination was gone for good, and the source's agent had restarted. An operator revived or deleted the VMs, but the record never closed, and a cancel did nothing.

**Cause.** A new agent stopped waiting only if it found every unconfirmed VM in quarantine.

**Fix.** It waits for no VM that has been deleted or revived, and keeps to an end that the last agent had recorded. A source that has lost a round with no outcome
ends it on a cancel once the VMs are deleted, and not before, since the destination may have the only copies. [Deleting the dead host](bug-host-deletion-ends-copies.md) ends it too.

**Tests.** `Words.ANewAgentWaitsForNoWordOnVmsThatAreDeleted`, `ANewAgentKeepsToTheEndThatTheLastOneReported` and `ACancelEndsTheWaitOfAnEmptySourceOnlyOnceTheVmsAreDeleted`.

**Cost.** A new agent that waits for a word reads the destination's list of VMs at each poll.

An independent check read the fix, and found no record that it closes while a host may have an only copy. It ran no case of its own.
