# A new roll filled a host whose hook still ran

**Found by** an independent check of the operator's tools.

**How it showed.** A runner died during a hook, and its roll was cancelled. The next roll ran a second hook on that host, lifted the cordon and filled it. The first hook then rebooted it, and every VM was lost.

**Cause.** A cancel erased the only record that a hook might be running, and any roll lifts an earlier roll's cordon.

**Fix.** A cancel leaves an interrupted host its hold, a note of the hook, and a cordon with a reason, which no roll lifts. A later roll finds the host `interrupted` before its own hook. `host uncordon` clears all three.

**Cost.** An operator must uncordon such a host, where the next roll used to.

**Test.** `test_a_cancel_does_not_make_a_roll_forget_a_hook_that_may_still_run`.

An independent check of this fix found three holes, which are mended. A roll without a hook erased the hold. A later roll counted on the abandoned host's templates. The host remembered the hook after an uncordon, and told of it at the next restore.
