# A source without etcd did not believe a destination that had given up

An independent check found it.

**How it showed.** The leave was lost in a cut, and the destination gave the migration up, as it does at once with `--resume-within 0`. When the link came back, the source
kept its VMs stopped until it had etcd again. In seed 730034 of an independent check they were silent for 9 s longer than P4 allows.

**The cause.** Once a migration had ended, its agent answered a dial as [a stranger](bug-strangers-last-word.md) does, and a stranger's `Abort` counts for nothing.

**The fix.** The agent remembers the last word of each migration whose offer it took, with the last round that won, and repeats it to a source that dials again.
It marks that `Abort` as `repeated`. The source takes it as it would have on the first link. An agent that has restarted, or that never had the offer, has no such word.

**The tests.** `LastWord.*`. In the exploration a destination that has aborted now answers a dial in this way.

**The cost.** One field of `Abort`, which an earlier version neither sets nor reads. An agent keeps the last words of 64 migrations whose records it has closed.
If it has restarted or forgotten, it has no last word, but [says what it finds in etcd](bug-dead-not-named-on-a-new-link.md).
