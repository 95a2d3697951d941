# The figures up to f97549e

These were measured before recall, suspension and the planner that measures the way back.
[bench/README.md](../bench/README.md) has the present figures, and explains the terms and the machine. A cell is
the range of three runs unless its table says otherwise, and bold misses its goal in at least one run.
Three things moved the figures:

- **Company.** A case that runs beside others shares the cores with them, and with their checks.
- **Cold memory.** The hypervisor supplies each page of the machine on its first touch, at about
  0.35 GB/s a thread. That adds a third of a core at 1 Gbit/s, and can be the limit at 25 Gbit/s.
- **Stolen time.** The other tenants at times keep the machine's cores waiting. Each run reports how much.

## The goals

At f97549e, each case alone but `wan`, on memory that had been touched before. `lumenfield` and `25g` have
six runs, on two machines. The *late client* comes to each guest's old address as the drain ends.

| case | over floor | worst stall, ms | median guest's | late client's | work kept, % | p99 reply, ms (at rest) | source's cores | destination's |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *goal* | *1.05* | *20* | *10* | | *95* | *rest + 10* | *0.5* | *0.5* |
| `lumenfield` | 1.021–1.023 | 8.8–11.5 | 5.3–8.0 | 2–4 | 99.9 | 3.3–3.7 (0.3) | **0.41–0.52** | **0.51–0.63** |
| `uniform` | 1.031–1.032 | 8.7–9.6 | 4.8–6.9 | 2–3 | 100 | 3.1–3.2 (0.3) | 0.41–0.45 | **0.53–0.57** |
| `lineage` | 1.028–1.029 | 8.5–9.2 | 4.3–6.1 | 1–9 | 100 | 2.9–3.3 (0.3) | 0.44–0.46 | **0.53–0.60** |
| `storm` | 1.030–1.033 | **8.1, 9.9, 20.1** | **5.5, 7.4, 18.2** | 3–4 | 99.6–99.7 | 3.1–6.0 (0.3) | 0.45–0.50 | **0.57–0.65** |
| *goal* | *1.25* | *300* | | | *80* | | *0.5* | *0.5* |
| `heavy` | 1.035–1.062 | 36–56 | 28–33 | 2–7 | 91.2–92.7 | 11–13 (0.4–1.5) | **0.42–0.51** | 0.34–0.43 |
| *goal* | *1.10* | *170* | | | *95* | | | |
| `wan` | 1.085–1.086 | 132–145 | 113–125 | 1–4 | 97.6–97.9 | 67 (0.4) | 0.28–0.33 | 0.24–0.28 |
| *goal* | *1.10* | *50* | | | *95* | | | |
| `10g` | 1.055–1.059 | 24–32 | 10–18 | 2–5 | 99.8–99.9 | 4.5–9.1 (0.3) | 2.4–2.9 | 2.3–3.9 |
| *goal* | *1.25* | *50* | | | *95* | | | |
| `25g` | **1.126–1.605** | **21–54** | 13–38 | 2–8 | 98.9–99.8 | 8–20 (0.3) | 5.2–6.6 | 6.1–8.9 |

`wan` is lumenfield at 400 Mbit/s, with a round trip of 30 ms and 0.1% loss; `10g` and `25g` are
lumenfield at scale 1/4. The worst run of `storm` had 0.45 cores stolen, and the others at most 0.01. The
time of `25g` follows what was stolen:

| cores stolen | 0.04 | 0.18 | 1.3 | 2.8 | 5.0 | 5.7 |
| --- | --- | --- | --- | --- | --- | --- |
| over floor | 1.126 | 1.154 | 1.189 | **1.261** | **1.529** | **1.605** |

Three of those runs alternated with 8dafc39, from before [the work on size](size.md). There
`lumenfield` stalled for 11.5–14.1 ms (median guest 8.0–9.6), and `25g` took 1.212, 1.213 and 1.386 times the
floor. On cold memory, `25g` once took **1.896** (d967afa).

## Against the baseline

The baseline is 5dce9ba, the first whole drain, which has pre-copy only. Alternately with three of
the runs above, its `lumenfield` took 1.184–1.185 times the floor, with stalls of 35–39 ms (median guest
31–33) and 0.29–0.32 cores on the destination.

The table is older: the baseline alternately with d6d36fa, three cases at a time. The company makes the
stalls here longer than those above.

| case | | over floor | worst stall, ms | median guest's | work kept, % | p99 reply, ms | destination's cores | MiB sent back |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `lumenfield` | baseline | 1.192–1.250 | 19–55 | 12–39 | 99.4–100 | 1.5–3.3 | 0.36–0.86 | 81–88 |
| | d6d36fa | 1.023–1.024 | **15–31** | **12–23** | 99.8 | 4.8–5.6 | **0.57–0.74** | 2,103–2,110 |
| `uniform` | baseline | 1.750–1.834 | 133–195 | 74–123 | 99.5–99.7 | 0.5–3.7 | 0.35–0.52 | 117–120 |
| | d6d36fa | 1.031–1.032 | **24–48** | **19–32** | 99.9–100 | 4.8–6.9 | **0.53–0.73** | 1,560–1,564 |
| `lineage` | baseline | 1.219–1.301 | 34–52 | 29–48 | 99.0–99.7 | 0.4–2.1 | 0.38–1.00 | 49–59 |
| | d6d36fa | 1.030–1.033 | **10–22** | **7–13** | 100 | 3.4–4.2 | **0.58–0.78** | 1,097–1,099 |
| `storm` | baseline | 1.789–1.894 | 49–78 | 41–47 | 99.4–99.7 | 0.5–3.7 | 0.35–0.50 | 70–96 |
| | d6d36fa | 1.031–1.032 | 12–18 | **9–11** | 99.7 | 3.8–4.4 | **0.57–0.76** | 1,553–1,556 |
| `heavy` | baseline | 1.147–1.158 | 306–358 | 261–296 | 86.0–86.2 | 0.5–0.7 | 0.30–0.38 | 97–107 |
| | d6d36fa | 1.036–1.071 | 47–78 | 41–65 | 90.8–92.6 | 7.9–8.0 | 0.32–0.39 | 380–579 |
| `wan` | baseline | 1.421–1.454 | 281–608 | 203–459 | 89.0–97.2 | 0.5–2.5 | 0.22–0.33 | 38–44 |
| | d6d36fa | 1.086–1.089 | **159–171** | 129–143 | 97.6–97.9 | 68 | 0.24–0.33 | 2,476–2,489 |

The baseline's first round had cold memory and a starved machine (518 s of waiting for the host's
cores), and gave its worst times on all cases but `heavy`. The time saved is paid for by the
[loan](commit-point.md): a lent guest's writes travel back, and its replies wait for them.

## Other hosts and links

At f97549e, three at a time, one run each unless there is a range of three. None has a goal of its
own, so bold marks a miss of what every drain should keep: a stall of 50 ms plus four round trips and
95% of the work, or 300 ms and 80% where guests write many times what the link carries.

| case | is | over floor | worst stall, ms | work kept, % |
| --- | --- | --- | --- | --- |
| `few` | [5 large guests](../bench/few.toml), with bursts and drift | 1.039 | 11 | 99.8 |
| `many` | [500 small guests](../bench/many.toml) | 1.031 | 18 | 100 |
| `mixed` | [sizes that differ a hundredfold](../bench/mixed.toml) | 1.032 | 10 | 99.9 |
| `splitting` | every write splits a frame, so the footprint grows by 38% | 1.389 | 14 | 99.4 |
| `far` | a round trip of 50 ms | 1.063 | 188 | 98.0 |
| `lossy` | 2 ms, 0.1% loss | 1.038 | 35 | 99.2 |
| `lossier` | 10 ms, 0.5% loss | 1.059 | 79 | 98.8 |
| `300m` | 300 Mbit/s, scale 1/64: writes are twice the link | 1.147–1.159 | 29–30 | 97.3–97.4 |
| `100m` | 100 Mbit/s, scale 1/128: seven times the link | 1.573–1.576 | 63–73 | 87.2–87.5 |

Hard cases together still miss: `many` over `wan`'s link, at 1/32 and beside other drains, stalled for
**178–182** ms and kept **92%** of its work ([journal](credit.md)).

With the 500 guests of `many`, a late client waited **246 ms**, and the agents used **0.59 and 0.92** cores.

`limited` asks for `--bandwidth 500mbit`, and the kernel counted
502 Mbit/s over the whole drain (goal: within 3%).

## By mode

On lumenfield. One run each at f97549e gave 1.157 times the floor and a worst stall of 17 ms in
`precopy`, 1.012 and 18 ms in `postcopy` (64% of the work), 1.047 and 7 ms with `each`, and 1.021 and 15 ms
with `zip-off`. The median fault of `lone-fault` was 0.94 ms. The rest of this section is
older: at 0cb542d, six or seven cases side by side.

| case | flags | over floor | worst stall, ms | median guest's | work kept, % | p99 reply, ms | MiB sent back |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `precopy` | `--mode precopy` | 1.165–1.172 | **39–53** | 17–45 | 99.9 | 1.3–1.9 | 42–50 |
| `far-etcd` | and `--etcd-rtt 50ms` | 1.174–1.180 | 38–49 | 16–19 | 99.9–100 | 1.6–1.9 | 57–60 |
| `postcopy` | `--mode postcopy` | 1.028–1.047 | 42–51 | 34–41 | 43–48 | 16–18 | 1,833–2,005 |
| `each` | `--commit each` | 1.062–1.072 | 25–34 | 7–9 | 99.2–99.6 | 1.0–1.4 | 28–31 |
| `zip-off` | `--compress off` | 1.038–1.046 | 30–35 | 21–28 | 99.3–99.6 | 9.6–10.1 | 2,091–2,095 |

The goals are 1.35 and a stall of 50 ms for pre-copy, and 1.10 for post-copy. At 3beeb3c:

- `uniform-pre`, uniform in pre-copy: 1.695–1.698, with a worst stall of 49–66 ms.
- `unshared`, lumenfield with `--no-sharing` and twice the destination's cap, one run: 2.248, with
  10,317 MiB sent where sharing sends 4,689.
- `zip-off` beside `lumenfield`, twice: 41.56–41.57 s against 41.51–41.57 s, so trying to compress
  random memory costs no time that shows (goal: under 1%). Its worst stalls were 13 and 27 ms.

Faults in post-copy, at 0cb542d. The median and p99 are read from a histogram.

| case | over floor | work kept, % | median fault, ms | p99 | worst |
| --- | --- | --- | --- | --- | --- |
| `postcopy` | 1.028–1.047 | 43–48 | 2.4–2.9 | 6.9–9.7 | 53–76 |
| `storm-post` | 1.025–1.039 | 8–10 | 2.2–2.7 | 6.9–8.9 | 52–60 |
| `lone-fault` | 1.018–1.019 | 100 | **1.12** (goal: 1) | 4.9–5.3 | 9–17 |

- In `storm-post`, 40 guests made 607 to 851 requests for 41,927 distinct shared frames, and none was
  sent twice. The link carried 1.008 times the footprint plus the pages written before the handover
  (goal: 1.03).
- `lone-fault` is [one slow reader](../bench/lone-fault.toml) beside a full bulk stream. At f5864f3 on the second
  machine, three cases at a time, its median fault was 0.86 to 0.94 ms in three runs, and the worst
  stall of `far-etcd` was 24 to 30 ms.

## Against stock QEMU

The uniform drain: 40 guests of 256 MiB from three templates, each rewriting 500 pages a second. QEMU
is Debian's 7.2, under TCG and without TLS, with `share=off` template files on both hosts.
Its footprint counts whole templates: 4,864 MiB against our 4,598.

| link | | seconds | over its floor | worst stall, ms | MiB sent | guests' MiB on arrival |
| --- | --- | --- | --- | --- | --- | --- |
| 1 Gbit/s | QEMU: one VM at a time, `downtime-limit` 20 | 91.6–91.8 | 2.14–2.15 | 30–38 | 10,433 | 10,240 |
| | `uniform`, f97549e | 41.7 | 1.031–1.032 | 9–10 | 4,737 | its footprint, and splits |
| unshaped | QEMU: four at a time, 16 multifd channels | 1.17, 1.17, 1.42 | | 39–53 | 10,281 | 10,240 |
| | `unshaped`, f97549e, without TLS | **1.28, 1.75, 1.93** | | 20–52 | 4,633 | its footprint, and splits |

QEMU's stall is the downtime that it reports; ours is what clients saw. On the unshaped link the two
ran alternately, and QEMU is faster, although it sends more than twice the bytes. Caravan's
time includes the audit of every page and the commit in etcd. Its two slow runs had 2.3 and 3.6 cores stolen;
an earlier comparison, at d967afa, gave 1.20–1.54 s against QEMU's 1.10–1.37.

## Against size

Lumenfield at 1 Gbit/s, at f97549e, on 24 cores of a second and quieter machine, with cold memory. Every
run is listed. In the first round the other eight cores were busy.

| scale | over floor | worst stall, ms | median guest's | late client's | agents' MiB |
| --- | --- | --- | --- | --- | --- |
| 1/64 | 1.022–1.024 | 7.6, 7.7, 7.5 | 4.2, 3.9, 3.9 | 0.8–0.9 | 29, 15 |
| 1/32 | 1.020–1.021 | 8.3, 8.1, 7.9 | 4.1, 3.9, 4.0 | 0.5–0.9 | 50, 23 |
| 1/16 | 1.019–1.020 | 11.0, 6.8, 6.3 | 4.7, 4.0, 4.1 | 0.5–0.9 | 77, 37 |
| 1/8 | 1.018–1.019 | 17.7, 6.1, 8.0 | 9.4, 4.2, 4.4 | 0.6–1.6 | 141, 67 |
| 1/4 | 1.018 | 7.6, 4.8, 5.1 | 6.1, 4.2, 4.5 | 0.5–1.2 | 209, 126 |
| 1/2 | 1.018 | 7.6 | 4.5 | 1.4 | 351, 242 |
| 1, `--commit each` | 1.067 | 41 | 5.5 | 0.4 | 582, 472 |

**The stall does not grow from 1/64 to 1/2.** It used to: on the same machine 1/2 stalled for 31 and 39 ms, and
a late client waited 600 ms at 1/4. [The journal](size.md) has the causes, and what may still grow.
Here the source's agent used 0.25–0.39 cores, and the destination's **0.36–0.77**.

The last row, `full`, is **the customer's real size**: 40 guests of 4 GiB, a footprint of 71.7 GiB and
a cap of 96 GiB, drained in 689 s with every page verified. Both copies do not fit in 128 GiB, so it
commits each VM as it arrives; a group commit has not been run at this size. The agents used 0.36 and
0.48 cores, and memory of their own under 0.5% of their hosts' caps (goal: 2%).

## Real memory

`real` is lumenfield with `content = "file"`. [`memory-image`](../bench/memory-image) takes the file from a
running Python (158 MiB), Node.js (185 MiB) and JVM (259 MiB), without zero pages or repeats; `zstd -1`
packs it to a quarter. It holds no page cache, media or ciphertext, which would compress less.

| | over floor (goal: 0.5) | MiB sent, of 4,598 | worst stall, ms | work kept, % | source's cores | destination's |
| --- | --- | --- | --- | --- | --- | --- |
| a2a8c4a, one run on a second machine | 0.328 | 1,500 | 12 | 100 | **1.88** | **2.17** |
| 0cb542d | 0.350–0.361 | 1,576–1,621 | 26–32 | 100 | **1.95–2.07** | **1.76–1.82** |
