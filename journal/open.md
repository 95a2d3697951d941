# Known defects, and what was left alone

## Defects

Each of these breaks a [promise](../docs/promises.md) or a guide, and the worst come first. A test that is named here shows the defect and is expected to fail, so it tells whoever mends the defect to change it.
A name with hyphens is a script in `tests/cluster/defects`, whose first lines give the steps. Most of their causes come from reading 0.1.0, and were not traced again.

### Something can be lost, or an old disk is believed

1. **A shutdown keeps only the disk of a VM with a disk that is in quarantine, or whose commit no member settles** ([saves.md](saves.md#what-a-failed-move-has-left)). No flushed write is lost, but its memory is. It has no test.
1. **Damage under a running member shows for up to five minutes, and a lone member cannot detect it** ([bug-member-with-a-flipped-bit.md](bug-member-with-a-flipped-bit.md)). The test is `test_a_lone_member_does_not_answer_from_a_damaged_database`.
1. **Without the registry, two hosts that no remembered peer links never compare their VMs,** so a second copy runs on ([bug-second-copy-without-etcd.md](bug-second-copy-without-etcd.md)). The test is `test_a_second_copy_stops_though_no_peer_links_its_host_to_the_first`.
1. **Members that all start with empty disks are a new fleet until a host calls,** since nothing that runs knows better: `KnownDefect.MembersWithEmptyDisksAwaitAHostThatMissedTheRollCall`. Old disks answer reads until then, though no host is called empty ([bug-members-answer-from-old-disks.md](bug-members-answer-from-old-disks.md)).
1. **A stray member that was restored from a snapshot is followed while all the others are silent.** The test is `test_a_stray_member_that_was_restored_is_not_followed`.
1. **Members' images from before two changes of their key pass for current,** since a stamp is sealed with two keys ([the entry](bug-old-members-cannot-read-a-seal.md)): `KnownDefect.ImagesFromBeforeTwoChangesOfTheMembersKeyDoNotPassForCurrent`.
1. **While a host's agent is stopped, a clone can get its name,** if NAT hides the host's address or it last registered with an earlier build ([the entry](bug-cloned-host-takes-the-name-of-a-live-agent.md)). The test is `test_also_if_the_hosts_calls_never_came_from_its_address`.
1. **If the members' disks are lost, a silent host that joined after the snapshot is awaited only if another host remembers it.** Each remembers the next eight by name: `KnownDefect.ASilentHostThatJoinedAfterTheSnapshotIsAwaited`.
1. **Setting the wall clock back can swap two given-up writes that arrived within one tick,** or within 50 ms if it is set by less than that. The kernel has no finer record ([order-of-writes.md](order-of-writes.md), [bug-wall-clock-swaps-writes.md](bug-wall-clock-swaps-writes.md)). The test is `Arrival.KnownDefectAlsoIfItIsSetBackByLittle`.
1. **VMs that 0.1.0 started keep its bugs of order until they move,** since their processes run its program. The test is `test_a_vm_of_the_release_lets_no_write_that_was_given_up_land_last`.
1. **After a snapshot of 0.1.0 has been restored, a roll does not know of a hook that 0.1.0 began later,** and can run a second beside it. This was only read in the code, and has no test.
1. **Events are erased early if the clocks of a member and a host are both weeks ahead,** since the sweep trusts those two ([bug-wall-clock-trusted.md](bug-wall-clock-trusted.md)). It was seen once, and has no test.

### A revocation or a role does not hold

1. **After a restore, a lying host that was once offered a VM can have the true copy put in quarantine.** So it can on a host that lacks the registry. It says the same as a host that got the VM by a forced revival: `test_nor_can_it_stop_a_vm_whose_uid_it_knows_after_a_restore`. A signed permit that travels with the VM might mend it, and has not been tried.
1. **Without the registry, a revocation in an old copy of the folder misses a key that a fast clock has dated after it.** It exits with 1. Its repeat with the registry covers the key, but `certs publish` does not: `RevocationsTest.KnownDefectNorDoesOneWithoutIt`.
1. **A host that lies as it rejoins can have a made-up host awaited,** since the registry believes the neighbours in its memo unless it can tell that the stamp is forged ([generations.md](generations.md#a-memo-that-lies)). `etcd recovery --give-up` ends that: `KnownDefect.AHostThatLiesAsItRejoinsHasNoMadeUpHostAwaited`.

### An order acts late, or against what was said

1. **An agent that dies while a revival's answer is lost forgets the revival,** and the command must be repeated ([bug-failed-revival.md](bug-failed-revival.md)). The test is `test_a_revival_whose_reply_is_lost_outlives_its_agent`.

### A report is untrue

1. **A source that reads an abort in etcd before it hears the destination says only that this "has aborted".** The cause is then only in the destination's log. It was [seen once](restaged-tests.md#an-abort-that-was-read-before-its-reason-came), and has no test.
1. **A migration that a restore has dropped is in no listing until its end is known,** and never if its source restarts first. The test is `test_a_migration_that_a_restore_has_dropped_is_listed_before_its_end`.

### A command hangs or fails, or an agent ends

1. **An old copy of the authority's folder can issue a key that is revoked already,** if it revokes and issues in an outage after another copy has revoked that name. A revocation closes a block of generations, so as to trust no clock: `closed-block-shuts-out-a-later-key`. That worked at 469a55b7, where a revocation could miss a key.
1. **gRPC aborts an agent or a member as it starts, if the kernel refuses its first epoll or eventfd.** The unit starts another. `FATAL_AT_THE_START` in `test_refusal_sweep.py` lists those calls.
1. **One injected `ENOBUFS` from `sendmsg` kept a starting member from serving for 60 s.** It was seen once and not traced. It has no test, since the sweep injects `ENOMEM` there.
1. **An agent of 0.1.0 can abort inside gRPC when the upgrade stops the bare etcds.** An independent check saw that in 7 of 27 runs, each after a `certs renew`. Its VMs should run on, as after any crash. The cause was not traced, and it has no test. Today's programs outlived 24 such stops.

### A drain ends that should go on

1. **A destination whose free frames are scattered can refuse a QEMU guest that fits,** for want of mappings, since `transfer/layout.h` needs whole free blocks ([frames-as-requests.md](frames-as-requests.md#what-is-still-to-do)). The test is `test_a_destination_whose_free_frames_are_scattered_takes_a_guest_that_fits`.
1. **A VM that gets no processor for a lease during its commit ends the drain,** as a frozen one does, and runs on at the source. Its round is not tried again ([starved-drains.md](starved-drains.md#what-stands-in-the-way)). It has no test of its own.
1. **A host whose `caravan-guest` is there but cannot start is still `ready`,** so a drain can choose it, and loses time before it goes on to another. Only a trial start would tell.
1. **120 migrations at once lose links on a busy machine.** Most links come back, but 2 of the 120 aborted in a run at a load of 135, and their VMs ran on. The cause was not traced ([the entry](bug-many-migrations-abort.md)): `many-migrations-at-once-lose-their-links`.
1. **A way back of 30 kbit/s or less loses its link with no fault.** In an independent check none of six drains committed at that rate, and all six did at 100 kbit/s, though two of those lost the link once. Three things each fill such a path for seconds: the handshakes, the pages that go back, and the calls for a new link
   ([bug-narrow-paths.md](bug-narrow-paths.md#still-open)). The test is `test_a_way_back_of_twenty_kilobits_does_not_lose_the_link`.

### A client waits for too long, or its request fails

1. **redis-py's asyncio `RedisCluster` can fail a command after a move,** which is then not executed. It does at about every fifth move with one task, and more often with several ([the entry](bug-cluster-clients-miss-a-move.md)): `asyncio-client-fails-at-every-fifth-move`, `test_so_does_one_that_several_tasks_use_at_once`.
1. **On a very busy machine, a way back that falls to 200 kbit/s can keep a client waiting for just over a second.** A loan may take about 0.9 s of that by design. `test_no_guest_waits_for_a_way_back_that_falls_to_a_trickle` failed in 1 run of 20 at a load of 115, with 1.026 s.
1. **If a path that was slow from the start is cut within 0.1 s of its recovery, a client waits for up to 1.6 s,** against P4. The source has not yet heard that the long lease was replaced ([bug-lease-outlasts-a-slow-start.md](bug-lease-outlasts-a-slow-start.md)). The test is `SlowStart.KnownDefectAndOfOneThatComesJustAsThePathRecovers`.

### An agent or a host is burdened

1. **At 10,000 hosts, a member that works alone and is short of processors gives up the whole fleet.** One that has its 8 cores copes. And a dead host in a returning crowd is believed for up to 9.5 s, and not 5
   ([beacons.md](beacons.md#what-stands-in-the-way)). Only [the fleet's benchmark](../bench/fleet.md) shows it.
1. **One client without a pipeline gets 2,000 requests a second from a lent VM, where the goal is 5,000.** `counters` takes 1.07 times its floor, where the goal is 1.05, and `touching` with writes of 1 KiB takes 1.37, where it is 1.10 ([busy-clients.md](busy-clients.md#what-stands-in-the-way-of-each-goal)). Only their benchmarks show them.
1. **The loans of 4,000 VMs with busy clients fail, so they stand still for 1.5 to 2 s,** and the source then holds its lock for up to a second ([four-thousand.md](four-thousand.md), [turns-at-the-lock.md](turns-at-the-lock.md#what-stands-in-the-way)). Only a quiet machine shows it, with `bench/run sandboxes-x4`.
1. **Memory that a group took in the gaps between other VMs' frames goes back more slowly than P5 says.** The kernel cannot give gaps back at that rate ([bug-memory-returns-slowly.md](bug-memory-returns-slowly.md#what-cannot-be-mended)).
   The test is `test_memory_goes_back_at_a_gibibyte_a_second`, which is timed, and so is allowed to pass. So is `memory-in-gaps-returns-slowly`.

## Seen before, and not since

Seeds take other paths with every change. The seeds named here no longer fail, which does not show that their causes have gone. None showed a lost copy.

- At 469a55b7, seed 1000 with `--random-planner` found a guest that took no step for 5.02 s more than its pace asks. It had been free to run for 0.31 s between two loans, a little less than its steps are apart, and was then stopped for 4.8 s. So the judge may have been at fault. It has no scripted test.
- At b284c63, five seeds of a million failed. In 300020378 the judge took a true word for false. In 300781858 a guest without a loan stayed stopped for over 5 s on a source that had neither a link nor etcd, and that seemed to be rightly in doubt.
  In 300049344 and 300797002 a destination asked twice for one frame, one cause of which has been mended, and in 300454296 a source sent a share twice. An independent check traced all five, and found no bug of the system left among them.
- Just before ebef43e, 400006223, 400042200, 400050164, 400091633, 400157796 and 400184118 reported too short a stall, which has been [timed anew](bug-stall-figure.md) since. In 400091605 a guest that was paused as its host froze was not as the operator was told.
- At 411e67d, seeds 710013160 and 710003581 failed, and so did 740000212 with `--random-planner`. They pass at ae5605b, and we did not trace them.
- The [work that was taken out](refused-work.md) saw a link given up with no fault, in seed 720090446 with `--random-planner`, and did not look into it.

Seeds 940232673, 940236586, 940349862, 940353703 and 940352676 failed on P10 or `stall_ms` in 0.1.0, which we took for the judge's errors ([checks.md](checks.md)). They were not run again.

Once, while an unrelated file system of the machine was frozen, seven agents did not start within a minute, and logged nothing. The likeliest cause was [a thousand VMs of another cluster](bug-agent-slow-beside-a-namesake.md), and [a stuck process](bug-agent-waited-for-a-stranger.md) could do it too. Both have been mended, but we have not repeated the freeze.

Independent checks saw these once, or read them in the code, and had no time for them.

- Listings use plain reads, which may be stale after a member was paused. None of 1,512 answers around 189 pauses was.
- A host's name that was deleted before the snapshot, and used again after it, is not awaited through the members' notes.
- Without `--bandwidth`, a pause of either host at the start of a loan may pass for clients that outrun the link, and the drain then goes on without loans.
- A hook's output that waits for a slow log has no bound in the runner's memory.
- `fleet cancel` of a halted roll whose source has since lost its VMs says only that the migration aborted.
- A drain of an empty host that is repeated under its id after a failed cordon may skip its provisos.
- Going back to 0.1.0 leaves template files behind, so a template that is deleted meanwhile returns at the next upgrade.
- The last replies may exceed a message's limit with more than 256 busy VMs, and one vanished client that awaits confirmation may get every loan recalled.
- A `--label` beside `--config` replaces all of the file's labels, the site among them. An absurd `--service-time` gives a negative estimate. `READONLY` is unknown to a VM.
- K104 has not been staged with the registry: if the destination's path to it drops only large packets, the drain's reason may be untrue for a minute.

These are leads from reading 0.1.0. Nobody has reproduced them, or checked them against the registry.

- A process that stood still may blame etcd, with the answer unread ([bug-own-standstill-blamed-on-etcd.md](bug-own-standstill-blamed-on-etcd.md)).
- A VM may run twice if a host loses its state folder and a forger spoils the hosts' addresses.
- A command may go ahead although an agent could not be asked, or an older revival may outrank a newer one after a restore.
- At 8,000 hosts etcd's quota may fill, and `vm revive` may nearly always meet a silent host and refuse.

## Left alone

These were noted while the registry was built. They have no tests, and were not checked again.

- Where UDP is blocked, a host that dies together with the member that hears it is given up after 8 to 10 s, and not 5.
- Operators' transactions carry no generation. A host's certificate that is unused in a generation can begin one recovery.
- A host can reserve the free ports of any address that it registers as its own, and can fill etcd in some hours.
- Nothing stops a bare etcd that somebody starts on a member's folder after the upgrade, and any certificate can write through it.
- `snapshot --data-dir` needs room for a copy. It keeps the entries that a cut-off leader had not committed, since they cannot be told from confirmed ones.
- A host that misses a `template pick` lists its old bytes as held until it next uses the name.
- A host's call of over 2 MiB is refused with a reason that is not the cause. No agent has been seen to send one.
- Frames that checkpoints bring home lie outside their VM's extent, so a VM that returns from a loan needs more page tables.
- `template prune --force` reads every VM from etcd, and `migration list` every claim. A drain makes 13 serial round trips to the registry, where the goal is 6.

## Limits

These are how Caravan is, and could be better.

### The commit

- A lent QEMU guest is lost if its keeper and its agent on the source both die before leave, since one of them must hold its memory ([held-qemu.md](held-qemu.md#what-is-left)). P3 counts that as a crash of the source.
- If the link or the source's agent dies between the leave and the last replies, the connections that wait are closed after about 2.5 s ([clients-stay-on-the-source.md](clients-stay-on-the-source.md)).
- Two single faults end in quarantine: the destination's death between its list and its word, and a guest's death there between its takeover and the word. It may have acknowledged writes by then, so only an operator can choose the older copy.
- A record stays open for as long as a source that wrote the list of arrivals has not given its word, even when an operator has dealt with every copy. That source needs the record to settle its own copies if it returns, and `host delete --force` closes it if it does not.
- `quarantined_vms` does not name the destination's quarantined copies. The reason and `host show` do. The field is [documented](../docs/api.md) as the source's.
- After `vm revive --force` past a host that was only frozen, both copies run until that host's agent next reaches etcd or a host that knows of the other copy ([bug-second-copy-without-etcd.md](bug-second-copy-without-etcd.md)). With `--force` the operator has said that the host is gone, and nothing can stop a host that nobody reaches.
- A destination that cannot reach etcd does not learn that a round was aborted, so that round's guests cannot go again until it can. They run at home meanwhile, and the drain could not commit without etcd anyway.
- The answer to an offer has a minute in all, and so has the survey of any one VM. P10 says so.
- A process that is stopped on the destination just after its last answer is committed ([bug-parted-at-the-list.md](bug-parted-at-the-list.md)). That cannot be told from one that is stopped just after the commit, when the VM is a resident there.
- If etcd comes back just as a drain is aborted, the cordon may appear a moment after the news ([bug-abort-waits-for-etcd.md](bug-abort-waits-for-etcd.md)). Only exit code 0 promises a cordon, and only a refusal promises none.
- The commit has more lines than it had ([word.md](word.md#size)). Which host closes a record is decided in `inbound.cc` and `outbound.cc`, and which copies etcd has forgotten in
  `migrations_recovery.cc`. Neither can end or run a copy, but the exploration does not see them. This concerns how the code reads, and not what it does.

### The registry and the package

- A restore undoes the rules, labels, cordons and deletions that came after its snapshot. It is announced as a recovery, and [the guide](../docs/etcd.md#after-etcd-has-lost-data) says what to repeat.
- `host delete` cannot name a copy that a host put in quarantine while it was cut off, if it never reaches the registry again.
- After a plain deletion, a VM's copy in quarantine can still be revived. That is the only way to writes that only that copy has.
- A repeated `--etcd` or `--certs` takes the last value, as in 0.1.0, so that a wrapper's can be overridden.
- A state folder from a backup brings a deleted template back, as the promises allow.
- A reinstalled host's drain fails for a template that it lacks, if the other copies were deleted one by one with `--force`. It may be the last copy on a disk that is not mounted, and the drain names the command that ends this.
- The tombstone of a VM that died with its host stays for good, since a replaced machine needs it if it returns.

### Rolls and rules

- The search for a split is exhaustive up to ten VMs on four hosts. Beyond that it can miss one that only just fits.
- A runner that is killed while it searches for an overdue hook's processes leaves that hook stopped, and not ended. This was read in the code, and has no test.
- A deadline's forecast cannot foresee a standstill, so a starved host can lose a VM that was called in time: 3 of 180, in one run of six ([deadline-crowds.md](deadline-crowds.md#the-goals)). Only a starved run of `test_no_fork_that_was_called_in_time_is_lost` shows it.
- A frozen source that never hears of `fleet cancel` can still commit. The command then exits with 5.
- A site with fewer spares than `--max-parallel` runs fewer drains, and no flag asks a roll to make more spares at the price of more moves ([rolls.md](rolls.md)). The guide says so, and `--max-parallel` is only an upper limit.
- Rules are kept by the command line alone. A call to an agent's API is not checked, nor is a migration that began before the rule or the label. The promise is of commands that start a move.
- A window limits only when a host begins. A drain, a hook or a refill's retry may run past its end. That is what is promised, and to stop halfway would leave a host out of service.
- `fleet roll` on a roll that has halted changes its options, but it takes `fleet resume` to go on. It exits with code 1 and says so, since a halt is for an operator to lift. Until then its reason quotes the limit at which it halted.

### Templates, hosts and clients

- The `PING` of redis-py's `RedisCluster` fails between a move and its next command with a key. See [hosts.md](hosts.md#redis-cluster-clients). That is an error at the client, and never a wrong answer or a lost write.
- A VM speaks only the part of RESP2 that the interface lists. So a client that wants `MULTI`, RESP3 or several nodes gets an error, and never a wrong answer ([bug-redis-clients.md](bug-redis-clients.md)).
- A write that a client gave up can land after its next one, if the network has not yet delivered the close ([bug-stale-write-lands-last.md](bug-stale-write-lands-last.md)). A request with no reply may take effect at any later time, so the record is still linearizable.
- An order whose answer is lost may have been carried out ([bug-lost-answers.md](bug-lost-answers.md)). No protocol can tell while the other end is silent, and the error says what is known.
- After a cut that outlasts its lease, a host is `unreachable` for up to a second more ([bug-unreachable-after-a-cut.md](bug-unreachable-after-a-cut.md)). That is true of what etcd has heard, and published figures may be 10 s old.
- An agent that has lost its token in both places, and has another folder, address and etcd as well, does not find its VMs ([bug-host-mistaken-for-empty.md](bug-host-mistaken-for-empty.md#with-another-state-folder)). By every sign it is a host of another cluster, which must not take them.
- A deleted host keeps its certificate, its reserved ports and its claims on old migrations. It needs them if it returns, and `certs revoke` is the command that shuts it out.
- Between the destination's taking a VM over and the source's freeing its copy, `host list` counts it on both. That is brief, unless the link is cut just then. Both hosts do have a copy, and neither may be called empty.

### Certificates and events

- An operator can flood an agent's API, and whoever has a certificate can keep it busy ([bug-exhaustion.md](bug-exhaustion.md#what-is-left)). That delays commands and harms no VM, and an operator could as well delete every VM.
- etcd's certificate cannot be revoked, and there is no way to change to a new authority without an outage of the commands. Neither is promised.
- The list of revocations and the folder `issued/` never shrink. The list has room for about 18,000 revocations, repeats included, and the command then refuses.
- A revoked person's `events --follow` keeps trying, since etcd's refusal looks like that of somebody who has not been admitted yet. It is shown nothing more.
- A host whose certificate has expired needs its files copied by hand. An agent never takes a renewal that ends sooner than its certificate, so a ten-year one from f70948f is replaced only by issuing a new key. An expired certificate must prove nothing, and an older renewal must not be put back.
- An agent that crashes loses the events that it had not yet got to etcd. A migration whose two agents both die has no event for its end, and nobody records that a host has become unreachable. [The guide](../docs/monitoring.md#who-did-what) says that an event can be missing, and the migration's record has its end.
- Events expire only when the clocks of a member and a host agree ([bug-wall-clock-trusted.md](bug-wall-clock-trusted.md)). They are promised for at least 30 days.
- The events of `vm label` name no host, so `events --host` leaves them out. A label belongs to its VM wherever that runs, and no host takes part in the change.
- The page filters only what it has: the last 200 migrations and 1,000 events. The guide says so.

## Speed

These were measured before the fixes that followed 411e67d.

### A thousand hosts

- A roll of 1,000 hosts takes 101 to 105 s where the goal is 100 s, its drains are 84 to 86% busy where the goal is 90%, and its commits' p99 reaches 155 ms ([fleet.md](fleet.md#with-access-control)).
- In three of five rolls a few drains stalled a guest for half a second. Where we looked, they shared a machine and a moment; we did not find the cause.

### Slower than e3a8a32

- At ebef43e `heavy` takes 15% longer than at e3a8a32, `wan` 5% and `storm` 4%, and lumenfield's worst stall is 21 to 28 ms against 12 to 16. `10g` and `25g` take some 2% longer.
  The causes are not known. [The benchmarks](figures.md#what-is-still-slower-than-e3a8a32) list all that is slower, and the cases that were not run.

### Processor time

- Pages are still copied into a message and out of one, and checkpoints still carry sets of read pages, which only simulated guests can give.
- On an unshaped link eight bulk streams were quicker than sixteen, and used a quarter less of the destination's processors. That was not tried with TLS, so the limit stays.
- On an unshaped link the worst stall is longer than in 0.2.0, and most goals for speed are missed. [The last entry on them](last-gains-on-a-fast-link.md#what-stands-in-the-way) says why.
- A drain takes some 0.2 s to reach its first frame, and as long again to reach full speed. That is a third of an unshaped drain at scale 1/16.

### Bad links

- A cut of 5 s costs 1.5 s more than its length, against a goal of 1 s. That is what the guests [wrote meanwhile](bad-links.md#what-a-cut-costs).
- With `--resume-within` under 3 s, a link that is cut off is not replaced, so it may sleep for a second after the cut.
- At 12 ms with 1% loss, guests stall for 160 ms, since checkpoints have one stream. A path that only reorders is not taken for lossy, and we have not measured one.
- With round trips of 370 to 700 ms, real drains took 55 to 75 s where the floor is at most 15 s (`bench/range`, seeds 11, 17 and 23). One likely cause [has been mended](bug-dialling.md), and we have not timed them again.
- A way back of 0.1 Mbit/s holds the way there to about a tenth of 5 Mbit/s.

### Endings

- Lending 1.03 times what the way back carries costs `wan` its goal for the work kept: 91 to 94%, where 0.88 keeps 95 to 98% ([endings.md](endings.md#what-was-taken-out-of-the-planner)).
- In 22 of [2,991 draws from the range](endings.md#the-whole-range) the default was over 2% slower than a fixed mode.
- On links of a few Mbit/s, guests that write a hundred times what the link carries are slowed to a few per cent of their work for minutes. Lumenfield at 1/1024, on a link that falls to 5 Mbit/s, takes five times its floor.
- Hundreds of guests whose clients write, on a way back that cannot carry four pages a second for each, wait at home for 30 s before they go, where a post-copy ends in 2 s (range seed 1033).
- In the [work that was taken out](refused-work.md), `--mode postcopy --commit each` with many guests on a few Mbit/s took over ten times as long as the default (range seeds 713134, 717013 and 720020). We have not timed that again.
- The planner is not much smaller than it was ([endings.md](endings.md)). `Lent::standing_until` serves for three different waits, and would read better as two fields.

## Gaps in the tests

- CI's sweep fails four kinds of system call. The wide one, `CARAVAN_SWEEP`, had 27 failures in 550 cases and has not been run since their mends. It leaves out `fcntl`, and reads and writes of a running service.
- Five tests of `test_resuming.py` have not been run 20 times since their shared check of a commit changed.
- The recorded check counts a client's wait for the last replies as a stall, and its drill `slowed` fails if the VM is lent before its agent is killed. Each gave one false alarm in 154 trials.
- When the recorded check strikes a VM's process, it no longer prefers a lent one, which it used to know by `MOVED`.
- The sweep of lost replies covers orders to the registry, and not those to agents.
- Once a restore has left some VMs of a migration in quarantine, the simulator's judge no longer watches that migration's progress or its running figure of stalls.
- The exploration has no `vm revive`, and no later migration of the same VM. It takes the copies of a destination that has not taken leave to be spare,
  even after a source that lost guests has proposed `commit`.
- The events `Forgotten` and `GoingDown` are not in the exploration, and the simulator does not send the second.
- Several tests that were restaged for slow machines are [a little looser](restaged-tests.md).
- Fetching a template is not in the simulation, and no fuzzer plays a hostile holder. Real processes test a holder that dies or has wrong bytes, and a hostile fetcher.
- The simulated wire has neither acknowledgements nor TCP's back-off.
- Only 197 fresh draws from the range have run on the mended code, and not 3,000. CI has seeds 1 to 30, and a few that once showed a wrong or long stall. The other causes of failure have scripted tests.
- No judge changes `--bandwidth` or `--max-stall` in mid-drain, and the seeds never pause a migration.
- None of the 10,000 seeds catches the planted bug `lost-share-not-resent` any more. A scripted test does.
- No test reaches the frames that a merge keeps pinned ([bug-merge-stops-a-resident.md](bug-merge-stops-a-resident.md)).
- No test guards the wake-up of 3262115. Without it, neither `simulate-drain` nor `caravan bench`, whose clients keep pages going stale, is any slower.
- The dashboard's queries are run against Prometheus, but no test loads it into Grafana, which Debian 12 does not have.
- Some tests still need the machine to stall for no more than a second or two. [The fault tests](races-in-fault-tests.md#what-is-left) and [the others](races-in-command-tests.md#what-is-left) list them.
- `./dev test` has not been run as an ordinary user from a clean clone since 0.1.0.
- Once, at that load, a VM that no fault had touched answered its clients nothing for 5.7 s after its commit, in `test_faulted_drain[admitting-freeze-source-guest-precopy-3-guests-0-resuming]`.
  The agents' logs show a move of one second. We did not find the cause.
- The test of a member's renewal allows 60 s, where the guide says five.
- No test sits out the 30 s after which a command gives up on a silent source ([bug-drain-hangs.md](bug-drain-hangs.md)), and the drain that [went round in circles](bug-watchdog.md) has not been run again with real processes.
- Since f70948f, `UniformOnALongLink` must keep 95% of the work, where it had to keep 97%, and take 1.30 times its floor, where it could take 1.49. That is the goal that was set for it.
- The planted bugs `confirmed-unanswered` and `confirmation-not-repeated` went with the pings and the confirmation that they were in. The nearest ones now are `stale-word` and `word-only-on-the-link`.
