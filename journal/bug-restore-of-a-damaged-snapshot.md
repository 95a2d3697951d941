# A restore took a snapshot that etcd cannot unpack

**Who found it.** An independent check of backups.

**How it showed.** `etcd restore` moved each member's data aside and exited 0, and no member could start.

**The cause.** It checked only four bytes and the checksum, which shows nothing about damage that was there before the snapshot was made.

**The fix.** It first unpacks the snapshot on trial. `etcdctl snapshot status` would be quicker, but it might refuse the only snapshot for a flaw that does not keep it from being restored.

**What it cost.** A restore unpacks twice.

**The test.** `test_one_that_etcd_cannot_unpack_displaces_no_data`.
