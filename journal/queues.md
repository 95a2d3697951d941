# A full link with an empty queue

## The problem

Faults, handovers and acknowledgements have their own connection, but they share the link's queue
with bulk. With BBR and nothing else, a fault in post-copy took 4.1 ms at the median.

## The options

- **Pace just under the link's rate,** as the design suggested. It needs the rate, which changes, and
  gives up 1.5% of a 5% budget. Not built.
- **A delay-based rate controller.** Every signal that user space has includes either the other
  direction's queue or its own scheduling, and a false reading spirals down. Not built.
- **Clamp the receiver's window** to what the path holds plus 0.7 ms (030074c). The kernel's
  acknowledgements then clock the sender at exactly the link's rate.

With the clamp the shaper's backlog is 93 KB, the link carries 943 to 949 of 954 Mbit/s over a whole
drain, and a fault beside bulk takes 0.66 ms at the median. Lumenfield at 1/32 took 1.034 with 0.7 ms,
1.031 with 2 ms, and 1.039 with BBR and no clamp, so the short queue costs little or nothing.

Two things had to be added, and both have since been [replaced](both-ways.md). The forward queue delays the acknowledgements of checkpoints, so a window
sized from their own rate could never grow; it is sized from the faster direction. And behind somebody
else's standing queue a small window would starve, so the clamp is lifted while the round trip stays
long. Neither had been measured on a link that others use.

## Long paths

Above 4 ms the queue matters less than loss, which CUBIC cannot bear: at 30 ms and 0.1% one stream
gets some 15 Mbit/s by the usual formula. So those use BBR. Then the median guest's worst stall was
268 ms, which is BBR's habit of all but stopping for 200 ms every 10 s to measure the round trip.
Starting BBR afresh every 9 s, held to the rate that it had found, avoids that (61d399a). With the credit
fix of the same time, the worst stall went from 298 to 155 ms, and the link from 364 to 378 of
382 Mbit/s.

## Links that the goals do not name

Trying other links found three faults in that split. All runs are lumenfield at 1 Gbit/s and 1/64 or
1/32, on a busy machine.

| link | before | what was wrong | after |
| --- | --- | --- | --- |
| 2 ms, 0.1% loss | 6.2 times the floor | "Short paths have no loss" was an assumption. A stream that loses packets now changes to BBR, and its window covers the repair. | 1.15 |
| 30 ms | stall 202 ms | The first lent guest waited for TCP to gather speed on the way back, which now carries padding for the first eight round trips. | 74 ms |
| 50 ms | stall 430 ms, work 88% | Checkpoints have one stream, and its socket buffer holds it to half of this link. The credit and the planner now allow for that. | 264 ms, 96% |

The last was still over its budget of 250 ms; at scale 1/16 on a quiet machine it is now 157 to 180. Several streams for checkpoints would lift the limit, but
each guest's must stay in order, so guests would have to be bound to streams.

## Stalls on lossy links

The worst stalls there were 90 to 330 ms. Traces of every message showed three causes.

- **A burst on the control lane.** That connection is mostly idle, so the 24 pages that follow a
  handover took it 110 ms at 10 ms and 0.5% loss, with every acknowledgement behind them. Paths over
  1.5 ms now have no such head start.
- **The way back learnt of the loss late,** since it carries little at first, and kept to CUBIC at
  130 Mbit/s for over half a second of need. One stream's finding now goes for all of them.
- **BBR lags behind a load that doubles.** It is now started afresh when it has a backlog and believes
  in less than the other direction carries. Side by side on a starved machine, that took the worst stall
  from 251–291 to 83–189 ms at 10 ms, and from 208–319 to 71–95 ms at 2 ms. A longer warm-up showed no
  clear gain, and was dropped.

Together they give 73 to 85 ms at 10 ms and 0.5%, and 40 to 47 ms at 2 ms and 0.1%.

## Gathering checkpoints

Sending each at once cost about 0.4 of a core on the destination. Waiting 1.5 ms after a small message
took the source from 0.40 to 0.27 cores and the destination from 0.79 to 0.66 (uniform), and the p99
reply from 1.9 to 3.8 ms. Waiting 2 ms, and telling guests not to ring while the agent is about to
look anyway, took the destination from 0.71 to 0.65 (lumenfield, on a busy machine). But that left
the median guest's worst stall at its goal of 10 ms, for a processor goal that is missed either way.
Side by side, 2, 1 and 0.5 ms gave p99 replies of 10.1–11.0, 7.5–10.7 and 7.5–9.6 ms, for 0.65, 0.68 and
0.71 cores. We settled on 1 ms.

A guest's worst stall is usually at its handover, when its hottest pages are queued behind bulk. The
first 24 now follow the handover on the control lane. That took the median guest from 11.8 to 9.7 ms,
and let the bulk socket hold 8 ms instead of 5, which rides out a thread that is scheduled late.

The destination still missed its goal of half a core, largely for the first touch of fresh memory.
`pwrite` touches twice as fast on one thread (2.0 against 1.1 GB/s), but does not scale (1.6 GB/s on 8
threads, against 5.1), so we kept the mapping, and later gave it [huge pages](huge-pages.md).
