# A delayed acknowledgement let a given-up pipeline land last

**How it showed.** An independent check of [the order of writes](order-of-writes.md) found it. With no fault, the next write was lost after 32 of 221 pipelines that were given up.

**The cause.** A full connection counted as open when an acknowledgement came. But the client's kernel puts that off for 40 ms, and sends it even after a close.

**The fix.** An acknowledgement proves only that the connection was open when its reply was sent, and frees only the requests that had arrived by then. The same script then lost none of 117.

**What it cost.** A pipeline that fills its socket more often stands for 40 ms, waiting for an acknowledgement, and other writes with it. In 0.1.0 none did.
Five clients that sent up to 2 MB each and then stopped sending made 31,000 to 62,000 writes in 6 s, where they had made 165,000 to 326,000. Those are three runs each on a busy machine, and no write was refused.

**The tests.** `Process.NorOneWhoseRepliesAreAcknowledgedAfterItsClose`.
