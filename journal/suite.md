# The suite's time

## The problem

`./dev test` took 43 minutes on 32 cores. Its nine stages ran in turn, the cluster tests had 8 workers, and a wait started `caravan` every 20 ms.

## What we measured first

These are single runs of f4877fe's tests, on a machine that others were using.

| part | time | processor time |
| --- | ---: | ---: |
| The release cluster tests, with 24 workers, at a load of about 100. All passed. | 569 s | 8,450 s |
| The tests in simulated time | 369 s | 3,459 s |
| The 86 planted bugs | 867 s | 5,934 s |
| One `caravan host show`, of which `--version` alone needs 21 ms | 56 ms | 56 ms |

So the suite is bound by processors, and the cluster tests bear far more neighbours than they were given.

## The options

| option | verdict |
| --- | --- |
| Give the cluster tests 20 cores and the rest 12, by `taskset` | Not built. Either side idles while the other has work. |
| Run all that has no real clock under `SCHED_IDLE`, beside the rest | Chosen. A test that wakes takes its processor at once, and no core is left idle. `make` runs the graph. |
| Back off every wait | Only for conditions that are dear, and never past the deadline. A cheap condition, such as an agent held at a fault point, must still be seen within a lease. |
| Hand each worker one test at a time, with the fault suite first | Chosen. xdist's default hands out runs of 15 neighbours, and the twelve crowds are neighbours. |
| Have each planted bug name the seed that catches it | Not built. Of the first 46, all but one fell to a seed under 800 or to a scripted test. The cost is compiling, above all for the nine bugs in headers. |
| Precompiled headers | Not built. A unit takes 4 s here, and they would spoil the cache that the planted bugs' copies share. |

The gain of each change by itself was not measured.

## What went wrong

- Four tests of a thousand VMs ran side by side, took the load to 750 and timed out. They now take turns.
- The first whole run met a test that started its own program as a member of etcd. That ran every test again, without end. A local cluster now starts only a program named `caravan`.
- Idle priority means what it says. On a machine that others keep busy, the builds hardly advance.
- `test_a_fault_storm_fetches_each_shared_frame_once` failed under the thread sanitizer, by 0.5% of its bytes. Its drain took 49 s there, and 12 to 20 s in our runs, with up to 92 recalls.
  Pages that the end of a loan sends again were in no figure of the report, and the test allowed headers only for the footprint. We did not reproduce the excess on real processes, so we do not know the share of each.
  `pages_dirtied` now counts those pages. The test allows no frame at all beyond the report's, where it allowed 3%, and 3% of headers on all that is sent. Sanitized tests get two cores each.
- A worker's count of ports came to 10080, which Chromium refuses, so a page never loaded. The count now starts above it.
- The browser's driver once exited as it started. We infer that another connection took the port which Selenium had picked and let go, since its log was not kept. The test now holds that port.
- `test_it_ends_its_deleted_vms_and_leaves_the_name_to_its_successor` failed once. We had only the end of the output, which named no test, and the folder that the test kept. The output now ends with what failed.
  The logs showed an agent that stopped, and then nothing for a minute. We first suspected the next agent's start, but it had written no line. The test waits for the agent's parent, `nsenter`, which stops itself when it sees its child stopped, and so can do that after the thaw.
  With `sleep` as the child it stayed stopped after 199 of 200 thaws, and with a shell as the parent after none. We did not see the test itself fail again.
- Most of the cluster tests then ran once at a load of 120 to 290, to draw out other races. Two failed. One removed a folder in which its agent was writing. The other needed a new agent to reach etcd within a lease, and three more were staged like it.
- The thread sanitizer once took the freeing of a fake member's call for a race with its start, since gRPC orders them where the sanitizer cannot see. The fake now frees no call.
- `test_a_fault_storm_fetches_each_shared_frame_once` failed again, under the address sanitizer, with no fault on a shared frame. Its template crosses in 0.1 s, so we infer that it had landed before any guest ran.
  The link is now held to 2 Mbit/s until guests have faulted together, and every assertion stays. Its next assertion was as thin: 56 of 12,473 faults were shared between guests in one run.

## About every second run failed

Three whole runs failed just after a run of the same commit had passed, each by one test. To mend the test that had failed was not enough, since there were many more of its kind. So we did three things.

**We looked for the races before they struck.** Every test on real processes was read for them ([the fault tests](races-in-fault-tests.md), [the others](races-in-command-tests.md)). Meanwhile the suite ran with 24 workers on 16 cores, beside builds.

**The tests have more room.** The suite had used 82% of the machine on average, while the hosts under test keep leases of 0.4 s. There are now 16 workers on 32 cores where there were 24, and 10 under a sanitizer where there were 16. Release 0.1.0 had 8.
clang-tidy took 10,183 of the suite's 41,000 processor seconds, and now runs only on files whose inputs have changed since they passed.

**Each worker has its own share of the processors.** Linux groups processes for scheduling by what `setsid` gives them. Every agent had a group of its own, while all the workers and their commands shared one.
So on a busy machine a test slowed far more than the drain that it was racing. We know this from the kernel's rules, and did not measure its gain by itself.

The C++ tests ran 24 times on six busy cores, and one run failed, by a leak after its test had passed. OpenSSL's exit handler had run while gRPC's threads were ending, so they never freed their random generators.
With a slower allocator that happened in 14 of 120 runs. The tests now end as the command line does, with a leak check and no exit handlers, and it happened in none of 96.

## The stages run in turn again

All four runs of CI with overlapped stages failed, so the goal of 20 minutes was given up. `tests/stages.mk` is last in fdb27b37. No test on a real clock has a compiler, the lint or a planted bug beside it now.
There are 10 workers on 32 cores, and 8 under a sanitizer. A failed run ends with each failed test and its assertion.

Two runs of the release cluster tests, at loads of 50 to 300, each took about 20 minutes. One test lost a race in one of them: `test_the_upgrade_waits_while_a_member_is_or_may_be_a_bare_etcd` asked a member that served but did not work yet.
It now waits for that state. Every other failure had a fixed cause in a change of that day.

`LumenfieldOnALongLink` stalls for 91.0 ms, where its limit is 90. We first suspected the registry or the new order of writes. But 0.1.0 gives 72 to 103 ms over seeds 1 to 20, and passes 90 in seven of them, while this code gives 74 to 91 ms over seeds 1 to 8.
So the limit had held by its seed. The limit and the seed stay, and that assertion is expected to fail.

`test_a_dump_gives_way_before_a_migration_that_began_after_it` once froze its VM in the middle of a step, so the dump was rightly refused. It now freezes the VM while that is paused.

## An independent reading of the changed tests

Somebody who had written none of them compared these tests with those of 0.1.0.

| row | test | verdict |
| --- | --- | --- |
| K97 | The fault storm | Stricter. It has every old assertion, and one more. The link is slow until the storm has come. |
| K98 | `HeldReplyAtEachPhase` | The limit of 1,500 ms is back as an expected failure. What stops a worsening is 1,545 ms, and 1,475 for the quickest phase. |
| K99 | Restores that give leave first | They had lost the loan without leave, whose old staging raced the 1.6 s after which a new agent resumes such VMs. `test_forgotten_loans.py` now has it. It demands the quarantine if the agent starts within 1.5 s, and stages the other order for certain. It passed 20 times of 20, and does not run sanitized. |
| K100 | `longest_wait`, in four assertions | It was looser, since a standstill of the test was taken off. They are as in 0.1.0 again. |
| K100 | A hold that outlasts a lease | Looser, with cause, since that hold is a freeze. Nothing bounds how many trials are judged so. |
| K100 | VMs in limbo | The fellows' excuse is narrow. A victim that was only frozen, and never went home, was excused without end, and no longer is. |
| K100 | The guests of `test_clients.py` that came to rest | It was looser, if the drain took over 20 s. They work without end again. |
| K100 | The outcomes | They have the old limits. One is expected to fail, by at most 2%. |
| K101 | The restaged `Loan` test, and the tests of commands whose races were mended | As strict. `test_audit.py` also accepts a true answer from the source. |

These changed between fdb27b37 and 469a55b7.

| test | verdict |
| --- | --- |
| Exit code 5 with a muted source | Looser, with cause, since only its agent can call a host empty. It is allowed even if the source was back in time, and `source_empty` does not narrow it, since a resident always stays. `test_switching_off.py` demands the 5. |
| The simulator's excuse of a stall | Looser, with cause. It excuses only a figure that is left out, and no standstill or wrong figure. Any earlier restore in the run counts, even one that did not touch the migration. |
| The restaged scripts of the simulator | As strict, and the one that deletes 40 guests is stricter. `AGuestThatWasDeletedByForceOnTheWayDoesNotArrive` now avoids the order in which the source reaches etcd before the word does. Members no longer fail under a script, only under seeds. |
| A hung disk | As strict. It demands exit code 5 and the cause, where it demanded 0. |
| A wiped host's template | It keeps its assertions, but deletes the wiped host's record first. `test_unreadable_templates.py` has the record that stays. |
| The store file's size | Stricter about other files. An unmarked file of 0.1.0 with another cap is now refused, and left whole. |
| The upgrade | Stricter. It gained a wait for a state, and dpkg may no longer ask a question. |
| Dumps | As strict. One test now freezes its VM between steps. |
| A silent source, revivals after a restore, and `host delete` | As strict, or stricter. Each follows a rule that refuses more. |
| Pipelines across a recall, and asyncio's cluster client | Two tests that passed are now expected to fail. Both are in [open.md](open.md). |

The tests that the registry replaced, such as those of forged records and second copies, were not compared with their successors. Nor were those of the page, the package or certificates.

## The simulator's restore lost revisions

Seed 1148 with `--random-planner` said that a lying host had erased an event. The simulator restored a snapshot key by key, so the revision could end below the snapshot's, which a real restore keeps. Events then had keys from the future, and the next writer cleared them as forged. The simulated restore now reaches the snapshot's revision. The judge is unchanged, and the seed makes the same call and passes.

## Room for 0.3.0

`./dev test` took 55 minutes, and for half of that the machine was mostly idle.

- The three builds, the two earlier releases, the lint and the tests in simulated time now run first and side by side. The C++ tests on a real clock used to run beside the seeds, and now follow them.
- The cluster tests have 16 workers where they had 10, and 10 under a sanitizer where they had 8.
- The planted bugs, the fuzzers and the cluster tests under the thread sanitizer moved to `./dev test --all`. No limit or seed changed, and nothing is retried.
- Every test's unit was compiled with the path of its checkout, so no other checkout's cache served it. Only `tests/main.cc` has that path now.

**Release 0.1.0 is still built, and is no stored fixture.** Its running VMs cannot be stored, and stored certificates would expire. The build is cached, and runs beside the others.

### What a compile costs

These are processor seconds of one run each, on a busy machine.

| | `outbound.cc` | `runner.cc` | `loan_test.cc` |
| --- | ---: | ---: | ---: |
| GCC 12, as we build | 14.8 | 9.8 | 19.9 |
| GCC 12 at `-O1`, with the libraries' headers precompiled | 13.8 | 8.8 | 17.2 |
| Clang 16 at `-O1`, with the same | 8.0 | 5.9 | 12.1 |
| Clang 16 at `-O0`, with the same | 7.0 | 4.4 | 9.0 |

Two thirds of a unit is the parsing of headers. The vectors of variants in `protocol/events.h` cost 2 s in every unit that includes it. Nothing was changed.
Unity builds would share that work, but names in the files' anonymous namespaces collide.

## A count that depended on the neighbours

`test_nor_does_it_ask_the_kernel_about_each_of_those_vms` passed in one whole run of ea7c623e and failed in the next, with 69 questions where it allows 59.
The test was right. A starting agent asked the kernel about every guest on the machine, but skipped a question wherever two guests' inodes had consecutive numbers. That depended on what else was making files.
The agent now asks only about guests that hold a lock in which it is interested, and the test also demands that no question names an inode.

To look for more of that kind, the first 750 cluster tests of 7906e56e ran once at loads of 90 to 200. One failed, at a load of 156: `test_a_timeout_does_not_wait_for_etcd` waited over 5 s for its command to end. We did not find the cause, and changed nothing.
At a load of over 200, `GrpcSecurityTest.ServesOperatorsAtOnce` and `OwnershipTest.TheLargestGroupHasOneOwnerThroughoutItsTransferAndCanBeTakenBack/Etcd` each failed once, the second by a call's deadline.
Workers that are pinned to cores of their own have not been tried.

## Three failures by chance

Three tests failed in one whole run of 004da969, having passed before.

| test | cause | mend |
| --- | --- | --- |
| `Bench.FailsWhenTheDrainDoesNotEndAsExpected`, under the thread sanitizer | The member died in 8 of 120 runs of that benchmark. The sanitizer could not see that gRPC's queue orders the start of an operation before its event, and reported a race between the two. Any test with a member could have failed so. | `tests/tsan/runtime.cc` shows it that order, tag by tag. Nothing is suppressed, and 120 runs of 120 then passed. |
| `CrowdingTest`, under the same | The fixture was its own server, and began to be destroyed while that ran. | The server stops first. |
| `test_a_viewer_sees_everything_but_memory_and_changes_nothing` | It compared two readings of `host list`. A host notes its link's rate up to 5 s after a migration, which is the likely difference; the log was cut. | The viewer's reading is compared with two equal ones around it. It passed 20 times of 20 under the address sanitizer. |

## A machine that loses half of its time

Seven cluster tests failed in one whole run of d3b5dc6d, an hour after the same tree had passed on the same machine. That stage took 2,192 s where it had taken 1,000, and the kernel counted much stolen time: 13 of the machine's 126 processor hours since its start.
Four of the seven were benchmarks of `test_programs.py`. Those are neighbours in the order, so up to 16 ran at once, each with as many as 100 busy guests.

| option | verdict |
| --- | --- |
| Go back from 16 workers to 10 | Chosen. Releases 0.1.0 and 0.2.0 passed with 8 and 10. |
| Pin each worker to cores of its own | Not built. A benchmark would have three cores however idle the rest were, and pinning does not return stolen time. |
| Start a test only while a quarter of the processors' time is idle | Chosen, in `pacing.py`. Stolen time counts as busy. A worker waits for eight minutes at most in all, so a machine that others keep busy still finishes. |
| Run the benchmarks last, four at a time | Chosen. They no longer starve each other, or a test that keeps a short lease. |

No limit, seed or workload changed by these, and the gain of each by itself was not measured.
