# The simulator

`tests/sim` runs whole clusters in one thread, in simulated time, and holds them to P1 to P9.

```
build/test/simulate --seeds 10000 --all-paths    # what CI runs
build/test/simulate --trace --from 34197         # one seed, with every message and fault
build/test/sim_test                              # scripted interleavings
./dev mutants                                    # planted bugs
```

A seed replays exactly, but only on the same code: any change to the order of events makes it another
story. The seeds in `bugs.md` were found on the code of their day.

## What is real

We first meant to drive only the two state machines. But the order of calls to etcd, and recovery, are
where a migration's outcome is settled, and an imitation of them would have had its own bugs and
lacked ours. So the agent takes threads, sleep, chance and its link from `agent/host/platform.h`, and the
simulator supplies fibers. When `--commit each` arrived, the simulator ran it unchanged.

| real | simulated |
| --- | --- |
| Frame store, page tables and hypervisor, in real shared memory | Threads, and clocks that drift by up to 3% (`scheduler`) |
| Source, destination, transfer and audit | Streams, with latency, jitter, rate and silence (`network`) |
| The agent's migrations, recovery, and commands on VMs and templates | Its start-up, and the thread that listens to guests (`agent`) |
| The guest's core and workload | Its process and sockets (`copy`) |
| The registry | etcd: `MemoryStore` behind a faulty connection (`etcd`) |

Threads change places wherever they block, and on both sides of the work in `Environment::unlocked`.
A killed agent is never resumed and never destroyed, so no destructor tidies up for it, and its
successor adopts the same shared memory. To kill one where it never yields, such as halfway through a
checkpoint, the linker routes each change of a page table past the simulator (`table_watch`). Each
seed runs in a process of its own.

It does not see races within one batch of a guest or one copy of a page, which take no simulated
time, nor TCP, TLS, gRPC or `src/migration/transport`. The sanitizers and `tests/cluster` are for those. Having one
thread, it is left out of the thread sanitizer's build.

## A seed

`story` makes up 2 to 4 hosts, some nearly full, with guests of a few dozen pages: from templates that
a host may hold whole, in part or not at all, as clones, and with merged pages. Clients read and write
through old and new addresses. Up to five migrations overlap or follow each other, in modes drawn from
the API's enum, while an operator creates, pauses and deletes (by force too). One seed in fifty adds a
set of 40 guests. No operator helps a migration to its end, though one may cancel it.

`chaos` has some twenty kinds of fault, of which a seed uses a few. Faults at random times nearly always miss
the moments that matter, so each one waits for a cue and strikes that migration. A cue is a message of some
kind, a write to etcd (the commit, the abort, the confirmation or the take-back), or the end of another fault,
such as an agent's restart. Several faults may strike on one cue, though seldom more than three. In one seed of seven, the source is
switched off the moment that anybody first says `committed`.

In two seeds of five, every commit is also *besieged*. Its steps are its messages and each host's calls to etcd, as they are sent, applied and answered.
Up to six faults fall on them in any order, each a few steps after the last or just after the next decision: a guest dies, a host crashes or stands
still for up to 45 s, an agent is killed, etcd or the link goes away, or an operator cancels. Aimed by steps alone, one seed in 5,000 left the only
copy in quarantine on a destination. So half of the sieges open by bringing about a take-back or a late word, and one seed in 230 now does.

## What is checked

| | how |
| --- | --- |
| P1, P2 | Whenever a copy takes over, every page that is present equals the guest's twin and what its clients were told. Every read by a client is checked. Between honest hosts, a failed audit or a protocol error is a failure too. |
| P3 | No copy runs while another may. A resident is whole, and is where etcd says. Ownership changes only with leave that has arrived, or that a source gave before it lost a guest. Copies end only by the rule below. A VM that was deleted never returns. |
| P4 | A lent guest is home within 5 s of a cancel, a timeout, a crash or a cut that lasts, even of one stream, and of the latest fault of any kind on its link. That holds after an unconfirmed commit too. A group does not stand still for 5 s unless its memory is moving or a guest is stuck. The only excuse is a source that has given leave, cannot reach etcd, and says so. A guest that the list gives to the destination waits for its word. No leave is given once etcd has been away for 0.5 s, nor after a timeout or a cancel. |
| P5 | A host with no working link has no inbound migration, reservation, arriving guest, pin or memory behind free frames after 10 s, but for a copy in quarantine that the source has not vouched for. When all is deleted, no frame is in use. |
| P6 | The cap and a recount, every 50 ms. No frame before admission. A resident waits at most 0.5 s for a guest that has no leave, and for one that has, 2 s once etcd answers. |
| P7 | No share crosses twice, and no frame is asked for twice. Pages share a frame afterwards only if they did before, and still do unless a write faulted on them or `--no-sharing` moved them. |
| P8 | One write to etcd moves the whole group, unless each was to commit on its own. A list claims every guest that its writer holds, and none that it had lost when the commit won. The destination lists part of a group only if the source has lost a copy or the link has failed. |
| P9 | Every status of the source, the destination and the registry is held against what the destination has taken over: at each write to etcd, as an agent dies, and every 50 ms while a migration is open. `committed_vms` never names too many, and at the end it is exact. An ending must stay true, and the source must report a confirmation within 5 s. A creation, a deletion or a pause that succeeds has had its effect. |

### Who may end a copy

The judge does not ask at the end whether a loss can be excused. `custody.cc` follows every copy by its process and its standing, and judges each as its host ends it.

- Once `commit` has won, that takes the other host's word that it has the guest alive. The word must have been delivered, or be in etcd.
- Every word must be true at the instant that it is sent, and the list must have given its sender those guests. A refusal must be of a guest that never ran there as a resident, and never does.
- Before the commit only the destination ends a copy: one that has no leave, or whose `abort` has won.
- No `abort` may win that the source sent after it had lost a guest with leave, or that the destination sent while it held one.
- The only exception is an operator's order: a deletion, a discard, a revival, or a later migration of that VM whose commit has won.

`formats.cc` has all that the judge knows of how these are written on the wire and in etcd. [word.md](word.md) says what it found in the protocol before this one,
whose judge excused three kinds of loss by the same reasoning as the code.

An earlier judge ran the operator's `reclaim` before it looked, and took a hand-back for an injected fault.
So it passed millions of seeds on a protocol that lost data. On that protocol (478b165), this judge's first
draft failed 64 of 1,000 seeds, a few of them by its own fault, and the scripted tests of a lost commit, of a destination that dies as it wins,
and of an outage of etcd all failed.

The simulator does not run the client or the command line, so exit codes are left to `tests/cluster`. Nor does it hold
P4 to a shorter limit on a short link.

Once the faults stop everything must settle. An operator steps in only for a quarantined copy whose other copy is lost, and revives it if that one never ran as a resident,
so its memory is checked too. Every guest must step and answer. `--all-paths` also
fails unless each of some 60 rare paths was reached, and every accepted mode has committed. The rarest
comes up in one seed of 300. A source that runs out of frames during a loan is rarer still, and
has a scripted test instead.

## Results

At 35d7533, 52,000 new seeds from 20,000,000 passed. Then a fault was added that kills both agents and one guest,
because no seed had caught the planted bug `ceded-counts-as-arrived`. With it, 7 of CI's seeds failed: six by two false
reports of a restarted source (see `bugs.md`), and one because the judge expected a frozen guest to have paused.
At bb0e9d5 CI's seeds passed, and 1 of 12,000 new ones failed. In seed 21009816, a `--commit each`
drain lost one stream while a round was unconfirmed. Its lent guests outside that round waited for the round to be taken back, and
so missed P4's 5 s. Since b798a74 a guest without leave goes home as soon as the link is lost. The seed passes now, but that alone
proves little, since it tells another story on other code. So its story is scripted as
`Loan.AGuestWithoutLeaveDoesNotWaitForTheTakeBackOfAnothersRound`, which fails at bb0e9d5 and passes at 2de151f.
The nine planted bugs of the new rules are each caught by one of the first 3,400 seeds.

A seed takes about 40 ms of processor time, against 24 ms under the earlier judge.

### What the judge used to excuse

An independent check of the judge made it stricter in three places. A loan's deadline no longer begins again when its commit wins,
a group may be parted only if its link has failed, and no loss is excused by a commit that is still to be settled. CI's seeds passed.
The check also found two excuses that hid defects. Both excuses are gone, and both defects are mended.

- A source in doubt excused all of its lent guests, and not only those that had leave. Without that excuse, 6 of CI's 10,000 seeds failed.
  Each was a `--commit each` drain whose source gave up while one round was in doubt and etcd was away. The link was sound, so nothing
  sent the other guests home. Now a source that gives up recalls every guest that has no leave.
- A VM could be lost if its group was aborted for the sake of others. If a source's agent and one lent guest's process both died after leave,
  the next agent aborted to run the others, and the destination then ended the only copy of that guest. Now that agent
  [concedes the commit](conceding.md).

### Under the earlier judge

Three million seeds that had not been used before were run on separate machines, a million from 10,000,001
at 17af38f, from 11,000,001 at df5dc5c, and from 12,000,001 at 1137095. Six failed:

| seed | fails as | what is known |
| --- | --- | --- |
| 10191943, 10929625 | P6: a resident stalls | A bug: a source that had seen the commit ignored a hand-back. Mended in df5dc5c. |
| 10882497 | P3: a new owner without leave | The oracle's: it did not let a guest be handed back whose process had died after the commit. Mended in df5dc5c. |
| 11680520 | things do not settle | The story's: its operator reclaimed where it had to discard. Mended in 1137095. |
| 12108007 | P5: frames are left | A bug: a guest that had just been deleted ran on. Mended in 117c2fb. |
| 12822000 | P4: a VM is lost | A race, though with the source crashed it broke no promise. Mended in 8dafc39. |

At 117c2fb, seeds 12,000,001 to 12,450,000 were run again, and passed. Then two more millions
passed whole: from 15,000,000 at 9c5fbc4, and from 16,000,000 at f97549e.

A seed takes 25 to 30 ms of processor time, so CI's 10,000 take 5 core-minutes, and a million 8 core-hours.
The bugs that the simulator has found are in `bugs.md`. The worst, a guest that ran on stale pages,
showed in one seed of 40,000, and only with a full destination; since then the story fills hosts on purpose.

All 22 planted bugs were caught at f97549e. The table is from 1137095; its last column says
whether a scripted test fails too.

| planted | seed | caught as | scripted |
| --- | --- | --- | --- |
| missed-dirty-bit | 2 | a page is not what its clients were told | yes |
| stale-shared-mapping | 1 | a page is not what its clients were told | yes |
| write-in-place-on-arrival | 2 | a recount finds a wrong count | yes |
| reused-frame-number | 2 | a page is not what its clients were told | yes |
| leaked-reservation | 1 | P5: frames still reserved | yes |
| resume-before-lease-ends | 66 | P3: may execute on both hosts | yes |
| reply-released-early | 11 | a page is not what its clients were told | yes |
| commit-without-leave | 2 | P3: a new owner without leave | yes |
| abort-alone-after-leave | 6 | P3: lives where etcd does not say | yes |
| freed-unconfirmed | 86 | P3: freed before it was confirmed | yes |
| lease-from-the-answer | 714 | P3: may execute on both hosts | |
| guest-ignores-lease | 66 | P3: may execute on both hosts | |
| half-a-checkpoint | 1 | a page differs from the twin's | |
| write-under-a-copy | 9 | a page differs from the twin's | yes |
| old-copy-wins | 2 | a protocol error | yes |
| share-sent-twice | 7 | P7: a share is sent twice | yes |
| a-request-for-each-waiter | 7 | P7: a frame is asked for twice | yes |
| only-templates-shared | 2 | P7: a page has left its share unwritten | |
| never-gives-way | 485 | P6: a resident stalls | yes |
| audit-after-the-write | 2 | the audit fails | yes |
| confirmed-unanswered | 475 | P4: a VM is lost | yes |
| deleted-guest-arrives | 57 | a deleted VM lives on | yes |

## Planted bugs that went unnoticed

At 89a9d5f nothing caught `timeout-only-while-copying`, and three `Outage` tests passed without meeting their fault. Both had one cause.
Since guests could be recalled, they wait on loan for etcd for only 2 s. The planted bug then does harm only if the timeout passes and etcd comes back
within those 2 s, which none of 10,000 seeds brings about, and the tests struck after 6 s, when every guest was at home. A scripted test now
has the timeout pass at 700 ms and etcd return at 950 ms, and the `Outage` tests assert where the guests are before they strike.

Nobody had noticed, because CI only checked that the edits still applied. It now plants every bug. The runner used to plant one at a time, and
ran every judge to its end, first without any bug. Now it plants several side by side in scratch copies that share the compiler's cache, and stops at the first
catch. Only that one seed or test is then run without the bug. All 51 took 58 core-minutes when none had been compiled before, and 188 s on
24 cores of a busy machine, which included the 10,000 seeds that missed this bug. A share that rotates with the commit was written and then
dropped, since the whole fits. The six bugs that are planted in headers took 75 to 90 s each, and most others about 10 s.
