# A pipeline's late tail made it seem newer than the next write

**How it showed.** An independent check of [the order of writes](order-of-writes.md) found it. A client gave up 120 kB of writes to a stopped process. It wrote again 20 ms later, and shut down its sending side. The pipeline landed last. 0.1.0 does the same.

**The cause.** Closed connections are ordered by their last bytes. The VM's kernel put off, for 40 ms, the acknowledgement that let the pipeline's tail in.

**The fix.** The kernel now acknowledges at once for a connection that waits to be accepted, by the listener's low-water mark. One that the process has found full keeps its place, whatever arrives later.
The mark cannot stay on an accepted connection, since it also silences the socket's events.

We tried to order by the first bytes. But the kernel joins segments and keeps the last stamp: byte 8,192 already bore the tail's, 43 ms late.
To acknowledge at once for every full connection made long pipelines some four times slower.
To refuse either write would refuse clients that have only stopped sending. An urgent byte would tell a close from that, but a proxy may put it among the replies. Neither was built.

**What it cost.** Such connections send more acknowledgements.

**The tests.** `Process.NorOneWhoseTailWaitsForAnAcknowledgement`.

## A connection that was accepted before the process stopped

That fix left this case open, in which an acknowledged write was overwritten.

**The cause.** The arrival of a connection's last bytes was taken for proof that its client still had it open. That holds for a few kilobytes, which leave at once, and not for more.

**The fix.** After more than 8 KiB that the process did not see arrive, that instant is only presumed. It still sets the order. But before such a connection overwrites what another has written meanwhile, its client must acknowledge a byte.
One that has closed resets the connection instead, and the rest of its pipeline is dropped. One that has only stopped sending is served.

If no earlier reply is on its way, that byte is the first of the write's own reply, which is known beforehand and promises nothing. So it needs no urgent data, and every client reads it as part of the reply.
To execute the pipeline first would not do: if the short write was the one that had been given up, it would then land last.

**What it cost.** Such a write waits for a round trip, and for up to 40 ms if its client puts the acknowledgement off. Other writes to its pages wait with it, for half a second at most.
If it is overtaken after that time, or the VM's commit falls into the wait, the reply can no longer be an error or `MOVED`. The connection is closed instead, and the write is not executed.
A proxy acknowledges in its client's place, so behind one the close is still undelivered.

**The tests.** `Process.NorSuchAOneThatWasAcceptedBeforeAFreeze` was expected to fail, and now passes its 20 rounds. The test after it and `LateTail.*` have the clients that must be served.

**That fix made a plain pipeline hang,** as an independent tester found. A client that reads only when it has sent all could acknowledge nothing, and the VM read no more of it.
A socket that is full of replies now counts as the proof, as it does elsewhere, since its close would be a reset. The test is `Process.AndSoIsOneWhoseClientReadsOnlyWhenItHasSentAll`.

The same tester saw the close after half a second hit a client that was still sending, when the way to it lost packets for that long after a freeze. [busy-pipelines.md](busy-pipelines.md) has the fix.

## The host's own queue dropped the byte

**How it showed.** An independent tester of clients found that the fix for that hang let a given-up pipeline land last again, in 10 of 10 rounds, if the VM's host could not send for 0.1 s.

**The cause.** A socket counted as full of replies if it had bytes to send and none on their way. That is also so when the host's own queue drops them, or its interface is down.

**The fix.** The client's window must be too small for the next segment as well (`ClientSocket::is_deaf`). That costs a system call while replies wait.

**The test.** `test_nor_does_a_pipeline_while_the_vms_host_drops_what_it_sends`.

## A distant client's pipeline at a paused VM

**How it showed.** The same tester gave up 32 kB of writes from 30 ms away, and wrote again at once. When the paused VM was resumed, the pipeline landed last, in 12 of 12 rounds.

**The cause.** A paused VM's process goes on reading, and counted the connection as surely open while its tail and its close were on their way. So no confirmation was sought. A frozen process does no such counting.

**The fix.** That instant moves on only while nothing of the connection waits, or at a confirmation. The case then held in 12 of 12 rounds.

**What it cost.** A long pipeline that shares its pages with other writers may wait for one more confirmation.

**The test.** `LateTail.IsDoubtedFromWhenItsHeadBeganToWaitAtAPausedGuest`.

**That fix missed a short tail,** as another independent tester found with 16 to 20 kB, in 17 of 18 rounds. Only the bytes since the process last looked were counted against the 8 KiB, so a tail was believed if its head had been read.
They are now counted from when nothing of the connection last waited. The case then held in 6 of 6 rounds, and failed all 6 without the fix. It costs a confirmation for some more clients that stop sending behind a pipeline.
The test is `ClientSocket.DoubtsAShortTailWhoseHeadItHasReadAlready`.
