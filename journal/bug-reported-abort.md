# A migration was listed as `admitting` after it was reported `aborted`

We found it ourselves, and it was a known issue from 3440605 on.

**How it showed.** A source without etcd aborted a migration, a command reported that, and the source was killed. Lists went by etcd, which had only the migration's first status until the destination recorded the end.

**Cause.** Only the source knew of the end. It cannot wait for etcd before it says so, since its VMs run at home again and the operator must hear that.

**Fix.** A command that hears `aborted` or `refused` from a source writes that status to the key `ending`, unless etcd can tell the end already (`Registry::keep_reported_end`). That decides nothing, and the source's own account replaces it.

**Tests.** `ClientTest.AnAbortThatWasShownIsListedThoughOnlyItsSourceKnewOfIt` and `ClientTest.ARefusalThatWasWatchedIsListedThoughOnlyItsSourceKnewOfIt`. `ReportedAbort.IsListedThoughTheSourceIsKilledJustAfterwards` now makes the command's write too.

**Cost.** A command whose migration is aborted or refused reads etcd once more, and may write. If etcd is away, it ends 0.75 s later.

**Still open.** If neither the source nor the one who asked it can write to etcd, as with a viewer or an etcd that needs over 0.75 s, and the source then dies, nobody who is asked later need know of the end. The list then gives the last status that etcd has, and its reason says that the source does not answer.
That breaks the promise that a final status stays final. The source could keep the promise only by withholding the end until etcd has it, and a cancel without etcd would then never be seen to end.
`ReportedAbort.IsListedThoughNobodyWhoHeardOfItCouldWriteToEtcd` shows it, and is expected to fail.
