# A forgotten trial cluster answered for the real fleet

An independent check of the command line found it at f4877fe.

**How it showed.** `forgotten-trial-cluster-answers-for-the-real-fleet`: `drain h1 && reboot` drained the trial h1, and rebooted the real one. After a reboot, a dead trial cluster made every command blame etcd.

**Cause.** The local cluster came first, so that a trial could not drain a real host. That only moved the danger.

**Fix.** With both, a command that names neither is refused, and is told how to name each. Passing over a dead trial cluster was considered, and dropped: a script for the trial would then reach the fleet. Nor does `CARAVAN_HOME` count as a name, since it may stand in a profile.

**Cost.** On a machine that knows a fleet, a trial needs `CARAVAN_ETCD` and `CARAVAN_CERTS`. `up` says so.

**Test.** `Settings.AreNotGuessedIfThereIsBothALocalClusterAndAFleet`.
