# Journal

Each entry records one design decision: the problem, what we tried, what we measured, and what went wrong. An entry describes the code
of its day. For what holds now, read [ARCHITECTURE.md](../ARCHITECTURE.md) and the [guides](../docs/operating.md). The entries use the code's word *guest* for
one host's running copy of a VM.

Figures here are from single runs, taken while deciding, unless they say otherwise. The figures from repeated,
side-by-side runs are in [bench/README.md](../bench/README.md).

In a bug's file, a *case* such as `fleet:new_vm_is_called_lost` is a script with which an independent check showed that bug on real processes. Those scripts are not part of the project,
so each file also names a test that is. A number such as K12 is a bug's place in a list of those that were known in 0.1.0.
The independent checks, testers and reviews that the entries name were AI models that had not written the code, and their verdicts are model-labelled.
[open.md](open.md) has the bugs that are still open.

## Entries

| entry | subject |
| --- | --- |
| [drain-orders.md](drain-orders.md), [deadline-waves.md](deadline-waves.md), [deadline-crowds.md](deadline-crowds.md), [rolls-without-a-spare.md](rolls-without-a-spare.md) | The agent owns a drain; a deadline as its legs; rolling a full site |
| [overload.md](overload.md) | How a crowded member keeps hosts from dialling the others, and gives none of them up |
| [beacons.md](beacons.md) | How a member tells a dead host from one that waits in its queue |
| [registry-goals.md](registry-goals.md) | Which goals for 10,000 hosts were missed, and what stands in their way |
| [round-trips.md](round-trips.md) | What a drain asks the registry in series, and how a command reads ahead |
| [technique.md](technique.md) | What we take from the papers and from QEMU, and the baseline |
| [where-the-time-goes.md](where-the-time-goes.md) | A drain at full size, beside the least that its hardware needs |
| [timeline.md](timeline.md) | A migration's timeline, and the sentence that names the cause of its length |
| [tables-first.md](tables-first.md) | How sharing is found on the source and rebuilt on the destination |
| [admission.md](admission.md) | How much of a forecast of growth counts against a drain |
| [addresses.md](addresses.md) | How a port is kept from coming to mean another guest |
| [boundary.md](boundary.md) | What a migration may know of a guest, so that another hypervisor can plug in |
| [gate.md](gate.md) | How an agent stops, slows and finds its guests |
| [commit-point.md](commit-point.md) | Where a migration becomes final, and what the loan costs |
| [word.md](word.md) | The one rule that says when a host may end a copy |
| [wrong-answers.md](wrong-answers.md) | The untrue answers of 0.2.0, by the rule that each broke |
| [machines.md](machines.md) | The protocol as state machines, and its exhaustive exploration |
| [recall.md](recall.md) | How one guest comes home, how long a lease is, and how a migration outlives its link |
| [audit.md](audit.md) | How every page is checked without stopping anybody, and how damage is kept from the source's copy |
| [relay.md](relay.md) | The order of pages and guests: pre-copy, post-copy, relay, auto |
| [credit.md](credit.md) | How lent guests are slowed when checkpoints fall behind |
| [policy.md](policy.md) | How the policy is kept apart, and held to its outcomes in simulated time |
| [both-ways.md](both-ways.md) | Why the way there idled when the way back was slow or busy, and what a cut costs |
| [bad-links.md](bad-links.md) | Dialling through a cut, more streams on a lossy path, and why a narrow way back slowed the way there |
| [way-back.md](way-back.md) | How the way back is measured, and how many guests are lent and when |
| [queues.md](queues.md) | How a link is kept full and its queue empty |
| [fast-links.md](fast-links.md) | One lock, at 25 Gbit/s |
| [locks.md](locks.md) | Which lock guards what, how the compiler checks it, and page work without the host's lock |
| [huge-pages.md](huge-pages.md) | How the destination touches its memory, and what it does before the first frame |
| [processor-time.md](processor-time.md) | What a page costs the processors, and what limits an unshaped link |
| [size.md](size.md) | How stalls are kept from growing with the guests |
| [compression.md](compression.md) | Going below the floor on real memory |
| [commit-each.md](commit-each.md) | Committing VMs as they arrive |
| [conceding.md](conceding.md) | How an only copy is kept when a source comes back with part of its group |
| [orphans.md](orphans.md) | How a template's frames stay known, and arriving copies end, when the destination's agent dies |
| [reports.md](reports.md) | Saying what became of a migration when its source cannot |
| [fleet.md](fleet.md) | Placement, rolls and the expiry of records, with no master; what a thousand hosts showed |
| [rolls.md](rolls.md) | Where a roll puts VMs, so that each moves once and none pile up; how rules are kept |
| [roll-waits.md](roll-waits.md) | Where a host's turn waited, and why one runner still steps all sites |
| [roll-doublings.md](roll-doublings.md) | What a roll stores of the VMs that it puts together, so that it cannot go stale |
| [templates.md](templates.md) | Keeping templates on disk, copying them between hosts, and guarding the last copy |
| [hosts.md](hosts.md) | Deleting a host that may only be cut off, listing 40,000 VMs, and clients of Redis Cluster |
| [etcd-access.md](etcd-access.md) | What a host may write in etcd, and why nothing that is read there is believed |
| [certificates.md](certificates.md) | How certificates are renewed and revoked while everything runs |
| [events.md](events.md) | How a fleet's events are kept in order with no central process |
| [exploration.md](exploration.md) | How the commit is judged with three and four faults, and why the word does not come before the list |
| [simulation.md](simulation.md) | How whole clusters are run under faults in simulated time, and how they are judged |
| [endings.md](endings.md) | How every drain ends and no guest stands still, and what was taken out of the planner |
| [range.md](range.md) | How P10 and the reported stall are judged: in every seed, under a random planner, and over the whole range of links |
| [fuzzing.md](fuzzing.md) | How hostile peers and hostile input are tried |
| [figures.md](figures.md) | The benchmarks of earlier commits: the baseline, QEMU, size, modes and real memory |
| [checks.md](checks.md) | What the independent checks ran, and what they found |
| [checks-of-tools-and-answers.md](checks-of-tools-and-answers.md) | The checks of the tools and the connectors, and of their mends |
| [last-check-of-the-cases.md](last-check-of-the-cases.md) | Which of the shared reproductions hold, and why the others do not |
| [last-checks.md](last-checks.md) | What the last independent checks ran and found |
| [check-of-0.3.0.md](check-of-0.3.0.md) | What the check of the new engine, drains and saves found |
| [check-of-saves-disks-and-upgrades.md](check-of-saves-disks-and-upgrades.md) | What the check of saves, rolls, real guests, disks and the upgrade found |
| [check-of-large-guests-and-joins.md](check-of-large-guests-and-joins.md) | What the check of large guests, joins and shutdowns that move VMs found |
| [refused-work.md](refused-work.md) | The features and the speed work that were [taken out again](#work-that-is-no-longer-in-the-tree), and the mends that stayed |
| [cost-of-the-fixes.md](cost-of-the-fixes.md) | What the fixes since 411e67d cost in speed |
| [suite.md](suite.md) | How the suite's stages share the processors |
| [member.md](member.md) | A member of etcd that looks after itself: forming, old disks, restores and upkeep |
| [registry-front.md](registry-front.md) | The server before etcd: revocations, back-off and the upgrade |
| [host-calls.md](host-calls.md) | Hosts' typed calls, late calls and permits |
| [decisions-in-the-protocol.md](decisions-in-the-protocol.md) | The decisions that moved from the two ends into the machines |
| [judging-inventories.md](judging-inventories.md), [generations.md](generations.md) | Hosts report and the registry judges; how it finds that it has lost data, and whom it awaits |
| [presence.md](presence.md) | Heartbeats that stay in the members, events in one try, and a drain's round trips |
| [slow-members.md](slow-members.md) | A member that is slow, a failed handshake, a far host, an election, and how long a dead host is believed |
| [templates-by-digest.md](templates-by-digest.md) | A template's file by its digest, and its name as a tag |
| [hook-defaults.md](hook-defaults.md) | Why a roll never guesses whether its hook reboots |
| [placement-and-growth.md](placement-and-growth.md) | Placement by the room that is left after growth |
| [deadlines-of-calls.md](deadlines-of-calls.md) | One rule for the deadline of every call to an agent |
| [cap-and-page-tables.md](cap-and-page-tables.md) | The cap against the machine, extents, and the index of templates |
| [one-pool-of-workers.md](one-pool-of-workers.md) | One pool of workers for a host's migrations |
| [dump-from-a-fork.md](dump-from-a-fork.md) | Dumping a VM that runs on |
| [networks.md](networks.md) | Ports, addresses, IPv6, and reasons that name their cause |
| [ten-thousand-hosts.md](ten-thousand-hosts.md) | Hollow hosts, and what they found |
| [reading-the-manuals.md](reading-the-manuals.md) | The code against the documents of what it relies on |
| [races-in-fault-tests.md](races-in-fault-tests.md), [races-in-command-tests.md](races-in-command-tests.md) | The races of the tests on real processes |
| [orders.md](orders.md) | How an operator's order acts at most once, and never after a later one |
| [a-roll-knows-its-migrations.md](a-roll-knows-its-migrations.md) | How a roll and a command share one drain, and how a start that is late is stopped |
| [order-of-writes.md](order-of-writes.md) | One rule for every place where a client's write can wait |
| [clients-stay-on-the-source.md](clients-stay-on-the-source.md) | Why a lent VM's requests are forwarded, and what becomes of them at the commit |
| [bug-clients-swamp-a-loan.md](bug-clients-swamp-a-loan.md), [bug-late-take-back.md](bug-late-take-back.md) | Clients that ask for more than a loan carries; a take-back that came a second late |
| [bug-rate-of-a-dead-link.md](bug-rate-of-a-dead-link.md) | A rate of sending that outlived its link |
| [real-guests.md](real-guests.md), [qemu-again.md](qemu-again.md) | Stock QEMU behind the boundary; its clones, mappings, processor and clock |
| [qemu-isolation.md](qemu-isolation.md), [using-real-guests.md](using-real-guests.md) | How a QEMU is sealed, and what users met |
| [frames-as-requests.md](frames-as-requests.md) | How a QEMU guest is lent through the clients' queue |
| [held-qemu.md](held-qemu.md) | How a guest that stands still outlives its QEMU and its keeper |
| [real-guests-measured.md](real-guests-measured.md) | Real guests beside their goals: Redis, PostgreSQL, a large guest and KVM |
| [disks-again.md](disks-again.md) | How disks are saved, what an old or replaced folder does to them, and a first run beside stock QEMU |
| [deadline.md](deadline.md) | The first design of a drain with a deadline |
| [roll-without-a-spare.md](roll-without-a-spare.md) | The first design for rolling a full site |
| [planner.md](planner.md), [own-queue.md](own-queue.md) | A planner that a crowd does not break, and the drain's own queue |
| [crowd.md](crowd.md) | What each guest of a crowd costs |
| [quiet-guests.md](quiet-guests.md) | Starts and ticks that do not grow with a crowd, and what loans cost the hosts |
| [slow-hosts.md](slow-hosts.md) | Three ways in which the planner took something else for a slow link, and 4,000 guests |
| [four-thousand.md](four-thousand.md) | Where 4,000 guests spend their time, and the default on mixed hosts |
| [turns-at-the-lock.md](turns-at-the-lock.md) | Three changes for crowds that shortened no drain, and what keeps 1,000 and 4,000 guests from their goals |
| [starved-drains.md](starved-drains.md) | Why drains fail on a machine that is starved of processors, and a stop as the last resort |
| [streams.md](streams.md) | Streams without the host's lock |
| [profile-of-a-fast-drain.md](profile-of-a-fast-drain.md) | Where a fast drain's processors, stalls and idle start go |
| [last-gains-on-a-fast-link.md](last-gains-on-a-fast-link.md) | Digests that waited, a buffer too large for the cache, and what stands in the way of each goal for speed |
| [streams-without-locks.md](streams-without-locks.md) | Pins and first landings without a lock, huge pages in runs, and why streams own no blocks |
| [data-path.md](data-path.md) | Huge pages by faults, tables in bulk, templates read beside a drain, and what keeps a fast drain from its limit |
| [audit-by-frame.md](audit-by-frame.md), [template-speed.md](template-speed.md) | A quicker audit, survey and maps; the template commands |
| [busy-pipelines.md](busy-pipelines.md), [loan-windows.md](loan-windows.md) | Clients at full rate: at rest, on loan and across a commit |
| [lineage.md](lineage.md) | Private pages cross as differences from their template |
| [busy-clients.md](busy-clients.md) | Which loans busy clients end, and what a lone client costs |
| [more-bases.md](more-bases.md) | Differences from a fork's parent, the last sending and the last checkpoint, on real guests too |
| [line-sums.md](line-sums.md) | Sending a stale page again as its lines: built, measured and left out |
| [one-template-from-many.md](one-template-from-many.md) | Sources that bring one template at once |
| [splits-in-batches.md](splits-in-batches.md) | Why guests that split fast lost work, with or without a drain |
| [differences.md](differences.md) | Small writes go back as lines |
| [dense.md](dense.md) | Where a dense host's time goes, and five trials that gained little |
| [catalogue.md](catalogue.md) | Reads from a member's memory, and writes in batches |
| [saves.md](saves.md) | Saving a host to its disk, and resuming it once |
| [rebalance.md](rebalance.md) | Evening a site out |
| [switching-off.md](switching-off.md) | Who may say that a host can be switched off |
| [unreadable-templates.md](unreadable-templates.md) | Why a failed read of a template is no verdict |
| [checks-of-rolls-and-the-loan.md](checks-of-rolls-and-the-loan.md) | What independent checks of rolls, placement and the new loan ran and found |
| [bugs.md](bugs.md) | Each bug that was found up to 411e67d |
| `bug-*.md` | One file for each later bug: how it showed, its cause, its fix, its test, and what the fix cost |

## Work that is no longer in the tree

[refused-work.md](refused-work.md) names the commit that has all of this, and the one that took each part out.

| entry | subject |
| --- | --- |
| [disks.md](disks.md) | Cloud images, overlays and stopped VMs |
| [mortal-copies.md](mortal-copies.md), [lending-real-guests.md](lending-real-guests.md) | Spares for copies that die with their process, and a loan that only QEMU guests had |
| [prepared-copy.md](prepared-copy.md) | A copy that is kept in step for a later drain |
| [moving-disks.md](moving-disks.md) | A disk as more pages, its log on loan, and the commit under power cuts |
| [local.md](local.md) | A drain without the centre |
| [joining.md](joining.md) | Tokens, renewal by the members, and the drainer |
