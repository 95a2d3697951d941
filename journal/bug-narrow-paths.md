# A narrow path lost its link with no fault

**How it showed.** An offer that the path needed over 3 s to carry lost the link, and the drain aborted with a reason that blamed the MTU. An independent check also found that a way back
of 20 to 300 kbit/s lost its link again and again.

**The causes.** Only an answered heartbeat showed that a link lived, and heartbeats wait behind a long message. And a hundred heartbeats a second, with the requests for leases, fill such a path by themselves.

**The fix.** An end that is reading a long message by the control lane counts each part of it as life, and says so in its own heartbeats. Leases still go by answered heartbeats alone.
The longer the answers take beyond the path's round trip, the fewer heartbeats are sent, down to four a second, or one while the peer is reading. No more leases are asked for than heartbeats are sent.

**The tests.** `NarrowPaths.*`. One of them shows that a cut in the middle of a long message is still noticed after 3 s.

**The cost.** `Heartbeat` has a new field, which an earlier version neither sets nor reads, so with such a peer a long offer loses the link as before. On a path with a queue, news that goes with heartbeats is up to a quarter of a second older.

**Still open.** An independent tester of the commit found that a way back of 30 kbit/s still loses its link. The bulk streams' acknowledgements may fill it by themselves, but we have not shown that.
The simulator has no such acknowledgements, and yet a drain with 50 Mbit/s there and 30 kbit/s back aborts in it for the same reason, so they are not the only cause.
`test_a_way_back_of_twenty_kilobits_does_not_lose_the_link` is expected to fail.
