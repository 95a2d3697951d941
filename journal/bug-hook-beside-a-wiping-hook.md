# After a restore, a new roll began a hook beside the old one's

**How it showed.** An independent check of restores had the old hook wipe the state folder and run on. It was known as K19.

**The cause.** Nothing was left that knew of that hook.

**The fix.** No hook begins while a host is awaited, and a host that [returns with no memo](generations.md#hooks) is taken to have one running. It came with [the refused work](refused-work.md).

**The tests.** `test_no_hook_begins_while_a_host_is_awaited` and `test_one_retry_runs_the_hook_of_a_host_that_it_had_wiped`.

**What it cost.** A host that joins during a recovery needs one `fleet retry`.
