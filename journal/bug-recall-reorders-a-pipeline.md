# A recall reordered a pipeline

**How it showed.** An independent check of VMs' clients found it. All 300 `SET`s of a `RedisCluster` pipeline were acknowledged, and the page ended with number 94.

**The cause.** A connection that had been answered `MOVED` was served again when the VM came home. The library repeated the first requests after the later ones had run.

**The fix.** Such a connection never executes a request with a key again. It is answered `MOVED` with the VM's own address. That also holds after a held reply has been taken back.
TCP does not show whether a client has read a reply, so no pause and no repeated request proves that its pipeline is over.

**What it cost.** A client that keeps its connection after `MOVED` must make a new one. To force that, the VM closes it behind the answer to [a request that it repeats](bug-recall-closes-a-pipeline.md), or between any two requests after 5 s. That close can break a request, which was then not executed.

**The tests.** `test_nothing_runs_behind_a_request_that_was_sent_on` fails without the fix. `Order.NothingRunsBehindARequestThatWasSentOn` has a pipeline.
