# A drain never exited while its source's disk hung

**How it showed.** An independent check under stress hung the state folder. The drain committed, and never ended, even with `--timeout` (`stress:drain_of_a_host_whose_disk_hangs_never_exits`). It was known as K23.

**The cause.** The check of templates' files had no deadline.

**The fix.** [Every call to an agent has one](deadlines-of-calls.md). It came with [the refused work](refused-work.md).

**The test.** `test_a_drain_ends`.

**What it cost.** Work that is slower than 10 MB/s is given up.
