# A full etcd looked healthy

**How it showed.** An independent check of Caravan as operators run it filled etcd to its quota. No VM could move, but the metrics and dry runs said that all was well (`field:full-etcd-looks-healthy`). It was known as K10.

**The cause.** Leases still renewed, and a refused write was reported as the timeout that it led to.

**The fix.** [A member](member.md) watches its etcd's size, compacts it, and says when it is full. It came with [the refused work](refused-work.md).

**The test.** `test_a_full_etcd_says_so_until_there_is_room`.

**What it cost.** Nothing that we know of. It was not timed.
