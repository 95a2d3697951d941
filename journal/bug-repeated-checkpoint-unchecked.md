# A repeated checkpoint was applied unchecked

An independent check of 411e67d reported it.

**How it showed.** In `rest:repeated_checkpoint_carries_damage_home`, a VM with leave wrote to a damaged page, and the checkpoint was lost with
its link. The one that made it good was applied, the migration was cancelled, and the source had the damage with no mismatch reported.

**The cause.** The destination cannot know which of its unacknowledged checkpoints the source has applied, so it sent the repeat with no read set.

**The fix.** The destination keeps each checkpoint's read set, and the hashes of the pages that it sent, until its receipt. A repeat lists them as
*parts*. The source passes over the parts that it has applied, and checks the others in turn, each against its own copy as the parts before would have
left it. A page that is only sent again must have the hash that it had the first time, so damage that strikes in between is found too.

**Tests.** `RepeatedCheckpoint.*` in `tests/sim`. Four of them fail without the fix, and the fifth shows that a sound repeat is still applied.

**The cost.** The destination hashes every page of every checkpoint, while the VM is paused for the copy. `Checkpoints` has a new field, which an
older agent ignores, so between an old agent and a new one a repeat is still unchecked.

**Checked.** An independent check only read the fix, and found no way to break it.
