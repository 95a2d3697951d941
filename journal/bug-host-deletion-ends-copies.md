# Deleting a dead host ended the only copies, or could not end a migration

An independent check of 411e67d reported it.

Cases: `commit:deleting_a_dead_source_ends_the_only_copies`, `fleet:dead_source_blocks_its_destination_for_ever`, `commit:empty_source_waits_for_ever`.

**How it showed.** `host delete --force` of a source that died as it took its VMs back made the destination free its quarantined copies, which were the only ones.
Where the living host had no copy at all, the same command was refused for ever, and rolls waited for the open record.

**Cause.** The command went by the state of the record, and never asked the other host what it had.

**Fix.** It asks. If the other host has a copy that is unsettled or in quarantine, it refuses. If it has none, `--force` closes the record.
If that host does not answer, the VMs of which it may have the only copies are recorded there instead of being deleted.

**Tests.** `ClientTest.ADeadSourceIsNotDeletedWhileItsDestinationHasCopiesInQuarantine`, `ADeletedHostsVmsPassToASilentPeerThatMayHaveTheOnlyCopies`
and `DeletingADeadSourceEndsAMigrationOfWhichItsDestinationHasNothing`.

**Cost.** A VM that passes to a silent host keeps its name until it or that host is deleted.

An independent check read the fix with either end dead, silent or returning, and found no way to end an only copy. It ran no case of its own.
