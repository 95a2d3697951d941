# An interrupted salvage kept its member from starting

**Who found it.** An independent check of the operator's tools.

**How it showed.** Root pressed Ctrl-C during `etcd snapshot --data-dir`. The member, which has its own user, then exited with 2.

**The cause.** It could not remove root's scratch files.

**The fix.** It moves them aside, and says so.

**What it cost.** They take room until root deletes them.

**The tests.** `MembersFolder.OpensThoughRootHasLeftItsScratchFilesThere`.
