# A restarted source counted a round as a migration of its own

An independent tester of the clients found it.

**How it showed.** If the source's agent restarted during a round of `--commit each`, its metrics, its events and its page had two migrations, and each VM twice.

**The cause.** A new agent takes each round up on its own, and its history did not tell those from whole migrations.

**The fix.** The history and the events leave rounds out. The status of the whole tells of them.

**The test** is `Withdrawal.ARoundThatANewAgentTakesUpIsNoMigrationOfItsOwn`.

**The cost.** We know of none.

## A destination's counters could fall

The same tester suspected it from the code. A destination counted its own verdict at once, and then replaced that with etcd's account, which can differ. The simulator showed both `committed` and `aborted` turn into the other.
It now counts a migration's outcome and its VMs only when it has finished with the migration. `LateWithdrawal.NoCounterOfTheDestinationFalls` is the test.
Those two counters rise some 2 s later than they did, and later still while the destination waits for etcd or for a source's word.
