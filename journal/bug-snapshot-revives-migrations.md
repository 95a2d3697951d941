# A restored snapshot brought undecided migrations and rolls back

**How it showed.** An independent check of restores left out the guide's cleaning of the snapshot. A committed group could then run twice, and a roll drained its hosts again. It was known as K4.

**The cause.** Nothing knew that a restore had happened.

**The fix.** `caravan etcd restore` begins a [generation](generations.md), which drops whatever was under way. It came with [the refused work](refused-work.md).

**The tests.** `test_a_restore_in_a_commit_leaves_one_copy_with_every_write` and `Generations.DropOnlyWhatMayHaveGoneOn`.

**What it cost.** A restore ends every open migration and roll.
