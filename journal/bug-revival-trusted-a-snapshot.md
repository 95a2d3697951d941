# A revival took a snapshot for proof

**Who found it.** A review of [the earlier fix](bug-revival-trusted-hosts-memories.md), after an independent check had made a VM run twice across the upgrade. That fix mends the check's case.

**How it showed.** `b` had a copy in quarantine while `a` ran the VM, and a snapshot said so. The VM went on to a new host, which fell silent. After a restore, with an old memo on `a`, a plain `vm revive` on `b` ran the VM twice.

**The cause.** The registry knew why the copy had been stopped, and that was taken to mean that it knew all that had happened since.

**The fix.** A record or a mark counts only if it was written in the current generation. An open migration counts too, since a restore drops those. The upgrade counts as a loss, because 0.1.0 left no sign of its restores.

**What it cost.** A copy that was stopped for a reason older than a restore or the upgrade needs `--force`, even where that is safe.

**The test.** `test_what_an_old_one_says_of_a_copy_is_no_proof_for_its_revival` and `test_no_copy_is_revived_whose_migration_the_release_had_forgotten`.
