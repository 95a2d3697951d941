# A revoked certificate still reached etcd

**How it showed.** An independent check of security used one until `ca.crl` had been copied to the members and they had restarted. It was known as K35.

**The cause.** etcd reads that list only for new connections.

**The fix.** A member [looks before each call](registry-front.md#revocations). It came with [the refused work](refused-work.md).

**The test.** `test_a_revocation_holds_at_the_next_call_on_every_members_open_connections`.

**What it cost.** Each call has one more read, which calls that arrive together share.
