# A restored snapshot brought back a roll that had ended

**How it showed.** `fleet:restore_brings_back_a_finished_roll`. `fleet status` advised `fleet resume`, which ran hooks again.

**Cause.** The guide's restore deleted the snapshot's migrations, but not its rolls.

**Fix.** It deletes those too. `host uncordon` erases the hold of a roll that is no longer there.

**Test.** `test_the_guides_restore_leaves_no_roll_to_go_on_with`.

**Cost.** The list of past rolls is lost in a restore. A restore that leaves out the guide's command is not noticed.

**Check.** An independent check put etcd's old files back, left out the guide's command, and saw `fleet resume` run a hook again. Only etcd knows how far a roll got, so that stays open, and `test_a_restore_that_keeps_the_snapshots_rolls_runs_no_hook_again` is expected to fail.
