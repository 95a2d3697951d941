# Known defects, and what was left alone

## Defects

Each of these breaks a [promise](../docs/promises.md), and the worst come first. A test that is named here shows the defect and is expected to fail, so it tells whoever mends the defect to change it.
Those whose names begin with `test_` are in `tests/cluster`, and the others in `tests/sim` or `tests/outcomes`.

### Something can be lost, run twice, or done against an order

1. **A QEMU guest whose process dies on the source after a winning request for `abort` has left is lost,** although the destination had a whole copy.
   That cannot be told from a death just after the abort ([lending-real-guests.md](lending-real-guests.md)).
1. **Members that all start with old or empty disks answer from those** until an agent calls that knows better ([generations.md](generations.md)). The README names its test.
1. **If the members' disks are lost, a silent host that joined after the snapshot is awaited only if another host remembers it.** Each remembers the next eight by name. The README names its test.

### A VM is silent for too long, or a group is parted

1. **A process that is only stopped can part its group,** against P8. The source must lack etcd, so that the destination ends that copy after 2 s, and must then be silent for 3 s. Every other choice risks a copy or silences VMs
   ([bug-redial-parts-a-group.md](bug-redial-parts-a-group.md#what-cannot-be-mended)). The test is `RunningAhead.AStoppedProcessAndAShortCutPartNoGroup`.
1. **After eight minutes in doubt, an old address does not answer `MOVED` after the commit.** The news of a commit does not say how old it is, so to renew the redirection on it could name another VM's address
   ([bug-no-redirect-after-long-doubt.md](bug-no-redirect-after-long-doubt.md)). The test is `KnownDefect.AnOldAddressRedirectsAfterNineMinutesInDoubt`.
1. **Without an agent, a write to a page that was once shared waits, although it needs no frame.** Nothing lifts the page's protection when the others have gone
   ([bug-own-page-needs-an-agent.md](bug-own-page-needs-an-agent.md)). The test is `KnownDefect.AGuestWritesItsOwnPageWithoutAnAgentOnceItsCloneIsGone`.
1. **Behind a deep queue on a short path, a lent VM's client waits for over 1 s,** against P4. For a write whose checkpoint has been sent, the only other choice is to break the request. Other requests could be sent home sooner
   ([bug-slow-link-ends-loans.md](bug-slow-link-ends-loans.md#still-open)). The test is `HeldReplyAtEachPhase.KeepsNoClientWaitingForOverASecond`.
1. **A cut just after a slow start keeps a VM silent for up to 1.6 s on a short path,** against P4. The source waits out a lease that it granted while every round trip had been long
   ([bug-lease-outlasts-a-slow-start.md](bug-lease-outlasts-a-slow-start.md)). The test is `KnownDefect.AGuestIsHomeWithinASecondOfACutThatFollowsASlowStart`.
1. **A queue that holds every answer up for longer than a lease, or makes a round trip of over 3 s, breaks requests,** against P4. Reads and idle connections are closed too, though they could be sent home
   ([bug-slow-link-ends-loans.md](bug-slow-link-ends-loans.md#still-open)). The tests are `HeldReply.KeepsItsConnectionBehindQueuesOfSeconds` and the one that follows it.
1. **A VM was once silent for 1.49 s,** against P4, in seed 338909008 of the saved check. It had been handed over without a loan, the source had just lost etcd, and the destination's agent then stood still for 0.3 s.
   By the log it waited for etcd. We have not replayed it, and do not know whether 0.1.0 does the same.

### A drain ends that should go on

1. **A way back of 30 kbit/s or less loses its link with no fault.** In an independent check none of six drains committed at that rate, and all six did at 100 kbit/s, though two of those lost the link once. Three things each fill such a path for seconds: the handshakes, the pages that go back, and the calls for a new link
   ([bug-narrow-paths.md](bug-narrow-paths.md#still-open)). The test is `test_a_way_back_of_twenty_kilobits_does_not_lose_the_link`.

### An agent or a host is burdened

1. **Memory that a group took in the gaps between other VMs' frames goes back more slowly than P5 says.** The kernel cannot give gaps back at that rate ([bug-memory-returns-slowly.md](bug-memory-returns-slowly.md#what-cannot-be-mended)).
   The test is `test_memory_goes_back_at_a_gibibyte_a_second`, which is timed, and so is allowed to pass.

### A report is untrue

1. **A local drain's source that is wiped before its destination has reported has its VMs listed as `lost`.** An arbiter's file that is rolled back below the file system is not known to be old ([local.md](local.md)).
   A plain `host delete` accepts a silent destination that runs such VMs, and a wiped destination's agent answers nothing without a member. None of these has a test.
1. **By reading, a second `caravan join` can return an expired certificate as a success.** It also resets the mode of `agent.toml`. A drainer can run `drain --prepare` and `token list`, which its role does not name.
1. **After the members have started empty, `drain --to` says that a host does not exist until it has rejoined.** It has no test.

## Seen before, and not since

Seeds take other paths with every change. The seeds named here no longer fail, which does not show that their causes have gone. None showed a lost copy.

- At b284c63, five seeds of a million failed. In 300020378 the judge took a true word for false. In 300781858 a guest without a loan stayed stopped for over 5 s on a source that had neither a link nor etcd, and that seemed to be rightly in doubt.
  In 300049344 and 300797002 a destination asked twice for one frame, one cause of which has been mended, and in 300454296 a source sent a share twice. An independent check traced all five, and found no bug of the system left among them.
- Just before ebef43e, 400006223, 400042200, 400050164, 400091633, 400157796 and 400184118 reported too short a stall, which has been [timed anew](bug-stall-figure.md) since. In 400091605 a guest that was paused as its host froze was not as the operator was told.
- At 411e67d, seeds 710013160 and 710003581 failed, and so did 740000212 with `--random-planner`. They pass at ae5605b, and we did not trace them.
- The [work that was taken out](refused-work.md) saw a link given up with no fault, in seed 720090446 with `--random-planner`, and did not look into it.

Once, while an unrelated file system of the machine was frozen, seven agents did not start within a minute, and logged nothing. The likeliest cause was [a thousand VMs of another cluster](bug-agent-slow-beside-a-namesake.md), and [a stuck process](bug-agent-waited-for-a-stranger.md) could do it too. Both have been mended, but we have not repeated the freeze.

Testers had these leads from reading the code. Nobody has reproduced them, so they have no tests.

- A host publishes a new quarantine within 10 s. If its agent ends sooner, `host delete` may not name that copy.
- `vm label` and `rule create` may take effect twice if etcd's reply is lost, as [an uncordon did](bug-uncordon-took-effect-twice.md).
- A migration that begins while its agent is stopping may leave its VMs lent until the next agent starts.
- After a restore of etcd, a VM that was revived and then moved since the snapshot may be listed as `lost` until its host rejoins.

## Not yet built

- A local drain sends again the frames of the drain that was cancelled for it, ignores priorities, and does not check the host's last copies of templates. The registry lists it and its cordon only once its source is back.
  Local moves are in the exploration, but not in the simulator. The drainer role cannot order one.
- People's and etcd's certificates are renewed only by `caravan certs renew`. `certs list` shows a host that members have renewed as due or expired. `join` has not started a unit under real systemd.
- A timeline is lost if the source's agent dies before the migration ends. The page has been timed at 10,000 hosts only with a generated answer.
- `migration watch` of a save that has just ended can say that there is no such save, if the agent's event is late.
- Five of the six [mismatches with the manuals](reading-the-manuals.md) are open.
- Operators' transactions carry no generation. A host's certificate that is unused in a generation can begin one recovery.
- `template prune --force` reads every VM from etcd, and `migration list` every claim. With rules, a site of over 64 hosts reads all labelled VMs. A split that is tried again does not avoid a destination that failed it.
- A drain makes about 14 serial round trips to the registry, where the goal is 8.
- A frozen neighbour delays a deadline's start by 1.5 s. By reading, its plan does not ask which neighbours can run a QEMU guest.
- The event `Forgotten` is not in the exploration. After a restore, the simulator no longer judges P4's times or P9's reports. The tombstone of a VM that died with its host stays for good.
- At 10,000 hosts, a restart of every agent, a roll, a commit's p99, `host list`, the page and a placed drain miss their goals. Events from afar were not measured, and clients' writes were not checked at that size ([ten-thousand-hosts.md](ten-thousand-hosts.md)).
- A prepared copy is sent whole again after either agent restarts, and never moves to another neighbour by itself. Disks wait in the neighbour's memory, and their bases are not copied ahead. A roll prepares only on a spare that it will not service.
  The simulator judges the drain that finishes a copy, but not the copy's own reports, and aims no faults at its link's messages ([prepared-copy.md](prepared-copy.md)).
- A save resumes as a whole, and ignores priority under `--deadline`. Saves are not in a plain `migration list`. See [saves.md](saves.md).
- Clones do not share their overlays. An overlay whose audit takes over a minute is given up for want of headway; the largest tried is 802 MiB ([moving-disks.md](moving-disks.md)).
- No test shows any more that `host delete --force` ends a VM that had moved there unknown to etcd, and `Commit.AGuestThatWasDeletedByForce…` covers one order of two.
- A host that dies together with the member that hears it is given up after 8 to 10 s, and not 5.
- A host that is killed just after `vm revive` of a VM with a disk puts it in quarantine again, and blames a migration. A base disk that nothing uses may stay after a deleted host has returned.
  The real guests' `strike_at` skips its test if the point is never reached.
- A host that misses a `template pick` lists its old bytes as held until it next uses the name. After a split that failed halfway, `fleet status` names all of the host's VMs as put with others.
  `migrate --label` exits with 2, and not 1, if one of its VMs arrives elsewhere just as it starts.
- With a deadline, only the wave whose turn it is gets slowed. Forks that reach one host in separate migrations share only their template ([deadline.md](deadline.md)).
- QEMU guests' checkpoints go as whole pages, with no read set. The merger passes those guests over. The tests from inside a sealed QEMU, and `bench/qemu`, are in 09f7980 only.
- Forty QEMU guests have been timed only on an overloaded machine. One is unlisted while its `--init` runs. A silent boot takes five minutes to fail, or twenty for an image. Power cuts of a disk are only modelled.
- A host can reserve the free ports of any address that it registers as its own, and can fill etcd in some hours.
- Frames that checkpoints bring home lie outside their VM's extent, so a VM that returns from a loan needs more page tables.
- An agent at rest has 91 threads on 32 processors. Each new agent tells `vm-lost` again until the VM is deleted.
- The units have run under systemd once, by `tests/shutdown/run`. Nothing has run on Linux 6.1.
- At a load of 80 to 170, 120 migrations at once all committed, but lost 6 to 263 links on the way.
- Nothing stops a bare etcd that somebody starts on a member's folder after the upgrade, and any certificate can write through it.
- `snapshot --data-dir` needs room for a copy, and by reading stops without a warning at a damaged record of the log's last file. A `.vouched` file that was not needed counts at a later start.
- A host's call of over 2 MiB is refused with a reason that is not the cause. No agent has been seen to send one.
- Some fields are no longer read: `Hello`'s for comparisons, the offer's secret, and `Revocations::revoked_by_unix_ms`.
- The members' guard is tested by tables, by seeds of its own and with real processes, but is not in the simulator.

## Limits

These are how Caravan is, and could be better. Each line of the next four sections was held against the promises, and says why it breaks none.

### The commit

- Two single faults end in quarantine: the destination's death between its list and its word, and a guest's death there between its takeover and the word. It may have acknowledged writes by then, so only an operator can choose the older copy.
- A record stays open for as long as a source that wrote the list of arrivals has not given its word, even when an operator has dealt with every copy. That source needs the record to settle its own copies if it returns, and `host delete --force` closes it if it does not.
- `quarantined_vms` does not name the destination's quarantined copies. The reason and `host show` do. The field is [documented](../docs/api.md) as the source's.
- After `vm revive --force` past a host that was only frozen, both copies run until that host's agent next reaches etcd. With `--force` the operator has said that the host is gone, and nothing can stop a host that nobody reaches.
- A destination that cannot reach etcd does not learn that a round was aborted, so that round's guests cannot go again until it can. They run at home meanwhile, and the drain could not commit without etcd anyway.
- The answer to an offer has a minute in all, and so has the survey of any one VM. P10 says so.
- A process that is stopped on the destination just after its last answer is committed ([bug-parted-at-the-list.md](bug-parted-at-the-list.md)). That cannot be told from one that is stopped just after the commit, when the VM is a resident there.
- If etcd comes back just as a drain is aborted, the cordon may appear a moment after the news ([bug-abort-waits-for-etcd.md](bug-abort-waits-for-etcd.md)). Only exit code 0 promises a cordon, and only a refusal promises none.
- The commit has more lines than it had ([word.md](word.md#size)). Which host closes a record is decided in `inbound.cc` and `outbound.cc`, and which copies etcd has forgotten in
  `migrations_recovery.cc`. Neither can end or run a copy, but the exploration does not see them. This concerns how the code reads, and not what it does.

### Rolls and rules

- A site with fewer spares than `--max-parallel` runs fewer drains, and no flag asks a roll to make more spares at the price of more moves ([rolls.md](rolls.md)). The guide says so, and `--max-parallel` is only an upper limit.
- Rules are kept by the command line alone. A call to an agent's API is not checked, nor is a migration that began before the rule or the label. The promise is of commands that start a move.
- A window limits only when a host begins. A drain, a hook or a refill's retry may run past its end. That is what is promised, and to stop halfway would leave a host out of service.
- `fleet roll` on a roll that has halted changes its options, but it takes `fleet resume` to go on. It exits with code 1 and says so, since a halt is for an operator to lift. Until then its reason quotes the limit at which it halted.

### Templates, hosts and clients

- redis-py's `RedisCluster` follows a move, but not an abort, and its `PING` fails between a move and its next command with a key. See [hosts.md](hosts.md#redis-cluster-clients). Each of those is an error at the client, and never a wrong answer or a lost write.
- If the link is cut after a VM has sent all its digests, the destination closes its clients' connections until it hears from the source, and sends nobody home ([bug-redirects.md](bug-redirects.md)). It cannot know that the source would not send them back.
- A VM speaks only the part of RESP2 that the interface lists. So a client that wants `MULTI`, RESP3 or several nodes gets an error, and never a wrong answer ([bug-redis-clients.md](bug-redis-clients.md)).
- A write that a client gave up can land after its next one, if the network has not yet delivered the close ([bug-stale-write-lands-last.md](bug-stale-write-lands-last.md)). A request with no reply may take effect at any later time, so the record is still linearizable.
- An order whose answer is lost may have been carried out ([bug-lost-answers.md](bug-lost-answers.md)). No protocol can tell while the other end is silent, and the error says what is known.
- After a cut that outlasts its lease, a host is `unreachable` for up to a second more ([bug-unreachable-after-a-cut.md](bug-unreachable-after-a-cut.md)). That is true of what etcd has heard, and published figures may be 10 s old.
- An agent that has lost its token in both places, and has another folder, address and etcd as well, does not find its VMs ([bug-host-mistaken-for-empty.md](bug-host-mistaken-for-empty.md#with-another-state-folder)). By every sign it is a host of another cluster, which must not take them.
- `CreateTemplate` ignores pieces beyond the pages that were announced. The template is what was announced, and its digest is returned.
- A deleted host keeps its certificate, its reserved ports and its claims on old migrations. It needs them if it returns, and `certs revoke` is the command that shuts it out.
- Between the destination's taking a VM over and the source's freeing its copy, `host list` counts it on both. That is brief, unless the link is cut just then. Both hosts do have a copy, and neither may be called empty.

### Certificates and events

- An operator can flood an agent's API, and whoever has a certificate can keep it busy ([bug-exhaustion.md](bug-exhaustion.md#what-is-left)). That delays commands and harms no VM, and an operator could as well delete every VM.
- etcd's certificate cannot be revoked, and there is no way to change to a new authority without an outage of the commands. Neither is promised.
- The list of revocations and the folder `issued/` never shrink.
- A revoked person's `events --follow` keeps trying, since etcd's refusal looks like that of somebody who has not been admitted yet. It is shown nothing more.
- A host whose certificate has expired needs its files copied by hand. An agent never takes a renewal that ends sooner than its certificate, so a ten-year one from f70948f is replaced only by issuing a new key. An expired certificate must prove nothing, and an older renewal must not be put back.
- An agent that crashes loses the events that it had not yet got to etcd. A migration whose two agents both die has no event for its end, and nobody records that a host has become unreachable. [The guide](../docs/monitoring.md#who-did-what) says that an event can be missing, and the migration's record has its end.
- Events expire only by the clocks of two hosts, so in a fleet of one host they never do ([bug-wall-clock-trusted.md](bug-wall-clock-trusted.md)). They are promised for at least 30 days.
- The events of `vm label` name no host, so `events --host` leaves them out. A label belongs to its VM wherever that runs, and no host takes part in the change.
- The page filters only what it has: the last 200 migrations and 1,000 events. The guide says so.

## Speed

These goals are missed or unmeasured. Each entry says what is left.

- A fast link takes 2.3 times as long as the bare loop, and `dense` three times or more. Processor time is the limit. Stalls on fast links are longer than in 0.1.0; they come with loans, for a cause that we did not find ([dense.md](dense.md)).
- On a very busy destination each huge page takes milliseconds. 99de626b makes them in batches, and is not merged ([dense.md](dense.md)).
- A crowd misses its time and its stall, and starting its processes is quadratic ([crowd.md](crowd.md)).
- The planner has no fewer constants. On a starved machine pre-copy can beat the default on a crowd. Range seed 110 once overstated a stall, for a cause that we did not find ([planner.md](planner.md)).
- A split page is sent whole ([differences.md](differences.md)).
- The template commands, `vm dump` and memory's return miss their goals ([template-speed.md](template-speed.md)).
- A copy that is prepared within 350 Mbit/s leaves 0.18 of the floor, where the goal is 0.045. A resume missed its goal on a busy machine. Neither has run above 1/16.

The rest of this section was measured before the fixes that followed 411e67d.

### A thousand hosts

- A roll of 1,000 hosts takes 101 to 105 s where the goal is 100 s, its drains are 84 to 86% busy where the goal is 90%, and its commits' p99 reaches 155 ms ([fleet.md](fleet.md#with-access-control)).
- In three of five rolls a few drains stalled a guest for half a second. Where we looked, they shared a machine and a moment; we did not find the cause.

### Slower than e3a8a32

- At ebef43e `heavy` takes 15% longer than at e3a8a32, `wan` 5% and `storm` 4%, and lumenfield's worst stall is 21 to 28 ms against 12 to 16. `10g` and `25g` take some 2% longer.
  The causes are not known. [The benchmarks](figures.md#what-is-still-slower-than-e3a8a32) list all that is slower, and the cases that were not run.

### Processor time

- Pages are still copied into a message and out of one, and checkpoints still carry sets of read pages, which only simulated guests can give.
- On an unshaped link eight bulk streams were quicker than sixteen, and used a quarter less of the destination's processors. That was not tried with TLS, so the limit stays.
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

- The exploration has no `vm revive`, and no later migration of the same VM. It takes the copies of a destination that has not taken leave to be spare,
  even after a source that lost guests has proposed `commit`.
- Fetching a template is not in the simulation, and no fuzzer plays a hostile holder. Real processes test a holder that dies or has wrong bytes, and a hostile fetcher.
- The simulated wire has neither acknowledgements nor TCP's back-off.
- Only 197 fresh draws from the range have run on the mended code, and not 3,000. CI has seeds 1 to 30, and a few that once showed a wrong or long stall. The other causes of failure have scripted tests.
- No judge changes `--bandwidth` or `--max-stall` in mid-drain, and the seeds never pause a migration.
- None of the 10,000 seeds catches the planted bug `lost-share-not-resent` any more. A scripted test does.
- No test reaches the frames that a merge keeps pinned ([bug-merge-stops-a-resident.md](bug-merge-stops-a-resident.md)).
- No test guards the wake-up of 3262115. Without it, neither `simulate-drain` nor `caravan bench`, whose clients keep pages going stale, is any slower.
- The dashboard's queries are run against Prometheus, but no test loads it into Grafana, which Debian 12 does not have.
- Some tests still need the machine to stall for no more than a second or two. [The fault tests](races-in-fault-tests.md#what-is-left) and [the others](races-in-command-tests.md#what-is-left) list them.
- `./dev test` and `./dev demo` have not been run as an ordinary user from a clean clone since 0.1.0.
- Once, at that load, a VM that no fault had touched answered its clients nothing for 5.7 s after its commit, in `test_faulted_drain[admitting-freeze-source-guest-precopy-3-guests-0-resuming]`.
  The agents' logs show a move of one second. We did not find the cause.
- The test of a member's renewal allows 60 s, where the guide says five.
- No test sits out the 30 s after which a command gives up on a silent source ([bug-drain-hangs.md](bug-drain-hangs.md)), and the drain that [went round in circles](bug-watchdog.md) has not been run again with real processes.
- Since f70948f, `UniformOnALongLink` must keep 95% of the work, where it had to keep 97%, and take 1.30 times its floor, where it could take 1.49. That is the goal that was set for it.
- The planted bugs `confirmed-unanswered` and `confirmation-not-repeated` went with the pings and the confirmation that they were in. The nearest ones now are `stale-word` and `word-only-on-the-link`.
