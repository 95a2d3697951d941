# Tests that failed because the machine was busy

## How it showed

An independent check ran the suite of 411e67d on a very busy machine. Twelve tests of the fault suite failed, and so did some of the benchmark's. None of these was a fault of the system.

## The causes, and what was done

| test | cause | now |
| --- | --- | --- |
| `test_faulted_drain` | With an agent held at its fault point, the harness read files of every process on the machine, to find its victim or to see it die. Beside 1,000 VMs that took longer than a lease, so the drain was rightly aborted. | It looks only at the agent's new children. It waits for a killed command or etcd member with `waitid`. |
| `test_a_source_may_lose_power_...` | It held the destination for 1 s and expected the command to be still running. The command rightly exits with 5 about 1.5 s into such a hold. | One case holds the destination after its list until the command has ended, and demands exit code 5. The other holds nobody. Both cut the source's power as soon as it says `committed`. |
| `test_a_drain_outlives_one_cut_or_reset_after_another` | Each look at the drain took several commands, so the copy could end before the last cut. | A look takes one command, and the guests have about twice as much to copy. The cuts, the rate and the limits are the same. This widens the margin, and does not remove the race. |
| `test_each_scenario_ends_as_it_expects` | A small scale shrinks the destination's spare room, but not the guests' rate of growth. With `heavy` and `storm` on one processor, both drains were rightly aborted as outgrown. | A scenario that must commit moves twice: with all its growth to a roomy host, and within its own cap at a 32nd of its growth. `tests/outcomes` has both at once, in simulated time. |
| `Bench.MeasuresAndVerifiesEveryKindOfSharing` | Under the thread sanitizer, 54 guests at a fixed rate left the agents no processor. On four busy cores the drain had not ended after 200 s. | It has the same five sets with ten guests in all, and took 6 s there. The release build still moves all 54, in the test above. |

`_check_unknowns` had let a VM that was killed on the destination be `unknown` at any time. It now allows that only until the source has served the VM again, and `test_history.py` tests that judge.

An independent check read these changes, and found the harness and the fault tests as strict as before, but for one gap. `tests/outcomes` did not have `lineage` or `splitting`, so nothing held those two to their own caps at full growth.
`Scenarios.CommitWithinTheirOwnCapsAtFullGrowth` now does.

## What it cost

Five scenarios run twice in each of five modes. The system did not change.

## A reason that was read too early, and tests that skipped

`test_a_migration_ends_when_either_host_is_revoked` could read the reason between the destination's `abort` in etcd and its closing of the record. A revoked source cannot be asked, so the reason then says only that
the outcome is from the registry, which is true. The test now waits for the same words.

Three tests in `test_forged_endings.py` skipped if the source had kept the VM, which a stall of the machine can cause, but so could a bug. They no longer skip. Two drain again, and fail after five such drains.
The third holds the source's own abort back from etcd. The tests of `test_second_copies.py` drain again in the same way.

## A verdict that died with its agent

`test_a_mark_of_a_revival_counts_only_if_it_is_signed` failed once in a whole run on a busy machine, because no agent logged a verdict. The test erased a key, killed the agent, and started another, which should find the key missing.
But the first agent makes its first comparison 1.5 s after its start, and the logs put the kill at just that moment. If it has written the key again and is killed before it logs that, the next finds nothing amiss.
We infer that from the times, since 150 more runs did not show it. The test now kills the agent before it erases the key, and checks that it has erased one.
