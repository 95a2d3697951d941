# A runner wrote back a roll that a restore had deleted

**How it showed.** An independent tester of the operator's tools restored etcd as the guide says while a runner was in a hook, and started the roll again. The old runner wrote its roll back and went on, so every host had the hook twice at once.

**Cause.** A roll's write required only that its head had not been written since a revision. That also holds of a key that has been erased, and of any key once revisions have gone back.

**Fix.** The head must also have the bytes that the writer last saw, which include a count of its writes. A runner ends with an error if its roll has gone, or if that count has gone back.

**Tests.** `RollStore.ARunnerDoesNotWriteBackARollThatHasBeenErased`, `RollStore.ARunnerDoesNotWriteOverARollThatARestoreHasPutBack` and `Runner.StopsIfItsRollGoesBackToAnEarlierState`.

**Cost.** Each write of a roll, and each of the runner's looks, carries the head's bytes.

**The other conditions of that kind** were read for the same mistake. Only a runner keeps a revision for longer than one operation, and so across a restore. A voucher names one too, but is restored with the key that it names, which must exist. The others read just before they write.
If their key is erased in between, they erase it again, or write what they would have written had they found it absent, or are stopped by another condition, such as the host's incarnation.
The exception is harmless: a label or a cordon can be written for a VM or a host that has just been deleted.

## A new roll began a hook beside the old one

**How it showed.** The same tester started the roll again before the old runner's hook had ended, and the host had two hooks at once.

**Cause.** A restored etcd knows nothing of a hook that has begun. The host's claim was for one roll, and did not say whether its hook had ended.

**Fix.** A claim is `running` until a runner says that its hook has ended, which it does at once and again when the host has returned. The host grants no other roll a claim meanwhile, and that roll marks it `interrupted`.
The runner ends the other claim itself if etcd has that roll's account of the hook, since the host may have been down when the hook ended. So does `fleet retry` or `fleet accept`.

**Tests.** `test_a_roll_that_follows_a_restore_begins_no_hook_beside_one_that_still_runs` and the two that follow it.

**Cost.** `HookClaim` has a new field, and the host's list a last line that earlier releases pass over. Each hook takes one more call and one more write to the host's disk, and its end is recorded up to 1.5 s later if the host is silent.
A host that did not hear of its hook's end needs a `fleet retry` after a restore. The host's agent and both runners must be of this release.

### What no fix can do

If the hook has also wiped the host's state folder, the host and etcd are just as they would be for a new host that never had a hook, and that must get one. Only the old runner could say otherwise,
and it may be dead or stand still while its hook runs on. `test_a_new_roll_begins_no_hook_beside_one_that_has_wiped_the_state_folder` shows that, and is expected to fail.
