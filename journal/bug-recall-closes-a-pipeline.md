# A recall closed a pipeline halfway

**How it showed.** An independent check of [the order of writes](order-of-writes.md) found it. A client sent 200 requests 5 ms apart across a recall, and got 40 replies.

**The cause.** A connection that had been sent on was closed behind the first request that came alone.

**A fix that was undone.** b3304db9 closed it only at a repeated request, or after 5 s. A client that keeps its connection and sends other requests was then answered nothing but `MOVED` for those 5 s, though the VM ran.
Four tests of the fault suite failed on that silence, two of them with 5.70 s. That breaks P4, and is worse than a closed connection whose requests were not executed.

**It is open.** Release 0.1.0 answers such a pipeline, but can reorder it. `Order.KnownDefectAPipelineThatArrivesOneByOneAcrossARecallIsAnsweredToItsEnd` shows it. Clients that stay on the source until the commit would have neither bug.

**Later.** What is called open here was mended when [clients came to stay on the source](clients-stay-on-the-source.md).
