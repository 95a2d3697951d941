# Counting redirections stranded cluster clients

**How it showed.** An independent check of [the order of writes](order-of-writes.md) found it. The second of two `RedisCluster` clients that sent the same request failed for good once the old address had closed. So did an asyncio one that was idle after its first command.

**The cause.** The eleventh equal request was told its key's slot. A VM cannot tell whose requests those were, and a client that is told its slot does not ask for the layout in time.

**The fix.** `MOVED` always names slot 0 again.

**What it cost.** [The asyncio client's first command after a move](bug-cluster-clients-miss-a-move.md) fails again, as in 0.1.0.

**The tests.** `Order.EveryClientIsToldSlotZeroHoweverOftenARequestComes`.
