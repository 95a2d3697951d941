# A migration could start after its command had given up

**Found by** us, when we [numbered the other orders](orders.md).

**How it showed.** A source stood still as it was asked to drain, and the command exited with 5. No list showed the migration, so nobody could cancel it, and it began when the source went on.

**Cause.** Only the source knew the id.

**Fix.** The command chooses the id, and [forestalls](a-roll-knows-its-migrations.md) it if the source falls silent. It then exits with 1. If the registry is silent too, it exits with 5 and names the id, and `migration cancel` forestalls a whole id that has no record.

**Cost.** The source reads the registry once more for each start.

**Tests.** `test_a_drain_whose_source_falls_silent_as_it_is_asked_never_starts`, `test_it_is_unsettled_if_etcd_is_silent_too`, `test_a_cancel_that_overtakes_the_start_holds` and `test_the_id_that_a_caller_gives_a_migration_must_be_a_new_one`.
