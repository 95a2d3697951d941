# A roll went beyond its limits and its window

An independent check of 411e67d reported it.

**How it showed.** `fleet:hooks_overlap_beyond_max_unavailable`, `fleet:drains_overlap_beyond_max_parallel` and `fleet:host_begins_outside_the_window`.

**Cause.** A host stopped counting when its runner stopped seeing it: an interrupted hook may still run, and a drain goes on when its runner misses etcd. The window was looked at before a write that could be held up for any time.

**Fix.** An interrupted host counts as unavailable, and the roll halts if that leaves it nothing to begin. A step waits for etcd, and after a failure ends only once its migration has, or its source is dead. The window is looked at again after the write, and a host that is too late is put back untouched.

**Test.** `RollTest.CountsAHostWhoseHookMayStillRunAsUnavailable` and `tests/cluster/test_roll_limits.py`. `test_a_hook_that_was_cut_short_is_reported_and_not_run_again` expected the overlap, and now expects a halt until the limit is raised. `RollTest.KeepsItsLimitsAndForgetsNoHostWhateverHappens` now counts interrupted hosts, and accepts one when the roll halts.

**Cost.** With the default limit of one, a runner that dies in a hook halts the roll until an operator has looked at that host. A host whose write lands late is cordoned for a moment.

**Check.** An independent check read the two changed tests, and found both stricter than they were.
