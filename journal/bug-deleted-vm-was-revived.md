# A VM that was deleted by force was revived from a stale copy

**Who found it.** An independent check of clients' records.

**How it showed.** A restore left a second copy in quarantine. After `vm delete --force`, `vm revive --force` ran that copy, without acknowledged writes.

**The cause.** A deletion left a tombstone only for the recorded host.

**The fix.** A forced deletion marks each VM of which another copy has been reported, and `vm revive` refuses those. The copy is left for `vm discard`, since the operator did not name it.

**What it cost.** One read for each forced deletion. The mark follows the deletion, so a command that is cut off between the two leaves none. A mark that came first could outlast a deletion that failed, and bar the only copy. After a plain deletion a copy can still be revived on purpose, as in 0.1.0.

**The tests.** `test_no_copy_of_a_vm_that_was_deleted_by_force_is_revived`.
