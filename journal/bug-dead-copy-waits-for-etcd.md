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
Until the round is settled, `vm list` may give the VM to the destination, and its clients find it at its old address.
This fix left two holes, which have been mended: such a VM could be [put in quarantine](bug-ahead-and-quarantined.md), and [a new link did not name it](bug-dead-not-named-on-a-new-link.md).

## A copy that ran ahead and died stayed in quarantine

Seed 7365 found it. The VM had died on both hosts, and the source kept what was left in quarantine for good, where it could not be revived and stood in the way of a drain. A lent copy is kept there without a process because it is whole,
and one that has run ahead is not. It is now freed like any other dead copy. The test is `RunningAhead.NorIsItKeptInQuarantineThen`. This cost nothing.

## A process that was only stopped waited too

We found it ourselves, while we mended the case above.

**The cause.** Its copy is whole, and may yet be continued and taken over, so the source could not run its own.

**The fix.** The destination's heartbeats already name its silent guests. The source's now name those of them that have leave and that it has alive. The destination kills such a process if it has been silent for 2 s,
has not been taken over, and the heartbeat answers one that is less than a lease old. From there on it is a copy that has died. The protocol has no new state, and the exploration already lets any copy die at any moment.

A timer alone would not do, since the source may have died in those 2 s, and the stopped copy would be the only one. So this is the rule that a copy ends only on the other host's word, given before the round is settled.
If both hosts reach etcd, the round is settled sooner, and nothing is killed.

**The tests.** `RunningAhead.AGuestThatIsStoppedAfterLeaveDoesNotWaitForEtcd` and `NorOneThatIsStoppedWhileTheListIsOnItsWay`. The two that follow them show that the copy is kept without a fresh word.
The simulator's judge allows such an end only if the source has said so, truly and within the longest lease, and the destination has heard it. The exploration does not see that word.

**The cost.** `Heartbeat` has a new field, and with an earlier agent at either end the VM waits as before. P3 names one more occasion on which a destination ends a copy.
A source that dies just after it has given this word takes the VM with it, as it would just after its `abort`. Without the fix that VM would have been left on the destination, stopped.
An independent tester of the commit found that a link which breaks just after the copy is ended now [parts the group](bug-redial-parts-a-group.md), as it does after a death.

An independent tester found the simulator's judge laxer than P3 about a silent copy. It now demands that the copy's process has not run for 2 s, that it was not taken over, and that the source's word has in fact arrived. The 10,000 seeds pass, and 18 of them reach that rule.
