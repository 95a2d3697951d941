# Any certificate could write any key of etcd

**How it showed.** An independent check of security wrote keys as a viewer, in a nested transaction. A host could rewrite other hosts' records in plain ones, and until `etcd secure` was run, anybody could. It was known as K32 to K34.

**The cause.** Debian's etcd does not check nested transactions, its permissions are only ranges of keys, and they are off by default.

**The fix.** [The registry](registry-front.md) is the only way to etcd, and always checks. It came with [the refused work](refused-work.md).

**The tests.** `test_a_viewer_writes_nothing_at_any_depth` and `test_a_host_has_no_way_to_a_key_or_a_lease`.

**What it cost.** The registry's cost is in [cost-of-the-fixes.md](cost-of-the-fixes.md).
