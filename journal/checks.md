# Independent checks

In an independent check, somebody who did not write the code holds it to [its promises](../docs/promises.md). This entry keeps them
all. Each says something only of the commit that it names. In particular, all in the table below came before P9, and before the tests had
[a stricter judge](simulation.md), which found bugs that they had passed over. The bugs that they did find are in [bugs.md](bugs.md).

A *soak* is a long run of the fault suite. The last column counts drains between hosts on separate machines that were made to fail.

| at | soak: 1,345 trials | simulation | 22 planted bugs | 10 million inputs a fuzzer | drains on machines that fail |
| --- | --- | --- | --- | --- | --- |
| `17af38f` | 1 failed: `template list` left out a host | 3 of a million seeds failed: a resident stalled in two (P6), and the oracle erred in one | caught | no failure | 75 |
| `df5dc5c` | 1 failed: part of a huge page was not given back (P5) | 1 of a new million failed: the simulated operator erred | caught | no failure | 74 |
| `1137095` | 1 failed: the test waited in vain for a freeze to show | 2 of a new million failed: a deleted VM ran on, and VMs that had exited were committed | caught | no failure | 84 |
| `117c2fb` | all passed | the first 450,000 of that million passed | not run | not run | not run |
| `9c5fbc4` | 1,344 passed, with a new seed; 1 was skipped, as its drain never showed `auditing` | a new million passed, from 15,000,000 | caught | no failure | 176 |
| `f97549e` | all passed, with a new seed | a new million passed, from 16,000,000 | caught | no failure | 86 |

## The soak, at `f97549e`

The trials of `CARAVAN_SOAK_SEED=234847 ./dev soak 1345`. Of the faults, 1,210 struck with an agent held
at their fault point, and 135 at a random time.

| struck while the source was | committed | aborted |
| --- | ---: | ---: |
| `admitting` | 46 | 80 |
| `copying` | 71 | 126 |
| `lent` | 116 | 173 |
| `auditing` | 62 | 75 |
| `committing` | 362 | 98 |
| `releasing` | 136 | 0 |

Each mode had about 270 of them, and 7.6 million requests were checked. The longest silence to which
P4 applied was 3.03 s. Frames were always seen to be free within 7.2 s; that is an upper bound, since a
trial may not look for the first 5.5 s or more.

## On machines that fail, at `f97549e`

Three hosts, three etcd members and the clients, each on a virtual machine of its own, for seven
minutes. There were 33 faults, at random times: 9 losses of power on a host, 4 on all of etcd at once,
14 partitions (9 of them one-way), and 6 frozen hosts.

Of 86 drains in all five modes, 57 committed, 15 aborted, 13 were refused and 1 found etcd away. The
195,307 requests were linearizable, no group was split unless by `--commit each`, and the 30 VMs that
were compared equalled their twins. The 9 VMs that were lost were owned by a host that lost power. At the
end no host had a frame in use. No VM was silent for over 3.03 s, but in two drains whose source was
itself frozen for 7 s.

## Large VMs and slow links, at `f97549e`

These were one-off runs with real processes on eight cores, and no test in this repository repeats them. In each the clients'
records were linearizable, and no frame was left at the end.

| runs | of | found |
| ---: | --- | --- |
| 448 | a cancel, a timeout or a kill early in a drain, of four sparse VMs of 64 GiB or of lumenfield at 1/8. Of these, 55 struck the survey, 6 the admission and 207 the building of the tables. | The memory was back within 2.1 s, and no VM was silent for longer. The next drain committed. |
| 21 | an abort of lumenfield at 1/8, with up to 9 GiB landed, much of it on huge pages | Frames were free within 4.3 s, and real memory within 6.3 s. If the destination was struck, no VM was silent for over 3.0 s. |
| 3 | its commit, and then deletions | Real memory equalled the frames in use exactly, on both hosts. |
| 15 | its commit, in all five modes, and new clients at the old addresses while the VMs there unmap the arena | All were redirected, and none was executed. The source's 9 GiB were back within 3.8 s, even with half of those VMs frozen. The longest wait was 44 ms; at `9c5fbc4` it was **110 ms**, over the stall's goal, and 53 ms with no other clients. |
| 15 | a cut of `heavy` at 1/256 over 100 Mbit/s, where VMs write 270 times what the link carries: in the last 12 MiB or the audit, or with `--commit each` after the first commits | VMs answered within 3.03 s, and frames were free within 3.5 s. The next drain committed in each mode, and the VMs that were compared equalled their twins. |

## Rare endings, at `1137095`

These were one-off runs with real processes, and all passed. A few of each kind became tests. The command `reclaim`, and the
hand-back by which a destination in doubt gave its frames to a resident, have since been removed (2bc1132).

| runs | of | checked |
| ---: | --- | --- |
| 60 | a full destination in doubt, and in most a second fault | The resident had its 30 MiB within 0.5 s, while etcd was away. |
| 5 | the same, cut from its source too | The VMs were home within 5 s, and the resident waited for etcd. |
| 20 | every VM killed on the destination just before it asks to commit | All ran on the source again, after a reclaim if it had committed. |
| 40 | `vm delete --force` at eight moments | The VM stayed deleted, and the others ran. |
| 126 | etcd restored at seven moments, then `vm revive` or `vm discard` | One copy ran, whichever was chosen. |
| 1,152 | a `--commit each` drain whose source is killed partway | Real memory fell to the frames in use. At `df5dc5c` it did not in 10. |

In all but the 1,152, the clients' records were linearizable, and no frame was left at the end.

## Checking the checker

A VM that was built to release its replies early failed three trials of three in the fault suite.

## With a judge of its own, at `d3c40a5` and `64ff5e0`

The checks above reran our own suite, and shared its blind spots. These two wrote their own clients and their own judge.

At `d3c40a5`, 906 trials with 8.5 million requests found seven broken promises:

| what it found | what became of it |
| --- | --- |
| With a full or read-only state folder, restarts gave out the same ports, and clients reached other VMs. | Ports are reserved in etcd ([addresses.md](addresses.md)). |
| A bit that flipped between a lent guest's write and its checkpoint reached the source. | It stands, since it cannot be told from a write. |
| A destination that died between its two confirmations cost every VM, and the drain exited with 0. | The source waits for an answer ([commit-point.md](commit-point.md)). |
| With `--commit each`, a guest outside a stuck round ran nowhere. | It is recalled ([recall.md](recall.md)). |
| Leave was given although etcd was at its quota. | The probe is a write. |
| `vm list` called VMs `lost` that answered later. | It looks at the record before and after the denial. |
| A way back that only trickled kept guests silent for 6 to 13 s. | They are recalled, in up to 1.7 s. |

At `64ff5e0`, 384 trials with 5.0 million requests found no lost write. They did find that a suspended migration's frames did not give way to
another drain, that a destination waited 30 s after a cancel, and that a restart of the source took back a final status. All three were mended by `72d7f76`.

## With a judge of its own, at `72d7f76`

It had 273 trials, 485 migrations and 3.4 million requests. Every history was
linearizable, no frame leaked or landed twice, and no host passed its cap. It found four things:

- A drain exited with 0 although its source was silent and its destination had died a second before. That has been mended since.
- A bit that flips in a page which a lent VM has just written reaches the source unreported. P1 says so.
- A lent VM whose process is stopped on the destination is not recalled. P4 says so.
- Silences passed P4's one second on a link that only trickled (1.7 s), and once with 40 VMs and a blocked stream (1.2 s). The median was 0.5 s.

It used one etcd member, VMs of up to 32 MiB, and no delay on the link.

## An independent reading of the tests that changed after `f70948f`

Somebody who had written none of them read every change to an existing fault test or judge, and asked whether it is as strict as what it replaced, given the promises
as they now stand. These had become weaker without cause. All are strict again, and the system passed them unchanged: 5,000 seeds, the scripted tests and the whole exploration.

| what | how it had become weaker | now |
| --- | --- | --- |
| The simulator's judge of P9 | Anybody but the agent that drove a migration could count a VM as committed although the destination's word said nothing of it. | The report must also name it in `missing_vms`, which makes the exit code 1. The planted bug `missing-guest-not-named` shows that this is checked. |
| Its deadlines of P4 (430a3b8) | Every `Resumed` that was sent restarted them, on the ground that no link can be made across a fault. But a destination answers a call whose way back is cut. | Only a link without a fault restarts them. |
| The exploration's judge | A source never had to finish if its destination was dead. | It is excused only if it has also lost a copy, and keeps none waiting. That wait has no end, and is in [open.md](open.md). |
| The exploration's endings | An abort in etcd and an abort without it had become one ending, so either could go unexplored. | Both must be reached. |
| The contest of modes, and two tests of its harness | A drain that never ended had been an error. It had become a figure that nobody looked at, so a fixed mode that hung was only left out of the comparison. | It is an error. |
| `Loan.NoGuestRunsOnADestinationThatHasGivenUpInTheMiddleOfARound` | Its guest's private pages were halved in c35f487. | It has its old workload. |
| `Planner.LendsWhatTheWayBackCarries` | A row was replaced that still holds. | It has both. |

These were found to be as strict as before, or stricter:

- **P3.** The rule of the word replaces every excuse for a loss, in the simulator and in the exploration. b5ddd00 only finds the right migration for a copy.
- **P4.** A stall counts anew from the leave, where P10 hands over to P4. A leave that is said again on a new link is excused only until the next handover.
- **P5.** A destination may keep a copy only while it is whole, in quarantine, and without the source's word. Section P5 of the promises says so.
- **P6 (430a3b8).** A resident may wait while a list is held back. That is looser than the old judge, but P6 lets a resident wait from leave on, and the judge still bounds the wait wherever the source can act.
- **P7 (e219f5a).** Only shares that never landed are forgiven, and the destination's own count of shares that landed twice must still be zero.
- **P8 in the fault suite.** One more ending is allowed, in which the one VM that died while its name was on its way to etcd runs on the source. The rule of the word demands that, and the VM used to be lost.
- **`vms_arriving`.** The checks that counted a host's copies now add it to `vms`, which gives the old figure.
- **`Outage.*`.** They now meet guests that are really on loan, and allow 1 s where they allowed 5.
- **Planted bugs.** Two have moved from the seeds to scripted tests, and are still caught.
- **The protocol's and the gauge's tables in b16eac2** follow the new rules row for row.

One test shows less than it did. `Planner.KeepsAFinishedCopyAtHomeWhileTheWayBackIsStarvedButNotForEver` is now told for how long the migration has been stuck, so it no longer shows
that the wait ends. Only a whole drain can, and the reading found one that did not end: its guests split a page now and then, and each split counted as progress.

A second look, at `66547a4`, found no judge that excuses a loss, and three tests that ask for less than they did, each with a cause:

- `test_clients.py` lets a client be sent home and back once for each recall that the source has logged. So it no longer notices a needless recall, but no promise forbids one.
- `test_page.py` drains twice the memory at twice the rate, because `--mode relay` no longer lends early under a `--bandwidth` of some 10 Mbit/s. That is a change in the system, which the test had noticed.
- The simulator's watch for a group that runs nowhere now needs one guest that stands throughout (4591458). The judge of P10 times each guest by itself, which is stricter.

The changes to `test_audit.py` and `test_fleet.py` remove races and keep every assertion, and the fleet's benchmark now passes over fewer VMs than it did (cec2388).
The judge of P10 takes any page that lands for the first time for progress, so the seeds cannot find a drain that only splits keep alive.
Since e49b909 it counts a page that has been overwritten at home as still to be sent. That is what "left to do" means, and its limit is the same.
`QuietGuests.DoNotKeepAStuckDrainGoingByTheirSplits` and `ALateSetback.*` hold the two drains that the reading found. Both fail at `66547a4`, and pass since ebef43e.

## The commit, at `2af1c95`, `a5b23f7` and `c11fa48`

This check shared no code with our tests. Each trial had a source, a destination and one etcd member, with a proxy before etcd that could hold, lose or delay any one request or reply.
Two to four faults struck at chosen steps of the commit, while a client stayed on every address that a VM had ever had. There were 2,396 trials, about 2.0 million requests and about 7,700 faults.
It reproduced the three known losses of `f70948f` on that commit, and none of them on `2af1c95`.

| | what it found | what became of it |
| --- | --- | --- |
| F1 | After the source lost power, the report said that only the source could have copies, and exited with 4. The only copies were in quarantine on the destination. | Mended by `a5b23f7`. |
| F2 | A destination counted its quarantined copies as in doubt and arriving, for good. | It was not tried again. |
| F3 | A VM whose process died on the destination was silent for as long as the source had no etcd. | P4 lists it. |
| F4 | The status went on naming a revived VM as quarantined, and named a deleted one as committed. | The first is in [open.md](open.md). Neither was tried again. |
| F5 | A drain exited with 0 although the destination had said that the VMs were dead. | Mended by `c11fa48`. |
| F6 | A VM that both hosts had lost stayed `unknown` while another was in quarantine. | It stands. |
| F7 | As F3, but with the destination lacking etcd. | P4 lists it. |
| F8 | **Acknowledged writes were lost.** A takeover was marked only after it had taken effect. If the agent died in between, and then the VM, the next agent said that it had never run, and the source resumed a stale copy. | Mended by `c11fa48`: the mark comes first. |
| F9 | `vm revive --force` past a destination that was only frozen left the VM running on both hosts. | It stands, in [open.md](open.md). |

## After the last fixes, at `cba40f1` and `c9126b2`

Somebody else repeated that check, and added a shaped link and a judge of P10. The link carried 1 to 50 Mbit/s, and as little as 0.1 back, with round trips of up to 400 ms and up to 3% loss.
Cuts, trickles, outages of etcd, and freezes and restarts of the destination came singly and overlapped. Of 602 drains on such links, 354 had a source that was full or nearly so.

| at | trials | requests | faults |
| --- | ---: | ---: | ---: |
| `ebef43e` before it was rebased, which lacked some changes since `e7cd761` | 553 | 2.1 million | 1,666 |
| `cba40f1` | 414 | 1.3 million | 1,356 |
| `c9126b2` | 155 | 0.4 million | 513 |

| promise | how it was judged | result |
| --- | --- | --- |
| P1 | A bit was flipped in the destination's frames of a lent VM that had passed its audit. | All 11 drains aborted, and no client saw the damage. |
| P2, P3, P4 | Each history must be linearizable and hold only its own VM's values. A VM may be lost only if its last copy was destroyed. | They held. The deadline of P4 was not judged. |
| P5, P6 | After healing, the counts must be right, everything must be freed, and no peak may pass the cap. | They held wherever the drain ended. The deadline of P5 was not judged. |
| P7 | The destination's own count of shared frames that came twice. | It was always 0. The structure of the sharing was not compared. |
| P8 | A group may part only with `--commit each`, or if a VM dies. | It held. |
| P9 | Exit codes and lists are compared with where the VMs run, and `stall_ms` with the clients' longest silence. | The codes and lists were true, but for F6. `stall_ms` was out by more than 0.5 s plus a fifth in 8 of 543 drains. |
| P10 | The longest silence before leave, and whether the drain ends with a reason. | The longest was 4.8 s, or 6.9 s with `--max-stall 7s`. Every abort had a reason, but 36 drains outlasted the wait. |

The wait was 170 s, and most of the 36 had a way back of 0.3 Mbit/s or less. Nine slow drains were run with over ten minutes to finish. Two committed, five aborted with a reason after 203 to 634 s, one was still getting nearer,
and one was going round in circles. [open.md](open.md) has the findings that are still open.

**F8 stays mended.** The destination's agent was killed at six points of its takeover in 21 trials, and the source's at four points of its own in 8, which the first check had not managed. No write was lost.

**P1 allows the hashes that the source keeps** (23c6fe8, 8b6012f). The source compares what a lent VM has read with the hashes from its audit, and does not hash the page again. Those come from its frozen
memory after the handover, and owe nothing to the dirty log. Each handover begins a new table, and a checkpoint that writes a page drops that page's hash. What they cannot show is damage to the source's own copy after it was hashed.
Three trials did that damage. One drain committed the sound copy. In two the VM came home, its next audit failed, and a client read the damaged byte there, as it would have with no migration.

**Alarms that were the check's own.** In 14 early trials the source had no free frame, so a client's first write waited for memory, which P10 excepts. Once the clients' pages were written before the source was filled, that did not recur.
Four more differences from `stall_ms` were left out: two VMs had already committed to a host that was then frozen, one was stopped by a signal, and one silence was mostly the client's own pause.
One trial took the processes that answer `MOVED` for strays. The machine was heavily loaded, so each trial timed its own lateness, which was under 0.12 s where `stall_ms` is quoted.

## Against the frozen list of promises, from `e849332` to `f956688`

An independent check held the system to the promises of `411e67d`, with a judge that was not changed. Each trial had three agents and three members of etcd, as processes in namespaces of their own.
The machine was very busy, but the judge put no finding down to lateness.

| at | trials on fresh seeds | migrations | faults | requests |
| --- | ---: | ---: | ---: | ---: |
| `e849332` | 63 | 475 | 559 | 10.7 million |
| `a019162` | 24 | 191 | 212 | 4.6 million |
| `739626a` | 44 | 319 | 380 | 8.4 million |

No acknowledged write was lost, no page was wrong, no VM ran twice, and none was lost without cause. These promises were broken.

| promise | trials | what it found | what became of it |
| --- | ---: | --- | --- |
| P8 | 8 | A process that dies on the destination while the list is on its way parts the group. | [Mended later](bug-parted-at-the-list.md). |
| P4 | 2 | A VM whose process dies after the commit has won is silent for as long as either host lacks etcd. | [Mended later](bug-dead-copy-waits-for-etcd.md). |
| P4 | 1 | With `--resume-within 0` and no etcd, a destination that never heard the leave aborted during a cut. The source dialled again, [did not believe its answer](bug-strangers-last-word.md), and kept its VMs stopped until etcd was back. | [Mended later](bug-last-word-not-repeated.md). |
| P4, 1 s | 1 | VMs of a full source, which have no loan, stood for 2.8 s while one connection was cut. | [Mended later](bug-standing-without-a-loan.md). |
| P9 | 1 | On a path that had grown by 500 ms, `stall_ms` said 2.65 s where clients saw 1.40 s. | [Mended later](bug-stall-figure.md#it-joined-several-stops). |
| P9 | 1 | After a cut of 3.8 s from etcd, a host was listed as ready, and then as unreachable for a moment. | [Mended later](bug-unreachable-after-a-cut.md). |
| P9 | 1 | An agent that was stopped reported an abort that it had not recorded, so a list said `admitting` for 2 s more. | `846bd1a` mends it, and a replay was clean. |
| P9 | 22 and 2 | At `e849332`, reports gave zeros for unknown figures, and took back final statuses. | `7e97e48` mends them, and neither came again. |
| Fields of JSON | 19 | `7e97e48` left out counts that scripts read, which stopped the judge. Its other parts were run on those records one by one. | `739626a` mends it. |

One alarm was the judge's own. A destination was killed just after it had given its word, while it was held at a fault point of another migration, and P9 excepts that.

Nine seeds were known to fail at `411e67d`. At `f956688` six of them were clean, and the other three showed the first two rows above.

Of the 145 reproductions of known bugs, 143 held at `a019162`, and 144 at `739626a`. `endings:cut_at_the_commit_aborts` failed every time, and has [since been mended](bug-aborted-rounds.md).
`endings:lease_grows_on_a_trickling_link` allows 1 s, and is unsteady on a busy machine: four runs gave 0.62, 0.89, 1.07 and 1.16 s.

## After the last fixes, at `3440605`

Another independent check ran 41 trials on fresh seeds against the same list, with 311 migrations, 382 faults and 8.4 million requests. No write was lost, and no VM ran twice.
In four trials a process that was killed while the list was on its way parted its group. In one, `stall_ms` said 7.24 s where clients saw 2.32 s. Both have been mended since ([the first](bug-parted-at-the-list.md), [the second](bug-stall-figure.md#it-joined-several-stops)).

Of the 145 reproductions, 143 held, with etcd's members started through their guard. `endings:cut_at_the_commit_aborts` failed, and `endings:lease_grows_on_a_trickling_link` gave 1.13 s on a busy machine.
By hand, the check also found that a forger can leave an only copy in doubt, by dropping it from its migration's record.

## Rolls, upgrades and racing commands, at `dea13de`

An independent check ran these with real processes, with TLS and etcd's access control, on a machine that was very busy for most of the time. Clients wrote throughout. No acknowledged write of a surviving VM was lost.

| what was run | how much | what it showed |
| --- | --- | --- |
| A roll of 100 hosts and 1,600 VMs, with a rule that kept 80 of them apart. Each hook killed its host and started it again on a fixed port, where its first agent had any. | An agent was killed, stopped or frozen in mid-drain 23 times, etcd's leader killed 8 times, and the runner 4 times. | All 43,214 writes were there. Each VM moved once, each hook ran once, the rule held, and no frame leaked. At most 10 drains ran, 3 in a site, and at most 14 hosts were cordoned, which were the limits. Three agents gave up starting. |
| An earlier roll of that kind | It was broken off after 68 hosts, and not audited. | An agent gave up starting. |
| Upgrades from `411e67d`: at rest, and at nine fault points, in four modes and both kinds of commit, with either end first. Each ended with a drain each way. | 70 trials, of which 31 began with mixed versions, and 497,000 requests | Each VM ran once. In five trials with mixed versions, spare copies stayed in quarantine and kept the VMs from moving back until they were discarded. |
| What `411e67d` left: open rolls, a live runner, tombstones, cordons, rules and copies in quarantine | 12 trials | All went as the guides say. |
| Four operators who race with VM, template and migration commands, while agents die at fault points, freeze and are cut off. Of the trials, 21 also had full hosts, store files, kills during start-up, new ports, and old or empty state folders. | 36 trials, 11,900 commands, 1,821 migrations and 637 faults | Nothing. |
| The same, ended by a restore of etcd as the guide says, from a snapshot or from nothing | 20 trials | Nothing. |
| `host delete` of one or both ends at each step of a commit, after which they came back | 67 trials | Three left running VMs listed as `lost`, and in two, VMs that had been given up ran on. In two, a copy of a VM that had been given up stayed in quarantine. |
| Two runners of one roll that are killed and frozen, and two operators who move, make, cordon and drain meanwhile | 18 trials | No hook met a VM, and no rule was broken. The check's own hook hung 9 times, which held those rolls up. |

| promise | what it found | what became of it |
| --- | --- | --- |
| 43 | After etcd had lost all its data, `vm revive` without `--force` ran a VM on two hosts. | [Mended](bug-revival-past-a-forgotten-host.md). |
| 23, 43 | A deleted host came back, and its VMs were `lost` while they ran, or ran after their deletion. | [Mended](bug-deleted-host-returns.md). Of 24 trials after the fix, four on those seeds, none showed either. One left the copies of deleted VMs in quarantine, as the fix intends. |
| 21, 53 | A drain exited with 1 though its source had the order. A `vm create` that failed made its VM, or left a `lost` one. | [Mended](bug-lost-answers.md). |
| 34 | An agent on another port gave up if etcd elected a leader. | [Mended](bug-agent-gives-up-on-a-lease.md). |
| 55 | The spare copies of mixed versions are also left by a restart, and the guide named only a lost link. | The guide says so now. To free them unasked would be to believe a word that is not signed. |

The etcd guard, the limits on exhaustion, the expiry of events and the cooldown of ports were only read, and no hole was found that loses or doubles a VM. Twelve signals were sent to an agent, and those of a terminal to its group, and no VM died of them.

## Independent testers, from `cf8aa36` on

Each tester had the code, the promises and the known bugs, and showed each find with the real programs. The machine was very busy throughout, with a load of 60 to 180 on 32 cores.
Three took a part of the system each. The others each read some recent fixes, tried to break them, and said whether the tests that those had changed were still as strict.

| part | what was run | finds |
| --- | --- | --- |
| The core, against every promise | 120 trials of the saved check on fresh seeds, with 902 migrations, 1,060 faults and 24 million requests. 45 more were aimed at the commit. A checker of the tester's own judged 3,476 moves under 1,551 faults. Seeds 2000, 2003 and 2091 pass. Of 141 reproductions, 139 held with etcd's guard. | 8 |
| Clients and connectors | 470 migrations with 40 million checked replies, several Redis libraries, the API, the page and the metrics | 10 |
| The operator's tools | 104 upgrades in mid-migration, 50 restores, 72 renewals, 40 rolls and 350 rounds of racing drains | 8 |
| The fixes up to `cf8aa36` | Three testers, with some 300 trials, many of them with mixed versions | 13 |
| The fixes of those finds, up to `7e8554c` | Three testers | 15 |
| The later fixes, up to `8610f65` | Three testers. With them ran 87 more trials of the saved check, with 703 migrations, 823 faults and 15.6 million requests. Two trials at `3475b16` overstated a stall, which has been mended. The 29 at `f23fce4` found nothing. | 12 |

No tester has tried to break the last fix, which refuses a revival by an earlier agent. The saved check has not run on what followed `f23fce4`.

Some finds were the same bug, and some held several. No random trial under load lost an acknowledged write or ran a VM twice. Scripted cases did both, and the worst were these.

| what was found | what became of it |
| --- | --- |
| A VM ran on two hosts after a restore of etcd and a revival. An earlier fix had brought that in. | [Mended](bug-second-copies.md), by undoing a part of that fix. |
| `vm revive` ran an out-of-date copy, ran one beside a living VM, and left a VM that an old tombstone later ended. | Mended in `2752745` and `a58da39`. |
| A replaced machine took its name back, and a host was called empty while its VMs served. | Mended in `8eaf5d1` and `a58da39`. |
| A write that its client had given up landed on that client's next one. | [Mended](bug-stale-write-lands-last.md). |
| `template prune --force` deleted the last copy of a template in use, with no fault. | Mended in `aa21476`. |
| A VM that served at home was put in quarantine, and called moved. | Mended in `9b6104f`, and [later](bug-ahead-and-quarantined.md#if-the-vm-is-paused) for a paused VM. |

What is not mended is in [open.md](open.md#defects). Every tester of a fix found something, so we do not think that the list is complete.
Promises 47 to 52 and 54 were judged by scripted cases alone. Nothing ran at full size, and nothing ran under systemd.

## Fresh seeds, from `3bd9e5b` on

Seed 910002419 failed at `3bd9e5b`, and the judge was wrong. A VM's process had died on both hosts after leave, and the destination had said so, so the source's abort ended no copy.
The judge now allows such an abort only if the source has heard that, and the copy there is really gone. Seed 912013562 was the same.
In seed 912015599 the judge took a copy for lost whose new process was killed before it had booted. It now knows that such a copy is whole, and so also objects if one is ended.
In seed 3012 the new process had booted, but was killed while its agent still held it stopped. That copy is whole too, and the judge now knows it.

| at | fresh seeds | failed | why |
| --- | ---: | ---: | --- |
| `3bd9e5b` | 53,000 | 6 | Three were those errors of the judge, and three [understated a stall](bug-stall-too-short.md). |
| `a7a75ab` | 90,000 | 11 | Five understated a stall. In four the judge wanted a figure that was rightly missing. In two it objected to a leave, as it had wrongly done in seed 443, but we did not trace those two. |

Seeds 940197355, 940217940, 940223951 and, with the random planner, 940239108 failed at `ae5605b`, and the judge was wrong. In each, a paused VM got a new process while it was lent, and that process was killed once the VM had come home or been let run ahead.
The VM was lost by that fault, as is any VM whose process is killed where it lives. The judge took its closed gate to mean that the agent had yet to let go of the new process. For a paused VM it now asks whether the launch is over, and `PausedLoan.*` holds it to both sides of that moment.

Seed 940195344 showed a true defect, which is open: [a lease from a slow start outlasts P4's second](bug-lease-outlasts-a-slow-start.md).

In two seeds with the random planner the judge objected to a drain that kept to its minute and then aborted by itself. We left the judge as it is, since either change would loosen it, so both seeds still fail.
In 940232673 the drain waited for etcd for some 10 ms, which starts its minute again. The judge allows that, but looks only every 50 ms, and missed it. The drain aborted 4 s after the objection.
In 940236586 more guests had passed their audit at once than ever before at 31, 81 and 110 s, and each of those is a new low. The judge's outer limit of 150 s does not count audits. This drain too aborted 4 s after the objection.

Seeds 940285153 and 940296940 were the judge's error about a paused VM again, and pass since it was mended.
Seed 940275952 showed a true defect, which is mended: [a stall was too short if the VM died while the destination's agent stood still](bug-stall-of-a-death-in-a-freeze.md).

In three more seeds the judge was wrong. Each change would loosen it, and no time was left for an independent check of that, so we left it as it is and the three still fail.
In the first two the source gave no figure for the stall, as P10 allows, and the judge read that as 0 ms.

- In 940349862 the destination froze just after the commit, so the source could not know whether the VM ran there. The judge allows for that only while the source's own copy lives, and a fault killed that copy.
- In 940353703, with the random planner, the destination's word reached a source that was frozen for 12 s. When it woke, it learnt of the commit from etcd and ended without the word's figures. The judge takes a word that was delivered for one that was read.
- In 940352676, with the random planner, a VM that takes three steps a second was free to run at home for 313 ms, took no step, and was then handed over without a loan. The judge counted from its last step, and so objected to 5.04 s when the VM had been stopped for 4.75 s.
  The source ends such a stop after 4.8 s. The judge looks at the gate, and not at the steps, only for VMs that take less than one step a second.

From `ae5605b` on, 300,000 more fresh seeds ran, a sixth of them with the random planner, and 13 failed. Two showed defects, of which one is mended, and in the others the judge was wrong.
None showed a copy that Caravan lost. That makes 443,000 fresh seeds since `3bd9e5b`, and not the million that we meant to run.

## Independent testers, from `3bd9e5b` on

As before, three testers took a part of the system each, and the others attacked recent fixes and judged the changes to existing tests. The load was 50 to 210 on 32 cores.

| at | the saved check, on fresh seeds | migrations | faults | requests | broken promises |
| --- | ---: | ---: | ---: | ---: | ---: |
| `3bd9e5b` | 120 trials | 939 | 1,163 | 22.5 million | 0 |
| `a7a75ab` | 21 trials | 159 | 179 | not counted | 0 |
| `7781f2a` | 52 trials | 397 | 454 | 10.2 million | 0 |
| `a74fd4b`, after the last fixes | 33 trials | 220 | 241 | 6.5 million | 0 |

At `3bd9e5b` the same judge also saw 67 trials with separate clocks or aimed at the commit, two of which [overstated a stall](bug-stall-too-long.md).
At `7781f2a`, 139 of the 145 reproductions held as they are written. Three more held once etcd was started and asked as the guide says, and the other three with `411e67d` in place of the older release that they build.

| part | what was run | finds |
| --- | --- | ---: |
| The core | The trials above, 22 storms with a checker of another tester's, and scripted cases | 8 |
| Clients and connectors | 17,000 racing commands, 8.8 million checked replies, and 27 odd scenarios | 6 |
| The operator's tools | 141 upgrades, 47 rolls, 37 restores, 36 renewals and 123 sequences of revivals and deletions | 7 |
| The fixes up to `302cf06` | Three testers, also with fleets that were mixed with `3bd9e5b` | 10 |
| The fixes up to `7781f2a` | Three testers | 7 |
| The fixes up to `a74fd4b` | One tester | 2 |

No random trial lost an acknowledged write or ran a VM twice. Scripted cases did, and these were the worst.

| what was found | what became of it |
| --- | --- |
| A lent VM was lost if one attempt to give it a new process failed. | [Mended](bug-failed-launch-loses-a-lent-vm.md). |
| `vm delete` destroyed a later VM of the same name, with no fault. | [Mended](bug-order-hit-a-namesake.md). |
| `host delete --force` gave a revived VM to its stale copy, and a tombstone destroyed a VM that had just arrived. | Mended in `790d06c`. |
| `vm revive` ran a VM twice past a host whose state folder was out of date. | Mended in `0b1465b`. |
| A failed `scenario apply` deleted the last copy of a template that another command had confirmed. | [Mended](bug-failed-scenario-deleted-templates.md). |

Of the 19 finds in fixes, 14 were worse than what `3bd9e5b` did. One fix was undone, and the rest were mended again, but for two that are [open](open.md#defects).

`LumenfieldOnALongLink` allows a stall of 90 ms. It gave 90.6 ms at `7781f2a`, and 79 ms after the next change, which was not aimed at it. Over twelve seeds of that drain the worst stall was 70 to 92 ms at `3bd9e5b`, and 73 to 96 ms at `7781f2a`.
So the fixes have cost some 5 ms there, for a reason that we do not know, and the limit lies within the spread.

The planted bug `list-not-held-back` stopped being a bug when `d5dc653` held the list back in a second place. It now takes the rule out of both, and seed 144 catches it. No independent tester has looked at that change.

## Independent testers, from `ae5605b` on

Three testers took a part of the system each, and seven more attacked the fixes and judged the changes to existing tests. The load was 70 to 300 on 32 cores.

| at | the saved check, on fresh seeds | migrations | faults | requests | broken promises |
| --- | ---: | ---: | ---: | ---: | --- |
| `ae5605b` | 127 trials | 882 | 1,048 | 29.8 million | Promise 25, in two trials. It is [mended](bug-stall-counts-a-held-client.md). |
| `ebad10c` | 34 trials | 258 | 313 | 6.5 million | None |
| `24cac23` | 32 trials | 250 | 291 | 5.0 million | None |
| `d3a1940`, after the last fixes | 10 trials | 80 | 98 | 2.0 million | None |

After those, one fix to templates was undone, which puts back the code that `ebad10c` had there.
The first run also objected in about twenty early trials for other reasons. In ten the machine's clock had jumped, and the same judge cleared them once it was given the jumps. In one the machine stood still for 20 s.
In the rest it had run out of process ids, and commands hung, which [was a bug](bug-command-without-threads.md) of its own. No trial lost an acknowledged write or ran a VM twice.

At `e7ab703`, 142 of the 145 reproductions held as they are written. Two more held with etcd started through its guard, as the guide says, and the last holds since `ebad10c`.

| part | what was run | finds |
| --- | --- | ---: |
| The core | The first trials above, 27 storms with a checker of another tester's, etcd's quota at five moments, and 68 migrations with flipped bits | 4 |
| Clients and connectors | Four runs of racing commands, 1.8 million checked replies, and scripted cases | 4 |
| The operator's tools | 77 upgrades in mid-migration from `411e67d` and `3bd9e5b`, 84 broken commits with a loss of etcd's data, and rolls of 5, 20 and 100 hosts | 6 |
| The fixes | Seven testers, also with fleets that were mixed with earlier releases | 15 |

The roll of 100 hosts met 33 faults, ended, and ran each hook once, but its last audit hung for want of process ids, so it has no verdict on clients' writes. The roll of 20 hosts from `411e67d` had a clean one.
The worst finds were that [`vm revive` ran a VM twice](bug-revival-past-a-forgotten-host.md) after an upgrade, that [a prune deleted a last copy](bug-prune-missed-a-moving-vm.md), and that `vm delete` [reported deletions](bug-deletion-missed-a-vm-that-had-left.md) that it had not made. All are mended.
Two fixes were undone because they were worse than their bugs. The last tester but one still found something new, so we do not believe that nothing is left.

The whole cluster suite ran twice on a busy machine. Of its 13 failures, one was a bug of `host delete`, seven came of [agents that started slowly](bug-agent-slow-beside-a-namesake.md) or of the test beside them, and one was [a race in a test](bug-tests-race-the-machine.md#a-verdict-that-died-with-its-agent).
In the other four, all in `test_resuming.py` at a load of 200, the drain ended before the test could act. Those races remain. `Exploration.TheCommitOfOneGuest` needs 156 s of its 300 s on a quiet machine, and ran out of time on the busy one.

## The registry, real guests and safe defaults

Five independent checks took a part each, on a machine whose load was 80 to 400. Each mended what it found, and nobody else has checked most of those fixes.

| at | the saved check, on fresh seeds | migrations | faults | requests | broken promises |
| --- | ---: | ---: | ---: | ---: | --- |
| `92bc6d5` | 43 trials | 333 | 376 | 9.9 million | None |
| `f225563` | 35 trials | 266 | 294 | 6.8 million | None |

Two small fixes to the programs followed, 119b2e0 and d1ad77e. The saved check knows nothing of QEMU guests or upgrades.

| part | what was run | finds | mended |
| --- | --- | ---: | ---: |
| Members and the upgrade | About 30 scenarios, and 99 random faults under 28,958 acknowledged writes, of which none was lost | 12 | 12 |
| Hosts' calls | 21 cases, 6,000 random calls, 32 malformed ones, and 28 earlier reproductions, of which 18 held and 10 can no longer be staged | 6 | 4 |
| Defaults and networks | About 45 cases | 15 | 9 |
| QEMU guests | 121 scenarios, with 98 kills, freezes and cuts. No guest that survived lost a connection or an acknowledged write. | 12 | 7 |
| The protocol's changes | 28 orders of cancel, word, revival and restart, 48 stops of a process at the commit, and 12 undone writes | 4 | 2 |

The worst finds were a destination that freed the only copy after a restore, a snapshot of a stopped member that lacked acknowledged writes, and a shorter `--members` that let an old disk past the guard. All are mended.
[open.md](open.md) has what is not.

One limit of a test was changed. `KeepsNoClientWaitingForOverASecond` allowed 1,500 ms, and passed by its seed: 0.1.0 takes 1,447 to 1,538 ms over 600 scenes. It now runs at every phase of a tick,
and holds the quickest scene under 1,475 ms and each under 1,545. The check that measured this also proposed that form.

## Recoveries, deadlines, loans of real guests and the fleet's jobs

Independent checks took a part each, for about 25 minutes on a busy machine. Each mended most of what it found, and nobody else has checked those fixes. None saw an acknowledged write lost.

| part | what was run | finds | mended |
| --- | --- | ---: | ---: |
| Restores and verdicts | 142 scenarios under 237,327 writes, of which 90 restored etcd in a copy or a commit | 6 | 4 |
| Templates and the fleet's jobs | 22 random histories of 70 steps, 11 other cases of templates, and 36 rolls, racks and rebalances under faults | 6 | 3 |
| Deadlines | 18 kills and freezes in mid-wave, and about 15 other cases | 9 | 5 |
| Real guests | About 45 faults on loan, 132 flushed rounds over three kills, and some 400 racing commands | 10 | 5 |

The worst finds were a prune that deleted the only file of untagged bytes, an error that advised deleting a host with its VMs' only disks, and a plain revival that ran a VM twice after a host was given up. All are mended.

| at | the saved check, on fresh seeds | migrations | faults | requests | broken promises |
| --- | ---: | ---: | ---: | ---: | --- |
| `e0a3038` | 18 trials | 116 | 141 | 3.8 million | None |
| `bfb3854` | 8 trials | 56 | 74 | 1.1 million | None |
| `fe32c90`, after the last fix | 14 trials | 92 | 110 | 2.9 million | None |

It knows nothing of restores, deadlines or QEMU guests. Beside it, about 120 kills, freezes and cuts of three members had no live host called unreachable, in a fleet of three.

## The quicker engine, prepared copies, saves, moving disks and listings

Each part was checked on the real programs by the author of another, for about 15 minutes on a busy machine. None saw an acknowledged write lost.

| part | what was run | finds | mended |
| --- | --- | ---: | ---: |
| Streams | 111 unshaped moves, 98 of them with a fault, under 126,463 writes | 0 | |
| The audit and templates | 33 cases, with 6 late flips of a bit and 16 kills or freezes | 0 | |
| The planner | 36 drains of 5 to 144 VMs under faults, of which one was void | 0 | |
| Crowds | 11 faults among 212 to 1,502 VMs | 1 | 0 |
| Prepared copies | 9 histories of 9 faults or commands, twice | 1 | 1 |
| Saves | 14 faults under 23,032 writes, 8 damaged files and an old disk | 3 | 1 |
| Moving disks | 28 moves, 12 of them with a fault, under 8,420 writes | 0 | |
| Listings | 922 listings through 17 kills and freezes of members | 0 | |

The lines of checkpoints had no check of their own, though every loan of a simulated guest above used them. The worst find was a saved VM in quarantine that got a process with empty memory.

Some tests are weaker. Three tests of a restore now give leave first, so none on real processes has a forgotten loan without leave. The outcomes excuse a stall that is rightly reported as unknown.
The planner's case "only the hottest" has another input.

After the last fix, at `14aec8d`, the saved check ran 12 trials on fresh seeds at a load of 117, with 95 migrations, 119 faults and 2.0 million requests. No write was lost.
One trial broke P4's limit of 1 s ([open.md](open.md)). That check knows nothing of prepared copies, saves or disks.

## P11 to P13, joining, aborts and local drains

A copy of the saved check, which is not in this repository, got four new kinds of episode. They are a deadline whose source loses power, a prepared drain, a save that is followed by a reboot and later by an old disk, and a restore in mid-drain.
It holds the clients' record to linearizability, memory to each VM's twin and its sharing, and the reports to P11 to P13. It does not judge silences, and has no real guests.

| part | what was run | finds | mended |
| --- | --- | ---: | ---: |
| That copy, at `15bdd0d2` | 2 trials, with 16 episodes, 30 faults and 120,570 requests | 0 | |
| Joining | Twice 40 joiners on a token of 25 uses, with joiners and members killed. The finds came from reading the code and trying the role. | 3 | 0 |
| Local drains, on a build before their last fixes | 23 scenarios and 66 runs with faults, under 220,100 writes. Six runs that wiped the destination could not be judged. | 4 | 1 |
| Aborts | 10 cancels and 2 kills under 4,253 writes | 0 | |

Three judges allow more than they did. A trial whose hold outlasts a lease is judged with that freeze as a further fault. A test's own oversleeping is taken off a guest's silence. A group that was withdrawn may be listed in quarantine.
The guests of `test_clients.py` now come to rest after 20 s. An independent check accepted those four changes. Nobody has checked that the exploration exempts an arbiter that has lost its file from two rules.

After the last fix to the programs, at `e3852bdc`, both checks ran on fresh seeds at a load of about 100, and neither found a broken promise. The saved check had 5 trials, with 40 migrations, 51 faults and 816,876 requests.
The copy, with local drains as a fifth kind, had 3 trials, with 30 episodes, 55 faults and 344,020 requests.
The timeline and the page were checked only by reading.

## The registry without the features, and the worst losses

Three independent checks took fdb27b37 for up to an hour each, and three more then tried to break the fixes. The machine's load was 50 to 300.

| part | what was run | finds |
| --- | --- | ---: |
| The core | 14 churn trials, 95 episodes of members' crashes, bad disks and restores, and 142 interrupted commits | 7 |
| The operator's tools | Upgrades from 0.1.0, also interrupted, and 32 rounds of restores and wipes | 10 |
| The record, against all 88 promises, many in part | 73 trials, with 1,557 migrations, 2,548 faults and 13.0 million requests | 4 |
| The fixes for clients and the package | Real libraries across recalls, and twelve operations of systemd and dpkg | 7 |
| The fixes for templates, drains and command lines | Variations of the known cases, and 99 variants of files | 8 |
| The fixes for deletions, revivals and members | 25 rounds of members' restarts, 23 moves of a revived VM, and 8 churn trials | 6 |

Two of the first 21 were found twice, and the scripts of all of them now hold. Of the later 21, eight were caused by the fixes. Seven of those scripts hold now, one with a remnant, and [the fix of the eighth was undone](bug-recall-closes-a-pipeline.md). [open.md](open.md) has all that is open.
Nobody has tried to break the second set of fixes, those of the upgrade, or the engine's.

The tests that those fixes changed have since had [an independent reading](suite.md#an-independent-reading-of-the-changed-tests).
