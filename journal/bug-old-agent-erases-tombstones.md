# An agent of an earlier release erased a deletion

**How it showed.** An independent check of restores gave a host's name to a machine with an earlier release. A deleted VM then served on, unlisted. It was known as K18.

**The cause.** That program erased tombstones in etcd.

**The fix.** [The registry](registry-front.md) is the only way to etcd, and serves no agent of an earlier release. It came with [the refused work](refused-work.md).

**The tests.** `test_a_host_has_no_way_to_a_key_or_a_lease` and `Inventories.ATombstoneStaysUntilAHostHasObeyedIt`.

**What it cost.** A host cannot be drained until its agent is upgraded.
