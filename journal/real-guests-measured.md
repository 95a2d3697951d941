# Real guests beside their goals

[bench/README.md](../bench/README.md#real-guests) has the figures of the quiet machine. This entry has the rest.

| goal | measured | what stands in the way |
| --- | --- | --- |
| A quarter of stock's time | 0.23–0.24 with eight in their turns, 0.29–0.31 with three | It takes 32 processors, and stock has one run ([the drain](#the-drain)). |
| A quarter of its bytes and memory | 0.11–0.14; 0.246–0.256 | Memory is on the line. |
| Their clients' median wait, 1.2 of stock's | 0.8–1.0 of the better one's | |
| A wait under 0.9 s when the destination dies | **1.02–1.03 s** | [0.6 s is the lease](#the-wait-when-the-destination-dies), and PostgreSQL then needs 0.44 s under TCG. |
| A checkpoint of 200 KB | 58–59 KB | |
| 4 GiB read in 0.5 s after a move | 0.20–0.24 s | |
| pgbench at rest, 0.9 of stock's | **0.71–0.90** | We did not find the cause. We suspect that stock's memory has huge pages, and have not measured that. |
| A guest writes on without its agent | [It does.](#a-guest-whose-agent-is-down) | |
| 50 moves of PostgreSQL with faults | [No commit was lost.](#postgresql-through-faults) | |
| A move and a loan under KVM | [One run passed.](#kvm) | A busy machine is too slow for it. |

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

Its 110 MiB need 0.97 s of the link, and it took 2.19 s. With three at a time, the [turns](lending-real-guests.md#turns) of twenty guests last at least 0.7 s, however many processors the destination has.
So 3e01bfa6 tried more at once. Each row is three runs, taken in turn on the quiet machine of 32 cores. The test of KVM ran beside the first of each.

| guests that warm up at once | s | MiB sent | MiB on the destination | a client's longest wait, median and worst, ms |
| --- | --- | --- | --- | --- |
| 3 | 2.11, 2.19, 2.23 | 98–101 | 939–954 | 219–236, 256–272 |
| 8 | 1.66, 1.67, 1.72 | 89–99 | 927–937 | 197–228, 259–276 |

With eight the drain takes 0.23 to 0.24 of stock's one run, which meets the goal, and no client waits longer.

Eight would crowd a small host, so the limit is a quarter of the processors that the destination may use, and at least three. That is eight on the quiet machine, and three below 16 processors.
The destination could have told the source its number. But the source's count came from the destination's heartbeats anyway, so the destination now counts, and while it is full it names
all who are at home as not ready. No message has changed. **The table is of the experiment, in which the source counted. The final form has not been timed on a quiet machine,** nor has any limit between three and eight.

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

We read them for what assumes a quick machine, and had them sleep for 3 or 4 s wherever they hold an agent. These were restaged, with the same assertions:

- `test_a_guest_that_has_leave_outlives_its_process_on_the_source` failed with that sleep, since the source took its guests back a second after `won`. Now the source sees the death and stands at `reclaiming`, until the destination has confirmed.
- `test_a_kill_during_a_move_costs_no_connection_and_no_write` could kill a QEMU that a lapsed loan was about to replace anyway. Now both agents stand until the keeper has ended.
- `test_a_lent_guest_outlives_its_process_on_the_source` could kill a guest that had just come home; one starved run had five such returns in 4 s. Now it kills while the agent stands and the QEMU is held.
- `test_guests_outlive_their_agent_and_the_next_one_adopts_them` noted the parent's pid while a fork could still be replacing its QEMU. Now it waits for an answer first.
- A client gave up on ARP after 3 s. It now waits as long for that as for an answer.

All 30 passed at a load of 400. At 650 to 900, where one clone took up to 30 s, the demo and the three tests of loans were still making progress when their 240 s ran out. The loans did so with either limit on turns.
All four then passed at a load of 330 to 560, with the final limit.

One of those runs found a fault of the product. A destination syncs a disk twice in a commit, and there it needed 2.6 s from `won` to its word. The command waited for only 1 s with `unconfirmed`, and exited with 5 just before the move committed.
It now waits 5 s more if disks move. With the destination stopped at `confirmed` for 2 s, the old command gave up and the new one reported the commit. That check depends on time, so it is not among the tests.

## What is left

- Stock's rows have one run each, since its case of `bench/qemu` hangs with four at once.
- A destination whose free frames are scattered still refuses a large guest. The mend changes the free list, the cap and `--store-file` ([frames-as-requests.md](frames-as-requests.md#what-is-still-to-do)).
- A guest that is away has its memory at home only for as long as its keeper or its agent holds it ([held-qemu.md](held-qemu.md#what-is-left)).
- A deadline's plan counts no disks, since the census has no figure for them.
