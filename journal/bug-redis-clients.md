# Some Redis clients were misled, or shut out

**How it showed.** An independent tester of the clients found these, all on a VM at rest.

- redis-py's `pipeline()` raised an error, although the `SET` in it had been executed.
- An inline `SET 1 "ab"` was acknowledged, and stored the quotes, which Redis does not.
- ioredis's cluster client never became ready, and `redis-benchmark --cluster` did not start.
- After 4,096 clients had vanished without closing their connections, a running VM answered no new client.

**The causes.** `MULTI` was refused like any unknown command, so the commands behind it ran. Inline commands know no quotes. `CLUSTER INFO` and `CLUSTER NODES` were missing. Nothing probed an idle connection.

**The fix.** The refusal of `MULTI` ends the connection, and so does that of an inline word that begins with a quote. Both cluster commands are answered. The kernel probes a client that has been silent for a minute, and drops it 90 s later.

**The tests.** `Commands.NothingOfATransactionIsExecuted`, `Commands.QuotesAreNotStored`, `Commands.ClusterClientsFindItReady` and `Process.ProbesAClientThatIsSilent` fail without it. The last shows only that the probes are on.

`redis-benchmark --cluster` still does not start, since it wants more than one node. It works without that flag.

**What it cost.** An idle client that is cut off for over 90 s may have to connect again. A value that begins with a quote cannot be sent inline. A VM still speaks only RESP2, as the interface says, so node-redis 6 needs `RESP: 2`.
