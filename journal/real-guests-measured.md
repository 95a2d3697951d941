# Real guests beside their goals

[bench/README.md](../bench/README.md#real-guests) has the figures of the quiet machine. This entry has the rest.

## What went wrong with the runs

Three rounds of the drain were planned. The command that ran them kept only the last lines of its output, and a time limit ended a stock drain with a traceback, so two rounds were lost.
We do not know whether that drain hung or was only late. The limit also ended the other cases before their last rounds.
In a second benchmark, stock's case with four at once gave no result within 100 s in any of three tries. We have not found whether QEMU or our script hangs.

## The wait when the destination dies

A capture of one such wait, on a busy machine, had 0.60 s from the guest's last packet to its first announcement at home. That is mostly the lease. It took 0.09 s more to answer TCP, and 0.35 s more to commit.
No client waited for TCP to repeat a frame. So what the goal needs must come from the guest's first half second at home, in which TCG translates its code again.

Each page that had come in a checkpoint also cost two faults, since the keeper put pages in place unasked only after a move. Now it does so after a loan too.
Both builds ran side by side at a load of 80 to 100, with four kills each. The counts go from the kill to the next commit.

| build | times that the keeper woke | the wait, s |
| --- | --- | --- |
| Pages come by faults | 613, 1,094, 1,211, 1,651 | 0.96, 1.02, 1.38, 2.45 |
| They are put in place | 88, 97, 115, 568 | 0.97, 0.98, 1.69, 1.94 |

So the faults have gone, but we have seen no gain in the wait.

## The drain

Its 110 MiB need 0.97 s of the link, and it took 2.19 s. By their rule, the [turns](lending-real-guests.md#turns) of twenty guests last at least 0.7 s, however many processors the destination has.
So 3e01bfa6 lets more guests warm up at once. Each row is three runs, taken in turn on the quiet machine of 32 cores. The test of KVM ran beside the first of each.

| guests that warm up at once | s | MiB sent | MiB on the destination | a client's longest wait, median and worst, ms |
| --- | --- | --- | --- | --- |
| 3 | 2.11, 2.19, 2.23 | 98–101 | 939–954 | 219–236, 256–272 |
| 8 | 1.66, 1.67, 1.72 | 89–99 | 927–937 | 197–228, 259–276 |

With eight the drain takes 0.23 to 0.24 of stock's one run, which meets the goal, and no client waits longer. The limit is still three, since eight would crowd a small host.
It should follow the destination's processors, perhaps as a quarter of them, and the source does not know those yet.

## A guest whose agent is down

On the busy machine, a guest of 4 GiB wrote 350 MiB of shared pages in 2.7 s while its agent was dead, and as many in 3.1 s once that was back. That was one run.
On the quiet machine the second took 11 s, perhaps because that machine's memory had never been touched.

## PostgreSQL through faults

A guest of 1 GiB ran pgbench with four clients, and a fifth committed numbered rows. It was moved 50 times, in every mode, with a fault at a random step of each move
(`CARAVAN_SOAK=50`, `test_real_power_cuts.py`). That took 21 minutes at a load of 80 to 250.

| fault | moves | the guest ran on, with its connections | it was stopped, and recovered from its disk |
| --- | --- | --- | --- |
| One or both agents killed | 12 | 12 | 0 |
| One or both hosts cut off for up to 3 s | 15 | 15 | 0 |
| A power cut of one or both, which loses what was not synced | 23 | 7 | 16 |

After each recovery and at the end, every confirmed row was there, the balances agreed, and `pg_amcheck` passed.

## KVM

On the quiet machine, a move, a loan that commits and a loan whose destination is killed passed under KVM inside the emulator, in 151 s. That was one run, with the product's own limits.
The loans have 2 Mbit/s and no longer 8, since one had once ended before the test could hurry it.

Two runs at a load of 100 to 250 failed. The first time, a template was made and copied,
but the new VM's shell did not answer within the keeper's 20 s. To tell slowness from a hang, the second had a keeper that waits for 300 s. The VM then started and stored 24 MiB.
Its move aborted, since the destination's QEMU did not start within 10 s; the trial of QEMU before that had taken 25 s. We left both limits as they are.

## The tests

CI's 30 cases of real guests took 493 s of one worker, templates included, at a load of 100. The limit is 700 s.

## What is still to do

- Find why stock's case of `bench/qemu` hangs with four at once, and repeat stock's rows.
- Let the limit on turns follow the destination's processors.
- Shorten the wait when the destination dies, and find why pgbench is slower at rest. We suspect that stock's memory has huge pages.
- A destination whose free frames are scattered still refuses a large guest ([open.md](open.md)).
- A deadline's plan counts no disks, since the census has no figure for them.
