# `up` and `down` erased too much, and `down` ended too little

**Who found it.** Independent checks of the operator's tools.

**How it showed.** After a reboot, `up` erased the old cluster's imported templates without a word. `down` erased a person's files in `certs`, and said that the cluster was gone while an agent that had been restarted by hand ran on.

**The cause.** Entries were told by their names alone, and processes by their `pid` files.

**The fix.** `src/lab/cluster/folder.cc`. `up` refuses a dead cluster that has templates. In `certs`, only the authority and what it has signed are erased. Any of Caravan's programs that has the cluster's data open is one of its processes.

**What it cost.** After a reboot, `down` must come before `up`.

**The tests.** `test_local_cluster.py`.
