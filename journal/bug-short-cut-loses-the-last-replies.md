# A short cut at the commit lost the last replies

An independent check of clients found this, in the design in which [clients stay on the source](clients-stay-on-the-source.md).

**How it showed.** The destination's packets were lost for 0.3 to 0.8 s just after the commit. The drain exited with 0, but every request that waited hung for 2.5 s, and then its connection was closed.

**Cause.** The last replies were sent once, on one link. A source that is cut off dials another, and the destination drops the old link for it, with whatever had yet to cross. Neither end then made up for that. The source had read the word in etcd, so it wanted no link, and the destination had finished, so it only said that the migration was over. A reset of the link lost them in the same way.

**Fix.** Every new link begins with the last replies. The `Borrower` keeps them for as long as a client can wait, and the `Inbound` keeps them for the 2 s for which it outlasts its `Destination`. A source that has ended goes on dialling while a client waits for one, until its guest closes that connection anyway, or the destination has answered without them.

We did not just stop the source from dialling once it knows the word. A dial may be under way by then, a reset needs a new link, and TCP can sleep through the end of a cut for longer than the clients are kept.

**Tests.** `AcrossTheCommit.TheLastRepliesOutliveAShortCut`, `TheyOutliveACutThatHidesTheWordToo` and `ADestinationThatHasFinishedRepeatsThem`.

**Cost.** If the link stays cut or the destination dies while a client waits for a last reply, the drain reports its end up to 2 s after the lease, where it used to as soon as it had no link. The destination holds a copy of the last replies for some seconds.
