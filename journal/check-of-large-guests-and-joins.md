# The third check of 0.3.0: large guests, joins and shutdowns that move VMs

[The second check](check-of-saves-disks-and-upgrades.md) left out guests of 4 GiB, `join`, renewals by the members and `shutdown_deadline`. An AI model that had written none of those
gave [tests/check](../tests/check/README.md) drills for them. Its verdicts are model-labelled. The machine had 32 cores and a load of 40 to 240.

**In no trial was an acknowledged write lost, a refused write executed, or a VM run twice.**

| build | drill | trials | migrations | faults | findings |
| --- | --- | --- | --- | --- | --- |
| 004da969 | three guests of 4 GiB, one under `redis-benchmark`, some drains with a deadline | 2 | 37 | 50 | none |
| 004da969 | shutdowns with `shutdown_deadline` | 25 | 225 | 330 | none |
| 004da969 | 114 joins on 62 tokens, and certificates that last 80 s | 1 | 22 | 20 | none |
| 004da969 | deadlines and splits | 1 | 33 | 12 | none |
| the branch that saves copies in quarantine | shutdowns in mid-drain | 4 | 30 | 49 | none |
| the same | shutdowns with the only copy in quarantine | 2 | 12 | 52 | a second revival from an old disk |
| the same, with its mend | the same | 2 | 17 | 72 | none |
| four branches, just before they were merged | deadlines, loans, saves and churn | 7 | 136 | 267 | none |
| 17d6bddd, which has all of those | plain trials, churn, restores, and 15 drills, among them the upgrade, real guests, disks and guests of 4 GiB | 17 | 367 | 538 | none |

At 17d6bddd the clients sent 1.4 million requests, besides those of the ledgers. At 004da969 the large guests acknowledged 350,000 writes of the ledgers. Their worst stall in a drain was 0.1 to 1.5 s, faults and the busy machine included.

The first seven trials of shutdowns are not counted. They passed, but no shutdown had moved a VM, since the trial's cluster had a rule, and any rule then stopped that. The drill now stops short if nothing moves.

A saved copy in quarantine could be revived a second time from an old disk without `--force`, which took its VM back in time without a word. That was mended before any release had it.

## What staging by hand found

The checker mended both itself, so the mends have had no independent check.

- A renamed host [was called empty](bug-host-mistaken-for-empty.md#with-a-new-name-as-well), which had passed for a limit of the design.
- After a restore, `drain --selector` exited with 0 for a rack that had a silent host, and [most listings left that host out](wrong-answers.md#a-host-that-is-awaited-and-has-no-record) without a word.

## The exceptions that the promises have gained since 0.2.0

| exception | verdict |
| --- | --- |
| P1: damage to a lent QEMU guest may reach a client before the audit finds it. | It hides no bug, but it is a price of the loan, and another protocol could avoid it. A guest that ran only after its audit would have no such case. |
| P7: of two groups with one template, the later waits if that pays. | It is stronger than before. |
| P8: `--deadline`, a split and a roll commit in parts. | They stand. A roll splits unasked, but only a host whose VMs fit on no one neighbour. |
| P13: a save needs `--force` if its host failed as it resumed. | It stands, since nothing shows whether the VMs ran. |
| P13: VMs stay stopped if the disk and the registry fail together at the commit. | It stands, since data comes before availability. |
| A cordoned host *admits* no VM, where it *took* none. | It stands, since `host cordon` names those that are on their way. |

## Tests that could fail by luck

The tests that are new since 0.2.0 were read, but for those that run only on request and some without threads. Eight readings of an event, a log, a listing or freed frames came just after their action, and now wait.
One test gave itself 8 s to pause a drain, and now has 30 s. None of these was seen to fail: 93 new cases passed twice with nine workers on three cores, and the new C++ tests with threads passed 8 to 20 times on two.
Neither run had sanitizers.

## Changed tests

Every change that took a line out of an existing test from 004da969 to 17d6bddd was read, but for the last ones in `tests/cluster/real`. The checker's own changes have had no independent reader.

| test | verdict |
| --- | --- |
| `Waves.SmallVmsGoAtThePaceThatTheirWaveHasShown` | One bound went from 250 VMs in time to 350, with a new forecast, and so is looser. The test gained two exact cases. |
| `SharedFile.IsUnmappedFromTheEndInSlices` | It went with the method that it tested. |
| `test_a_runner_that_was_replaced_starts_no_hook` | As strict. A fault point holds the runner, where a full pipe did. |
| `Bench.FailsWhenTheDrainDoesNotEndAsExpected` | As strict. It now shows why a run failed, and that mends no cause. |
| The others | As strict. |

## A stall that was reported too short

[One seed of 9,000](open.md#seen-before-and-not-since) on a branch reported 12 ms. Its trace shows a lent guest that is killed on the destination at 0.472 s, and that host held still 5 ms later.
The source takes the guest back, and it runs again at 0.653 s. The destination's account of the loan, sent as it wakes, says that the guest is not waiting.
Neither the death nor the standstill reaches the figure. We did not find out why. No copy or write was lost.

## What was not checked

- KVM, and `template copy --selector` under faults.
- A host that joins in a drill starts no agent, so the members renewed only certificates that an operator had issued.
- A power cut here drops nothing that a disk has yet to sync.
- The beacons of hosts in a large fleet, a crowd under a deadline, and a shutdown with VMs that a rule selects.

## Next

1. Script that seed's faults in `tests/sim`, as a test that is expected to fail, and mend the figure.
2. Add a drill for a shutdown of both hosts in a commit that no member settles, once that is mended.
3. Run the scripts of earlier bugs, which this check left out.
