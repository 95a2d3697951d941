# A cancelled pause landed after a later resume

**How it showed.** An independent check of the API cancelled a pause that waited for a dry run, and resumed the VM. It ended paused. A cancelled deletion was carried out too.

**The cause.** The agent never asked whether a call's caller was still there.

**The fix.** A cancelled call is dropped before it begins and before each new try. A pause or a resume asks once more under the host's lock, just before it acts.
Calls that only take something back, such as a cancel, an undo or a revocation, are still carried out late, since their callers may not be able to repeat them.

**The tests.** `test_an_order_that_is_cancelled_as_it_waits_for_a_dry_run_is_dropped`.

**What it cost.** Nothing.
