# An overloaded etcd never recovered

**How it showed.** An independent review of large fleets ran 600 hosts on one processor, and they never finished joining. It was known as K28.

**The cause.** Calls were repeated and dialled again with no back-off or jitter.

**The fix.** They [back off](registry-front.md#back-off), and [heartbeats are no writes](presence.md). It came with [the refused work](refused-work.md).

**The test.** `EtcdMembersTest.AMemberThatStaysSilentIsDialledEverMoreSeldom`.

**What it cost.** A host may notice later that a member is back.
