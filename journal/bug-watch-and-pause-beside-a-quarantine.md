# A quarantine passed for a pause, and a watch did not end

**Found by** an independent check of the API.

**How it showed.** After a cancel had put the only copies in quarantine, `migration pause` exited with 0, and `examples/drain.py` never ended. After a source's restart, `WatchMigration` denied a migration that it had committed.

**Causes.** The value `OPERATOR` of `waits_for` had got a second meaning. The stream ended only at a final state, and it was served only from the agent's memory.

**Fix.** Such a migration waits for the new value `REVIVAL`, and its stream ends there. The end of a migration that the agent does not remember comes from the registry.

**Cost.** A watch of an unknown migration reads the registry once.

**Tests.** `test_the_example_ends_at_a_cancel_that_leaves_a_quarantine_and_no_pause` and `test_a_migration_can_be_watched_after_its_source_has_restarted`.
