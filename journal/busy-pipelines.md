# Busy pipelines and idle connections

## The problem

[The rule that orders given-up writes](order-of-writes.md) harmed clients that had given nothing up. With 50 clients that pipeline 32 writes of a page, a VM at rest fell from 36,000 writes a second to 2,000, refused some writes, and closed connections.
A loan set the same off, so 30,000 page writes a second waited for 2 to 3.8 s across a commit. One distant pipeline held up every writer. And 4,000 idle connections took another client from 47,000 requests a second to 1,570.

There were four causes.

- A socket counted as full, and so as perhaps closed, from 32 kB on.
- Every writer waited for every full connection, on all pages. A full connection waits for an acknowledgement, which its client's kernel puts off for 40 ms. Those waits came one after another, so 50 of them took 2 s.
- A full connection that had lost its place was refused, although its client could still have proved that it was there.
- Each turn of the guest's loop walked all connections, eight times.

## What cannot be avoided

To execute a write from behind a full socket after another's write, the guest needs proof that its client was still there when that other one was sent. The proof takes a round trip.
So while others keep writing the same page, either they wait for that round trip or the full connection starves. The choice is only how seldom that comes up, and who waits.

## The options

| option | why not |
| --- | --- |
| Read every socket empty, into the guest's memory | A frozen process reads nothing, so the proof is still needed. The kernel's buffer does the same with no code. |
| Acknowledge a stale write and drop it, as if it had come just before the later one | An earlier read on its connection may have seen the later one, and `SETRANGE` covers only part of a page. |
| Take a reply that no reset has answered for proof | Lost packets look the same. |
| Take a stream that ends at a request's boundary for whole | Small requests often end where the window does. |
| Keep the last byte of each reply back, as something to acknowledge | It would spare most first bytes of replies, but not the first on a connection. It is the next thing to try for the defect below. |

None of these was built. The rule is now as follows.

- The kernel keeps room for a megabyte of each connection's requests. The code had undone that side effect of its low-water mark, and now leaves it. So the usual pipeline is never in doubt. A paused VM whose 4,096 clients all flood it can hold up to the kernel's limit for TCP, as it already could by autotuning.
- A full connection is never refused. It is asked for proof, by the next byte of its reply if there is nothing else to acknowledge, and up to four times.
- It holds up only the pages that it writes. While it has replies yet to send, those will prove it open, so it holds only the page of its present request.
- One that waits for a proof holds up only writes that were sent after that proof left. So the waits of many overlap.
- A close that is heard ends the doubt at once. Three special cases of a socket that was both full and closed are gone.
- A connection with nothing under way is not looked at until it has an event (`guest/clients.h`).

## Figures

These are single runs of `bench/clients` on a busy machine, in requests a second.

| | 0.2.0 | now |
| --- | --- | --- |
| 50 clients, pipelines of 2 page writes | 56,000 | 59,000 |
| Pipelines of 32 | under 10,000 | 169,000 |
| Pipelines of 500, which still fill their sockets | refused | 39,000 |
| One client, alone and beside 4,000 idle ones | 37,000 and 2,500 | 30,000 and 30,000 |
| 30,000 page writes a second across a commit: the longest wait, and connections closed | 2,090 ms, 2 | 152 ms, 0 |

## The tests

`Process.ServesEveryWriteOfManyBusyPipelines` and `Process.IdleConnectionsCostTheOthersNothing` run the real program. With the old one, the first had not ended after 100 s.
`Order.AWriteWaitsForAFullConnectionUntilThatProvesOpen` used to expect a wait that the pending proof makes needless. It now has a write that must wait, and `Order.ButNotIfTheProofThatIsOnItsWayCoversIt` has the old case, in which the tail must still wait.

A script gave up pipelines of up to 8 MB at a frozen, paused or running VM, with three sizes of segment, and then wrote again. The later value stayed in all 239 rounds.

## A reply that has begun

It cannot become `MOVED`. None began once the VM had leave, but a connection whose proof spanned the leave and the commit was closed, against the promise that the end of a loan breaks no request.

TCP's urgent byte would be a proof that is no part of a reply, but a second one turns the first into data, and proxies do the same. To keep each reply's last byte back does not cover a connection's first request.
So the move waits instead. Before the audit's last word, or before a stop without a loan, the source has the guest begin no more such replies, and waits for those that it has begun (`RequestQueue::is_ready_to_move`).
A client that acknowledges no byte for half a second is not waited for, as other writers do not wait for it either.

The tests are `Order.AMoveIsToldToWaitForOneThatIsProvingItself`, `Loan.GetsNoLeaveWhileAReplyHasBegun` and `WithoutLoan.AGuestIsNotStoppedWhileAReplyHasBegun`.
