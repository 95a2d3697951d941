# The news of an abort waited for etcd

A test of our own found it.

**How it showed.** In a run of the cluster suite on a busy machine, a drain that was aborted while etcd was away did not end within 5 s. The VMs ran at home meanwhile.

**Cause.** There were two waits.

1. The command kept the end in etcd ([bug-reported-abort.md](bug-reported-abort.md)), and gave that write the usual 3.5 s.
2. If etcd had gone before the source could cordon its host, the source held the news back for one more attempt at that, and for the request before it: up to 7 s. This is older, and showed only when etcd went in the first moments of a drain.

**Fix.** The command waits 0.75 s for its write, which is enough to get past a frozen member, and the write goes on for as long as the process lives. Once an attempt at the cordon has failed, the source holds an abort back for only 0.3 s.

**Tests.** `test_a_destination_that_fails_while_etcd_is_away_leaves_no_doubt` for the first, and `ReportedAbort.DoesNotWaitForACordonThatEtcdHasFailedAlready` for the second. Each fails without its fix.

**Cost.** If etcd is very slow, a command may exit before it has kept the end. If etcd comes back just as a drain is aborted, the cordon may appear a moment after the news.
