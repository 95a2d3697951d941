# Without an agent, a write waited although it needed no frame

**How it showed.** An independent tester of the core cloned a VM, deleted the clone, and killed the agent (K31). A write to a page that the VM had not written since the clone got no answer until an agent was back, although nobody else had that frame. Nothing was lost.

**The cause.** A clone write-protects all of its parent's pages. Nothing lifted that when a frame was down to one reference, and only an agent can grant the write. A dump, and the checkpoints of a loan that ends at home, left pages in the same state.

**The fix.** The store counts the frames that are left to one user. When that count has changed, `Unprotector` walks the tables of the idle residents, and grants what a write would have been granted in place.
A VM that is being moved, cloned or dumped is not idle, and their frames are pinned or have other references, so nothing that relies on the protection loses it.

To let the guest grant itself the write would need no walk. But it would have to read the counts of references and write its own table, which only the agent may.

**What it cost.** While clones split pages, the walk repeats, with a rest of 1 µs for each page walked. A page is writable after a tick of 100 ms, or after that rest, which is 0.3 s for each GiB of tables' pages. An agent that dies sooner leaves the wait.
A template's pages stay protected even if one VM alone maps them, since later VMs are to share them.

**The tests.** `OwnPages.*`. The first was expected to fail before.
