# Races in the fault suite, and in `test_a*.py` to `test_l*.py`

## The problem

CI runs once, and about every second run some one test lost a rare race. So we read each of these tests, and asked of each assertion how long a standstill would break it.

## How we looked

| method | what it found |
| --- | --- |
| The whole suite with 24 workers on 16 busy cores, and the sanitized tests with 16 | Four failures in these files, and one test that took 203 s of the 240 allowed. |
| A pause of 2 s before each command of a test, for 362 tests | 19 failures, nearly all in tests that race their own drain. |
| Agents whose log is 0.3 s late, their events 0.6 s and their publishing 1.5 s, for 230 tests | One old race, and one that we had just added. |
| A pause of 0.8 s before each strike at the steps of a commit, for 75 trials | Nothing, once the judge was mended. |
| 3,920 timed calls of `fdatasync` on the busy machine | The slowest took 40 ms, so we left etcd's data on the disk. |

The tests' own process was the slowest part. Linux shares processors out by session, each daemon has one of its own, and all the workers had one between them.
A worker waited for a processor about seven times as long as it ran, and an agent twice. Each worker now has its own session.

## The races

"Seen" means that the test failed by itself, and "provoked" that it did with one of those delays.

| test | cause | mend | failure |
| --- | --- | --- | --- |
| `test_faulted_drain` | The strike came 1.4 s after the destination had stopped, so the source had rightly retracted its leave. Holds of 0.1 to 0.3 s are usual on a busy machine, and a lease is 0.4 s. | The trial times its hold. One that is longer than a lease is a freeze of that agent, and is judged as a further fault. The summary counts those. No thread is started during a hold. | seen |
| `test_endings.py` and `test_amnesia.py` | The source had to be killed or cut off within a lease of the destination's stop. | The kernel stops the source in the same instant. | no |
| `test_unconfirmed_copies_*` | Killing the destination reads all of `/proc`, and the source takes its guests back after 1.5 s. | The source is held meanwhile, and killed once it has logged `unconfirmed`. | no |
| The second of P4, in `test_resuming.py` and one ending | The clients are threads of the test, so its own standstill counted as the guest's silence: 1.01 and 1.10 s. | The time by which a thread beside them overslept in that silence is taken off, once. The trials already allow twice that, and the disk's delays. | seen |
| `test_a_short_cut_ends_with_new_connections_*` | The drain ended before the test looked at its connections. | It looks throughout, and judges the last link that it saw. | seen |
| `test_dialling.py` | It waited for `suspended`, which passes. | It reads that from the log. | no |
| `test_the_state_folder_is_not_believed` | It copied a folder in which the agent renames files. | The agent is frozen meanwhile. | no |
| `test_writes_before_and_during_a_drain_*` | Under the thread sanitizer and short of processors, the agent did not keep up with 40 guests. | The guests come to rest after 20 s or more, which is long after a release build has drained them. The clients write on. | nearly |
| `test_commit_each.py` | The drain could end before the test stopped it, and a kill could fall between a round's list and its word. | It runs at 8 Mbit/s until two VMs have moved, and then at 1. | provoked |
| `test_doubled_up_vms_are_parted_*` | A move of 3 s could pass unseen. | Each crawls until its runner is dead. | provoked |
| `test_a_slowed_vm_goes_on_*` | The VM was slowed for only 2 s. | A lower rate makes that 8 s. | provoked |
| `test_gaps.py` | If the drain had ended before the cancel, for which 1.4 s sufficed, its loop never did. | The drain is slower, and the cancel must succeed. | provoked |
| `test_a_refusal_stands_*`, `test_last_agent.py` | A dead host had to be taken for alive, which lasts some 4 s. | The test plays a member that keeps the host. | provoked, the first |
| `test_a_roll_is_paused_resumed_and_cancelled` | The pause could come before the first host had begun. | It waits for the hook. | no |
| `test_a_lent_guest_serves_nothing_*`, `test_retries_never_give_*`, `test_a_moving_vm_counts_*` | Each read one listing, in which a guest might be at home or a copy not yet made. | Each waits for the state that it starts from. | no |
| Five lines of logs, one event and one memo | They are written in the background. | The tests wait for them. | no |

## Our wrong guesses

- We first stopped the source with the destination, and still started the drain with `--detach`. That command watches the source for a moment, and exits with 5 if it is frozen. It now runs in the background.
- We tried to hold a source at `unconfirmed`. A source passes fault points only as it handles messages, and it has none once the destination is dead.
- We did not stop the other agent in the 170 trials. Its log would lack its last fault points, from which the judge works.

## What is left

- A standstill of an agent for a lease, while it has leave, rightly ends that leave. The six tests of a full destination hold one for seconds.
- The late cuts of `test_resuming.py` must strike within 2 s, and the others within 4 s. One came too late once, with nine tests on four busy cores. They now start one command fewer first.
  The tests of growth, of the audit and of crashes have 3 to 8 s.
- An agent that is stopped waits 200 ms for its last event to be delivered, and `test_a_follower_outlasts_etcd_*` needs that event.

## What a whole run found afterwards

- A trial killed one of 40 guests on the destination as its list was written. The destination withdrew the list, and kept the other 39 copies in quarantine until the source had taken them back, some 50 ms later.
  A listing in that moment called them `unknown`, which was true, but the judge allowed that only of the victim. It now allows it of a fellow that does go back, with that note alone, until the source has served it.
  The same holds if the victim is frozen. The victim's own limbo lasts until the last of them is back, since it may run at home before etcd has it there.
- An abort now sends a lent guest's clients home, for 2 s. `test_a_forged_balance_*` demanded a broken connection, and now demands that any answer comes from the source, with the true bytes.
  `test_retries_never_give_*` waits for those redirects to end.
- `test_a_drain_outlives_one_cut_or_reset_after_another` started a dozen commands during a copy of 9 s, and lost that race with five tests on four cores. It now takes the copy's progress from `ss`.

## On a machine that has lost half of its processor time

No assertion or limit was changed.

| test | cause | mend |
| --- | --- | --- |
| `test_no_guest_waits_for_a_way_back_*`, in a relay | The drain was never `lent`. `--bandwidth 10mbit` binds the way back too, at 305 pages a second, and a long loan needs 300. So a probe that measures a little less makes the relay a pre-copy, as its guide says. | The source is held at its first loan (`FIRST_LOAN`), which is `lent` or else `auditing`. With pre-copy forced, 12 runs of 12 passed from there. The endings that need a loan do the same. |
| `test_faulted_drain`, with the source frozen as a commit wins | Guests seemed silent for 5.1 and 5.3 s, and for 3.2 to 3.3 s even in runs that passed. They had long been running. Their clients had the new address only from a listing of all hosts, which waits for the frozen one. | Once the source is silent and the list is written, the operator also lists the destination alone. The same trials then show 0.5 to 0.8 s, in four runs each. |
| The endings that lose etcd before leave | The source was held until three members had died in turn. That once took 6 s, and cost it the link. | The members are stopped with one signal each, and killed once the source goes on. |
| The same, with 40 guests | The final checks asked one guest at a time, and the test ran out of its 240 s. | They ask four at a time. |
| `test_a_full_destination_with_leave_*` | A lease ran out while the destination was finding etcd again, so the source rightly retracted its leave. | Once it has left the guests alone for 5 s, the source is cut from etcd until the destination has written its list. All three cases then pass with the destination frozen for 1 s. The 5 s themselves still need an unbroken lease. |
| All six tests of a full destination | The source could retract its leave while the cuts were being made. | It is held together with the destination. |

Two things still rest on the machine. They failed at loads of 530 to 780, with about 45% of the time stolen, when a trial took several times as long as usual.

- The second of P4 is timed on the real clock, by clients that are threads of the test. Eight tests saw silences of 1.04 to 3.04 s. In one, the source's own figure was 98 ms against the clients' 1.35 s.
- The late cuts must strike within 2 s. To take the copy's progress from `ss` was no mend, since two of six drains still committed before the cut, so that was left out.

`test_a_timeout_does_not_wait_for_etcd` once timed out before its first link was up. In that minute the drains of seven rigs waited 4 to 19 s for theirs, where 0.15 s is usual.
[A dial waited for a lock of the kernel](bug-dials-wait-for-interfaces.md), we infer. The test is unchanged.
