# A restored guess of `host delete` put a running VM in quarantine

**Who found it.** An independent check of restores.

**How it showed.** `host delete --force` recorded a moving VM on its silent peer, and a snapshot was taken. The host returned with the VM, and was drained to a third. After a restore, the third host's copy was stopped.

**The cause.** The deletion makes up the next epoch, which the real move used too, and a record outranked a copy of its own epoch.

**The fix.** The deletion marks its record as a guess. Such a record yields to a copy of the same epoch as it does to a later one.

**What it cost.** One key for each such VM. A guess that an earlier release wrote has no mark, and its VM still needs `vm revive`.

**The tests.** `Inventories.ARealMoveOutranksTheRestoredGuessOfAHostsDeletion`.
