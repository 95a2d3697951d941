# A migration was listed as `admitting` after it was reported `aborted`

We found it ourselves, and it was a known issue from 3440605 on.

**How it showed.** A source without etcd aborted a migration, a command reported that, and the source was killed. Lists went by etcd, which had only the migration's first status until the destination recorded the end.

**Cause.** Only the source knew of the end. It cannot wait for etcd before it says so, since its VMs run at home again and the operator must hear that.

**Fix.** A command that hears `aborted` or `refused` from a source writes that status to the key `ending`, unless etcd can tell the end already (`Registry::keep_reported_end`). That decides nothing, and the source's own account replaces it.

**Tests.** `ClientTest.AnAbortThatWasShownIsListedThoughOnlyItsSourceKnewOfIt` and `ClientTest.ARefusalThatWasWatchedIsListedThoughOnlyItsSourceKnewOfIt`. `ReportedAbort.IsListedThoughTheSourceIsKilledJustAfterwards` now makes the command's write too.

**Cost.** A command whose migration is aborted or refused reads etcd once more, and may write. If etcd is away, it ends 0.75 s later.

**What nobody can know.** If neither the source nor the one who asked it can write to etcd, as with a viewer or an etcd that needs over 0.75 s, and the source then dies, nobody who is asked later need know of the end. The list then gave the last status that etcd has, and its reason says that the source does not answer.
That breaks the promise that a final status stays final, and no protocol can keep that together with the promise that a cancel or a timeout aborts.
Take a source that reaches neither etcd nor the destination, and two runs. In one the migration aborts, and a viewer is told so. In the other it waits for its link, and will commit. In both the source then stops answering.
etcd and the destination hold the same in both runs, so a later list must say the same of both. It cannot say `aborted`, which is false in the second run, and anything else takes back the report of the first.
The only way out is to tell nobody of an end that etcd does not have. Then a drain whose VMs are safely at home would not end for as long as etcd is away.
To ask the destination would mend only the runs in which it has heard of the end, and in those it records the end itself within seconds if it has etcd.

So the list now says `unknown`, which takes no report back and names no phase that the migration has long left. A status that is being watched keeps its last phase, with the source's silence as its reason, since a drain's admission goes by it.
The tests are `ClientTest.AMigrationIsUnknownWhileNeitherItsSourceNorEtcdCanTell` and `ReportedAbort.IsUnknownForAWhileIfNobodyWhoHeardOfItCouldWriteToEtcd`.
