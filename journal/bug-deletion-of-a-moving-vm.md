# `vm delete` on several hosts deleted a VM that was moving

**How it showed.** An independent tester started `vm delete X Y` and a drain of X's host together. The deletion succeeded, and X went on acknowledging writes until its migration ended, up to a minute later.
With `--commit each` the drain aborted. It came with 37bd773, and needed no fault.

**Cause.** A host's consent to a deletion reserves nothing. The command's write did not depend on whether a migration had been opened since, and the write that opens a migration did not depend on whether a VM had been deleted since its owner was confirmed.

**Fix.** Each of the two writes is now void if the other has come first. The deletion is conditional on the claims of the hosts that answered, and asks them again if one has opened a migration.
The opening is conditional on the source's `removals`, and confirms the owner again if that has been written.

**Tests.** `test_a_deletion_spares_a_vm_that_has_begun_to_move_since_its_host_agreed`, `AVmIsNotDeletedIfItsHostHasOpenedAMigrationSinceItAgreed` and `AMigrationIsNotOpenedForAVmThatIsDeletedJustBefore`.

**Cost.** A deletion on several hosts takes one more read of etcd and one more call to each host. Either write is tried again if an unrelated one of the other kind comes between. An older agent opens a migration without the condition.
So the race remains while the source runs dea13de: an independent tester met it in 2 of 60 tries, and in none of 60 with a new agent. The guide's steps for an upgrade say so.
