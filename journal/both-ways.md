# Keeping the way there full when the way back is not free

All runs are lumenfield at 1/32 and 1 Gbit/s, on a busy machine: 20 to 160 runnable threads on 32 cores.
Each figure is one run. A clear link then takes 1.03 to 1.10 times the floor instead of 1.02, and stalls
are several times longer, so compare only within a row. "Before" is dcfcd44.

## The problem, and how we knew

With 400 Mbit/s on the way back, a relay took over twice the floor. The benchmark's new
[weather](../bench/README.md#weather) gave these figures for e3a8a32 in its default mode:

| the link | over floor | worst stall, ms | work kept, % |
| --- | --- | --- | --- |
| clear | 1.02 | 13 | 99.9 |
| tenants send 300, 600 and 800 Mbit/s back | 1.03, 2.46, 7.72 | 19, 38, 60 | 99.9, 98, 46 |
| 400 Mbit/s back | 2.06 | 53 | 93 |
| 100 Mbit/s back | so slow that the group outgrew the destination | | |
| tenants send 400 Mbit/s there | 1.06 | 26 | 99.7 |
| cut for 1 s | 1.07 | 2,282 | 90 |
| cut for 2 or 5 s | aborted | | |
| the way back falls to 2 Mbit/s for 30 s | 2.49 | 30,309 | 39 |
| the source has 32 MiB free | 1.02 | 11,683 | 17 |

The kernel showed the cause. With 400 Mbit/s back, the shaper towards the destination had no backlog in
any of 40 samples, and the one on the way back had 48 KB. Both bulk streams had a round trip of 1.0 ms
and a window of 50 KB, so both ran at under 400 Mbit/s. The forward one had spent 74% of the drain
limited by its receiver's window.

Two directions that are both limited by their windows share one round trip. Each gets its window over
that round trip, and the queue moves wholly to the direction whose window is the larger for its
capacity. The [clamp](queues.md) sized each window from the faster direction, so the two windows were
equal, and the way there could go no faster than the way back.

## The options

A round trip does not say which direction holds the queue. We thought about pacing the way back and
about searching for the window by its effect on the rate, and built neither, since both rest on the
round trip alone. So `QueueGauge` measures one-way delays, from a probe that leaves with a control message every
10 ms and the kernel's timestamp of its arrival. The table shows `--mode relay`, and its last row
covers the runs made while the details were settled.

| windows | 400 Mbit/s back | 100 Mbit/s back | tenants send 600 back | they got, Mbit/s | ping's p99 there, ms |
| --- | --- | --- | --- | --- | --- |
| before | 1.69, 2.14 | over 3.7 | 2.34 | 600 | 1.4 |
| each covers the other direction's latest queue | 1.26, 1.28 | 1.38, 1.41 | 1.25, 1.27 | 560 | 2.7, 2.9 |
| each covers its mean, and the way back yields | 1.06 to 1.09 | 1.13 to 1.15 | 1.07 to 1.10 | 599 | 1.3 |

The second row oscillates. The queue changes sides within a few round trips, and the news takes 30 ms,
so each direction starved for half of the time. In the third, the way back shrinks its window by 5%
whenever the queue has moved to its side, and grows it again slowly at first. It then gets nearly all of what is free
(340 of 354 Mbit/s beside those tenants), and the way there carries 905 to 950 of 954 Mbit/s. The rest of
the time over the floor is pages that were sent twice.

With tenants sending 800 Mbit/s back, a relay takes 1.10 to 1.13, and they keep 798. Pre-copy sends
little back, and takes what it did: 1.20 to 1.23 on all of these links, as on the clear one.

A relay lends every guest whatever the way back carries, so its guests now keep less of their work: 81 to 87%
with 400 Mbit/s back, where they kept over 90% in a drain twice as long. Choosing what to lend is the planner's job.

## A very slow way back

When the way back falls to 2 Mbit/s, the window that was under way takes 0.4 s to drain, twice over.
Then the window is two segments, and the median ping is about 20 ms, where it was 280. A relay takes 1.55
times the floor instead of 2.50. The way there carried about 680 Mbit/s, which is its socket's 4 MiB
over the 50 ms that its acknowledgements waited. Pre-copy keeps the way there full throughout, but its
guests stall for 0.8 to 1.8 s at the end, while the way back is busy.

## Behind somebody else's queue

The old rule opened the window whenever the round trip stayed long. That mistakes a slow link for a
crowded one, and fills its queue. `Contender` doubles the window only while that raises the rate.

Against a tenant that takes all it can of the way back for 10 s, the drain takes 1.08 to 1.10 times the
floor instead of 1.53 to 1.57. **The worst stall is longer, though: 0.6 s instead of 0.13 to 0.16.** The way
back first yields everything, and only then finds that the queue is not its own.

## Cuts

After a cut, the window is as it was, and the stream is at its full rate within 10 ms of its first
packet. The retransmissions of a cut no longer count as a lossy path, which would change every stream
to BBR for good. But that first packet waits for TCP's timer, which doubles with each try, so a cut of 1 s
lasts about 1.5 s. Linux 6.15 can cap the timer at 1 s and no lower. With the cap, a pre-copy survived a cut
of 1.9 s that aborted it before, but not one of 2 s. Only a new connection can do better. Moving
`TCP_USER_TIMEOUT` along during the cut would shorten the timer too, but a thread that was late would lose the
connection, so we did not build that. The source now [dials a new one](bad-links.md#what-a-cut-costs).

## What went wrong on the way

- To get a message's timestamp, the receiver peeks at the socket. TLS reads ahead, so a message that had
  come with the last one waited for the next packet. The median fault of `lone-fault` went from 0.9 to
  1.7 ms, which is how we found it.
- A stream that only receives knows no round trip but its handshake's. On a busy machine that was
  milliseconds too long, and queues came out negative. The gauge asks the stream that sends.
- With a fixed threshold the way back yielded to mere jitter on a path of 2 ms, and guests kept 87 to 93% of
  their work. The threshold now follows the other direction's queue, and they keep 99%.

The gauge follows clocks that drift by up to 100 parts in a million, as long as one direction is empty
now and then. That is tested only with made-up clocks, at 50 parts, since the benchmark's hosts share one.
