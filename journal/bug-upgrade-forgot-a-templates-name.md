# The upgrade forgot that a template's name was decided

**Who found it.** An independent check of the upgrade.

**How it showed.** A host came back with a template whose name had been given to other bytes under 0.1.0. The name became conflicted, and no host made VMs from it.

**The cause.** 0.1.0 stored no tags, and the tag that was made up from its records counted as one from a snapshot, which yields to any report.

**The fix.** In the generation that the upgrade begins, that tag counts as decided, if the records agree.

**What it cost.** Nothing.

**The test.** `test_an_old_state_folder_does_not_contest_what_was_decided_before_the_upgrade`.
