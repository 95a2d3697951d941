# A copy that was reported late undid a forced deletion

**Who found it.** An independent check of revivals saw that a copy can be revived after a plain deletion. The forced one showed as we wrote a test for that.

**How it showed.** A VM was revived past a frozen host, and then deleted with `--force`. The host came back and put its copy in quarantine, and `vm revive` ran that.

**The cause.** A forced deletion left its lasting mark only if the registry had heard of a copy.

**The fix.** It also leaves the mark if a revival has ever passed a copy over.

**A plain deletion stays as it was.** We tried refusing a revival after it, unless that had `--force`, and took that out. A copy that has run beside the VM may have writes that the VM lacks, and to delete the VM and revive the copy is the only way to them. `test_no_earlier_tombstone_ends_a_revived_vm` does just that, and only the forced deletion is promised to be final.

**What it cost.** One more read in a forced deletion.

**The test.** `test_nor_is_one_that_is_reported_only_after_the_deletion`.

## The mark could be lost

An independent check of this fix cut the command off from the registry between the deletion and the mark. It exited with 0, and the copy was revived later.
The mark's error had been ignored. The command now fails, says that the deletion is done, and names `vm discard`. The two are not one write, since a VM's own agent often makes the deletion, and it knows of no force.
That costs an error where the registry goes away at that moment and there is no copy. The test is `test_a_forced_deletion_fails_if_it_cannot_be_made_final`.
