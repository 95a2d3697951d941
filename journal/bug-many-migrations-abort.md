# Many migrations at once aborted with no fault

**How it showed.** An independent check under stress started 120 small migrations on six processors, and they lost their links (`stress:many_migrations_at_once_abort_with_no_fault`). It was known as K24.

**The cause.** Each started eight workers, by a count of processors that ignored affinity and quotas.

**The fix.** A host has [one pool](one-pool-of-workers.md), of a size that suits the processors which it may use. It came with [the refused work](refused-work.md).

**The test.** `test_migrations_share_workers_whose_number_goes_by_the_agents_affinity`.

**What it cost.** That entry has the times.
