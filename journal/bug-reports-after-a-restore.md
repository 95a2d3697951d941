# A migration that a restore had dropped was reported as aborted, wherever its VMs were

**Who found it.** An independent check that recorded commands under faults, and the simulator.

**How it showed.** `migration cancel` exited with 0 for a VM that ran on the destination. `committed_vms` lost the earlier rounds of `--commit each`. `quarantined_vms` went on naming a VM that had been revived.

**The cause.** The source took "etcd has no record" for an abort with nothing moved, and then never looked again.

**The fix.** One rule, in `src/agent/migrations/forgotten_migration.h`, goes by where each VM is on record. Only a finished recovery shows that one has not moved, so the answer to `locate` says whether any host is awaited. The source keeps the closed record's quarantine up to date. A command checks it too, since a later agent knows nothing of that migration.

**What it cost.** Such a drain may exit with 5, where it exited with 1. The migration is in no listing until it has its end, and never is if its source's agent restarts before that. Each `locate` takes one more read.

**The tests.** `Restore.*` and `test_forgotten_migrations.py`.
