# The order of writes that clients give up

## The problem

A client times out, closes its connection, and writes again by another. Its first write must not land on its second.
[Five patches](bug-stale-write-lands-last.md) made later writes wait for what closed connections had left behind. That is safe only where the guest can see them.
Independent checks found four places where it cannot: the listener's backlog, the client's own kernel, the source during a loan, and the destination between two loans.

## The rule

Safety now comes from a check when the write is executed, so it does not matter where that has waited. Each connection has an instant until which it is known to have been open.
Each page has an instant by which its last write had been sent. A write runs only if the first is not before the second (`write_order.h`).
Waiting remains as a courtesy, so that a client that has only stopped sending is seldom refused.

## The options

Only the last was built.

- To drop the requests of every closed connection would break clients that shut down their sending side, since TCP shows both alike.
- To read everything at once would bring a hidden close in. But that needs unbounded memory, and a frozen process reads nothing.
- To accept every connection only moves the backlog to the limit on descriptors.
- A full socket is read only as far as it had been filled. A reply then asks the question: the client's kernel acknowledges it if the connection is open, and resets it if not.

## Wrong guesses

- We first took a socket for full at half of its memory, and measured it again whenever more arrived. A test then lost a write at once. It passed with a quarter, and with the first measurement kept.
- We first let an open connection execute after a loan. The script that had shown that bug still failed, since Python kept its socket open through a saved exception.
  A client may well do the same, so a write from before another host's is now sent back whether or not its connection is open.
- Patience with a full connection first ran on during a pause, and after its client had proved to be there. Three of 146,735 writes of clients that had stopped sending were refused. After that was mended, none of 266,406 was.
- We took [an acknowledgement](bug-late-receipt-proves-nothing.md) for proof of the instant at which it came, and made all writes wait for [mere readers](bug-slow-reader-holds-up-writes.md).

## Figures

A script paused or froze a VM 80 times, gave up pipelines of 1 to 3,000 pages, and wrote again, beside five other writers. The old guest ended with the older value 24 times, and the new one never in three runs.

`redis-benchmark` wrote 4,000 bytes to one page. These are single runs, of nearly the final code, at a load of over 100, so they show only that long pipelines have become slower.

| requests a second | before | after |
| --- | --- | --- |
| 50 clients | 48,000 | 62,000 |
| 50 clients, pipelines of 16 | 383,000 | 392,000 |
| 8 clients, pipelines of 500 | 228,000 | 145,000 |

## What is left

A close that the network or a proxy has yet to deliver orders nothing. [A pipeline's late tail](bug-late-tail-of-a-pipeline.md) needed a rule of its own.
