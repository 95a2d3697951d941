# A recall closed a pipeline halfway

**How it showed.** An independent check of [the order of writes](order-of-writes.md) found it. A client sent 200 requests 5 ms apart across a recall, and got 40 replies.

**The cause.** A connection that had been sent on was closed behind the first request that came alone.

**The fix.** It is closed only when such a request repeats the one that was just sent back, as from a client that has read `MOVED` and kept its connection, or after 5 s.

**What it cost.** Such a client needs one more try. A pipeline of equal requests that come one by one, or one that lasts over 5 s, is still cut short. Never to close would strand clients that keep their connections.

**The tests.** `Order.APipelineThatArrivesOneByOneAcrossARecallIsAnsweredToItsEnd`. `Order.KnownDefectSoIsOneOfEqualRequests` shows what is open.
