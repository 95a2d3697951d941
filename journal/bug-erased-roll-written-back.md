# A runner wrote back a roll that a restore had deleted

**How it showed.** An independent tester of the operator's tools restored etcd as the guide says while a runner was in a hook, and started the roll again. The old runner wrote its roll back and went on, so every host had the hook twice at once.

**Cause.** A roll's write required only that its head had not been written since a revision. That also holds of a key that has been erased, and of any key once revisions have gone back.

**Fix.** The head must also have the bytes that the writer last saw, which include a count of its writes. A runner ends with an error if its roll has gone, or if that count has gone back.

**Tests.** `RollStore.ARunnerDoesNotWriteBackARollThatHasBeenErased`, `RollStore.ARunnerDoesNotWriteOverARollThatARestoreHasPutBack` and `Runner.StopsIfItsRollGoesBackToAnEarlierState`.

**Cost.** Each write of a roll, and each of the runner's looks, carries the head's bytes.

**What is left.** A hook that has begun runs to its end, and a restored etcd knows nothing of it. The guide says to wait for the old runner before the roll is started again.
`test_a_roll_that_follows_a_restore_begins_no_hook_beside_one_that_still_runs` shows the two hooks of one who does not, and is expected to fail.

**The other conditions of that kind** were read for the same mistake. Only a runner keeps a revision for longer than one operation, and so across a restore. A voucher names one too, but is restored with the key that it names, which must exist. The others read just before they write.
If their key is erased in between, they erase it again, or write what they would have written had they found it absent, or are stopped by another condition, such as the host's incarnation.
The exception is harmless: a label or a cordon can be written for a VM or a host that has just been deleted.
