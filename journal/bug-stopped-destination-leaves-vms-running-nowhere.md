# An agent that was stopped as it committed left its VMs running nowhere

An independent check of clients found this.

**How it showed.** The destination's agent got SIGTERM within milliseconds of a commit. It logged that the VMs run on, and exited with 0. The migration was `unconfirmed`, and neither address answered until an agent was back.

**Cause.** A stopping agent waited only for the migrations of which it was the source. So it could exit after it had written its list, which keeps the source from running the VMs, and before it had taken them over.

**Fix.** It waits a few seconds for any commit to which it has leave. Once a commit has won, it waits until its guests are taken over or given up, however long etcd takes, and then up to 3 s for its word to go out. It checks that again under the lock with which it exits, since a commit can win at any time before.

We did not have it wait without limit for a commit that has not won. No list can have been written then, so the source can take the VMs back, and an agent that is cut off from etcd should still be able to stop.

**Tests.** `StoppingAtTheCommit.*`.

**Cost.** An agent that loses etcd between its commit and the answer to its list does not stop until etcd or the source settles that. Its log says so. One that is in doubt takes up to 4.6 s longer to stop.
