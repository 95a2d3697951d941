# A VM whose process died after leave waited for etcd

Case: seed 2003 of an independent check.

**How it showed.** A VM's process died on the destination after leave, while one host or both had no etcd. The link was sound, and still the VM was silent until etcd was back.

**The cause.** The source ran a guest that had leave only once etcd had settled its round.

**The fix.** A copy that has died before it was taken over can never run, whatever etcd comes to say, and no restart can undo that. So the destination names such copies,
in its `Failing` and in its word, and the source lets its own *run ahead* at once. It has every write that a client saw, and applies no more checkpoints.

Nothing else changes. The copy is still noted as lent, and its round is settled in etcd by the same rules, so no copy ends sooner than it did.
One more note, `runs_ahead`, tells a new agent to let it go on, and says that it is no longer whole without its process.

**The tests.** `RunningAhead.*`. The exploration and the seeds check that a lent copy runs only if the destination has none.

**The cost.** One byte of a guest's metadata, which was padding, and a field in each of two messages. With a peer of an earlier version the VM waits as before.
Until the round is settled, `vm list` may give the VM to the destination, and its clients find it at its old address. If the VM is on the list, and the destination fails before its refusal is in etcd,
the VM is stopped and put in quarantine when the migration ends. `vm revive` runs it again with nothing lost.

## A copy that ran ahead and died stayed in quarantine

Seed 7365 found it. The VM had died on both hosts, and the source kept what was left in quarantine for good, where it could not be revived and stood in the way of a drain. A lent copy is kept there without a process because it is whole,
and one that has run ahead is not. It is now freed like any other dead copy. The test is `RunningAhead.NorIsItKeptInQuarantineThen`. This cost nothing.

## Still open

A process that is only stopped there still waits for the source to reach etcd. Its copy is whole, and may yet be continued and taken over. To run the source's too, the destination would
have to end its own on a timer, before the round is settled, which is how copies have been lost before. We did not build that.
Once the list is written, the destination needs etcd too, to withdraw it. `RunningAhead.AGuestThatIsStoppedAfterLeaveDoesNotWaitForEtcd` shows it, and is expected to fail.
