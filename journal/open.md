# Known defects, and what was left alone

## Copies without an agent

- Only a copy that ends by itself starts a sweeper. If all were killed with their agent, or none had a process yet, their frames stay until the next agent starts (`test_the_frames_go_if_the_copies_are_killed_too`).
- Memory that a group took in the gaps between other VMs' frames goes back more slowly than P5 says (`test_gaps.py`).
- A token that 411e67d chose is not found again if both its copies are lost and the VMs' log could not be opened when they were started. No test shows that.

## A thousand hosts

- A roll of 1,000 hosts takes 101 to 105 s where the goal is 100 s, its drains are 84 to 86% busy where the goal is 90%, and its commits' p99 reaches 155 ms ([fleet.md](fleet.md#with-access-control)).
- No test guards the wake-up of 3262115. Without it, neither `simulate-drain` nor `caravan bench`, whose clients keep pages going stale, is any slower.
- In three of five rolls a few drains stalled a guest for half a second. Where we looked, they shared a machine and a moment; we did not find the cause.

## Rolls and rules

- A site with fewer spares than `--max-parallel` runs fewer drains, and no flag asks a roll to make more spares at the price of more moves ([rolls.md](rolls.md)).
- Rules are kept by the command line alone. A call to an agent's API is not checked, nor is a migration that began before the rule or the label.
- A command that stands still for five seconds with its call to an agent on its way, and until that migration has committed, can break a rule ([bug-rule-checked-too-early.md](bug-rule-checked-too-early.md)).
- Without systemd, `--expect-restart` can take an agent's crash for the reboot ([bug-upgrade-taken-for-reboot.md](bug-upgrade-taken-for-reboot.md)).
- A restore of etcd that leaves out the guide's deletions brings back a roll, and `fleet resume` runs its hooks again ([bug-restored-roll.md](bug-restored-roll.md)).
- A window limits only when a host begins. A drain, a hook or a refill's retry may run past its end.
- A refill that fails leaves two groups on one host. The roll says so, but still ends as done.
- Rolls that were stored by f70948f are under other keys, and are not read. Those of 411e67d are not signed, and can only be cancelled. End one before upgrading.

## What the exploration shows of the commit

- Two single faults end in quarantine: the destination's death between its list and its word, and a guest's death there between its takeover and the word.
- One single fault parts a group: a guest's death while the list is on its way.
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

Of 19,000 fresh seeds at 42842d5 and 7e97e48, two failed. Neither lost a copy or ran one twice, and in both the judge seems too strict.

- 920000661: the word came through etcd a millisecond before it came over the link, so the report gives no stall, and the judge wants one.
- 920010793: a resident waits for memory while the list of arrivals is held back for a stopped guest, and the source has just crashed. The wait ends with the link, but the judge allows for it only if a guest has died.

## Reports and records around the commit

- The commit has more lines than it had ([word.md](word.md#size)). Which host closes a record is decided in `inbound.cc` and `outbound.cc`, and which copies etcd has forgotten in
  `migrations_recovery.cc`. Neither can end or run a copy, but the exploration does not see them. It does not model `vm revive` either.
- A record stays open for as long as a source that wrote the list of arrivals has not given its word, even when an operator has dealt with every copy.
- While one VM of a migration is in quarantine, another that both hosts have lost is `unknown`, and not `lost`.
- If either host has no etcd, a VM whose process died on the destination after leave can stay silent until it has.

## Second copies

- A host that lies in its own name can have a VM that has ever been in a migration put in quarantine ([bug-second-copies.md](bug-second-copies.md#the-rule-let-anybody-stop-any-vm)).
- A second copy that is itself being migrated is stopped only when that migration ends. We know that from reading alone.

## Templates, hosts and the command line

- redis-py's `RedisCluster` follows a move, but not an abort, and its `PING` fails between a move and its next command with a key. See [hosts.md](hosts.md#redis-cluster-clients).
- `vm list` at 40,000 VMs was timed against planted keys, and not on a real fleet. Its figure in `bench/fleet.md` predates the rosters.
- A deleted host keeps its certificate, its user in etcd, its reserved ports and its claims on old migrations.
- Between the destination's taking a VM over and the source's freeing its copy, `host list` counts it on both. That is brief, unless the link is cut just then.
- Fetching a template is not in the simulation, and no fuzzer plays a hostile holder. Real processes test a holder that dies or has wrong bytes, and a hostile fetcher.

## Certificates and events

- A destination takes its VMs' uids from etcd, and an abort's signature does not name the VMs. [With luck, a forger can end a VM by either](bug-real-signatures-misused.md#what-is-left).
- etcd's certificate cannot be revoked, and there is no way to change to a new authority without an outage of the commands.
- On etcd 3.4.23 a viewer, like a host, can write any key through a nested transaction.
- `ca.crl` must be copied to etcd's members by hand. The list and the folder `issued/` never shrink, and certificates that f70948f issued and that have since been replaced are in neither.
- A host whose certificate has expired needs its files copied by hand.
- An agent that crashes loses the events that it had not yet got to etcd. A migration whose two agents both die has no event for its end, and nobody records that a host has become unreachable.
- The page filters only what it has: the last 200 migrations and 1,000 events.
- The dashboard's queries are run against Prometheus, but no test loads it into Grafana, which Debian 12 does not have.

## Slower than e3a8a32

- At ebef43e `heavy` takes 15% longer than at e3a8a32, `wan` 5% and `storm` 4%, and lumenfield's worst stall is 21 to 28 ms against 12 to 16.
  The causes are not known. [The benchmarks](../bench/README.md#what-is-still-slower-than-e3a8a32) list all that is slower, and the cases that were not run.

## Processor time

- `10g` and `25g` take some 2% longer than at e3a8a32, and the cause is not known.
- Pages are still copied into a message and out of one, and checkpoints still carry sets of read pages, which only simulated guests can give.
- On an unshaped link eight bulk streams were quicker than sixteen, and used a quarter less of the destination's processors. That was not tried with TLS, so the limit stays.
- A drain takes some 0.2 s to reach its first frame, and as long again to reach full speed. That is a third of an unshaped drain at scale 1/16.

## Bad links

- A cut of 5 s costs 1.5 s more than its length, against a goal of 1 s. That is what the guests [wrote meanwhile](bad-links.md#what-a-cut-costs).
- With `--resume-within` under 3 s, a link that is cut off is not replaced, so it may sleep for a second after the cut.
- At 12 ms with 1% loss, guests stall for 160 ms, since checkpoints have one stream. A path that only reorders is not taken for lossy, and we have not measured one.
- The simulated wire has neither acknowledgements nor TCP's back-off.

## The whole range

- With round trips of 370 to 700 ms, real drains take 55 to 75 s where the floor is at most 15 s (`bench/range`, seeds 11, 17 and 23). We have not looked for the cause.
- No judge changes `--bandwidth` or `--max-stall` in mid-drain, and the seeds never pause a migration.

## Endings

- A process that is stopped on the destination after its last sign of life, while the list of arrivals is on its way, is committed ([bug-stopped-process.md](bug-stopped-process.md)). It loses nothing, and answers once it is continued.
- When a path grew by 500 ms and VMs were lent and recalled again and again, `stall_ms` was 2.65 s where the longest silence was 1.40 s. It seems to join two stops between which the VM answered at home (`stalls.cc`). No test shows it.
- While a source is in doubt or unconfirmed, `stall_ms` goes on growing, although the destination may be running the VMs ([bug-stall-figure.md](bug-stall-figure.md)).
- Lending 1.03 times what the way back carries costs `wan` its goal for the work kept: 91 to 94%, where 0.88 keeps 95 to 98% ([endings.md](endings.md#what-was-taken-out-of-the-planner)).
- Of [2,991 draws from the range](endings.md#the-whole-range), 144 fail some verdict. In 71 `stall_ms` is higher than clients saw by more than the judge allows, and in 46 it is lower.
- A cut that strikes the commit of a whole group can abort the drain, where it should only suspend it ([bug-aborted-rounds.md](bug-aborted-rounds.md)). No VM is lost.
- Seeds 400006223, 400042200, 400050164, 400091633, 400157796 and 400184118 report too short a stall, and in 400091605 a guest that is paused as its host freezes is not as the operator was told. They were run just before ebef43e, and have not been looked into.
- On links of a few Mbit/s, guests that write a hundred times what the link carries are slowed to a few per cent of their work for minutes. Lumenfield at 1/1024, on a link that falls to 5 Mbit/s, takes five times its floor.
- Hundreds of guests whose clients write, on a way back that cannot carry four pages a second for each, wait at home for 30 s before they go, where a post-copy ends in 2 s (range seed 1033).
- `Lent::standing_until` serves for three different waits, and would read better as two fields.
- The planner is not much smaller than it was ([endings.md](endings.md)).

## Seen in the whole suite on a busy machine

- A trial holds an agent at its fault point while it strikes. On such a machine one strike took 0.77 s, which is longer than a lease, so
  the drain was rightly aborted and the trial failed with "nothing stood in its way". The search for the victim's process now reads less, but the race is still there.

## From the independent check at c9126b2

None of these loses data. [checks.md](checks.md#after-the-last-fixes-at-cba40f1-and-c9126b2) says how the check was run.

- A way back of 0.1 Mbit/s holds the way there to about a tenth of 5 Mbit/s.
- In 26 of 602 drains on shaped links, a lease ran out just as the VMs were to commit, and the drain aborted where it could have tried again. At least two had no fault at all: 2 Mbit/s with 0.3 back and 400 ms, and with 0.5 back, 40 ms and 3% loss.
- At 2af1c95 a destination counted its quarantined copies in `vms_in_doubt` and `vms_arriving`, and a status named a deleted VM in `committed_vms`. Neither has been tried since.
- The same reading found that `_check_unknowns` in `faults/trial.py` lets a VM that was killed on the destination be `unknown` at any time, and not only until it is taken back.
- None of the 10,000 seeds catches the planted bug `lost-share-not-resent` any more. A scripted test does.

## Checks that changed since f70948f

- `UniformOnALongLink` must now keep 95% of the work, where it had to keep 97%, and take 1.30 times its floor, where it could take 1.49. That is the goal that was set for it.
- The planted bugs `confirmed-unanswered` and `confirmation-not-repeated` went with the pings and the confirmation that they were in. The nearest ones now are `stale-word` and `word-only-on-the-link`.
