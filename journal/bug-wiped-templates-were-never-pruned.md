# A reinstalled host could not be drained for a template that it lacked

An independent check of the fixes for issue 48 found it.

**How it showed.** After `template prune --force`, the host's drain failed for a last copy that was only a record.

**Cause.** Pruning deleted the sound copies, and passed over those that cannot be read or found.

**Fix.** Pruning takes those too: without `--force` only if another host has just read a sound copy.

**Cost.** The record still stays until it is pruned or deleted, since a wiped disk looks like one that is not mounted.

**Test.** `test_pruning_drops_the_record_of_a_wiped_file`.
