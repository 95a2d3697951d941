# The deletion of a dead source left its migration's account wrong, or open for good

An independent tester of the commit found three cases. None harmed a VM.

**How it showed.**

- A migration was reported `committed` with its VMs in quarantine, and one of those was deleted. Once both hosts had been deleted, it was `aborted`.
- The destination ran the VMs, but had no etcd. The deletion of the source closed the migration as `aborted`, with no VM moved.
- The destination came back without a VM after the source had been deleted. The VM stayed `unknown` and the migration `unconfirmed`, for good.

**The cause.** The deletion made up the migration's end at the moment at which it ran, or else left it to hosts that did not know that the source was gone.

**The fix.** There is one rule: a deleted source has had its last word. If it has recorded an end, that is the end. Otherwise the destination's word decides, and the record stays open for that.
Nobody waits for the source, whose deletion can be read from its own keys in etcd. The reports, the destination's agent and `host delete` all go by `MigrationEntry::end_without_source`.

**The tests** are `ClientTest.NorDoesItIfAVmInQuarantineHasBeenDeleted`, `ClientTest.DeletingADeadSourceAbortsNoMigrationWhoseVmsRunOnTheDestination`,
`ClientTest.AVmIsLostIfItsSourceIsDeletedAndItsDestinationComesBackWithoutIt` and `test_a_destination_that_comes_back_empty_does_not_wait_for_a_deleted_source`.

**The cost.** To read a migration that waits for its source takes one more read of etcd. A migration stays `unconfirmed` after `host delete --force` until its destination has reached etcd. No format has changed.
A destination of an earlier release leaves the record open, but this release's command line shows the end all the same. That of an earlier release behaves as before.
