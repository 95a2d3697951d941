# Busy clients swamped a loan

Independent checks of [the forwarded requests](clients-stay-on-the-source.md) found three defects.

## A drain of 4 s took a minute

**How it showed.** 40 VMs had 32 clients each that wrote whole pages, and `--bandwidth` was 10 Mbit/s. The drain took 54 to 68 s, and requests waited for up to 3.9 s.

**Cause.** Requests were charged to `--bandwidth`, so every loan was recalled. After 15 s the source counted a wait only from the guest's last reply, which put no bound on it.

**Fix.** Clients' bytes count neither against `--bandwidth` nor in a migration's figures (`Message::client_bytes`), as when they went straight to the destination. The limit on a wait always holds.
If two loans of one VM end while the waiting requests need over 300 ms of the link, the drain goes on as a pre-copy without loans. The half share of the link and the limit of four requests are gone.
The case then took 3.7 s, with a longest wait of 0.18 s. With values that hardly compress it took 9.6 s, and clients waited for up to 1.4 s. These are single runs on a busy machine.

We did not give loans up at the first recall, since any pause of the destination would then have cost a post-copy its mode.

**Tests.** `SwampedLoan.*` replace a test that allowed any wait and 30 s. The simulator takes a drain's limit for the link's own, so only `test_busy_clients_do_not_count_against_the_bandwidth` shows the first part.

**Cost.** The link carries clients' bytes on top of `--bandwidth`. A group whose clients fill the link stops for its last pages and its audit. If P10 does not allow so long a stop, the drain may have to give up.

## One pause passed for clients that outrun the link

**How it showed.** On a busy machine `test_a_destination_that_fails_while_etcd_is_away_leaves_no_doubt[cut]` failed in two runs of the suite. Most of its 40 VMs came home early and were not lent again.

**Cause.** One swamped loan was enough to give loans up, and a pause of either host also leaves many requests waiting. With the destination frozen for half a second, one run of five gave its loans up, and none of five did after the fix.

**Fix.** It takes two such ends for one VM, except for a loan that ends after 20 ms, as below. When that one was tried again too, readers waited for 1.2 and 1.9 s.
The fault test still failed. Its link had been measured at 1 Mbit/s just after the start, far under its `--bandwidth`, so that rule applied. The requests must now need 600 ms of `--bandwidth` too. To drop the rule for every capped drain made clients wait for 1.4 s in the simulator. The test is `SwampedLoan.IsFollowedByAnotherIfThatWasOneBurst`. The figures above are from before this.

**Cost.** Clients that do outrun the link wait through one more recall.

## Readers lost their connections at the commit

**How it showed.** 12 VMs had 64 readers each, on a link of 10 Mbit/s. Leave came 200 ms after the handover, before any limit on a wait, and the last replies then took so long that all 768 connections were closed.

**Fix.** On a short path a loan ends after 20 ms if its waiting requests need over 600 ms of the link itself, so it gets no leave (`SwampedLoan.GetsNoLeave`). A burst that arrives between the leave and the takeover is still not bounded.

Two independent testers then closed all 768 again: with a `--bandwidth` far above the link's rate, with one just below it, and with a slow way back. Any estimate of the link can be wrong, so the second fix needs none.
A read leaves no trace. Once the source knows of the move, it answers `MOVED` on every connection that waits for no write, without the last replies (`WaitingRoom::hand_out`).
And `--bandwidth` excuses waiting requests only while the rest of the copy needs 300 ms of it, since until then no leave can come. Two runs each of the generous limit and the slow way back closed nothing, and the longest wait was 0.86 s.

We did not redirect single reads ahead of a write on their connection, since the repeated read would see that write. So such a connection is still closed if the last replies take over 2 s.
The cost is that a read may be executed twice. The tests are `AcrossTheCommit.ButAReadIsSentOnAsSoonAsTheMoveIsKnown`, the one after it, and `SwampedLoan.NorUnderALimitThatIsFarAboveTheLinksRate`.

## `stall_ms` counted a wait after the takeover

**How it showed.** The link was cut as the destination took a VM over. The VM served there after 0.2 s, but the figure was 2.46 s, the wait of one request at the old address.

**Fix.** From leave on, the source counts a request's wait only if the VM is recalled. The destination reports the stops there. The test is `Stall.AndThoughARequestAtTheOldAddressWaitsForThatWord`.

A VM without a loan had the same fault, as an independent check of clients' records found. Its stop was counted until the source heard of the commit: 11 s after a cut of 10 s, though it had served within 1.2 s.
It now ends at the takeover if the destination's word says when that was, and is left out otherwise. The tests are `Stall.NorIfThatGuestHadNoLoan` and `Stall.AlsoForAGuestWithoutALoan`.

The first of those fixes left out too much, as an independent tester of the engine found. A VM that is taken back after its lease is never recalled, so a wait of 0.5 s was reported as 110 ms.
The longest wait after a leave is now kept, and counts if the VM comes home. The test is `Stall.IncludesAClientsWaitForAGuestThatIsTakenBack`.

## A loan that stood still had plain writes refused

**How it showed.** An independent check stopped an agent for a second during a loan. Clients that pipelined 600 writes, and read every reply, were told that a later write had gone ahead.

**Cause.** A connection with a full socket keeps its place among the writers for half a second without progress. The wait for the loan counted against that.

**Fix.** It does not count while the connection has requests in the loan's queue. Two runs then answered all of 127,521 writes. Other writes wait behind that connection meanwhile, as they would for the loan.
The test is `Order.APipelineKeepsItsPlaceWhileItWaitsForALoanThatStandsStill`.

An independent check of that fix found that others can fill the queue, so that a connection has no request in it. A wait for room now does not count either.
With pipelines of 10,000 small writes, three runs of four had refusals before, and none of four after. The test is `Order.AlsoIfOthersHaveLeftTheQueueNoRoomForIt`.

## Readers closed a writer at the commit

The replies that were owed to readers crossed the link ahead of a writer's few bytes. If that took over 2 s, the writer's connection was closed. [loan-windows.md](loan-windows.md) has the fix.
