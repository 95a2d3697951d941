# Without an agent, a write can wait although it needs no frame

This is open.

**How it showed.** An independent tester of the core cloned a VM, deleted the clone, and killed the agent. A write to a page that the VM had not written since the clone got no answer until an agent was back, although nobody else had that frame. Nothing was lost.

**Cause.** A clone write-protects all of its parent's pages. Nothing lifts that when a frame is down to one reference, and only an agent can grant the write.

**Why it was left.** A frame does not know who maps it. So a fix must walk the tables of the other VMs after every deletion, departure and split, beside the migrations, dumps and merges that rely on that protection. We did not attempt that for a wait which ends when the agent is back.

**Test.** `KnownDefect.AGuestWritesItsOwnPageWithoutAnAgentOnceItsCloneIsGone` is expected to fail.
