# A hung sync of a large template held a creation for an hour

**How it showed.** An independent check of commands made the sync of a template's file hang. `vm create` waited for nine minutes with a template of 64 MiB.

**The cause.** A sync shows no progress, so it was allowed 8 s for each MB of the whole file. Each step was also allowed all the time that any other step had left, so two writes at once raised each other's limits.

**The fix.** The file is written and synced in slices of 4 MiB, so a step is overdue after at most 64 s. It gets more only for the bytes of the other steps that are under way.
`sync_file_range` would be cheaper than `fdatasync`, but it does nothing on some file systems, whose last sync would then be called hung. It was not tried.

**What it cost.** One more sync for each 4 MiB. On a busy machine, four imports of 256 MiB took 1.6 to 2.4 s, against 1.5 to 2.2 s before. A rotating disk was not measured.

**The test.** `test_a_creation_ends_as_soon_when_the_sync_of_a_large_file_hangs`.
