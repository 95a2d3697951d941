# The deletion of a host left a revived VM to its stale copy

**How it showed.** An independent tester of the operator's tools found it. A destination dropped off at a commit, and a VM was revived on the source with `--force` and took writes. The source died and was deleted while the migration's record was still open.
`host delete --force` recorded the VM on the destination. That came back and ran its old copy, without those writes. Every drain of it was refused from then on, because the copy's epoch was not the record's.

**Cause.** The deletion chose heirs by uid alone, although the migration says nothing of a VM that has been revived or has moved since. And a host took a record with a later epoch than its copy's for agreement, so it never read the mark of the revival.

**Fix.** A VM goes to the other end of a migration only if its record is in an epoch that this migration gave it, by its start, its commit or a return after that. Any other is given up, and reported so.
A host now looks for marks whenever the record's epoch is not its copy's. So a copy to which an earlier release has left such a VM goes into quarantine, and `vm revive` or `vm discard` deals with it.

**Tests.** `test_a_deleted_host_leaves_no_revived_vm_to_the_copy_that_was_passed_over` and `test_that_copy_stops_though_an_earlier_release_has_left_the_vm_to_it`.

**Cost.** None in speed or formats. It takes a `vm revive` to run the old copy.
