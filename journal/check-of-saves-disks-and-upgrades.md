# The second check of 0.3.0: saves, rolls, real guests, disks and the upgrade

[The first check](check-of-0.3.0.md) left out real guests, rebalances, saves under faults, rolls that split or save, and the upgrade. An AI model that had
written none of those gave [tests/check](../tests/check/README.md) drills for them, and ran it again as the later features were merged. Its verdicts are
model-labelled. It wrote three mends in [wrong-answers.md](wrong-answers.md), which have had no independent check. The machine had 32 cores and a load of 60 to 290.

**In no trial was an acknowledged or flushed write lost, a refused write executed, or a VM run twice.** Cases that were staged by hand did find such faults.

| build | trials | migrations | faults | requests | findings |
| --- | --- | --- | --- | --- | --- |
| the new drills, on builds from 7906e56e to the first with disks | 17 | not summed | not summed | | none |
| two branches, with differences from kin and with the rolls' orders | 22 | 505 | 767 | 5.6 million | two groups had one id, twice |
| an early merge of all the features | 9 | 161 | 260 | 1.5 million | none |
| 1deb1d2d | 8 | 98 | 263 | 1.3 million | none |

The requests of the drills' ledgers are not in these counts. One trial of them at 1deb1d2d had 1.1 million replies and 390,000 acknowledged writes.

Three guests of 2 GiB, one under `redis-benchmark` with 20 pipelines, were drained or saved 25 times under faults at 7906e56e, and 17 times on the early merge.
Guests of 1 GiB were drained 8 times more at 1deb1d2d. They lost nothing. The worst stalls were 0.2 to 1.6 s, faults and the busy machine included. Guests of 4 GiB were not run, for want of memory.

## What it found

Random faults found one wrong answer. Reading the promises, and staging what the authors' tests had left out, found six more.
Two of those need an old disk and a restore together, which no drill draws.

| what happened | what became of it |
| --- | --- |
| If a source's agent restarted in a drain of several groups, the VMs that had yet to leave got the id of the first, committed group. | Mended in 19adb667. |
| After a restore, a spent save on an old disk resumed while the host that ran its VMs was awaited. | [Mended](wrong-answers.md#a-save-that-a-snapshot-cleared), by the checker. |
| So did `vm start` boot an outdated disk. | Mended. |
| An agent that restarted after `drain --to-disk` resumed the VMs, so the power cut that the drain had allowed would have lost them. | Mended under systemd, where the agent knows the boot. |
| If the state folder was replaced under a running guest, its flushed writes went on to a removed file. | Mended. |
| A shutdown saved no copy in quarantine, even a VM's only one. | [Open](open.md). |
| A VM with a disk was `lost` while its host lacked the state folder. | [Open](open.md). |

The checker also mended [the order without an event](wrong-answers.md#an-order-without-an-event). The mends of others were not staged again by it. They have their authors' tests.

A scenario, an agent's settings and an operator's were each saved in 23 to 29 other ways, with other encodings, line ends and spellings. None was misread.

## Earlier reproductions

Of 255 scripts of earlier bugs, 251 held at 7906e56e. One is the known slow return of gaps. Two broke at a load of 140 to 190, and were not run again on a quiet machine:
120 migrations at once, which is known, and a thousand lent VMs, which committed after 10,823 further handovers. `viewer_runs_a_command_as_the_operator` could not run,
there or at 1deb1d2d, since its own connection was closed. At 1deb1d2d there was time for only 17 others, which held.

## What was not checked

- A power cut here ends processes, and drops nothing that a disk has yet to sync. Only the simulator does that.
- `join`, renewals by members, `shutdown_deadline`, `template copy --selector` and KVM have no drill.
- The drills of real guests and disks ran last on the early merge, and those of deadlines, of rebalances and of saves among other orders on a branch before it.
- Nothing that was merged after 1deb1d2d.

## Changed tests

Every change to an existing test from ea7c623e to 1deb1d2d was read.

| test | verdict |
| --- | --- |
| `Effort.GoesAsDeepAsItsProcessorsAllow` | A little looser when it was read. Each case began anew, so none saw a level come down as a stream's cost rose. |
| The exploration's judge | It lets a guest run ahead beside a copy in quarantine, but only in the new scope with disks. |
| `Patience.*`, and two known defects | They went with the exception and the defects that they tested. Tests of the mends took their place. |
| The simulator's oracle for saves | Stricter again. In an open move a record may only catch up with its source. 2,000 seeds pass. |
| `test_a_large_scenario_commits_at_a_small_scale` | It also runs with the default packing again, without the lower bound on bytes. |
| The others | As strict. |
