# Known defects, and what was left alone

## Templates, and copies without an agent

- With `--commit each`, the template frames that arrived are indexed only when the whole migration has ended. A VM that has committed, and moves on before that, takes them along as plain shared frames.
- If two groups bring the same page of a template to a host at the same time, only one of the two frames is indexed.
- While a host has no agent, the frames of copies that have ended stay in its arena if any VM is left there, or if the arena is in a file. P5 says so.

## A thousand hosts

- A roll of 1,000 hosts takes 101 to 105 s where the goal is 100 s, its drains are 84 to 86% busy where the goal is 90%, and its commits' p99 reaches 155 ms ([fleet.md](fleet.md#with-access-control)).
- No test guards the wake-up of 3262115. Without it, neither `simulate-drain` nor `caravan bench`, whose clients keep pages going stale, is any slower.
- In three of five rolls a few drains stalled a guest for half a second. Where we looked, they shared a machine and a moment; we did not find the cause.

## Rolls and rules

- A site with fewer spares than `--max-parallel` runs fewer drains, and no flag asks a roll to make more spares at the price of more moves ([rolls.md](rolls.md)).
- Rules are kept by the command line alone. A call to an agent's API is not checked, nor is a migration that began before the rule or the label. A command that stands still for over 5 s between its check and its start can lose its turn to another.
- A window limits only when a host begins. A drain, a hook or a refill's retry may run past its end.
- A refill that fails leaves two groups on one host. The roll says so, but still ends as done.
- If an operator changes a roll's options while a standby of another operator has become its runner, that runner stops, as it would for a forgery.
- Rolls that were stored by f70948f are under other keys, and are not read. End one before upgrading.

## What the exploration shows of the commit

- Two single faults end in quarantine: the destination's death between its list and its word, and a guest's death there between its takeover and the word.
- Two single faults part a group: a guest's death while the list is on its way, and the death of the destination's agent while it notes the leave beside its guests.
- A source that has lost every guest of a round that has no outcome waits for the destination for ever, and a cancel does not end that. It holds no copy of them.
- The exploration has no `vm revive`, and no later migration of the same VM. It takes the copies of a destination that has not taken leave to be spare,
  even after a source that lost guests has proposed `commit`.

## Seeds that fail

These are all that failed of a million at b284c63.

- 300020378: the judge takes a word for false when a lent copy's second process is killed just after it has come home, while it is still held. The word is true:
  the guest gets a third process and runs.
- 300781858: a guest without a loan stays stopped for over 5 s on a source that has neither a link nor etcd. The source seems to be rightly in doubt, with a leave
  that never reached the wire, which the judge does not count. That has not been confirmed.
- 300049344 and 300797002: a destination asks twice for one frame. 300454296: a source sends a share twice.
  One cause of asking twice has been mended since: a request that was still unsent when its guest went home. These seeds now take other paths, so we do not know that it was theirs.

## Reports and records around the commit

- The commit has more lines than it had ([word.md](word.md#size)). Which host closes a record is decided in `inbound.cc` and `outbound.cc`, and which copies etcd has forgotten in
  `migrations_recovery.cc`. Neither can end or run a copy, but the exploration does not see them. It does not model `vm revive` either.
- A record stays open for as long as a source that wrote the list of arrivals has not given its word, even when an operator has dealt with every copy.
- `quarantined_vms` does not name the destination's quarantined copies; the reason and `host show` do.
- While one VM of a migration is in quarantine, another that both hosts have lost is `unknown`, and not `lost`.
- If either host has no etcd, a VM whose process died on the destination after leave can stay silent until it has.
- `vm revive --force` past a destination that is only frozen, with the list of arrivals already in its hands, leaves the VM running on both hosts. That host logs it, but does not stop its copy.
- A destination that hands a guest back and is then cut off for good may keep its clients waiting up to 100 ms longer than `stall_ms` says.
- `committed_vms` of a migration that has ended names a VM that was deleted between the list of arrivals and the word.

## Templates, hosts and the command line

- redis-py's `RedisCluster` follows a move, but not an abort, and its `PING` fails between a move and its next command with a key. See [hosts.md](hosts.md#redis-cluster-clients).
- If the link is cut after a VM's round has passed its audit, the destination closes connections until it hears from the source, and sends nobody home ([redirects.md](redirects.md)).
- A dry run ends for a real migration, but for its second or so it still holds its VMs against `vm pause`, `vm delete` and another dry run.
- `vm list` at 40,000 VMs was timed against planted keys, and not on a real fleet. Its figure in `bench/fleet.md` predates the rosters.
- A deleted host keeps its certificate, its user in etcd, its reserved ports and its claims on old migrations.
- Between the destination's taking a VM over and the source's freeing its copy, `host list` counts it on both. That is brief, unless the link is cut just then.
- Fetching a template is not in the simulation, and no fuzzer plays a hostile holder. Real processes test a holder that dies or has wrong bytes, and a hostile fetcher.

## Certificates and events

- A revocation does not cut a call or a migration that is under way. etcd's certificate cannot be revoked, and there is no way to change to a new authority without an outage of the commands.
- On etcd 3.4.23 a viewer, like a host, can write any key through a nested transaction.
- `ca.crl` must be copied to etcd's members by hand. The list and the folder `issued/` never shrink, and certificates that f70948f issued and that have since been replaced are in neither.
- A host whose certificate has expired needs its files copied by hand.
- An agent that crashes loses the events that it had not yet got to etcd. A migration whose two agents both die has no event for its end, and nobody records that a host has become unreachable.
- The page filters only what it has: the last 200 migrations and 1,000 events.
- The dashboard's queries are run against Prometheus, but no test loads it into Grafana, which Debian 12 does not have.

## From an independent reading of templates, hosts, rolls and certificates

- etcd lets anybody renew a lease. Our runner stops doing so once its operator is revoked, but a thief with a client of their own could keep a roll's runner, or a host's turn for placing, looking alive.
  Deleting the key under `/caravan/roll/alive/` or `/caravan/placing/` frees it.
- A revoked person's `events --follow` or `fleet roll` keeps trying, since etcd's refusal looks like that of somebody who has not been admitted yet. Once etcd has `ca.crl`, their commands say only that etcd did not answer.
- An agent never takes a renewal that ends sooner than its certificate, so a ten-year one from f70948f is replaced only by issuing a new key.
- `template prune --force` cannot see the VMs of a host that is down, and in a fleet of over 64 hosts it goes by published figures to tell whether VMs elsewhere map a template.
- `fleet roll` on a roll that has halted changes its options and exits with 1. It takes `fleet resume` to go on, and until then the reason quotes the old `--max-failures`.
- `fleet roll --dry-run` always plans a new roll, even where the same command would take one over. It warns of that.
- A selector that matches no host is an error for `fleet roll`, but `template prune` prunes nothing and exits with 0.
- The events of `vm label` name no host, so `events --host` leaves them out.

## Slower than e3a8a32

These are of ae81600. [The benchmarks](../bench/README.md#what-is-still-slower-than-e3a8a32) list all that is slower, and [regressions.md](regressions.md#nearly-every-case-at-ae81600) says what it bought.

- `many`, with 500 guests, takes 1.35 to 2.50 times its floor beside five other drains, where e3a8a32 takes 1.04 to 1.14. Alone it takes only 1% longer, but stalls for 54 to 81 ms, where the goal is 50 and e3a8a32 stalls for 9 to 24. The cause is not known.
- In `back-falls` a guest was silent for 0.8, 1.8 and 1.2 s, and kept 79 to 91% of its work. At b49c4db the silence was at most 0.75 s, and 96% was kept. We have not looked for the cause.
- `100m` keeps 75 to 82% of the work, where the goal is 80% and e3a8a32 keeps 87%.
- `wan` stalls for 157 to 231 ms against a goal of 170, and keeps 94.3 to 96.2% of the work against a goal of 95%. e3a8a32 meets both.
- `mixed`, `lossy`, `lossier`, `storm` and four cases of weather take 1 to 2.5% longer, and most stall for longer. The machine's host was not quiet, so some of that may be noise.
- Fourteen cases have had only one run of each commit, and `1/4`, `1/2` and `full` have had none. Later commits have not been timed.

## Processor time

- On a quiet host `25g` takes about 1% longer than at e3a8a32, going by two runs against one. The cause is not known.
- Pages are still copied into a message and out of one, and checkpoints still carry sets of read pages, which only simulated guests can give.
- On an unshaped link eight bulk streams were quicker than sixteen, and used a quarter less of the destination's processors. That was not tried with TLS, so the limit stays.
- A drain takes some 0.2 s to reach its first frame, and as long again to reach full speed. That is a third of an unshaped drain at scale 1/16.

## Bad links

- A cut of 5 s costs 1.5 s more than its length, against a goal of 1 s. That is what the guests [wrote meanwhile](bad-links.md#what-a-cut-costs).
- With `--resume-within` under 3 s, a link that is cut off is not replaced, so it may sleep for a second after the cut.
- At 12 ms with 1% loss, guests stall for 190 to 250 ms, where e3a8a32 stalls for 140 to 180. Checkpoints have only one stream. A path that only reorders is not taken for lossy, and we have not measured one.
- The simulated wire has neither acknowledgements nor TCP's back-off.

## The whole range

- With a round trip of 300 ms, a drain takes some 12 s to gather speed ([bad-links.md](bad-links.md#small-groups-on-long-links)).
- No judge changes `--bandwidth` or `--max-stall` in mid-drain, and the seeds never pause a migration.

## Endings

- Of [3,032 draws from the range](endings.md#again-at-a9d3ae6), 33 failed some verdict. In 24 of them the default was slower than a fixed mode, by up to three times.
- `vm pause` succeeds after its wait even if the guest has yet to stop. If the host was frozen meanwhile, the guest may still be finishing a step. Seed 710047861 shows that at a9d3ae6.
- On links of a few Mbit/s, guests that write a hundred times what the link carries are slowed to a few per cent of their work for minutes. Lumenfield at 1/1024, on a link that falls to 5 Mbit/s, takes five times its floor.
- The planner is not much smaller than it was ([endings.md](endings.md)).

## Needless aborts

- A silence that begins just before the whole group's leave still aborts the drain, if it outlasts the lease on a short path, or some 2 to 3 s on a long one. Only rounds of `--commit each` can be tried again ([needless-aborts.md](needless-aborts.md)).
- A guest without a loan that waits 2 s after its leave still ends the drain, with `--commit each` too, and the reason blames etcd even if it was the link.
- A destination that cannot reach etcd does not learn that a round was aborted, so that round's guests cannot go again until it can.
- The answer to an offer has a minute in all, since the destination reports no progress while it admits a group. A survey counts as advancing only guest by guest.
- With 160 guests on 4 Mbit/s, leases lapse with no fault (`bench/range`, seed 22). The drain commits, and we have not looked for what delays them.

## Seen in the whole suite on a busy machine

- With five clusters on two processors of a busy machine, `test_writes_before_and_during_a_drain_are_all_there_after` failed in 9 of 20 runs. In six an agent did not answer the command line in time,
  in two a client had one broken request, and the cause of one was not kept. No client that was checked had too many redirections. A lapsed loan closes connections, and since 1e5f9d8 it also closes those that
  wait for a source that is late with its answer. We have not measured whether that makes broken requests more common.
- That test also failed once under tsan at a9d3ae6, with four times as many busy threads as processors. One guest of 40 came home from its loan, and its client had one broken request. The logs do not say why a loan ended.
- The test of a way back that trickles had a silence of 1.14 s, where 1 s is promised, in one run of 42. No link was lost in it, so it is not what [was mended](bad-links.md#a-new-link-behind-an-old-queue).
  The first loan lasted 1.16 s, probably because its `Returned` waited in the queue while the source went on granting leases.
- A trial holds an agent at its fault point while it strikes. On such a machine one strike took 0.77 s, which is longer than a lease, so
  the drain was rightly aborted and the trial failed with "nothing stood in its way". The search for the victim's process now reads less, but the race is still there.

## From the independent check at c9126b2

None of these loses data. [checks.md](checks.md#after-the-last-fixes-at-cba40f1-and-c9126b2) says how the check was run.

- A way back of 0.1 Mbit/s holds the way there to about a tenth of 5 Mbit/s.
- A drain that gave up said that its link carried 156 KiB a second each way, where the way back could carry 12.
- None of the 10,000 seeds catches the planted bug `lost-share-not-resent` any more. A scripted test does.

## Isolating QEMU

- Nothing limits one QEMU's memory or processor time. A control group for each would, where the agent may make them.
- A QEMU that never answers `stop` is waited for without end, since one that is merely slow must not be killed. Deleting the VM ends it.
- The keeper takes a guest's MAC from the frames that it sends, and filters nothing.
- The agent opens `/proc/PID/mem` by number. If QEMU has died and the number has been reused before its keeper's exit is noticed, the agent reads the wrong process.
- The QEMU that makes a template is not sealed.
- Once, under nested KVM, a sealed QEMU exited without a word as its VM was created ([qemu-isolation.md](qemu-isolation.md)). The keeper does not log how QEMU ended.

## From the independent check at a9d3ae6

None of these loses data. [checks.md](checks.md#retried-rounds-redirections-and-first-links-at-a9d3ae6) says how the check was run. Seeds take other paths with every change, so these may no longer show it.

- `stall_ms` can be up to four times too high, without `stall_is_bound`. That happens when loans lapse one after another on a long path, and when the destination's agent stands still during a round that is aborted.
  Range seeds 710034 and 719052 are too high as well.
- `stall_ms` can be too low when the destination is frozen whole, or is struck while the migration is `unconfirmed`. So it is in seed 730026035, in 740060818 and 740090892 with `--random-planner`, and in range seed 736017.
- A guest took no step for 5.0 s in range seed 731027, and in seeds 740030456 and 740040008 with `--random-planner`. It seems that it takes only a few steps a second, and had none due in its 200 ms at home between a loan and a stop without one.
- In range seed 738012, a post-copy with a round trip of 490 ms keeps a client waiting for 5.1 s.
- In seed 720090446 with `--random-planner`, a link is given up with no fault. It has not been looked into.
- `--mode postcopy --commit each` with many guests on a few Mbit/s recalls them over and over, and takes more than ten times as long as the default. See range seeds 713134, 717013 and 720020.
- Of 57 drains whose way back carried 20 to 300 kbit/s, 15 were still going after two minutes, and 32 aborted. On such a way back the link is lost again and again with no fault.
- Two reasons mislead. A path with a round trip of 1.45 s or more is blamed on the MTU. And if the destination cannot reach etcd after an aborted round, the drain gives up after a minute and blames the link's rate.
- If the destination restarts before the first link while the source is frozen, the migration is shown as `aborted` and then as `refused`.
- A drain's `--timeout` does not cut its first dial short, so it may end up to 3 s late.

## Disks

- No network file system has been tried, and no disk under KVM. No test makes a flush fail.
- A file server that hangs keeps a guest from stopping, since a stop must flush. A move then gives up, and the guest stands still until the server answers.
- A template's image is held in memory, and its pages are audited within the pause.
- A guest cannot discard blocks, so an overlay never shrinks. It has one disk, and one request is served at a time.
- No command shows which overlay is a VM's, and one whose host is deleted for good is left in the folder.
- `caravan up` gives its agents no `--disks`.
- A clone's parent stands still for as long as its overlay takes to copy.

## Checks that changed since f70948f

- `UniformOnALongLink` must now keep 95% of the work, where it had to keep 97%, and take 1.30 times its floor, where it could take 1.49. That is the goal that was set for it.
- The planted bugs `confirmed-unanswered` and `confirmation-not-repeated` went with the pings and the confirmation that they were in. The nearest ones now are `stale-word` and `word-only-on-the-link`.

## A disk that read differently once

Once, in the whole suite, `test_a_file_system_is_written_through_moves_to_and_fro` found that the guest's checksum of its whole disk was not that of the exported image.
That image passed `e2fsck`, and every file in it had its checksum. The guest reads the device through its cache while it is still mounted, which may explain it,
but **a wrong read has not been ruled out**. In 206 further runs, 96 of them with moves, cached reads, direct reads and the image all agreed. The test is unchanged, and may fail again.

## Real guests: speed and figures

- Under TCG, the median client stalls for 0.85–1.02 s when 40 guests move, against 0.24 s with stock QEMU. Handing them over in turns gave 0.23–0.38 s for twice the drain time,
  and is not in the planner ([real-guests.md](real-guests.md)).
- With `--compress off` they take 1.24–1.25 times the floor, where the goal is 1.10. The goal of a 30 ms pause has not been shown, and plain stock QEMU has only one run, on 8 cores.
- `stall_ms` counts the time for which a real guest is stopped or its output is held. It does not count the time in which it runs but is still translating its code,
  so it said 0.1 s where clients waited 1.5 s.
- Real guests are measured by `bench/qemu`, and not by `caravan bench`. No drain of guests of 2 GiB has been run. One whose shared frames are scattered needs a mapping for each run of them,
  and fails at `vm.max_map_count`.
- Each guest is charged 64 MiB for QEMU itself, but nothing holds QEMU to that. During a fork, the parent's private pages are in memory twice for a moment.
- A guest's clock stands still while it is stopped, so it falls behind on loan.
- A template boots on the machine of the command line, and so under that machine's KVM or TCG, not its host's.

## Using real guests

- `packaging/qemu.conf` has only been checked for syntax. No guest has run under systemd. Its `CAP_NET_ADMIN` passes on to QEMU, which only the seal keeps from using it.
- Nothing starts a local cluster's switch again if it dies, and the keepers would not join a new one.
- libslirp remembers 16 MACs and gives 16 leases. With more guests it asks again often. Its DHCP, its DNS and guests' connections to other machines have no test.
- A forwarded port cannot be closed, short of `caravan down`.
- The console is closed by a migration, even by a dry run, and does not follow the VM. What a guest prints on one host is not in its history on the next.
- If `--init` leaves the console to another program, that program is sent the question for the VM's address, and `vm create` takes 5 s longer.
- A real guest's address is IPv4 only. A VM whose host is silent shows the size of its template, which is a little more than its RAM.

## Real guests under faults

- `./dev kvm` misses its time limits on an overloaded machine. It has been run only twice on a quiet one ([checks.md](checks.md#real-guests-under-faults)).
- Once, a QEMU on the destination exited without a word just as its lease ran out, and the drain was aborted though it could have resumed. Nothing was lost. The likely cause, unproven, is that an abandoned guest is given zeros
  for its absent pages, and resets itself before it has stopped.
- The forecast of growth counts QEMU's 64 MiB of overhead as bytes to copy. It gave 242 s for a copy of about 40 s, and so refuses groups that would fit. The offer should state the overhead apart.
- A lent guest whose QEMU alone is frozen is not recalled, at least within 6 s.
- A guest on loan that fills new memory is very slow on a thin link. At 4 Mbit/s, one Redis command that wrote 20 MiB took up to 14 s.
- What a client sends to a destination that then dies is lost, and TCP resends it late. So an outage of a little over 3 s could look like one of over 6 s.
- While a guest runs, `vm pagemap` shows the pages that it has split in about the last 20 ms as shared.
- A split page that is swapped out before the keeper has confirmed it stays unpaid until the guest next stops. No test has swap.
- The tests in `test_qemu.py` and `faults/test_qemu_faults.py` are not marked `sanitize`, so CI runs them only in the release build.
- Real guests have met neither several faults at once, nor `--commit each`, nor the loss of etcd alone.

## Copies that die with their process

- A spare is made only when the migration ends on the destination. If the source's QEMU and the destination's agent both die before that, and before leave, the guest is lost.
- A new agent on the source does not name lost guests in the migration's reason. `vm list` and `host show` do show them.
- A spare that is older than the source's last acknowledged write looks like any other to `vm revive`, which gives the same warning for both.
- An independent reading found the judges too lax here. The simulator does not judge the end of a filled or rolled-back copy that was never in doubt, and takes a word that was only sent.
  The exploration does not judge copies that an agent's restart ends. No planted bug covers the rule.
- With `--commit each`, a new agent on the destination that finds both a spare and a copy that a round has put in quarantine frees the spare only once that quarantine has ended.
- A spare keeps its migration's record open in etcd, and a second migration of that VM to the same host is refused until the spare has gone.
- `Planner::strategy` does not say that some guests of a group will have no loan.
