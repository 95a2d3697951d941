# A restored snapshot brought back a roll that had ended

An independent check of 411e67d reported it.

**How it showed.** `fleet:restore_brings_back_a_finished_roll`. `fleet status` advised `fleet resume`, which ran hooks again.

**Cause.** The guide's restore deleted the snapshot's migrations, but not its rolls.

**Fix.** It deletes those too. `host uncordon` erases the hold of a roll that is no longer there.

**Test.** `test_the_guides_restore_leaves_no_roll_to_go_on_with`.

**Cost.** The list of past rolls is lost in a restore.

**Check.** An independent check put etcd's old files back, left out the guide's command, and saw `fleet resume` run a hook again. Only etcd knew how far a roll had got.

**Second fix.** A runner claims each hook at the host's agent (`ClaimHook`), which writes the roll's id and the host's turn to its state folder before it answers. Only `fleet retry` raises the turn.
A host that has another claim for that turn or a later one is marked `interrupted`, and gets no hook. The runner makes the claim again when the host has returned, in case the hook wiped its disk.
The test is `test_a_restore_that_keeps_the_snapshots_rolls_runs_no_hook_again`, with the disk kept and wiped.

**Its cost.** The API has a new call, and each hook takes two of them, each with a write to the host's disk. A restored roll still drains a host before it finds the claim. A runner that is
replaced between its claim and its hook leaves the host `interrupted`, although no hook ran. An agent of 411e67d keeps no claims.

**Third fix.** The hook still ran again if the host had lost its state folder since it returned. Nothing knows of the hook then, but the host does know that it may have forgotten one.
Its list notes when it was begun. A runner that has not had its roll from the start gives the roll's age with each claim, and a host whose list is younger, and has no claim of that roll, is marked `interrupted`.
The test is `test_nor_if_the_host_has_lost_its_state_folder_since_it_returned`. It now also restarts the agent, which would otherwise remember the claim.

**Its cost.** `HookClaim` has a new field, and an agent writes its list when it first starts. If a roll has changed runners, a host whose folder is newer than the roll needs a `fleet retry`, even without a restore.
So does one that has never had a hook, and was upgraded to this release during the roll. A state folder that is itself put back from a backup passes for a whole one, so the guide still deletes the snapshot's rolls.

## The third fix made a retry run no hook

**How it showed.** An independent tester had a hook wipe its host and fail while the agent was down. `fleet retry` and `fleet resume` then marked the host `interrupted`, though etcd was never restored, and only a second retry ran the hook.

**Cause.** The host's list had to reach back to the start of the roll, although the operator had since answered for the earlier hook.

**Fix.** A retry of a host that was left cordoned notes its time, and the list need only reach back to that. To waive the check for every retried host would let a restore repeat the retry's own hook.

**Tests.** `test_one_retry_runs_the_hook_of_a_host_that_it_had_wiped` and the one that follows it.

**Cost.** Such a host's `started_unix_ms` is now the time of the retry, and the log counts its service from then. If its wiped agent starts only after the retry, it still needs a second one, since a restore leaves just the same.
