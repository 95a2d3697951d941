# Races in the tests of commands

## The problem

CI runs once, and about every second run one test lost a rare race, a different one each time. This entry covers the harness and `tests/cluster/test_[m-z]*.py`.

## How we looked

We read each test, and asked what happens if any process stands still for a few seconds. Then we provoked that with pytest plugins, which are not kept. Each ran once, on a machine with a load of 100 to 300.

| provocation | tests | failed |
| --- | ---: | ---: |
| The test stands still for 2 s before each of its steps. | 381 | 9 |
| etcd stands still for 0.2 to 0.7 s, with 0.1 s between. | 269 | 0 |
| One agent stands still for 0.3 to 0.9 s, with 1.2 s between. | 368 | 11 |
| The same after the mends, with the agents' logs, events and publishing late too. | 322 | 3 |

Eight of those eleven, and two of the three, took our own `SIGSTOP` for a fault point, as far as we can tell, which no busy machine causes.

## The races

"Seen" means that we saw the test fail so, under a provocation unless it says otherwise.

| test | cause | mend | seen |
| --- | --- | --- | --- |
| `test_a_pause_outlasts_a_cut` | **The product.** A source that had reported a pause still sent the shared frames that its recalled guests had asked for. The guide promises only heartbeats. | Those wait for the end of the pause. `Waiting.APauseHoldsBackWhatARecalledGuestHadAskedFor` fails without that. | yes, at a lower rate |
| `test_a_drain_is_shown_live_and_then_with_its_reason` | Whether guests that write are lent before the end depends on the measured rate. The browser also raced the drain. | The guests only read, and the drain is slowed once the first is verified. All three phases then stand for a minute. | yes, also unprovoked |
| `test_a_pause_brings_guests_home_...`, and three more of `test_suspension.py` | Half of the drain lasts 2 s, in which two commands had to start. | `Helm` watches and slows the drain over a connection that is open already. | the first |
| `test_a_source_shows_what_a_dead_destination_left_unsettled` | The doubt began only if the test froze etcd within a lease, and the copies were kept for only 1.5 s. | A gate holds the source's call that would settle it. | yes, both |
| `test_a_drain_whose_destination_dies_as_it_wins_...` | The command gives up only 0.5 s before the source takes the VMs back. | The same gate. | no |
| `test_a_drain_that_is_in_doubt_...`, `test_a_silent_source_is_not_called_empty_...`, `test_a_copy_is_not_revived_while_...` | The test had to stop a second process within a lease of a fault point. | With `stop_at(point, also=...)` the kernel sends that signal, as the agent removes the point's file. | yes, all |
| Both users of `nearly_fill` | etcd became full too soon. We infer that a compaction copied the large values beside those that it removed. | The ballast is in values of two pages. That also spares the disk 65 defragmentations. | yes |
| `test_no_leave_is_given_while_etcd_refuses_writes`, and the three tests of a drain's progress and terminal | Each raced a drain of 3 or 4 s. | The drain is slow until the test has acted. The test of plain lines only has a longer one. | no |
| `test_rounds_are_reported_without_the_source`, `test_guests_that_outrun_the_link_...` | They polled for a passing state by starting commands. | `Helm` sees every status. | no |
| `test_a_host_cannot_open_migrations_without_limit` | It started `protoc` between heartbeats, so its earlier links lapsed. | The harness remembers what it has decoded. | yes |
| `test_a_guest_never_sees_a_frames_earlier_contents` | A lapsed lease rightly breaks a client's connection. | Its clients ask again. `test_clients.py` still allows no break without a measured stall. | yes |
| `test_a_lent_vm_is_described_...`, `test_a_third_host_has_no_part_...` | They read `lent` once, and a stall recalls the guests for a moment. | They wait for the loan. | no |
| `test_a_file_is_written_again_from_memory` | The first agent could mend the file, and be killed before it said so. | It is killed first. | no |
| `test_rounds_are_reported_without_the_source`, again | It numbered the last round by counting commits, and a stall can abort a round. | It reads the round's id from the log. | no |
| `test_vms_resume_once_...` | `migration watch` finds a save by its event, which can come after the drain has ended. | It waits for the event. | yes, with late events |
| Every use of `stop_at` before a thaw | An agent removes the file before it stops, so the thaw could be lost. | The wait ends once every thread has stopped. | no |
| Every wait for a process to end | With a `pid_max` of 32,768, the numbers went round in 4 s, and `/proc` also answers for threads. | `process_state` ignores threads, and `watch_end` goes by the time of birth. | no |
| Six assertions on an agent's log | It is written in the background. | `wait_for_log`. | no |
| `Fleet.roll` | A short roll can end between two looks for its runner. | An ended roll counts as begun. | no |
| `test_migrations_share_workers_...`, `test_a_listing_can_go_by_...` | Each read once what is only soon true. | They wait for it. | no |
| `test_refusal_sweep.py`, for a running agent or member | strace stops every call of every thread. Starved, that alone broke a migration's link five times, with no call refused, and it was committing 4 s after the test had given up. | The limit stays. A tracer that has refused fewer than five of a command's calls leaves at half of it. | yes, once in CI |
| `test_a_hook_is_stopped_in_time_...` | **The product.** An overdue hook was signalled only after a search of all processes, which we infer took over 3 s. | Its process group is stopped first. | yes |
| `test_vms_leave_by_priority_...` | **The product.** The second slow commit [stranded the last wave](deadline-waves.md#other-choices). | Another pardon. | yes |

## Two more, on a starved machine

| test | cause | mend |
| --- | --- | --- |
| `test_a_refusal_stands_though_its_source_could_not_record_it` | A command waits only 0.75 s for etcd to take [the end that it reports](bug-reported-abort.md), and etcd took 0.3 s for a read. | The command's output is a full pipe, so it cannot exit before the test has seen the write. |
| Three that fill etcd, in `test_member_upkeep.py` | Copies of their large values raised the alarm when 2.5 of 4.2 MB were in use. Each further key then waited for a round of upkeep, and a rest four times as long. | All values but the first are small. In 12 runs on a busy machine, etcd was then full after 8 to 11 s, and at the first round. |

## What went wrong

- We first started the page's drain slowly and then raised its rate. The planner had by then judged the guests too busy for waves, and lent none before the end.
- `watch_end` is too strict for `caravan down`, which rightly returns while the kernel is still ending the processes. That test failed once under the thread sanitizer. It now asks, as it did before, whether the process still has its program.
- A command that runs in the foreground can find its source stopped by `also`, and exit with 5. So the point is set after the command has returned, or the command runs in the background.

## What is left

- A command takes an agent that is silent for 1.5 s for unreachable, and gives etcd 3.5 s. A longer stall fails almost any test.
- If an agent's events are late, `migration watch` of a save that has just ended says that there is no such save.
- `Helm` needs the test's own process to run within about 2 s.
- `test_a_dry_run_says_whether_it_fits_...` holds a rate that is measured for 0.6 s to a factor of two. It passed 12 times of 12 with stalls of up to 0.35 s.
- `test_standstill.py` has limits on the real clock, which we kept.
- A destination that has refused closes the record after 2 s, so a command must pass that refusal on sooner.
