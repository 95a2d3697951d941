# A narrow path lost its link with no fault

**How it showed.** An offer that the path needed over 3 s to carry lost the link, and the drain aborted with a reason that blamed the MTU. An independent check also found that a way back
of 20 to 300 kbit/s lost its link again and again.

**The causes.** Only an answered heartbeat showed that a link lived, and heartbeats wait behind a long message. And a hundred heartbeats a second, with the requests for leases, fill such a path by themselves.

**The fix.** An end that is reading a long message by the control lane counts each part of it as life, and says so in its own heartbeats. Leases still go by answered heartbeats alone.
The longer the answers take beyond the path's round trip, the fewer heartbeats are sent, down to four a second, or one while the peer is reading. No more leases are asked for than heartbeats are sent.

**The tests.** `NarrowPaths.*`. One of them shows that a cut in the middle of a long message is still noticed after 3 s.

**The cost.** `Heartbeat` has a new field, which an earlier version neither sets nor reads, so with such a peer a long offer loses the link as before. On a path with a queue, news that goes with heartbeats is up to a quarter of a second older.

## Still open

An independent tester of the commit found that a way back of 30 kbit/s still loses its link. `test_a_way_back_of_twenty_kilobits_does_not_lose_the_link` is expected to fail.

We narrowed the way back at different moments of real drains, with a deep queue, and watched that queue and each connection's counters. Heartbeats and acknowledgements are not the cause:
a pre-copy that was narrowed to 20 kbit/s in mid-copy kept its link for the 12 s that we watched, with a queue of under a second. There are three causes, and each has lost a link, or kept one from coming back.

- **The handshakes.** Each of at least four streams gets 1.5 KB from the destination, and the dial took 2.9 s in all at 20 kbit/s. The destination counts its 3 s of silence from the first stream, and the source says nothing until it has the last.
- **Pages on the way back.** If the VMs write, the source asks for padding to measure that way, even in a pre-copy. TCP sends 14 KB of it at once, and every heartbeat then waits for 4 to 6 s. This is what the simulator shows too. Checkpoints would do the same.
  At 30 kbit/s a drain of VMs that wrote lost its link after 8 s, and one of VMs that did not still had it after 11 s.
- **The calls for a new link.** A link whose acknowledgements are 400 ms late can seem cut off, and the source then dials again. Each stream repeats its call every 50 ms, and the answers to those took over 100 kbit/s. So the queue grows for as long as the source dials, and the link never comes back.

A fix needs all three changed: a dial that is given time for as long as bytes come, a way back that has no more in flight than it has lately carried in a second, and calls that are repeated more slowly.
The second slows the first checkpoints on a long path, and the third the end of every cut, so they have to be measured on a quiet machine.

### An attempt that failed

We kept one change: each stream that arrives now counts as life. We tried the rest in their crudest forms, which a real fix could not beat, with one run of the test for each row.
The destination sent heartbeats from its first stream on, or in a second series only once it had heard the source, which made no difference.

| calls repeated | padding | handshakes | what happened |
| --- | --- | --- | --- |
| Every 50 ms | Yes | At once | A greeting was not answered within 3 s, and the drain was suspended after 4.8 s. |
| Every second | Yes | At once | The same, after 4.6 and 5.8 s. |
| Every second | None | At once | The same, after 4.8 s. |
| Every second | None | One by one | The first stream came in 60 ms, but the destination had given the link up when the next came, 3.6 s later. |

So the first link never came up, and the three causes above are not all. We did not find what else fills the path then. Every drain committed once the path was mended.
