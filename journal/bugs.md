# Bugs

Each one that a test or a check found in code that had landed. Three of the tests that are named here went in 8848664, and are marked as gone.

## A group that had already outgrown its destination was refused without a word about growth

- **Symptom:** `caravan bench scenarios/outgrowing.toml --scale 1/256` failed its own `expect`.
- **Found by** running every scenario at a small scale (`test_programs.py`).
- **Cause:** splits keep their rate at any scale, so the group passed the cap before the drain began.
  Admission named the growth only when the footprint itself still fitted.
- **Fix:** every refusal for lack of room gives the measured growth, if there is any.

## A lent guest that only read showed no progress

- **Symptom:** its `steps` stood still from the handover to the commit, and an abort undid all of them.
- **Found by** `test_a_lent_vm_is_described_where_it_executes`.
- **Cause:** the source learns a guest's steps from checkpoints, and only a write made one due.
- **Fix:** a guest that has stepped without writing is checkpointed every 100 ms.

## A restarted agent could take up one migration twice

- **Symptom:** Two state machines supervise the same guests. The slower one later resumes a guest
  that a newer migration may have lent, which breaks P3.
- **Found:** By reading.
- **Cause:** Recovery is repeated whenever etcd does not answer, but it started migrations between
  its reads. A retry also forgot the records of half-made VMs.
- **Fix:** It reads everything first, and then acts under one hold of the lock.

## A peer could write into a held template

- **Symptom:** New VMs saw a peer's bytes where the template has zeros, and deleting the template
  released a frame that it never held, which stopped the agent.
- **Found:** By reading; `HostilePeer.CannotFillAZeroPageOfAHeldTemplate`.
- **Cause:** In the index, the zero frame stands both for zeros and for a page that is not here, and
  frames that arrived filled either.
- **Fix:** A held template takes no frames.

## `template create` trusted frames that a migration had brought

- **Symptom:** A template could have the right digest and the wrong bytes, if a peer had once sent
  other frames under its name.
- **Found:** By reading; `test_a_template_has_the_bytes_given_whatever_a_peer_said`.
- **Cause:** The digest was taken of the bytes that the operator sent, while frames already in the
  index were used unseen.
- **Fix:** Such a frame is used only if its bytes match, and otherwise leaves the index.

## A destination without etcd never got to say so

- **Symptom:** The drain was aborted with "lost the link", and not refused.
- **Found:** By reading; `test_a_destination_that_alone_has_lost_etcd_refuses_and_says_so`.
- **Cause:** It waited longer for etcd than the source waits for a silent peer. Had it answered, it
  would have blamed the protocol, having compared the offer with a record that it had not read.
- **Fix:** It gives etcd two seconds, and its refusal comes before the comparison.

## A destination could keep an aborted migration open for good

- **Symptom:** The guests ran again, but stayed "in migration", so they could be neither moved nor
  deleted.
- **Found:** By reading; `HostilePeer.CannotKeepGuestsBusyAfterACancel`.
- **Cause:** The source waited for the destination's `Abort` for as long as heartbeats kept coming.
- **Fix:** It waits for the silence limit at most.

## A peer could exhaust an agent

- **Symptom:** Memory grew without limit under messages whose answers were never read, or one huge
  `Fetch`; a dry run could offer guests of any size; and each new migration id took a dozen threads.
- **Found:** By reading; `HostilePeer.CannotPileUp*` and
  `test_a_host_cannot_open_migrations_without_limit`.
- **Cause:** These queues and tables had no bound, or it was checked before the message was added.
- **Fix:** Each has one.

## A peer's reason went unchecked into logs and etcd

- **Symptom:** Escape sequences reached the operator's terminal, and a reason too large for etcd
  left the migration's record open.
- **Found:** By reading; `HostilePeer.CannotPutAnythingItLikesInLogsAndRecords`.
- **Cause:** It was taken as it came.
- **Fix:** It is cut to 2,000 printable bytes.

## Estimates overflowed

- **Symptom:** While page tables were being sent, the time left was a division by zero, converted to
  an integer. A peer's byte count or growth rate could overflow other conversions.
- **Found:** The first by the migration fuzzer, within seconds; the others by reading.
- **Cause:** The planner knows no rate before its first update, and a peer's figures were believed.
- **Fix:** No estimate without a rate, and both figures are clamped to what is possible.

## A stranger could hold the data port shut

- **Symptom:** With no certificate, 256 connections that each sent a byte every two seconds kept
  every source out for hours.
- **Found:** By reading; `Greeting.ACallerThatTricklesIsCutOff`.
- **Cause:** The time limit applied to each read.
- **Fix:** The whole greeting has one deadline.

## Admission saw no growth in guests that had just been resumed

- **Symptom:** a drain begun right after `vm resume` gave a growth of 0 for guests that had split 5 MiB.
- **Found by** `test_a_group_that_outgrows_the_destination_never_passes_its_cap`, in three runs of four.
- **Cause:** the offer used the rate as of the host's last tick, up to 100 ms earlier.
- **Fix:** the source samples each guest as it makes the offer.

## A restarted agent forgot which VMs had moved under `--commit each`

- **Symptom:** the drain ended `aborted` with no `committed_vms`, though some VMs had moved.
- **Found by** `test_commit_each.py`, which kills the source's agent partway.
- **Cause:** the list lived only in the agent, whose successor closed the record as it was opened.
- **Fix:** recovery settles each of the migration's rounds in etcd, and rebuilds the list from them.
## A destination could pass the audit early, and be sent freed frames

- **Symptom:** With `--commit each`, the source released a guest that still had a backlog, and then
  sent whatever its old frames had come to hold, or stopped on a broken invariant.
- **Found:** By reading; `HostilePeer.CannotPassTheAuditWithoutThePages`.
- **Cause:** Right digests were taken as proof that the pages had been sent, but a peer can know the
  bytes from an earlier attempt.
- **Fix:** Digests are a protocol error while the guest has a backlog.

## A long migration id could stop the destination's agent

- **Symptom:** A broken invariant, when a round's id was written into a guest's notes.
- **Found:** By reading; `Greeting.AnIdLeavesRoomForTheNumberOfARound`.
- **Cause:** The id was checked against the limit on names, and then had the round's number added.
- **Fix:** The greeting takes ids of half that length at most.

## A destination in doubt kept a failed link open

- **Symptom:** With one stream cut and etcd out of the destination's reach, guests ran on the source
  again after 6 s, not 5 (P4).
- **Found:** By the simulator, seed 1839; `Loan.ADestinationInDoubtThatLosesOneStreamTellsTheSourceAtOnce`.
- **Cause:** A link was closed only when its party had finished. The destination gave up after 3 s,
  but could not finish, so the source needed 3 s more to notice that the heartbeats had stopped.
- **Fix:** The driver hangs up within a tick of the link's failure.

## Old heartbeats kept a dead destination alive

- **Symptom:** A destination died or froze during a cut, the cut healed just short of 3 s, and guests
  ran on the source again after nearly 6 s (P4).
- **Found:** By the simulator, seeds 3753, 23266 and 28858; `Loan.HeartbeatsThatWereLongOnTheWayAreNoSignOfLife`.
- **Cause:** Silence was counted from the arrival of the last heartbeat, and those that the cut had held
  up arrived at its end.
- **Fix:** It is counted from the sending of the last heartbeat that the peer has answered.

## With `--commit each`, a guest could run on pages that had gone stale

- **Symptom:** A lent guest read old bytes, and its checkpoints carried the damage home (P1, P2).
- **Found:** By the simulator, seed 34197; `Loan.NoGuestRunsOnADestinationThatHasGivenUpInTheMiddleOfARound`.
- **Cause:** The destination had no frame for a page in a Stale. That ends a migration, but a round
  was in doubt, so it only noted the reason and went on, and ran the next guest that was handed over.
- **Fix:** A destination that has given up runs no further guest.

## A lent copy's new process could sleep through the abort

- **Symptom:** After an abort a guest took no step until a client called it.
- **Found:** By the simulator, seed 18829.
- **Cause:** Its process had been killed and was being replaced. The new one found the gate closed,
  and the abort opened it while the agent had no handle to ring yet.
- **Fix:** A process is rung as it is attached.

## An agent that had just restarted accused an honest source

- **Symptom:** A migration was refused with "protocol error: the offer is not the migration that the
  registry has".
- **Found:** By the simulator, seed 103664.
- **Cause:** The destination's new agent found the record open and aborted it, and then got the offer.
- **Fix:** It refuses a migration that has been decided, and says so.

## A command sometimes failed to connect, with "No such file or directory"

- **Symptom:** about one command in ten thousand said that a healthy host did not answer.
- **Found by** the fault suite, which runs that many.
- **Cause:** gRPC 1.51 takes a lock between `connect` and its look at `errno`. The first time that
  any lock is contended, Abseil tries to read a file in `/sys` that few machines have.
- **Fix:** that first look is made before any channel exists.

## A host in doubt did not always say so

- **Symptom:** `migration show` said `aborted` while the source, cut off, still kept its guests
  stopped. Nothing at all showed why a destination that was cut off kept its frames.
- **Found by** `test_a_source_in_doubt_waits_and_says_so`.
- **Cause:** the source was not asked about a record that the destination had closed.
- **Fix:** `migration show` always asks the source, and `host show` has `vms_in_doubt`.

## With `--commit each`, a short absence of etcd aborted the drain

- **Symptom:** cutting the source from etcd for a few seconds ended it, though no other mode minds.
- **Found by** the trial `midway-cut-source-and-etcd-each`.
- **Cause:** any failure to record a round was taken as final.
- **Fix:** the write is safe to repeat, so it is repeated while the guests run on loan.

## Running VMs were shown as `lost` on a loaded machine

- **Symptom:** `vm list` gave a healthy host's VMs as `lost`, and `vm delete` advised `--force`.
- **Found by** two trials of a soak, with four times as many busy processes as cores.
- **Cause:** one question that went unanswered for 1.5 s, handshake included, was enough.
- **Fix:** a host that still shows signs of life in etcd is asked again.

## Three things did not survive a restart, or a second fault

- **Symptom:** a host with no guests forgot its templates when its agent restarted. Killing a
  restarted agent's group left its guests running. A VM whose stopped process was killed while it was
  lent was lost if the migration then aborted.
- **Found by** reading the promises against the code; `test_restarts.py` and `test_endings.py` hold them now.
- **Cause:** only processes keep shared memory in existence, and none can join another session's group.
- **Fix:** the anchor (since replaced by [files](templates.md)), the forwarder of signals, and a new process for the
  lent copy (`docs/promises.md`).

## One frozen guest held a drain for ever

- **Symptom:** The drain neither ended nor said why, and the other guests stayed on loan.
- **Found:** By reading; `Loan.AGuestThatIsFrozenInItsGateDoesNotKeepTheOthersOnLoan` and `SlowBoot.*`.
- **Cause:** Nothing limited the wait for a guest to leave its gate, or to boot on the destination.
- **Fix:** After 10 s the drain aborts and names the guest. For boots the time counts from the last
  one, so a slow machine may take as long as it needs over a large group.

## A drain that had moved everything could read `aborted`

- **Symptom:** With `--commit each`, `aborted` with every VM in `committed_vms`.
- **Found:** By reading; `Loan.AGroupWhoseEveryRoundCommittedIsCommittedThoughTheSourceNeverSaidSo`.
- **Cause:** A new agent aborted any record that was still open, whatever its rounds had come to.
- **Fix:** Either end calls it `committed` if every round is. The simulator's oracle had allowed it,
  and had not checked a new agent's list at all. It now does both.

## A guest that had died before the commit was confirmed as running

- **Symptom:** The source freed its copy, and the VM was lost, against P4.
- **Found:** By the simulator, in seed 212596 of a million;
  `Loan.AGuestThatDiedBeforeTheCommitIsNotConfirmedThoughItsAgentHasYetToHear`.
- **Cause:** The list of arrivals went by the exits that the agent had heard of, and the thread that
  hears them can be busy for longer than a commit takes.
- **Fix:** Once the commit has won, the destination asks the system about each process.

## A reclaim could end a VM's only copy

- **Symptom:** The source had lost its copy of one guest, and an operator reclaimed the others. When
  the destination's agent came back, it ended that guest too, though it owned it.
- **Found:** By the simulator, in seed 656975 of a million;
  `Loan.AReclaimLeavesTheDestinationAGuestOfWhichTheSourceHasNoCopy` (gone).
- **Cause:** A reclaim wrote an empty list of arrivals, which bars the destination from every guest.
- **Fix:** It lists those of which the source has no copy.
## Restoring etcd from a snapshot would have ended running VMs

- **Symptom:** An agent that started destroyed every guest, and dropped every template, that etcd did
  not list on its host. With an empty etcd it did not even find them.
- **Found:** By reading; `test_amnesia.py`.
- **Cause:** Absence from a list was taken as proof of deletion.
- **Fix:** Every deletion leaves a mark, and only that ends a guest. One that etcd has forgotten, or has
  at an earlier epoch, is recorded again (`agent/vms/reconciler.h`).

## An agent that restarted without etcd left its guests stalled

- **Symptom:** Each guest waited, from its next copy-on-write until etcd was back.
- **Found:** By reading; `test_an_agent_that_restarts_without_etcd_serves_its_residents_and_nothing_else`.
- **Cause:** Only etcd had the token by which an agent finds its guests.
- **Fix:** The state folder has a copy, and residents are served before the agent registers.

## A destination that came back empty stayed in a migration until etcd answered

- **Symptom:** More than 10 s after a crash it still counted as having an inbound migration (P5).
- **Found:** By the simulator, in seed 923442 of a million;
  `Commit.ADestinationThatComesBackEmptyHoldsNothingWhileItWaitsForEtcd`.
- **Cause:** Recovery started a state machine and its threads for no guests, only to close a record.
- **Fix:** It closes the record and starts nothing. The oracle's excuse for such a wait is gone.

## A guest that was still exiting was confirmed as running

- **Symptom:** It had been killed before the commit, yet the source freed its copy, against P4.
- **Found:** By reading; `Commit.AGuestThatIsStillExitingIsNotConfirmedAndTheGroupGoesBackWhole`. The simulator's kills were
  instant, and now take up to 200 ms.
- **Cause:** The system reports an exit only once it has torn down the process's memory.
- **Fix:** After the commit each guest must answer a roll call. The system answers for one that is
  frozen, which a killed process never is.

## A VM that was deleted by force during a migration came back

- **Symptom:** It ran on the destination, which recorded it again within 30 s. If the commit came just
  before the deletion, the command said `Deleted` and had done nothing.
- **Found:** By reading; `Commit.AGuestThatWasDeletedByForceOnTheWayDoesNotArrive` and
  `ClientTest.ForceFollowsAVmThatMovesBeforeItsRecordIsRemoved`. Seeds now delete by force too.
- **Cause:** The word of a deletion is left for the owner, who was the source. And a record is struck
  only as it was read.
- **Fix:** As it confirms arrivals, the destination ends those that the commit did not give it. The
  command looks again, and follows a VM that has moved.

## A resident of a full destination waited for etcd

- **Symptom:** Its first write to a shared page stalled for as long as a drain was in doubt, even with
  the source in reach, against P6. So it did while a new agent had yet to reach etcd.
- **Found:** By reading; `GivingWay.*`. The oracle had excused it.
- **Cause:** A destination with leave kept every guest, also those outside the round, and a new agent
  ended guests that had no leave only after it had read etcd.
- **Fix:** Guests outside the round end at once. Those in it end once the source answers that it still
  has them. If the commit turns out to have won, the source reclaims them without an operator, since
  they will never be confirmed, and reports an abort. More headroom would only have put the stall off,
  and the leave cannot simply be returned, because a write that timed out may still apply.

## A cut could hide a stalled stream from the source

- **Symptom:** One stream of frames stalled, the hosts were cut apart just short of 3 s later, and the
  guests were home some 6 s after the stall (P4).
- **Found:** By the simulator, in one seed of 100,000, whose check had then been eased;
  `Loan.AStreamThatStallsAloneCountsThoughACutHidesTheDestinationsVerdict`.
- **Cause:** Only the destination could see the stall, and it said nothing until it gave up.
- **Fix:** Each heartbeat says how long the quietest stream has been silent, and the peer counts its own
  silence from then. The source also grants no lease 3 s after that, since heartbeats that a cut had held up
  could still renew it (seed 3135677). The oracle gives every stream a clock of its own again.

## After etcd was restored, a VM could run twice, or never again

- **Symptom:** A source that kept its copies ran them beside the destination's, if the snapshot showed
  the migration as undecided (P3). With no record at all, they stayed stopped until the host rebooted.
- **Found:** By reading; `test_a_commit_that_etcd_forgets_leaves_one_copy_running`, and the test before it.
- **Cause:** An abort that won was taken as proof that there had been no commit.
- **Fix:** A host notes beside each guest that it has seen the commit, and an abort with no record
  settles nothing. A source that never saw the commit has no way to tell a restored etcd from a sound
  one, so the guide's restore drops the snapshot's migrations. Such copies are quarantined for
  `caravan vm revive`, which asks every host, or `caravan vm discard`.

## `host check` stalled the host's guests

- **Symptom:** Every fault, and every checkpoint, waited while it walked all the page tables.
- **Found:** By reading; `RecountTest.*`.
- **Cause:** It was exact only because it held the host's lock throughout.
- **Fix:** It counts in slices, and a page table keeps the count right for pages that change behind it.

## A migration's final status could change

- **Symptom:** Once, `migration list` differed from what the drain had just printed.
- **Found by** `test_json_has_the_fields_of_the_interface`, in one run of some fifty.
- **Cause:** Probably this, which is by reading: the status was published again after the link had
  closed, with the bytes of any heartbeat that had crossed meanwhile.
- **Fix:** The end is published once.

## An offer could hang a large host

- **Symptom:** An offer with close to 2^32 share numbers, which a host of over 32 GiB lets pass, kept the
  agent in a loop for good, with the host's lock. No honest source sends one.
- **Found:** By reading; `Bitmap.TheLargestCanBeFilled`.
- **Cause:** Filling a bitmap counted its bits in 32 bits, 64 at a time, and so stepped over the end.
- **Fix:** It counts words.

## A destination reported as committed the guests that it had handed back

- **Symptom:** If the commit had won, its log, page and metrics said `committed`, while the guests ran on
  the source, which said `aborted`.
- **Found:** By reading; `GivingWay.ADestinationThatHandedBackDoesNotReportTheCommitAsItsOwn` (gone).
- **Cause:** It took for its own status the one that it leaves in etcd in case the source is gone.
- **Fix:** Its own stays `aborted`, with the reason.
## A link with large segments could crawl

- **Symptom:** On a local cluster, half of all dry runs of a drain of one second forecast minutes.
- **Found:** By following the README on a new machine; `WindowLimiter.*`.
- **Cause:** The receiver's least window was 24 KiB, and a segment on loopback is 64 KiB. The sender
  then waited for a timer before each send, and the window followed the rate that this gave.
- **Fix:** The window holds at least two segments. Nothing changes for an MTU of up to 12,000.

## A source that had seen the commit did not take its guests back

- **Symptom:** A resident of a full destination stalled while the link was up, against P6. The drain had
  been cancelled too late, so only the source had heard from etcd that the commit had won.
- **Found:** By the simulator, in seeds 10191943 and 10929625 of a million, once the oracle no longer
  excused a commit that the destination had not seen;
  `GivingWay.ASourceThatAloneHasSeenTheCommitStillTakesItsGuestsBack` (gone).
- **Cause:** Only a source in doubt answered the request to hand back.
- **Fix:** So does one that still keeps every copy of the round.

## `template list` left out a host that answered

- **Symptom:** For a second or two after a cut of some 4 s had healed, a host's templates were missing
  from the list, without a word. A trial therefore did not delete one, and found frames left.
- **Found:** By the soak, in one trial of 1,345, and then in 14 of 96 cuts of that length;
  `ClientTest.ListsTheTemplatesOfAHostThatAnswersThoughEtcdHasNoSignOfIt`.
- **Cause:** The host's sign of life in etcd ran out just after the cut, and such hosts were not asked.
- **Fix:** They are asked too. With a dead host, the list takes 1.5 s.

## Part of a huge page never went back to the system

- **Symptom:** After a `--commit each` drain had aborted partway, the destination kept up to 2 MiB more
  than its frames, against P5. The counts and the cap were right.
- **Found:** By the soak, in one trial of 1,345, and then in 10 of 1,152 such aborts;
  `HugePagesTest.PartOfAHugePageThatCannotBeSplitIsGivenBackLater`.
- **Cause:** A hole in part of a huge page needs it split. If the page is busy just then, the kernel zeroes
  that part, keeps it, and reports success. It went back only once all of its frames were free.
- **Fix:** The free list looks whether the hole is there, and otherwise tries again at the next trim.

## A guest that was deleted while its host read the records ran on

- **Symptom:** For up to 30 s more. The host took it for one that etcd had forgotten, and meanwhile refused
  to delete it.
- **Found:** By the simulator, in seed 12108007 of a million;
  `Commit.AGuestThatIsDeletedWhileItsHostReadsTheRecordsEndsAtOnce`.
- **Cause:** The deletion came after the look for deletions, and before the list of records was read.
- **Fix:** If a record is missing, the host looks for deletions again. It still logs a needless warning
  that the guest's name is taken.

## A destination committed guests that had taken it for dead

- **Symptom:** An agent that was frozen just as it was given leave woke up and committed, though some of the
  guests had exited as orphans meanwhile. They were `lost`, where an abort would have left them to the source.
- **Found:** By the simulator, in seed 12822000 of a million.
- **Cause:** It read the leave before it heard of the exits.
- **Fix:** It refuses a leave if the time at which any of the guests gives its agent up has passed.

## The news of an abort waited for etcd

- **Symptom:** etcd failed just after admission, and then the destination died. The guests were back on the
  source in time, but `drain` still showed `releasing` 5 s later.
- **Found:** By `test_a_destination_that_fails_while_etcd_is_away_leaves_no_doubt`.
- **Cause:** A drain's end is not shown before its host is cordoned. The source tried that again after the
  abort, and each attempt on a silent etcd takes 3.5 s.
- **Fix:** An attempt that fails after the end is the last, and nothing else is asked of etcd between attempts.

## The fault point `won` came too late to test what it was for

- **Symptom:** A guest that was killed on the destination at `won` was confirmed all the same, and was lost.
- **Found:** By `test_a_group_comes_back_whole_if_a_guest_dies_as_its_commit_wins`.
- **Cause:** The point lay after the destination had asked its guests whether they were alive, and not just
  after the commit as documented. So no trial had struck between the commit and that question.
- **Fix:** `won` is now just after the commit, and the later point is called `confirming`. Trials strike at both.
  A guest that dies between its answer and the write that confirms it is still lost, as it would be a moment later.
## A restart at either end aborted what was the only copy

- **Symptom:** The source crashed just after it gave leave, while the destination could not reach etcd. If the source
  came back first, or if the destination's agent restarted, the migration aborted and whole guests were ended.
- **Found:** By reading the promises for the simulator's judge; `Commit.ASourceThatComesBackEmptyDoesNotAbortWhatMayBeTheOnlyCopy`
  and `Commit.ANewAgentOnTheDestinationDoesNotAbortWhatMayBeTheOnlyCopy`.
- **Cause:** Every new agent proposed `abort`, for the migration and for any round that was undecided.
- **Fix:** A new agent on the destination proposes `commit`, as the old one would have. A source with none of the guests leaves
  the decision to the destination, until that has been in touch with etcd for 7.5 s. The first version of this read the
  destination's sign of life from a member of etcd that could be stale, and seed 328 lost a guest by that.
  A source that has kept some of the guests still aborts, since it cannot know that the destination has any.

## A guest that died in doubt waited for the destination's etcd

- **Symptom:** It ran nowhere for as long as the destination was cut from etcd, though the source could have aborted.
- **Found:** By the simulator, in seed 5449; `Commit.AGuestThatDiesInDoubtGoesHomeThoughOnlyTheSourceReachesEtcd`.
- **Cause:** A destination in doubt had no way to tell the source of its trouble.
- **Fix:** Its heartbeats say why it proposes `abort`, and the source then proposes that too.

## A lent copy was lost if its new process was killed as well

- **Symptom:** After an abort the guest was `lost`, though its memory had been whole.
- **Found:** By the simulator, in seed 443; `Loan.ALentCopyOutlivesAProcessThatIsKilledBeforeItHasBooted`.
- **Cause:** A process that died before it had booted was not replaced, for fear of a loop.
- **Fix:** It is replaced until five have done so in a row.

## A round's record stayed open for good

- **Symptom:** A `--commit each` drain had ended, and one of its rounds was still open in etcd.
- **Found:** By the simulator, in seeds 3230, 3854 and 5512.
- **Cause:** The source released its lock to close earlier rounds. If the next round began meanwhile, it took the place of
  the one that had just ended.
- **Fix:** Rounds are closed after the next one has been opened.

## `committed_vms` named a VM twice, or left one out

- **Symptom:** A new agent listed guests twice, and so a destination called a migration `aborted` that had committed. So did one
  whose guest died between a confirmation that had no answer and its repetition.
- **Found:** By the simulator, in seeds 665, 1002 and 4289.
- **Cause:** Each agent added what it saw to what etcd had recorded already, and the destination counted only guests that were still alive.
- **Fix:** The destination goes by the list that stands in etcd, and each VM is added once.

## A restarted source reported more than it knew

- **Symptom:** It called a `--commit each` drain `aborted` whose last round then committed. One that had lost its guests
  listed them all in `committed_vms` for a moment, though the destination had confirmed none.
- **Found:** By the simulator, in seeds 4990 and 7693.
- **Cause:** It used its own ending while etcd had none, and it took a group with no guests left for one that had arrived.
- **Fix:** It reports `committing` while a round is undecided, and lists only what it has counted.

## A page that found no frame kept its old bytes

One seed in a million (100983674 at a5b23f7). A private page overtook the list that said that it was stale, was stamped, and found the destination full. Before that thread
had the lock again and could end the migration, the list arrived and passed for old news, and the guest was handed over with the share that it had split off. Its checkpoint
would have been refused, so no client could see it. The failure is now kept with the guest's stamps, and the next list returns it.
