# A destination logged `aborted` for a migration that it had committed

An independent check of 411e67d saw it once, and the simulator has since shown it.

**How it showed.** The source lost its link as the commit won, and dialled again when the destination had finished. The destination logged that it was offered no VMs, and then `state=aborted`.
No report, event or metric was wrong.

**The cause.** Such a dial is answered by a destination of its own, which has [no say in the outcome](bug-strangers-last-word.md) and gives up at once. Its end was logged as the migration's.

**The fix.** It logs only that the migration is not under way.

**The test.** `Strangers.NorDoesItLogAnAbort` fails without it.

**The cost.** None. A call that is still for the first link is taken for a new offer, so its refusal is logged as an abort. It would have to be held up for as long as the whole migration takes.
