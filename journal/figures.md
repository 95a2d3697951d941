# The figures of older commits

The last section has [the fast cases at bcc4ce99](#the-fast-cases-at-bcc4ce99). Three others compare [ebef43e with e3a8a32](#ebef43e-against-e3a8a32), [97f4d6ed with f4877fe](#97f4d6ed-against-f4877fe), and [f78232a5 with f4877fe](#f78232a5-against-f4877fe).
The others go up to f97549e, and were measured before recall, suspension and the planner that measures the way back.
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

## ebef43e against e3a8a32

Unless a case says otherwise, it has default flags, TLS, incompressible memory, scale 1/16, a 1 Gbit/s
link shaped by the kernel, and a fresh seed for each run. Every run compares every page with a twin that
never moved. A cell is the range of three runs, none left out, so its far end is the worst run.
**Bold misses its goal** in at least one run.

The machine is a virtual one with 32 AMD EPYC cores and 128 GiB, which ran nothing else, on a host
with other tenants. Both hosts, etcd and the clients share it, and its memory had been touched before.
ebef43e ran alternately with e3a8a32, which has no recall and no suspension. Both were measured by ebef43e's
benchmark, in which each guest's client sends a request every 5 ms. Only ebef43e had etcd's access control on.
Every run of both committed and was verified. During the third run of ebef43e the host took up to 0.34 cores away,
against at most 0.07 in the others, and that run is the slowest of `heavy`, `storm`, `wan`, `precopy`, `postcopy` and `each`.

What ran was ebef43e just before it was rebased. Its `src/` lacked four small changes that ebef43e has: 3262115, which wakes
the bulk lane at every handover; 4f462be, which takes a lock out of gRPC; and c027cc5 and 66547a4, to stocking and to the
command line's exit.

### A steady link

`lumenfield` and `uniform` ran side by side, and then the seven cases from `storm` to `limited`. `wan`, `300m` and `100m`
ran beside both batches, so these are five and ten drains at a time. Company probably lengthens stalls, since e3a8a32's `storm` and
`heavy` are worse here than the [older figures](#figures-of-older-commits) of f97549e, which ran those cases alone. `unshaped` ran alone.

| case | commit | over floor | worst stall, ms | median guest's | work kept, % | p99 reply, ms | source's cores | destination's |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *goal* | | *1.05* | *20* | *10* | *95* | *rest + 10* | *0.5* | *0.5* |
| `lumenfield` | ebef43e | 1.025–1.026 | **20.7–27.9** | **15.6–19.9** | 100 | 5.0–5.7 | **0.49–0.52** | **0.64–0.71** |
| | e3a8a32 | 1.022–1.023 | 12.0–15.5 | **8.9–11.4** | 99.9 | 3.7–3.8 | **0.47–0.51** | **0.55–0.62** |
| `uniform` | ebef43e | 1.038–1.039 | **18.6–35.3** | **12.2–21.0** | 100 | 4.6–5.7 | 0.48–0.50 | **0.62–0.66** |
| | e3a8a32 | 1.032 | 10.1–15.2 | **7.4–11.2** | 100 | 3.4–3.6 | 0.46–0.50 | **0.56–0.60** |
| `storm` | ebef43e | **1.077–1.145** | **81–142** | **57–76** | 97.4–98.8 | **17–21** | **0.58–0.59** | **0.67–0.68** |
| | e3a8a32 | 1.038–1.047 | **21–30** | **17–18** | 99.5–99.6 | 6.8–7.8 | **0.54–0.56** | **0.60–0.62** |
| *goal* | | *1.25* | *300* | | *80* | | *0.5* | *0.5* |
| `heavy` | ebef43e | **1.279–1.441** | 132–159 | 29–41 | 90.1–92.9 | 14–16 | **0.54–0.60** | 0.43–0.49 |
| | e3a8a32 | 1.115–1.175 | 64–98 | 40–48 | 90.9–91.5 | 11–13 | 0.47–0.50 | 0.35–0.37 |
| *judged against e3a8a32 only* | | | | | | | | |
| `far`: a round trip of 50 ms | ebef43e | 1.064–1.071 | 144–159 | 117–130 | 97.6–97.9 | 63–64 | 0.54–0.56 | 0.68–0.69 |
| | e3a8a32 | 1.064–1.066 | 152–169 | 113–133 | 97.9–98.3 | 58–59 | 0.50–0.52 | 0.55–0.57 |
| `precopy` | ebef43e | 1.172–1.187 | 73–107 | 49–75 | 99.2–99.8 | 1.5–1.8 | 0.38–0.39 | 0.33–0.34 |
| | e3a8a32 | 1.166–1.171 | 22–90 | 10–60 | 99.6–100 | 1.4–1.6 | 0.40–0.41 | 0.34–0.39 |
| `postcopy` | ebef43e | 1.040–1.071 | 74–88 | 58–74 | 38.0–38.4 | 20–23 | 0.62–0.64 | 1.11–1.16 |
| | e3a8a32 | 1.031–1.035 | 38–48 | 32–42 | 42.0–43.5 | 11–14 | 0.70–0.71 | 1.15–1.19 |
| `each`: `--commit each` | ebef43e | 1.070–1.090 | 12–20 | 6.8–8.3 | 100 | 1.3–1.4 | 0.38–0.40 | 0.35–0.36 |
| | e3a8a32 | 1.056–1.072 | 18–23 | 5.7–6.6 | 99.3–99.4 | 1.2–1.3 | 0.42–0.49 | 0.37–0.39 |
| `limited`: to half the link, at 1/32 | ebef43e | 2.000–2.009 | 26–29 | 23–25 | 98.4–98.5 | 11–12 | 0.46–0.48 | 0.54–0.56 |
| | e3a8a32 | 2.027–2.037 | 23–30 | 19–21 | 99.3 | 4.1–4.2 | 0.44–0.47 | 0.42–0.45 |
| `300m`: 300 Mbit/s, at 1/64 | ebef43e | 1.134–1.135 | 33–35 | 28–29 | 97.1 | 17–19 | 0.35–0.37 | 0.43–0.46 |
| | e3a8a32 | 1.147–1.156 | 28–31 | 25–26 | 97.4 | 4.6–5.5 | 0.33–0.35 | 0.34–0.36 |
| `100m`: 100 Mbit/s, at 1/128 | ebef43e | 1.500–1.699 | 71–77 | 60–65 | 86.0–90.7 | 31–34 | 0.20–0.23 | 0.25–0.28 |
| | e3a8a32 | 1.580–1.587 | 67–68 | 56–59 | 87.4 | 29 | 0.21–0.23 | 0.22–0.24 |
| `unshaped`: uniform, without TLS | ebef43e | 1.14–1.24 s | 12–17 | 8–12 | 99.1–99.4 | 6.7–8.0 | 6.4–6.6 | 6.0–6.7 |
| | e3a8a32 | 1.16–1.20 s | 15–19 | 8–12 | 95.9–96.6 | 5.8–9.3 | 7.5–8.0 | 7.1–7.6 |
| *goal* | | *1.10* | *170* | | *95* | | | |
| `wan`: 400 Mbit/s, 30 ms, 0.1% loss | ebef43e | **1.124–1.148** | 153–164 | 127–140 | **88.7–91.5** | 77–79 | 0.37–0.39 | 0.49–0.52 |
| | e3a8a32 | 1.084–1.086 | 128–165 | 110–119 | 97.7–97.8 | 69–70 | 0.30–0.33 | 0.27–0.28 |

At rest, the p99 reply is 0.2 to 0.5 ms in `lumenfield`, `uniform`, `wan` and `unshaped`, and 0.7 to 3.6 ms in the others.

![Bytes, lent guests and clients' waits through a drain of lumenfield](../bench/timeline.png)

The picture is of an earlier commit. Shared frames go first, and then the guests are lent one at a time.

### A shared, slow or broken link

These are lumenfield at 1/32 under [weather](../bench/README.md#weather). The goal for the work kept is 95%, apart from outages and the
full source. ebef43e ran seven cases at a time, and e3a8a32 ran only `tenants-back-300` and `cut-1s` alternately with it.
The rows marked † have e3a8a32's figures from an earlier comparison, seven at a time, in which a run was stopped after 80 s.

| case | the link | goal: over floor, stall | ebef43e: over floor | worst stall, ms | work kept, % | e3a8a32: over floor | worst stall, ms | work kept, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `tenants-back-300` | tenants send 300 Mbit/s back | 1.05, 50 | 1.035–1.041 | 19–26 | 100 | 1.023 | 6–7 | 99.9–100 |
| `tenants-back-600` † | 600 Mbit/s | 1.08, 50 | 1.051–1.054 | 31–40 | 97.1–97.3 | **2.38–2.43** | 36–44 | **93.1–95.9** |
| `back-400` † | 400 Mbit/s on the way back | 1.08, 50 | 1.048–1.054 | 30–35 | 97.4–97.5 | **1.75–1.88** | 36–42 | **91.0–91.9** |
| `back-100` † | 100 Mbit/s | 1.15, 100 | 1.128–1.138 | 59–69 | 95.2–95.7 | **stopped, all three** | | |
| `cut-1s` | cut for 1 s, late | 1.05, 1,000 | **1.052–1.056** | 492–495 | 97.9 | **1.063–1.072** | **1,905–1,950** | 90.5–91.6 |
| `cut-5s` † | cut for 5 s, late | 1.08, 1,000 | **1.084–1.087** | 480–500 | 98.1–98.2 | **aborted, all three** | | |
| `source-full` † | the source has 32 MiB free | 1.20, 300 | 1.034–1.039 | 59–104 | 16.9–17.0 | 1.020–1.024 | **11,760–11,835** | 16.3–16.4 |

At ebef43e tenants kept their whole rate, and a ping's p99 (goal: 2 ms) was at most 1.44 ms. The two cuts miss their goals for
time by less than 0.01. The journal says [how the planner trades time for work](way-back.md), and
[what a cut costs](bad-links.md).

### What is still slower than e3a8a32

We have not found the cause of any of these. Times compare the medians of three runs.

- **`heavy`** takes 15% longer, which misses its goal, and its worst stall is 132–159 ms against 64–98.
- **`storm`** takes 4% longer, and its worst stall is 81–142 ms against 21–30.
- **`wan`** takes 5% longer and keeps about 90% of the work against 98%. It misses two goals that e3a8a32 meets.
- **`lumenfield` and `uniform`** take 0.3 and 0.6% longer. Their stalls are nearly twice as long, and miss the goal of 20 ms that e3a8a32 meets.
- **`postcopy`** takes 1.5% longer, stalls nearly twice as long, and keeps less work. Its median fault takes 3.8 ms against 2.7.
- **`each`** and **`tenants-back-300`** take 1 and 1.5% longer, and **`precopy`** 0.3%. `source-full` takes about 1.5% longer, but
  stalls for 0.1 s where e3a8a32 stalled for 12.
- **`100m`** was 5% quicker in two runs, but 7% slower in the other.
- **Replies** are slower at the 99th percentile wherever guests are lent on a shaped link, and about three times as slow in `300m` and `limited`.
  `300m` and `100m` also stall for some 5 ms longer.
- **The destination's agent** uses 10 to 35% more processor time in the default mode on a shaped link, and 85% more in `wan`.
  The source's uses up to 25% more.
- **`10g` and `25g`** took some 2% longer at [an earlier commit](processor-time.md#against-e3a8a32), with shorter stalls.

`300m`, `limited` and `cut-1s` take 1 to 1.5% less time than at e3a8a32, and `far` and `unshaped` take the same.

### Figures of older commits

These cases were not run at ebef43e: `lineage`, `splitting`, `few`, `many`, `mixed`, `lossy`, `lossier`, `reordered`, `far-etcd`,
`unshared`, `uniform-pre`, `storm-post`, `lone-fault`, `zip-off`, `real`, `10g`, `25g`, the other scales, `full`, and the
weather that the table above lacks. Here are the latest figures of some, and those of `storm` and `heavy` alone.
Each is one run unless it gives a range.

| case | is | commit | over floor | worst stall, ms | work kept, % |
| --- | --- | --- | --- | --- | --- |
| `lumenfield` | in the baseline, which has pre-copy only | 5dce9ba | 1.184–1.185 | 35–39 | |
| `lineage` | | f97549e | 1.028–1.029 | 9 | 100 |
| `storm` | | f97549e | 1.030–1.033 | **8.1–20.1** | 99.6–99.7 |
| `heavy` | | f97549e | 1.035–1.062 | 36–56 | 91.2–92.7 |
| `10g` | scale 1/4, 10 Gbit/s | [near e306375](processor-time.md#against-e3a8a32) | 1.062–1.069 | 17–20 | |
| `25g` | scale 1/4, 25 Gbit/s | the same | 1.176–1.215 | 16–25 | |
| `reordered` | at 1/64: 600 Mbit/s, 12 ms, 1% lost, 3% reordered | [9c3a6b8](bad-links.md) | 1.144–1.247 | 154–159 | |
| `lossy` | at 1/32: 2 ms, 0.1% lost | the same | 1.057–1.063 | 27–38 | |
| `tenants-back-800` | e3a8a32 was stopped after 80 s | b49c4db | 1.134–1.138 | 53–62 | 96.8–97.4 |
| `tenants-there-400` | e3a8a32 took 1.056–1.060 | b49c4db | 1.030–1.033 | 16–27 | 99.3–99.4 |
| `cuts` | a cut of 3 s in every 20, of which it meets one; e3a8a32 aborted | b49c4db | 1.059–1.063 | 474–503 | 97.8–98.0 |
| `back-falls` | 2 Mbit/s back for 30 s; e3a8a32 stalled for 31 s | b49c4db | 2.11–2.12 | 514–751 | 96.1–98.0 |
| `1/64` | | f97549e | 1.022–1.024 | 8 | |
| `1/2` | | f97549e | 1.018 | 8 | |
| `full` | 40 guests of 4 GiB in 689 s, with `--commit each` | f97549e | 1.067 | 41 | |
| `real` | the memory of [real programs](../bench/memory-image), which compresses | a2a8c4a | 0.328 | 12 | 100 |

Stock QEMU 7.2, under TCG and without TLS, took 2.14–2.15 times its floor for the guests of `uniform`, and
reported downtimes of 30–38 ms. On an unshaped link it took 1.17–1.42 s. It was not run again beside ebef43e.
[A section above](#against-stock-qemu) has that comparison.

## 97f4d6ed against f4877fe

`dense` at 1/16 had [taken 12.3 s](streams.md), where an older measurement of f4877fe, which is release 0.1.0, gave 8.4 s. To see whether it had become slower,
the two commits ran alternately, in the order of these rows, one drain at a time. The machine's host was busy, and only the fourth row was quiet throughout.
A cell has the drain's seconds, the worst stall in ms, the least work kept, and the stolen cores. The bare loop ran before and after the two drains of `dense`, and *times bare* uses the second.

| commit | bare loop, Gbit/s | `dense` | `dense`, `--rtt 0ms` | `sandboxes` |
| --- | --- | --- | --- | --- |
| f4877fe | 24, 85 | 13.98; 57; 91.4%; 0.15 | 7.00; 69; 91.2%; 0.02 | 16.50; 506; 61.9%; 9.97 |
| 97f4d6ed | 76, 88 | 16.93; 182; 89.6%; 0.39 | 6.44; 142; 75.2%; 2.84 | 7.95; 160; 89.3%; 0.57 |
| f4877fe | 72, 57 | 17.01; 62; 89.8%; 0.17 | 8.58; 71; 86.7%; 0.96 | stopped while releasing |
| 97f4d6ed | 89, 95 | 11.81; 64; 95.7%; 0.02 | 5.16; 98; 89.3%; 0.04 | 3.68; 43; 98.7%; 0.02 |
| f4877fe | 87, 27 | 24.37; 108; 76.9%; 6.37 | stopped in mid-drain | stopped in mid-drain |
| 97f4d6ed | 44, 47 | 23.70; 193; 82.8%; 11.74 | 13.25; 375; 85.7%; 8.60 | 6.46; 157; 96.6%; 7.62 |

Every drain with figures committed and was verified. We stopped the others after 45 s for `dense` and 75 s for `sandboxes`, which includes making the guests.

- **The time of `dense` shows no regression.** The delay line about doubles it at both commits, and 8.4 s is what f4877fe takes without it. Measured against the bare loop it shows no gain either: 3.3 to 4.1 times, against 3.3 and 4.0.
- **Its stall is probably worse.** It was longer in all five pairs, and 98 ms against 69 in the two quiet drains without the delay line. We have not looked for the cause.
- `sandboxes` also ran with `--rtt 0ms` at 97f4d6ed, but a limit of 30 s stopped two runs while they verified. The other took 3.19 s, stalled for 220 ms and kept 91.3%, with 0.04 cores stolen.

## f78232a5 against f4877fe

The two took turns on one machine, three times each. [bench/README.md](../bench/README.md) has the method and f78232a5's figures, and these are f4877fe's.
Other tenants stole at most 0.5 cores from these drains, except 2.4 and 1.7 from the first at 25 Gbit/s and the first of `uniform`. The last column compares the means of the first two runs, since f78232a5's third was robbed.

| f4877fe | seconds | worst stall, ms | work kept, % | f78232a5's share of that time |
| --- | --- | --- | --- | --- |
| `lumenfield` | 41.42, 41.47, 41.46 | 9, 8, 11 | 100, 100, 100 | 0.997 |
| At 1/4 and 10 Gbit/s | 17.15, 17.22, 17.23 | 15, 21, 17 | 100, 100, 99.9 | 0.97 |
| At 1/4 and 25 Gbit/s | 8.59, 7.79, 7.96 | 30, 19, 33 | 99.6, 99.9, 99.9 | 0.85 |
| At 1/4, unshaped | 5.21, 5.25, 5.65 | 21, 20, 52 | 99.8, 99.8, 99.4 | 0.74 |
| `uniform`, unshaped, without TLS | 1.56, 1.30, 1.46 | 19, 12, 15 | 98.9, 99.3, 99.1 | 0.75 |
| `sandboxes` | 32.5, 21.9, 99.6 | 202, 129, 518 | 78.7, 86.6, 72.8 | 0.12 |
| `dense` | 13.8, 15.0, 13.0 | 47, 43, 88 | 89.0, 95.1, 93.2 | 0.45 |
| `template create --from` | 9.80, 9.48, 9.52 | | | 0.64 |
| `template copy` | 12.3, 12.4, 12.4 | | | 0.37 |
| `template delete` | 3.73, 3.75, 3.81 | | | 0.55 |

Each commit ran under its own benchmark, and f4877fe's has the delay line of one thread. **So most of the gain on `dense` is the instrument's** ([dense.md](dense.md)), as is perhaps half a second of that on `sandboxes`.
The worst stall is longer than f4877fe's in most cases: by a few milliseconds at 1 Gbit/s, by about half where the link is unshaped, and twofold for `dense`.
f4877fe's `vm dump`, straight after `vm create`, failed after 5 s in all three runs. We did not keep its message.

These figures of a28dbfc4 (the first three rows) and 97f4d6ed were the benchmarks' table before.

| case | drain, s | goal | worst stall, ms (goal: 50) | work kept, % (goal) | source's cores | destination's | stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `lumenfield` at 1/64: 40 guests, 1.1 GiB, 1 Gbit/s | **10.43–10.46**, or 1.030–1.032 times the floor | 1.02 times | 7–9 | 100 (95) | 0.47–0.49 | 0.54–0.56 | 0.00 |
| `lumenfield` at 1/4: 17.9 GiB, unshaped | **3.91–8.63**, or 1.8–4.1 times bare, at 0.51–1.09 cores for each Gbit/s | 1.25 times bare, at 0.33 | **26–58** | 98.4–99.7 (80) | 4.3–9.1 | 10.8–15.2 | 0.05–0.35 |
| `uniform`: 4.5 GiB, unshaped, without TLS | **1.00–1.30** | half of stock QEMU's time, which was 1.17–1.42 s in older runs | 18–37 | 95.4–99.0 (80) | 4.9–6.9 | 9.0–12.8 | 0.03–0.52 |
| `sandboxes`: 1,000 forks, 3.5 GiB, 25 Gbit/s, floor 1.26 s | **3.68–7.95** | 3 s | **43–160** | **89.3–98.7** (95) | 2.2–3.0 | 3.2–4.6 | 0.02–7.6 |
| `dense`: 100 guests, 17.5 GiB, 100 Gbit/s, floor 1.58 s | **11.8–23.7**, or 7.4–9.9 times bare | 1.4 times bare | **64–193** | 82.8–95.7 (80) | 2.7–4.6 | 4.2–4.7 | 0.02–11.7 |
| `dense` with `--rtt 0ms` | **5.16–13.2**, or 3.3–4.1 times bare | 1.4 times bare | **98–375** | **75.2–89.3** (80) | 4.1–8.3 | 6.3–8.6 | 0.04–8.6 |

## The fast cases at bcc4ce99

The machine and the method are those of [bench/README.md](../bench/README.md#the-figures).

| case | is | runs | seconds | over limit or floor | goal | worst stall, ms | work kept, % | processor seconds a GiB, source + destination |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fast` | `lumenfield` 3/4, 53.8 GiB, unshaped | 3 | 8.3–9.4 | **1.62–1.77** | 1.4 | **56–69** | 98.7–99.3 | 1.8–1.9 + 1.9–2.1 |
| `fast-1/4` | the same at 1/4, 17.9 GiB | 3 | 2.96–3.19 | **1.71–1.85** | 1.4 | 33–46 | 99.4–99.6 | 1.8–2.0 + 1.9–2.0 |
| | *beside it:* release 0.2.0 | 3 | 5.30–5.40 | | | 23–31 | 99.8–99.9 | 2.5–2.6 + 2.5 |
| `fast-dense` | `dense` 1/16, 17.5 GiB, unshaped | 3 | 3.66–3.92 | **2.25–2.42** | 1.5 | **90–100** | 88.1–89.4 | 2.0–2.2 + 2.1–2.2 |
| `unshaped` | `uniform` 1/16, 4.5 GiB, no TLS | 3 | **0.72–0.76** | 1.60–1.95 | half of QEMU's time | **22–56** | 95.0–98.5 | 1.5–1.6 + 1.4 |
| | *beside it:* stock QEMU 7.2, 4 guests at once with 16 connections each | 3 | 1.17–1.19 | | | a pause of 33–38 | | |
| | *beside it:* release 0.2.0 | 3 | 1.39–1.45 | | | 16–17 | 98.2–99.6 | 2.0–2.1 + 1.8–2.1 |
| `linked` | 40 guests of 4 GiB, from templates that both hosts hold | 3 | **1.65–1.79** | | 1 s | 22–32 | 100 | |
| `25g` | `lumenfield` 1/4 at 25 Gbit/s | 2 | 6.84–6.88 | **1.059–1.065** | 1.05 | 28–34 | 99.9–100 | 2.3–2.5 + 2.0–2.1 |
| `sandboxes` | 1,000 forks at 1/16 and 25 Gbit/s, `--rtt 0ms` | 2 | 2.22–2.29 | **1.77–1.82** | 1.5 | **80–106** | 86.6–87.1 | 3.4–3.6 + 3.2–3.4 |
| `10g` | `lumenfield` 1/4 at 10 Gbit/s | 1 | 16.55 | 1.025 | 1.03 | 20 | 100 | 2.4 + 2.1 |
| `lumenfield` | at 1/16 and 1 Gbit/s, on 0.71 + 0.66 cores | 1 | 41.4 | **1.025** | 1.02 | 21 | 100 | 6.6 + 6.1 |
| `touching` | at 1/16 and 1 Gbit/s, whose pages go as differences | 1 | 7.71 | 0.66 | | **58** | 98.1 | 8.3 + 6.2 |

The last three cases ran side by side. Four further runs are not in the table, because the machine's own host took 12 to 17 of its cores away during them.
They took 1.34 (`25g`), 1.14 (`10g`), 1.32 (`lumenfield`) and 1.49 (`touching`) times the floor, with stalls of 86 to 231 ms.
