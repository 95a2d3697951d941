# A lease that ran out at the commit ended the drain

Cases: `endings:lease_runs_out_at_a_commit_without_a_fault`, which is mended, and `endings:cut_at_the_commit_aborts`, which is **still open**.

**How it showed.** A lease ran out just after the leave, by a cut or on a slow link, and the whole drain aborted, although P4 says that the end of a loan does not end the migration.

**The cause.** After leave only an `abort` in etcd lets the source run its VMs again, and any `abort` ended the migration.

**The fix**, from 09f7980. With `--commit each` a round has a record of its own, so its `abort` ends only that round, and its guests go home and join a later one.
Leases used to stop with the abort. Now they go on, so a guest that is recalled in spite of its leave takes no more of them. It keeps its copy until etcd says `abort`, since a recall may also follow a take-back.
Aborted rounds are no progress, so a minute of them ends the drain.

**The tests.** They are in `tests/sim/retries_test.cc`, and `Exploration.OneGuestWhoseRoundIsAborted` tries every order. The planted bug is `lease-after-a-recall`.
The simulator's judge now allows a second leave for a guest once etcd has aborted its first round, and it judges the giving back of such a copy as it does the copy's end.

**What is open.** The outcome of a whole group is the migration's own key, so its `abort` is final. To try it again it would have to commit in numbered rounds, which changes the records that every recovery, every report
and the earlier version read. We did not risk a copy for that. No VM or write is lost, and the operator drains again, or uses `--commit each`. `Retries.AWholeGroupThatACutAbortsIsTriedAgain` shows it, and is expected to fail.

**The cost.** `Accept` has a new field, `retries_rounds`. A destination of the earlier version would take those leases, so without that field an `abort` ends the migration as before.

**Checked.** An independent check held and isolated a real destination at the commit of a round, once with a stopped process too. The round was tried again, an agent of 411e67d at either end made the drain abort as before, and no write was lost.
