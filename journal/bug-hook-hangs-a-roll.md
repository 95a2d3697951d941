# A hook that hung held its roll for ever

**How it showed.** An independent check of Caravan as operators run it found that hooks had no time limit. It was known as K30.

**The cause.** None had been built.

**The fix.** A hook is [stopped after an hour](hook-defaults.md), and its host is `interrupted`. It came with [the refused work](refused-work.md).

**The test.** `test_a_hook_that_outlasts_its_limit_is_stopped_and_its_host_takes_no_vms`.

**What it cost.** A slower hook needs `--hook-timeout`.
