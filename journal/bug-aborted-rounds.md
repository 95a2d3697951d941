# A lease that ran out at the commit ended the drain

An independent check of 411e67d reported it.

Cases: `endings:lease_runs_out_at_a_commit_without_a_fault` and `endings:cut_at_the_commit_aborts`.

**How it showed.** A lease ran out just after the leave, by a cut or on a slow link, and the whole drain aborted, although P4 says that the end of a loan does not end the migration.

**The cause.** After leave only an `abort` in etcd let the source run its VMs again, and any `abort` ended the migration.

## Rounds of `--commit each`

**The fix**, from 09f7980. A round has a record of its own, so its `abort` ends only that round, and its guests go home and join a later one.
Leases used to stop with the abort. Now they go on, so a guest that is recalled in spite of its leave takes no more of them. It keeps its copy until etcd says `abort`, since a recall may also follow a take-back.
Aborted rounds are no progress, so a minute of them ends the drain.

**The tests.** They are in `tests/sim/retries_test.cc`, and `Exploration.OneGuestWhoseRoundIsAborted` tries every order. The planted bug is `lease-after-a-recall`.
The simulator's judge now allows a second leave for a guest once etcd has aborted its first round, and it judges the giving back of such a copy as it does the copy's end.

**The cost.** `Accept` has a new field, `retries_rounds`. A destination of the earlier version would take those leases, so without that field an `abort` ends the migration as before.

**Checked.** An independent check held and isolated a real destination at the commit of a round, once with a stopped process too. The round was tried again, an agent of 411e67d at either end made the drain abort as before, and no write was lost.

## A whole group

We knew of this, as what the first fix had left open, and independent checks saw it again.

The outcome of a whole group is the migration's own key, which every recovery, every report and the earlier versions take for final. So we did not make each try a round, and that key is still written once.

**The fix.** A source whose lease runs out, and which has no other trouble, *retracts* its leave. That writes `retracted/N` for attempt N if there is no outcome, and a `commit` of attempt N is written only if that key is absent.
To the copies of that attempt a retraction is an `abort`, and the rules for an aborted round apply. To everybody else the migration is as it was before its leave. Five things keep this safe.

- A retraction is signed, by a source that has every VM. One that is not signed is turned into an `abort` that is not signed, which ends no copy.
- Each copy notes its attempt beside it. If a new agent read that from etcd, a forger could end the only copies with the signature of an earlier attempt.
- An agent of an earlier version looks for no retraction, and may be started in place of the destination's. It would commit copies that the source has long since run on from. So the retraction also changes
  the destination's key under `open/`, on which every version's `commit` depends, and the next leave changes it back. Such an agent then aborts, and with certificates it puts its copies in quarantine.
- `Declined` names its attempt. The digests of the next can overtake it, and the source would otherwise take it for the answer to a leave that stands.
- The destination takes all of a round's copies out of doubt before it rolls any back. A new agent would otherwise take a copy that was rolled back for whole.

**The tests.** `Retries.AWholeGroupThatACutAbortsIsTriedAgain` and those after it, `SourceCommit.Attempts`, and the tests of a retraction in `signatures_test.cc`. The planted bug is `commit-despite-a-retraction`.
`Exploration.OneGuest` must now reach a commit at the second try. Both judges take a retraction for the `abort` of its own attempt, and of no other.

**The cost.** If the destination is frozen or cut off for good just after the leave, the VMs are home as soon as before, but the drain now waits out `--resume-within` before it aborts.
There is a new key in etcd, two bytes of padding beside each guest now hold its attempt, and `Accept`, `Leave` and `Declined` each have a new field. With an earlier agent at either end the drain aborts as before.

**With a [withdrawn list](bug-parted-at-the-list.md).** A retraction is written only while there is no outcome, and a withdrawal only once the outcome is `commit`. So a late copy of either cannot undo the other.
A guest [runs ahead](bug-dead-copy-waits-for-etcd.md) only once the migration is in trouble, and then no attempt follows. `Exploration.OneGuest` must reach a withdrawal at the second try, and `Retries.TheListOfASecondAttemptCanBeWithdrawn` has one in the simulator.

## Two reports

Both were found in the work that ended with 09f7980, whose notes do not say by whom.

**A guest without a loan** that had stood for 2 s after its leave ended the drain, and the reason blamed the destination's etcd even if the link was cut. That rule now holds only while leases are being granted.
Otherwise the source is already asking etcd itself, and to give up would bring no guest home sooner. A row of `loan_test.cc` shows it.

**A migration was `aborted` and then `refused`** if the destination restarted before the first link, since its new agent aborts the record and then refuses the offer. Before a source reports a refusal
it now reads the record once, and says `aborted` if that has an outcome. The test is `Retries.ADrainThatARestartHasAbortedIsNotCalledRefusedAfterwards`. A refusal is reported one read of etcd later.
