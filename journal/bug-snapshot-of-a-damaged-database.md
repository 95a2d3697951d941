# A damaged database replaced a sound snapshot

**Who found it.** An independent check of the operator's tools.

**How it showed.** `etcd snapshot --data-dir` of a database that was cut short exited with 0, and overwrote the last good snapshot with one from which no cluster could form.

**The cause.** If etcd could not start on the folder, the database was copied unchecked.

**The fix.** The database must be as long as it says, and if etcd fails on it, `etcdctl snapshot status` must accept it. That costs one more read.
The second check alone did not do: it accepts some files that are cut short, on which etcd neither starts nor ends. That hung 12 runs of 20, so etcd now has a time limit too.

**The test.** `test_a_damaged_database_replaces_no_snapshot`.
