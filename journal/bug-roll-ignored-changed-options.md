# A roll ignored options that were changed while it waited

An independent check of rolls found it at f4877fe.

**How it showed.** `added-expect-restart-misses-the-returning-host`: the awaited host was filled before its reboot, which ended every VM. A raised `--return-timeout` was shown and ignored too, and reading showed the same of `--hook-timeout`.

**Cause.** Each task had a copy of the options from when it began.

**Fix.** Tasks read the runner's one copy at each step. A verdict on a host's return carries the options by which it was reached, and is dropped if the roll has others. The write that records it is conditional on the roll's head, so no change can come between.

**Cost.** A host whose verdict is dropped gets its whole `--return-timeout` again.

**Test.** The first three of `tests/cluster/test_roll_changes.py`.
