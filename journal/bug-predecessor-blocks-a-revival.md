# A deleted VM's record blocked its successor's revival

**Who found it.** An independent check that recorded commands under random faults.

**How it showed.** A VM was deleted and made anew on its host after a snapshot, and a restore during its commit put both copies in quarantine. `vm revive` said to delete the earlier VM first, and `vm delete` refused because of the quarantine.

**The cause.** A stopped copy takes no record by itself, and a revival gave way to any record of another VM.

**The fix.** A host has only one guest of a name. So a revival replaces a record whose own host has a copy of the VM that is being revived (`src/registry/records/revival.cc`). It costs one more read in that case.

**The test.** `test_that_record_does_not_keep_its_successor_in_quarantine`.
