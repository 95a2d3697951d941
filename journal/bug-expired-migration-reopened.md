# A late request opened a migration again that had ended and expired

**How it showed.** An independent tester of the core held up the request that opens a migration, and delivered it after the migration had committed and its record had expired. That takes a `--history` of seconds.
The record was open again with nobody to attend to it, so a drain of the destination exited with 1 until an agent restarted. No data was at risk.

**Cause.** Only the migration's own keys kept a repeat of that request from being applied, and expiry erases them all.

**Fix.** Before a source lets go of a migration, it rewrites its key `removals`. An opening is already void if that key has been written since its read.

**Test.** `Expiry.ALateRequestDoesNotOpenItAgain`.

**Cost.** A sweep that finds something to expire makes one more write. A creation or an opening that is under way on that host just then is tried once more.
