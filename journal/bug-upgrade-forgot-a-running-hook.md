# After the upgrade, a roll ran a second hook beside one that 0.1.0 had left

**Who found it.** An independent check of the operator's tools.

**How it showed.** A runner of 0.1.0 died in a hook, and the roll was cancelled, as the upgrade's first step says. After the upgrade, a new roll ran its hook on that host and lifted the cordon. It did the same after a restore of a snapshot that 0.1.0 took during the hook.

**The cause.** Such a hook is now noted in the registry by `fleet cancel`, and in the host's memo. Release 0.1.0 wrote neither note.

**The fix.** `etcd upgrade` writes the note and the hold for each host that is still cordoned, and whose hook a cancelled roll, or one that a restore will drop, did not see end (`src/registry/upgrade/old_rolls.h`).

**What it cost.** The upgrade reads those rolls. It cannot tell whether a cordon was lifted and set again since, so a later roll may call such a host `interrupted` without need, until `fleet retry`. A hook that 0.1.0 began after the snapshot is still not known.

**The test.** `test_no_hook_begins_beside_one_that_the_release_left_running`.
