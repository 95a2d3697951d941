# A reinstalled host could not be drained for a template that it lacked

An independent check of earlier fixes found it.

**How it showed.** After `template prune --force`, the host's drain failed for a last copy that was only a record.

**Cause.** Pruning deleted the sound copies, and passed over those that cannot be read or found.

**Fix.** Pruning takes those too: without `--force` only if another host has just read a sound copy.

**Cost.** The record still stays until it is pruned or deleted, since a wiped disk looks like one that is not mounted.
That holds too if the other copies were deleted one by one with `--force`: each such order names one host, and its operator may count on this one. So the drain still fails then, and names the command that gives the record up.

**Test.** `test_pruning_drops_the_record_of_a_wiped_file` and `test_a_wiped_hosts_drain_says_how_to_give_up_what_may_be_a_last_copy`.
