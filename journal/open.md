# Known defects, and what was left alone

## Defects

Each of these breaks a [promise](../docs/promises.md), and the worst come first. A test that is named here shows the defect and is expected to fail, so it tells whoever mends the defect to change it.
Those whose names begin with `test_` are in `tests/cluster`, and the others in `tests/sim` or `tests/outcomes`.

### Something can be lost, run twice, or done against an order

1. **Somebody who can write to etcd can make a VM run on two hosts, while the two hosts that first had the copies have no agents.** They must show each end of a migration another outcome, and go on showing each host a record of its own. Both ends must hand their copies on before the two can talk,
   and die. No protocol can mend that without pinning every VM whose last host is switched off ([bug-second-copies.md](bug-second-copies.md#the-host-between-died-as-it-handed-its-copy-on)). The test is `test_and_though_both_copies_move_on_and_both_first_hosts_die`.
   By reading, the same holds if a host loses its state folder and the forger spoils the addresses in etcd, since nothing then leads either host to the other.
1. **On etcd 3.4.23 a viewer or a host can write any key, through a nested transaction.** So it can fill etcd, stop a roll, and forge a host's record. Only a later etcd mends that
   ([security.md](../docs/security.md#etcds-access-control)). The test is `test_a_viewer_writes_nothing_in_a_nested_transaction`.
1. **After a restore of etcd, a new roll can begin a hook beside one of the old roll that has wiped the host's state folder and still runs.** Neither etcd nor the host knows of that hook then
   ([bug-erased-roll-written-back.md](bug-erased-roll-written-back.md#what-no-fix-can-do)). The test is `test_a_new_roll_begins_no_hook_beside_one_that_has_wiped_the_state_folder`.
1. **If etcd and a host's state folder are both out of date, a template's name can go back to bytes that were replaced since.** The file is later than the record, and neither knows of the latest bytes
   ([bug-template-refused-after-a-restore.md](bug-template-refused-after-a-restore.md#what-no-rule-can-tell)). The test is `test_a_file_that_wins_over_a_restored_record_has_the_latest_bytes`.
1. **A successor that runs dea13de or 411e67d erases a deleted host's tombstones,** so a deleted VM serves, unlisted, on the first machine, which is refused ([bug-replaced-machine-takes-its-name-back.md](bug-replaced-machine-takes-its-name-back.md)).
   It has no test, because the defect lies in the earlier release's program, which no change of ours can reach and which the tests do not have.
1. **Somebody who can forge a host's record can make its agent exit, or keep it from starting.** Our fix let a replaced machine take its name back, so that part of it was undone
   ([bug-replaced-machine-takes-its-name-back.md](bug-replaced-machine-takes-its-name-back.md)). The test is `test_nor_does_one_that_comes_with_a_forged_record`.
1. **A host that lies in its own name can have a VM that was once migrated stopped and put in quarantine.** Nothing is lost. To demand a proof of it let VMs run twice with no liar at all
   ([bug-proof-kept-second-copies.md](bug-proof-kept-second-copies.md)). The tests are `test_a_host_that_names_itself_and_will_not_be_asked_stops_no_vm` and the two that follow it.
1. **A revoked operator who can still write to etcd can have a VM put in quarantine,** on a host that has not looked since the revocation. Whoever can write to etcd can do so too, by replaying an operator's true tombstone of a VM that was revived after its deletion.
   Nothing is lost ([bug-deletion-outlives-its-signer.md](bug-deletion-outlives-its-signer.md#three-more-ways-back)). The test of the first is `test_nor_does_one_that_was_revoked_while_the_host_was_away`, and that of the second `test_nor_does_one_that_an_operator_signed`.

### A VM is silent for too long, or a group is parted

1. **A process that is only stopped can part its group,** against P8. The source must lack etcd, so that the destination ends that copy after 2 s, and must then be silent for 3 s. Every other choice risks a copy or silences VMs
   ([bug-redial-parts-a-group.md](bug-redial-parts-a-group.md#what-cannot-be-mended)). The test is `RunningAhead.AStoppedProcessAndAShortCutPartNoGroup`.
1. **After eight minutes in doubt, an old address does not answer `MOVED` after the commit.** The news of a commit does not say how old it is, so to renew the redirection on it could name another VM's address
   ([bug-no-redirect-after-long-doubt.md](bug-no-redirect-after-long-doubt.md)). The test is `KnownDefect.AnOldAddressRedirectsAfterNineMinutesInDoubt`.
1. **Without an agent, a write to a page that was once shared waits, although it needs no frame.** Nothing lifts the page's protection when the others have gone
   ([bug-own-page-needs-an-agent.md](bug-own-page-needs-an-agent.md)). The test is `KnownDefect.AGuestWritesItsOwnPageWithoutAnAgentOnceItsCloneIsGone`.
1. **Behind a deep queue on a short path, a lent VM's client waits for over 1 s,** against P4. For a write whose checkpoint has been sent, the only other choice is to break the request. Other requests could be sent home sooner, and the drain could keep its own queue shorter
   ([bug-slow-link-ends-loans.md](bug-slow-link-ends-loans.md#still-open)). The test is `HeldReply.KeepsNoClientWaitingForOverASecond`.
1. **A cut just after a slow start keeps a VM silent for up to 1.6 s on a short path,** against P4. The source waits out a lease that it granted while every round trip had been long
   ([bug-lease-outlasts-a-slow-start.md](bug-lease-outlasts-a-slow-start.md)). The test is `KnownDefect.AGuestIsHomeWithinASecondOfACutThatFollowsASlowStart`.
1. **A queue that holds every answer up for longer than a lease, or makes a round trip of over 3 s, breaks requests,** against P4. Reads and idle connections are closed too, though they could be sent home
   ([bug-slow-link-ends-loans.md](bug-slow-link-ends-loans.md#still-open)). The tests are `HeldReply.KeepsItsConnectionBehindQueuesOfSeconds` and the one that follows it.

### A drain ends that should go on

1. **A way back of 30 kbit/s or less loses its link with no fault.** In an independent check none of six drains committed at that rate, and all six did at 100 kbit/s, though two of those lost the link once. Three things each fill such a path for seconds: the handshakes, the pages that go back, and the calls for a new link
   ([bug-narrow-paths.md](bug-narrow-paths.md#still-open)). The test is `test_a_way_back_of_twenty_kilobits_does_not_lose_the_link`.
1. **A roll can only be cancelled, if `etcd secure` publishes the revocation of its last writer** after `certs revoke` could not reach etcd. Our fix signed rolls that were written after a revocation, so it was undone
   ([bug-revocation-after-an-outage.md](bug-revocation-after-an-outage.md#with-etcd-secure-in-between)). The test is `test_a_revocation_that_is_repeated_after_an_outage_upholds_a_roll[True]`.

### An agent or a host is burdened

1. **Memory that a group took in the gaps between other VMs' frames goes back more slowly than P5 says.** The kernel cannot give gaps back at that rate ([bug-memory-returns-slowly.md](bug-memory-returns-slowly.md#what-cannot-be-mended)).
   The test is `test_memory_goes_back_at_a_gibibyte_a_second`, which is timed, and so is allowed to pass.
1. **After a restore of etcd, a template that was replaced under its name may be set aside**, if its host has it only on disk and has no note of the change. Earlier releases write no marks, notes can be lost, and an agent that starts without the file gives its note up. Then no rule can tell an old etcd from an old folder
   ([bug-template-refused-after-a-restore.md](bug-template-refused-after-a-restore.md#what-no-rule-can-tell)). The tests are `test_a_template_gets_its_name_back_from_a_record_of_an_earlier_release`, `test_and_if_its_host_has_no_note_of_the_newer_bytes` and the one that follows that.
1. **A write that was undone at the end of a loan still costs its page its sharing,** against P7. The page is sent again as a private one
   ([bug-undone-write-splits-a-page.md](bug-undone-write-splits-a-page.md)). The test is `KnownDefect.AWriteThatWasUndoneCostsItsPageNoSharing`.

### A report is untrue

1. **A VM that the destination refuses only after a cancel stays in `committed_vms`,** although it never ran there. It runs on the source again, and `resolved_vms` names it. No protocol can mend it while a final report must stay final
   ([bug-committed-became-aborted.md](bug-committed-became-aborted.md#if-the-refusal-comes-after-the-cancel)). The test is `LateWithdrawal.AGuestThatIsRefusedAfterTheCancelRunsAtHomeAndIsNotCalledMoved`.
1. **A migration is listed as `admitting` after it was reported `aborted` or `refused`,** if its source has no etcd and then dies, and whoever heard the report could not write it to etcd, as a viewer cannot.
   That lasts until a host records the end, which it then calls `aborted`. No protocol can mend it while a cancel must end without etcd ([bug-reported-abort.md](bug-reported-abort.md)). The test is `ReportedAbort.IsListedThoughNobodyWhoHeardOfItCouldWriteToEtcd`.
1. **After a restore of etcd, `vm delete` can exit with 0 and leave a later VM of that name running on a host that joined after the snapshot,** and has yet to rejoin. Nobody knows of that host. It can also do so if the earlier VM's host has lost its note of the deletion ([bug-order-hit-a-namesake.md](bug-order-hit-a-namesake.md#what-is-left)).
   The tests are `test_and_though_that_vms_host_has_joined_since_the_snapshot` and `test_or_the_earlier_host_has_no_note_of_the_deletion`.
1. **After a restore of etcd, a VM is `lost` until its host rejoins, if a host on its way has no note of the move.** The host that the snapshot names may have lost its power before its disk took the note ([bug-lost-after-a-crash-and-a-restore.md](bug-lost-after-a-crash-and-a-restore.md)), or lost its state folder.
   A later host must also have been offered the VM again ([bug-lost-after-a-restore.md](bug-lost-after-a-restore.md#what-is-left)). The tests are `test_a_vm_is_not_lost_though_its_old_host_has_no_note_of_the_move` and the one that follows it.
1. **After a restore of etcd, `host delete` takes a host for empty whose VMs were all made since the snapshot.** With `--force` it can also name as given up a VM that runs on a host which has yet to rejoin. Only the silent hosts know better
   ([bug-deleted-host-denied-a-vm.md](bug-deleted-host-denied-a-vm.md#what-is-left)). The test is `test_a_host_is_deleted_only_by_force_with_a_vm_made_since_the_snapshot`.

### In earlier releases

While an agent, a VM or a command line of 3bd9e5b, dea13de or 411e67d is in the fleet, it keeps the defects that have been mended since. Most fixes to the commit need this release at both ends.
Each `bug-*.md` says under its cost what an earlier release still does. These have no tests, because they lie in the earlier programs, and the remedy is to upgrade.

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

## Limits

These are how Caravan is, and could be better. Each line of the next four sections was held against the promises, and says why it breaks none.

### The commit

- Two single faults end in quarantine: the destination's death between its list and its word, and a guest's death there between its takeover and the word. It may have acknowledged writes by then, so only an operator can choose the older copy.
- A record stays open for as long as a source that wrote the list of arrivals has not given its word, even when an operator has dealt with every copy. That source needs the record to settle its own copies if it returns, and `host delete --force` closes it if it does not.
- `quarantined_vms` does not name the destination's quarantined copies. The reason and `host show` do. The field is [documented](../docs/api.md) as the source's.
- After `vm revive --force` past a host that was only frozen, both copies run until that host's agent next reaches etcd. With `--force` the operator has said that the host is gone, and nothing can stop a host that nobody reaches.
- If `vm revive --force` passes over every host that knows of an earlier revival, and etcd has lost that too, only clocks order the two ([bug-revival-in-an-old-epoch.md](bug-revival-in-an-old-epoch.md#only-clocks-ordered-two-revivals)). Nothing else is left to go by, and neither copy is freed.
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
- Rolls that were stored by f70948f are under other keys, and are not read. Those of 411e67d are not signed, and can only be cancelled. End one before upgrading. The guide says so, and to trust them would let a host plant a hook.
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
- A deleted host keeps its certificate, its user in etcd, its reserved ports and its claims on old migrations. It needs them if it returns, and `certs revoke` is the command that shuts it out.
- Between the destination's taking a VM over and the source's freeing its copy, `host list` counts it on both. That is brief, unless the link is cut just then. Both hosts do have a copy, and neither may be called empty.

### Certificates and events

- An operator can flood an agent's API, and whoever has a certificate can keep it busy ([bug-exhaustion.md](bug-exhaustion.md#what-is-left)). That delays commands and harms no VM, and an operator could as well delete every VM.
- etcd's certificate cannot be revoked, and there is no way to change to a new authority without an outage of the commands. Neither is promised.
- `ca.crl` must be copied to etcd's members by hand. The list and the folder `issued/` never shrink, and certificates that f70948f issued and that have since been replaced are in neither. [The guide](../docs/security.md#revocation) tells the operator to copy it.
- etcd lets anybody renew a lease. So a thief with a client of their own can keep a roll's runner, or a host's turn for placing, looking alive. Deleting the key under `/caravan/roll/alive/` or `/caravan/placing/` frees it. That delays commands, and harms no VM.
- A revoked person's `events --follow` keeps trying, since etcd's refusal looks like that of somebody who has not been admitted yet. It is shown nothing more.
- A host whose certificate has expired needs its files copied by hand. An agent never takes a renewal that ends sooner than its certificate, so a ten-year one from f70948f is replaced only by issuing a new key. An expired certificate must prove nothing, and an older renewal must not be put back.
- An agent that crashes loses the events that it had not yet got to etcd. A migration whose two agents both die has no event for its end, and nobody records that a host has become unreachable. [The guide](../docs/monitoring.md#who-did-what) says that an event can be missing, and the migration's record has its end.
- Events expire only by the clocks of two hosts, so in a fleet of one host they never do ([bug-wall-clock-trusted.md](bug-wall-clock-trusted.md)). They are promised for at least 30 days.
- The events of `vm label` name no host, so `events --host` leaves them out. A label belongs to its VM wherever that runs, and no host takes part in the change.
- The page filters only what it has: the last 200 migrations and 1,000 events. The guide says so.

## Speed

These were measured before the fixes that followed 411e67d.

### A thousand hosts

- A roll of 1,000 hosts takes 101 to 105 s where the goal is 100 s, its drains are 84 to 86% busy where the goal is 90%, and its commits' p99 reaches 155 ms ([fleet.md](fleet.md#with-access-control)).
- In three of five rolls a few drains stalled a guest for half a second. Where we looked, they shared a machine and a moment; we did not find the cause.
- `vm list` at 40,000 VMs was timed against planted keys, and not on a real fleet. Its figure in `bench/fleet.md` predates the rosters.

### Slower than e3a8a32

- At ebef43e `heavy` takes 15% longer than at e3a8a32, `wan` 5% and `storm` 4%, and lumenfield's worst stall is 21 to 28 ms against 12 to 16. `10g` and `25g` take some 2% longer.
  The causes are not known. [The benchmarks](../bench/README.md#what-is-still-slower-than-e3a8a32) list all that is slower, and the cases that were not run.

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
- No test reaches the frames that a merge keeps pinned ([bug-merge-stops-a-resident.md](bug-merge-stops-a-resident.md)), or forges `records_leave` ([bug-forged-migrations.md](bug-forged-migrations.md)).
- No test guards the wake-up of 3262115. Without it, neither `simulate-drain` nor `caravan bench`, whose clients keep pages going stale, is any slower.
- The dashboard's queries are run against Prometheus, but no test loads it into Grafana, which Debian 12 does not have.
- A trial holds an agent at its fault point while it strikes. If that takes longer than a lease, the drain is rightly aborted, and the trial fails with "nothing stood in its way".
  A strike is now [much quicker](bug-tests-race-the-machine.md), but the race is still there. So is that of `test_a_drain_outlives_one_cut_or_reset_after_another` with its own drain, though its margin is wider.
- No test sits out the 30 s after which a command gives up on a silent source ([bug-drain-hangs.md](bug-drain-hangs.md)), and the drain that [went round in circles](bug-watchdog.md) has not been run again with real processes.
- Since f70948f, `UniformOnALongLink` must keep 95% of the work, where it had to keep 97%, and take 1.30 times its floor, where it could take 1.49. That is the goal that was set for it.
- The planted bugs `confirmed-unanswered` and `confirmation-not-repeated` went with the pings and the confirmation that they were in. The nearest ones now are `stale-word` and `word-only-on-the-link`.
