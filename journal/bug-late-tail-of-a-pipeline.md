# A pipeline's late tail made it seem newer than the next write

**How it showed.** An independent check of [the order of writes](order-of-writes.md) found it. A client gave up 120 kB of writes to a stopped process. It wrote again 20 ms later, and shut down its sending side. The pipeline landed last. 0.1.0 does the same.

**The cause.** Closed connections are ordered by their last bytes. The VM's kernel put off, for 40 ms, the acknowledgement that let the pipeline's tail in.

**The fix.** The kernel now acknowledges at once for a connection that waits to be accepted, by the listener's low-water mark. One that the process has found full keeps its place, whatever arrives later.
**It stays open for a connection that was accepted before the process stopped.** The mark cannot stay on that, since it also silences the socket's events.

We tried to order by the first bytes. But the kernel joins segments and keeps the last stamp: byte 8,192 already bore the tail's, 43 ms late.
To acknowledge at once for every full connection made long pipelines some four times slower.
To refuse either write would refuse clients that have only stopped sending. An urgent byte would tell a close from that, but a proxy may put it among the replies. Neither was built.

**What it cost.** Such connections send more acknowledgements.

**The tests.** `Process.NorOneWhoseTailWaitsForAnAcknowledgement`. `Process.KnownDefectNorSuchAOneThatWasAcceptedBeforeAFreeze` shows what is open.
