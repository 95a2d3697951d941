# What the fixes since 411e67d cost in speed

411e67d and 3440605 ran in turn, three times each, at scale 1/16 on a machine with 32 cores that ran nothing else. Every drain committed and was verified. Nothing was tuned.

| case | figure | 411e67d | 3440605 |
| --- | --- | --- | --- |
| lumenfield | time over the floor | 1.024–1.025 | 1.026 |
| | worst stall, ms | 8–27 | 11–12 |
| | source's cores | 0.43–0.45 | 0.46–0.51 |
| heavy | time over the floor | 1.038–1.039 | 1.039–1.040 |
| | worst stall, ms | 41–46 | 43–45 |
| uniform, unshaped and without TLS | seconds | 1.22–1.32 | 1.22, 1.32 and 1.65 |
| | source's cores | 5.8–6.3 | 5.7–7.2 |

The machine's host took 2.3 cores away during the run of 1.65 s, and at most 0.3 during the others. Each bug's own file says what its fix cost in availability, formats and protocol.

## At ba5aca9

The same was repeated for two cases, which ran side by side. Every drain committed and was verified. Nothing was tuned.

| case | figure | 411e67d | ba5aca9 |
| --- | --- | --- | --- |
| lumenfield | time over the floor | 1.025, 1.028 and 1.076 | 1.025, 1.026 and 1.094 |
| | worst stall, ms | 9, 34 and 151 | 12, 13 and 84 |
| heavy | time over the floor | 1.040, 1.047 and 1.107 | 1.042, 1.043 and 1.151 |
| | worst stall, ms | 55, 60 and 125 | 72, 91 and 128 |

The machine's host took 2.6 cores away during the last run of each line for 411e67d, 6.3 during that for ba5aca9, and at most 0.3 during the others.
The times show no cost. The worst stall of `heavy` was longer in both undisturbed runs, and we have not looked for the cause.

## At e3a43cf

411e67d and e3a43cf ran in turn, three times each, on the same kind of machine. The first three cases ran side by side, and the last alone. Every drain committed and was verified. Nothing was tuned.

| case | figure | 411e67d | e3a43cf |
| --- | --- | --- | --- |
| lumenfield | time over the floor | 1.024–1.031 | 1.026–1.027 |
| | worst stall, ms | 10–29 | 12–27 |
| | source's cores | 0.49–0.55 | 0.54–0.60 |
| uniform | time over the floor | 1.037–1.044 | 1.038–1.040 |
| | worst stall, ms | 10–29 | 15–26 |
| heavy | time over the floor | 1.039–1.047 | 1.040–1.041 |
| | worst stall, ms | 39–52 | 35–39 |
| | source's cores | 0.58–0.65 | 0.63–0.66 |
| uniform, unshaped and without TLS | seconds | 1.13–1.21 | 1.27–1.37 |
| | source's cores | 6.2–6.5 | 6.8–7.4 |

The machine's host took at most 0.12 cores away. On a link of 1 Gbit/s the fixes cost no time that these runs can show, and about a tenth more of the source's processor time.
The unshaped drain takes about a tenth longer. An hour earlier, a326284 took 1.29–1.35 s for it against 1.21–1.36 s, and its worst stall in `heavy` was 45–54 ms against 33–45 ms. So the longer stalls of ba5aca9 did not come back.

## The registry, real guests and deadlines

These runs of `caravan bench` alternated between 0.1.0 and 4fcaddb0, with TLS, on a quiet machine of 32 AMD EPYC cores. Each drain was verified.

| case | 0.1.0, s | 4fcaddb0, s |
| --- | --- | --- |
| lumenfield at 1/128, floor 5.08 s | 5.28, 5.27, 5.28 | 5.28, 5.27, 5.30 |
| uniform at 1/16, unshaped | 1.42, 1.43, 1.54 | 1.48, 1.57, 1.82 |

The machine's own host took 0.3 cores in the runs of 1.54 and 1.57 s, and 2.2 in that of 1.82 s. So the unshaped drain may be a few per cent slower, and we did not look for the cause.

In the same runs, a deadline's first forecast took 0.63 to 0.65 s for lumenfield at 1/64, and 2.2 to 2.3 s for sandboxes at 1/16, where the goal is 2 s. That crowd has a floor of 1.26 s, and had not all left after 10 s.

## The registry without the features

These runs of `caravan bench scenarios/lumenfield.toml --scale 1/64` alternated between 0.1.0 and e3f1ce8c, with TLS, on a quiet machine of 32 AMD EPYC cores. Each drain was verified.

| | 0.1.0 | e3f1ce8c |
| --- | --- | --- |
| time at 1 Gbit/s, s | 10.447, 10.443, 10.451 | 10.483, 10.468, 10.477 |
| its worst stall, ms | 8.8, 7.9, 9.5 | 11.3, 9.1, 8.4 |
| time unshaped, s | 0.482, 0.533, 0.503 | 0.477, 0.542, 0.457 |
| its worst stall, ms | 13.0, 22.4, 18.2 | 26.6, 18.7, 17.8 |

So the registry and the fixes together cost a drain about 30 ms at 1 Gbit/s, and nothing that these runs can show without a limit.

## With clients that stay on the source

These runs of `caravan bench` alternated between 0.1.0 and a2aba742, at scale 1/16 and with TLS, on a quiet machine of 32 AMD EPYC cores. `uniform` and `heavy` at 1 Gbit/s ran side by side, and the rest alone.
Each drain had a fresh seed, committed and was verified. No run is left out.

| case | figure | 0.1.0 | a2aba742 |
| --- | --- | --- | --- |
| lumenfield at 1 Gbit/s | time, s | 41.48, 41.45, 41.46 | 41.59, 41.62, 41.62 |
| | time over the floor | 1.026, 1.025, 1.025 | 1.029, 1.029, 1.029 |
| | worst stall, ms | 29, 12, 18 | 12, 18, 14 |
| | 99th percentile of replies, ms | 4.7, 4.3, 4.5 | 4.6, 4.8, 5.1 |
| | source's cores | 0.49, 0.50, 0.53 | 0.65, 0.68, 0.71 |
| | destination's cores | 0.72, 0.59, 0.62 | 0.63, 0.67, 0.70 |
| lumenfield, unshaped | time, s | 1.41, 1.52, 1.71 | 1.54, 1.53, 1.66 |
| | worst stall, ms | 21, 21, 28 | 19, 18, 22 |
| | 99th percentile of replies, ms | 8.6, 8.1, 10.4 | 10.2, 10.2, 10.2 |
| | cores that the machine's host took | 0.14, 0.46, 1.71 | 0.03, 0.04, 0.24 |
| uniform at 1 Gbit/s | time over the floor | 1.038, 1.039, 1.038 | 1.041, 1.044, 1.042 |
| | worst stall, ms | 18, 13, 12 | 16, 23, 17 |
| heavy at 1 Gbit/s | time over the floor | 1.042, 1.039, 1.041 | 1.042, 1.044, 1.041 |
| | worst stall, ms | 47, 39, 46 | 48, 38, 36 |
| uniform, unshaped | time, s | 1.42, 1.58, 1.53 | 1.60, 1.50, 1.72 |
| | cores that the machine's host took | 0.09, 0.70, 0.27 | 0.04, 0.01, 0.27 |

At 1 Gbit/s the machine's host took at most 0.02 cores, except for 0.97 in a2aba742's second run of `uniform` and `heavy`.

At 1 Gbit/s the fixes together cost lumenfield's drain 0.15 s, and its source a third more processor time. The source now forwards every request of a lent VM, which is the likely cause.
The unshaped ranges overlap, but the runs of 0.1.0 were disturbed more. Its quietest runs are about a tenth quicker than those of a2aba742.
The link adds no delay here, and the clients are beside both hosts. On a long link, each reply from a lent VM takes the link's round trip. The fixes after a2aba742 were not timed.
