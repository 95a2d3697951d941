# The independent check of 0.3.0's first features

An AI model that had not written the new engine, the drain's order, the saves or the members' memory held them to the promises with
[tests/check](../tests/check/README.md). Its verdicts are model-labelled. It had written the mends in [wrong-answers.md](wrong-answers.md), so this is
no independent check of those. The machine had 32 cores and a load of 130 to 250.

**No acknowledged write was lost, no refused write was executed, and no VM ran twice.**

| build | trials | migrations | faults | requests | findings |
| --- | --- | --- | --- | --- | --- |
| the engine and real guests, just before f7aa1b11 | 16 | 238 | 419 | 3.1 million | none |
| 278b9c97 | 27 | 604 | 723 | 5.5 million | an agent froze in three trials, and crashed in one |
| b757c888, with 0580a76d | 18 | 500 | 300 | 3.2 million | one event was missing |
| adee2484 | 8 | 208 | 63 | 2.0 million | none |

The drills' own faults and their ledgers' requests are not in these counts. Three drills are new: `split_ledger`, `deadline_ledger` and `save_ledger`.

## What it found

**A source's agent froze for good as a link closed.** The timeline asks the link for its bottleneck under the host's lock. `Link::close` held the
link's mutex while it joined pumps that were waiting for the host's lock. The simulator could not see that, since it has no `Link`. The stacks of two
frozen agents showed it, and b757c888 mends it. The test is `Links.SayHowTheyAreDoingWhileTheirClosingWaitsForAPump`, which fails without the mend.

**An agent crashed as it resumed a save.** The faulting address was in `pthread_detach`, which reads a thread that may have ended and unmapped its
stack. Threads now begin detached (0580a76d). It was seen once, and has no test, since we cannot time that race.

**A `vm label` left no event,** when the operator's machine heard nothing for four seconds in mid-command (churn, seed 67100). The event is a
write of its own, after the labels'. It is open.

The check itself was wrong twice. It took a drain's sums for the status of its first migration, and a drill could destroy the only copy of the template
that later ones need. Both are corrected.

## Guests of full size

Three VMs of 4 GiB, whose template both hosts held, were drained five times at 1 Gbit/s and then saved, at b757c888. Each had four clients with ledgers, and one
also had `redis-benchmark` with 20 pipelines. One destination was frozen for 4 s, and one lent process was killed, which aborted that drain. None of 75,540
acknowledged writes was lost, and no connection broke before the save. The worst stalls were 0.3 to 0.66 s, on that busy machine. This was one run.

## Earlier reproductions

Of 194 scripts of earlier bugs, 189 held at 278b9c97. Four of the rest held once the freeze was mended, and the other is the known slow return of gaps.
Of 46 at adee2484, 44 held, and two could not run without `faketime`.

## What was not checked

Real guests, `fleet rebalance`, `drain --to-disk` under faults, rolls that split or save, and an upgrade under load. The scripts of earlier bugs in security were not run.

## Tests that became less strict

- `./dev test` leaves the planted bugs, the fuzzers and the cluster tests under the thread sanitizer to `--all`.
- The test of a damaged save flips a bit in every 64 KiB of half the file, where it changed one place.
- The simulator's judge skips the sharing of a VM that was saved later, lets a save's epoch lead the registry's, and forgets old disks after a forced resume.
- A retired process has a minute to let go of the arena, where it had to have done so at once.
- The row "only the hottest" of the planner's table needs resends now.
- Of the new scenarios, `crowd`, `herd`, `packed` and `sandboxes` are in no test of real processes that goes through the scenarios.

## A second reading of the changed tests

Another AI model, which had written none of Caravan, read the changes to existing tests that nobody had checked. Its verdicts are model-labelled.

| commit | test | verdict |
| --- | --- | --- |
| 4df39f85 | `test_a_roll_halts_when_too_many_hooks_fail` | It was looser, since two failures now also reach `--max-unavailable`. It asserts the reason now. |
| 4df39f85 | `RollTest`, `test_hosts`, the ports, the namesake in `test_second_copies` | As strict. They state the new behaviour as exactly as the old. |
| 4df39f85, f7aa1b11 | `StoreFile`, and four known defects that became plain tests | Stricter. |
| a947bd30 | The refusals in `test_vm_commands` | They were looser: a whole host refused, and no longer one busy VM. `test_nor_does_one_that_names_a_vm_that_is_busy` has that again. |
| b0931964 | The oracle | A little looser. Once a story has let epochs lead, it accepts a new record for a source that has the VM, even while a move is open. |
| b0931964 | The story of saves | A little looser. A paused VM that is killed while it is resident counts as having resumed, and copies that are half saved are not cleared away. |
| 278b9c97 | `Order`, the fuzzer, `Trap` | As strict. The old case of a full connection has another answer by design, and its later write is still held back. |
| 278b9c97 | Two scripts of defects | Removed with their defects. `Order`, `LentRequests` and `AcrossTheCommit` have the cases, but not on real processes. |
| 278b9c97 | `test_a_large_scenario_commits_at_a_small_scale` | Narrower. It keeps its limits by `--compress off`, so of the large scenarios only `collected` runs with the default. |
| 7f5057ec | `ChangesInEtcd` | As strict. It is `CatalogueTest.GivesTheChangesBetweenTwoRevisions` now, on the store that members use. |

Two new tests had a race, which was found by reading. A damaged save was put right by rewriting the whole file under an agent that keeps reading it.
And the VMs of a rebalance grew between their creation and their pause, so on a slow machine the last would not have fitted.

Two new exceptions, to P4 and P13, were cases in which a protocol can do better. They are [open bugs](open.md) now.

## The tests of real guests, and of a replaced runner

An AI model that had not written them read these changes between 004da969 and d3b5dc6d. It did not run the tests of real guests.

| test | verdict |
| --- | --- |
| `test_a_script_uses_the_console_before_and_after_a_move` | A little looser. It waits for the event that it used to expect at once. No guide says how soon an event is listed. |
| `test_a_vm_whose_state_folder_is_not_mounted_is_not_called_lost` | Stricter. It was expected to fail, and now asks for the exact state, the note and the refusal of a deletion. It no longer waits for the guest to boot. |
| `test_a_lent_guest_outlives_its_process_on_the_source` | Stricter. The keeper's case was expected to fail. Its kill of both at once is a test of its own now, which asks for answers where it asked only that the VM not be `lost`. |
| `test_a_lent_guests_writes_are_on_its_sources_disk` | As strict, with one more case. |
| `test_no_power_cut_during_a_move_loses_a_flushed_write` | As strict. It draws the same dice and strikes the same hosts, which have a larger disk and more memory. |
| The test of PostgreSQL | It is new. Like the last, it only prints how its moves ended, so it would pass if none of them committed. |
| `test_a_runner_that_was_replaced_starts_no_hook` | As strict, and it no longer rests on luck. With the whole last look of `clear_for_hook` taken out, it failed 6 times of 6. |

With only that look's checks of the hold, of awaited hosts and of who is in charge taken out, that last test passed 3 times of 3. A cancel notes an interrupted host's hook as forgotten, and the look's fourth check then stops the runner.
The old test cancelled in the same way, so by reading it did not hold the runner to those three either. A test in which another runner takes the roll over might.

## The shared reproductions at d3b5dc6d

248 cases ran once each, at a load of 100 to 480, and 246 hold. A case can hold because its fault missed, and none was traced.

| case | result |
| --- | --- |
| `memory-in-gaps-returns-slowly` | `BROKEN`, at 355 to 438 MiB/s. It is a [known defect](open.md#an-agent-or-a-host-is-burdened). |
| `viewer_runs_a_command_as_the_operator` | `ERROR`: the case's own TLS connection to the member was closed. That happened again when it ran alone, so the case has no verdict. |
| `long-revocation-list-ruins-the-authoritys-folder` | It holds, in 277 s. A first run was cut off by this check's own limit of 240 s. |

The retired cases were left out. So were those of `stress`, the four that build the package, and the three that build an earlier commit.
