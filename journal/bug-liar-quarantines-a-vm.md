# Any host could have another's VM put in quarantine

**How it showed.** An independent check of security named its own host as the owner of a VM that had once moved. Replaying an old tombstone did the same to a revived VM. It was known as K37 and K38.

**The cause.** A liar's record looked like that of a true owner, and a replay like a deletion after a restore.

**The fix.** No host can write such a record, and outside a recovery [only its owner lets a VM go](judging-inventories.md). It came with [the refused work](refused-work.md).

**The tests.** `test_it_can_neither_take_nor_end_nor_stop_a_vm_that_has_moved` and `Judge.OutsideARecoveryOnlyItsOwnerLetsAVmGo`.

**What it cost.** The registry's cost is in [cost-of-the-fixes.md](cost-of-the-fixes.md).
