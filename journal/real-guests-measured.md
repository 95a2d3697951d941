# Real guests beside their goals

[bench/README.md](../bench/README.md#real-guests) has the figures of the quiet machine. This entry has the rest.

## What went wrong with the runs

Three rounds of the drain were planned. The command that ran them kept only the last lines of its output, and a time limit ended a stock drain with a traceback, so two rounds were lost.
We do not know whether that drain hung or was only late. The limit also ended the other cases before their last rounds.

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
That is our guess for most of the rest, and has not been measured.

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

**No move has passed under KVM since the port.** We ran `tests/kvm/run` and its test from the parent of 51e53c37 twice, at a load of 100 to 250. The first time, a template was made and copied,
but the new VM's shell did not answer within the keeper's 20 s. To tell slowness from a hang, the second had a keeper that waits for 300 s. The VM then started and stored 24 MiB.
Its move aborted, since the destination's QEMU did not start within 10 s; the trial of QEMU before that had taken 25 s. We left both limits as they are.

## The tests

CI's 30 cases of real guests took 493 s of one worker, templates included, at a load of 100. The limit is 700 s.

## What is still to do

- Repeat `bench/qemu` on a quiet machine. It takes 105 s a round.
- Run the test of KVM on a quiet machine.
- A destination whose free frames are scattered still refuses a large guest ([open.md](open.md)).
- A deadline's plan counts no disks, since the census has no figure for them.
