# Cuts, reordering and a narrow way back

Unless it says otherwise, a figure is the range of three runs of lumenfield on a machine that ran nothing else, five drains at a time.
795045f, *before*, ran alternately with 9c3a6b8, *after*. Both have the rare probes of b16eac2. The first round of 795045f
met a busy host, so where it stands out it is given in brackets.

| the link | scale | goal | before: over floor | stall, ms | after: over floor | stall, ms |
| --- | --- | --- | --- | --- | --- | --- |
| clear | 1/32 | 1.05 | 1.028 (1.081) | 11–12 (75) | 1.026–1.029 | 10–13 |
| cut for 1 s | 1/32 | 1.05 | 1.093–1.123 | 607–659 | 1.047–1.048 | 476–505 |
| cut for 5 s | 1/32 | 1.08 | 1.085–1.089 | 476–502 | **1.082–1.083** | 472–498 |
| 100 Mbit/s back | 1/32 | 1.15 | 1.133–1.137 (1.186) | 55–65 | 1.123–1.136 | 55–77 |
| 400 Mbit/s back | 1/32 | 1.08 | 1.054–1.055 (1.110) | 28–33 (70) | 1.051–1.054 | 31–35 |
| tenants send 300 Mbit/s back | 1/32 | 1.05 | 1.037–1.038 (1.082) | 12–15 (140) | 1.040–1.041 | 14–25 |
| tenants send 600 Mbit/s back | 1/32 | 1.08 | 1.055–1.058 (1.102) | 32–45 | 1.055–1.056 | 33–41 |
| 600 Mbit/s, 12 ms, 1% lost, 3% reordered | 1/64 | 1.30 | 1.566–1.639 | 128–204 | 1.144–1.247 | 154–159 |
| 400 Mbit/s, 30 ms, 0.1% lost | 1/128 | | 1.128–1.136 | 127–171 | 1.127–1.174 | 132–151 |
| 2 ms, 0.1% lost | 1/32 | | 1.044–1.078 | 21–35 | 1.057–1.063 | 27–38 |

We did not tune on the last two. Tenants at 300 Mbit/s cost 0.3% more than before, and the path of 30 ms may be 1% slower.

## What a cut costs

A timeline of a cut of 1 s showed two costs beyond its length. The link stayed silent for 0.8 s more, because TCP doubles its wait
with each try. And the guests, which run at home meanwhile, wrote pages that had already been sent.

The first is gone. When the kernel has had no acknowledgement on the control stream for 400 ms and four round trips, the source
dials a new link, with a fresh request every 50 ms. It keeps the old link until it has the new one. A cut of 1 s now
costs 0.45 to 0.47 s more than its length, where it cost 1.4 to 2.05.

We weighed three other ways, and built none.

- **Give the link up at 400 ms.** That is simpler, but starts `--resume-within` sooner, and lets other drains take the frames.
- **Go by the heartbeats.** They cannot tell a cut from a peer that stands still or from a long queue, which a new link would not cure.
- **Make TCP try sooner.** Linux has no cap under a second, and its linear timer is only for streams with under four packets on their way.

The second cost stays, and **a cut of 5 s still costs 1.5 s more than its length**. That is 165 MiB, or 1.45 s of the link. Only slowing the guests
during the cut would lessen it, and a suspended migration promises them their full speed. It is at most what they write during the cut and until they
are lent again, whatever their size. Small guests stay further below that bound, since they soon write the same pages again.
These are single runs in simulated time, with the cut at 82% of the floor.

| scale | 1/128 | 1/32 | 1/16 |
| --- | --- | --- | --- |
| a cut of 1 s costs, beyond its length | 0.23 s | 0.27 s | 0.31 s |
| a cut of 5 s | 0.98 s | 1.33 s | 1.49 s |

Two faults of long paths came to light. A redial waited 250 ms for its connection, so on a path of 300 ms a drain never
outlived a cut. It now waits 250 ms longer than the first dial took. And TCP's timer was capped at 1 s even if the round trip was longer.

The new rule also showed a slip in the simulator's judge, in 2 of 10,000 seeds. It took a share for sent twice if the first had gone by a link that
the destination had already left (e219f5a).

## A narrow way back

The simulator predicted 1.09 times the floor, and real processes took 1.23. They sent the same bytes, 1.10 times the footprint. But about once a second
the way there fell far below its rate, with each probe of the way back. The way back's window was never offered below 64 KiB unless it had just
yielded. That is a queue of 5 ms at 100 Mbit/s. The acknowledgements of the way there stood in it, and that window covers only the mean wait.

| with a probe every second; one run each at 1/64, on a busy machine | 64 KiB | 24 KiB | 8 KiB |
| --- | --- | --- | --- |
| over floor | 1.259 | 1.195 | 1.183 |
| a ping's p99, ms | 4.8 | 1.9 | 1.5 |

Both directions now have the same least window, of 24 KiB. Once probes were rare, that gained only about 1% in time, so it is those that met
the four goals. What it does gain is the ping's p99, which fell from 3.8–4.1 ms to 1.4–1.6. The simulated wire still has no
acknowledgements. It predicts 1.10, so what it lacks is now worth 0.02 to 0.03.

## Loss and reordering

`caravan bench --reorder` holds a share of packets back for 10 ms. With that it showed what separate machines had. We expected TCP to take
reordering for loss and slow down, but BBR's estimate was the link's full rate. The drain used one stream, whose socket's 4 MiB were full of
packets that waited behind a lost one. In single runs, iperf3 carried 412 Mbit/s with one stream, and 548 with two or four.

The number of streams already followed the bytes that are under way. On a lossy path it now counts 3.5 round trips, as the receiver's window does, and streams look
for loss on long paths too. Six round trips gained nothing (1.176 against 1.147). A drain takes 1.10 to 1.19 times what four streams of iperf3 need.
In the slowest run a ping's p99 was 319 ms, against 25 in the others, and we do not know why.

The stall is no shorter. Checkpoints have one stream, so every reply waits for the repair of any packet ahead of it.

## Choosing the congestion control

Streams are now dialled with CUBIC, so that those on a short path never have BBR's pacing timer. Accepted sockets still begin with the system's default, since
templates are sent on those too. We did not measure this change by itself on a quiet machine.
