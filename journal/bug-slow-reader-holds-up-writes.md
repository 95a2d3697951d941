# A slow reader held up every write

**How it showed.** An independent check of [the order of writes](order-of-writes.md) found it. Beside four slow readers of long pipelines, another client's writes waited for 6 s of 8.

**The cause.** A full connection may hide a write to any page, so all writes waited for it. The process also stopped looking for its acknowledgements once its client's socket had been full.

**The fix.** It looks again whenever a reply is on its way. And nobody waits for a connection that has never written and has replies yet to leave. The check at a write's execution keeps that safe. The longest wait fell from 500 ms to 5 ms.

**What it cost.** Should such a reader write after all, and have stopped sending, that write can be refused as overtaken. Others still wait for the acknowledgements of a slow reader that has written.

**The tests.** `Order.NoWriteWaitsForAFullConnectionThatOnlyReadsSlowly`.
