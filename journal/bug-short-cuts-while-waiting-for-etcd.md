# Short cuts aborted a drain that was waiting for etcd

**How it showed.** An independent tester of the core found it. A drain had copied everything, and waited for etcd. Its link was reset for 0.3 s every 4.8 s. After 30 s the drain was aborted, with a reason that blamed the path's MTU.

**The cause.** A new link goes on with the last one's wait until it has carried a page or lasted for 6 s. A drain that waits for etcd has no page to send. Only an operator's pause was allowed for.

**The fix.** A link on which the peer is heard also counts as sound while the drain waits for either host's etcd.

**The test.** `Waiting.OneThatWaitsForEtcdOutlastsManyShortCuts` fails without it.

**What it cost.** A path that carries only small packets is not found out until etcd is back.
