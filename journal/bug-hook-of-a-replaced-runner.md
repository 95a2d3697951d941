# A runner that had been replaced started its hook

An independent check of 411e67d reported it.

**How it showed.** `fleet:thawed_runner_runs_its_hook_on_a_full_host`.

**Cause.** Nothing was looked at between the record of `servicing` and the start of the hook.

**Fix.** The last thing before a hook is a look at the host, at the roll's hold on it, and at who runs the roll and whether it is cancelled. If that look took long, it is made again. A hook that is not started counts as a drain that failed.

**Test.** `test_a_runner_that_was_replaced_starts_no_hook`.

**Cost.** A few more requests for each hook. A process that is stopped within the few system calls between that look and the hook's start still starts it, and the host is then `interrupted` and held until an operator says otherwise.

**Check.** An independent check read the code, and found no other gap. No look can close the one that is left, since the hook itself can stand still before it reaches its host. That is why an interrupted host stays held.
