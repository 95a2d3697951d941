# A far host's event waited for all the others'

**How it showed.** An independent review of large fleets counted 46 tries for one event from 100 ms away. It was known as K29.

**The cause.** A write won only if no later key had been written.

**The fix.** A member gives the event its key. It came with [the refused work](refused-work.md).

**The test.** `EventsFromAfar.TakeOneTryThoughOthersOvertakeThemAndAFollowerMissesNone`.

**What it cost.** Nothing that we know of. It was not timed.
