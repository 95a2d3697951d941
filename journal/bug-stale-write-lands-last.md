# A write that a client had given up landed on its next one

**How it showed.** An independent tester of the clients found it. A VM stood still, because it was paused, frozen, or on its way home from a loan. A client's `SET` timed out, so its library closed the connection.
The client connected again and wrote another value, which was acknowledged. The page then held the first value, in 50 of 50 trials. Redis itself does not do that.

The same tester saw one client's `GET` wait for 2 to 3 s behind another's scan of a lent VM, while `stall_ms` said 63 ms.

**The cause.** A guest began each batch with the connection after the one that it had last answered. So the new connection usually went before the old one. And there is one line for clients' faults, which the same client could take every time.

**The fix.** The request that has waited longest goes first. No write overtakes one to the same page that a client left behind when it hung up. To know those pages, the guest looks ahead in that socket.
To drop such requests would have broken clients that close only their sending side.
At first every write waited for all that was left behind. Another independent tester showed that one such request then stopped all writes while a host had no agent, and that a scan held a write up for 10 s.
`Guest.LeftoversHoldUpNoWriteToAnotherPage` shows that.

**The tests.** `Guest.NoWriteOvertakesWhatAClientLeftBehindWhenItHungUp`, `Guest.LeftoversHoldUpNoReadAndNoWriteForGood`, `Guest.AClientsPageIsNotKeptWaitingByAnothersScan` and `Process.AWriteThatWasGivenUpDoesNotLandOnTheNext` fail without it.

**What it cost.** Other clients' writes to a page wait while a closed connection's write to it waits, for a frame or behind its own earlier requests. Reads do not wait, and a client that takes no replies holds nobody up.
Each batch of input costs one more system call, which was not timed. A close that the network has not yet delivered can order nothing. A VM that an earlier release started keeps its old program until it moves.

## Two clients that hang up while the VM is frozen

A third independent tester found that two clients which both hung up while the VM's process was frozen were served in the order in which they had connected. So a write that was given up could still land last.
77d5744 went by the order in which the kernel reports the sockets. A fourth tester showed that this is not the order of the hang-ups, and that it broke a case that had worked, so it was undone.

The guest now asks the kernel when each connection's last byte arrived, and those that it finds closed at once go in that order. All of a closed connection's bytes arrived before any that its client sent afterwards, so that order is enough.
Before it serves anybody, it also accepts the connections that are waiting, since one of those may have hung up first.

`Process.NorOnOneThatHangsUpLaterWhicheverConnectedOrSpokeFirst` tries twelve orders, of which six fail without the fix. It takes the place of an expected failure that tried one. The scripts of both testers now find the later value in every trial.

The kernel now stamps each packet that the host receives, which was not timed. The stamps are of the wall clock, so one that is set back between the two hang-ups of one freeze can still swap them.

## Other clients that read slowly

An independent tester of the clients found that a write that was given up still landed last on a lent VM, in 31 of 40 trials with no fault, if other clients had left 16 MiB of replies unread.
A closed connection with any unsent reply then held nobody up, although its reply was only held for a checkpoint. And a write that had been overtaken in that way was executed afterwards.

Now only a reply that could have left counts against a connection. If a write does overtake one that such a client has left behind, that one is answered with an error and is not executed, so the rule has no exception.
`Guest.ALeftoverBehindAHeldReplyIsNotOvertakenThoughOthersReadSlowly` and `Guest.ALeftoverThatHasBeenOvertakenIsNeverExecuted` fail without that.
The cost is that a client which closes its sending side, and then takes no reply for half a second, gets that error if another writes to the same page.
At first that befell a client that read at full speed too, as the tester of this fix found. Such a client now keeps its place, and the other's write waits (`Guest.NorIsOneOvertakenWhoseClientIsStillReading`).
Another tester found that a reader of under 3 MB/s was still taken for none, since a full socket is slow to report room. The guest now looks at the socket's queue (`Process.AClientThatHasHungUpAndReadsSlowlyKeepsItsPlace`).
So a slow reader can hold up the writes to the pages that it has yet to write itself, for as long as it reads.
Until then an overtaken client lost all its remaining requests, with no error. A third tester showed that TCP hides a reader of under 300 kB/s, so now only the overtaken write is refused, and the others are executed.
