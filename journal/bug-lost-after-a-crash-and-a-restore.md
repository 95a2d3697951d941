# After a restore, a VM was `lost` if its source had failed at the commit

**How it showed.** An independent tester of the operator's tools cut a source's power as a VM committed, and restored etcd from an earlier snapshot. Until the destination had rejoined, the VM was `lost` while it served, and `vm delete` exited with 0 and did not reach it.

**Cause.** A source noted that a VM had left only when it heard of the commit, or read of it in etcd. This one could do neither, and its trail did not tell an offer that was still open from one that had been aborted.

**Fix.** A source notes each offer with its migration, and notes its end. An agent that starts with an offer that has no end looks for the migration. If etcd has forgotten that, and the VM is not on this host, the VM counts as having left.
So a listing asks the destination, and the VM is `lost` only if that denies it. The source has no copy, so the VM cannot arrive after such a denial.

**Tests.** `test_nor_is_it_if_its_old_host_failed_before_it_heard_of_the_commit` and `TrailsTest.ADepartureIsUnendedUntilItsOwnMigrationEnds`.

**Cost.** `NAME.trails` has two more lines for each VM that is offered, which earlier releases pass over. A VM that died with such a source before the commit is `unknown`, and is said to have moved, until the destination is back.
A host whose disk had not yet taken the note when the power went still denies the VM. To wait for the disk would keep a host whose disk hangs from being drained, so the guide still says to wait for all agents.
`test_a_vm_is_not_lost_though_its_old_host_has_no_note_of_the_move` shows that, and is expected to fail.

## If the source's agent started before the restore

Another independent tester found the same wrong answer if the source had come back once before etcd was restored. Its agent found the migration in etcd, and so noted the offer's end, but not that the VM had left.
It now notes the departure of a VM that etcd shows to have arrived, and otherwise leaves the offer unended while the migration is open. The first test above has both cases. An offer that stays unended costs one read of etcd at the next start.
