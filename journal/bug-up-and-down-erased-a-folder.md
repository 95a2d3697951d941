# `up` and `down` erased a folder that was not theirs

An independent check of the command line found it at f4877fe.

**How it showed.** `up-and-down-erase-a-folder`: both erased all of `$CARAVAN_HOME/cluster`, with a fleet's `ca.key`.

**Cause.** Nothing showed that a cluster had made the folder.

**Fix.** A cluster marks a folder only if that is empty, and erases only its own entries from a marked one (`lab/cluster/folder.cc`). A cluster of 0.1.0 has no mark, and is known by the `pid` and `log` of its etcd and its first host.

**Cost.** What an `up` of 0.1.0 left, if it was killed before its first host, must be removed by hand. A file that somebody puts inside the cluster's own `certs` or hosts' folders still goes with them.

**Test.** `Cluster.LeavesAFolderAloneThatItDidNotMake` and `OneOfTheFirstReleaseGoesButNotWhatWasPutBesideIt`.
