# Drains that neither ended nor got on

An independent check of 411e67d reported it.

Case: `endings:offer_is_awaited_for_ever`, and the drain that went round in circles. The fixes come from 09f7980.

**How it showed.** A destination whose workers hung, and whose heartbeats went on, held a drain up for ever. And with a full source, busy VMs and a way back of 100 kbit/s, a drain fell back again and again to nearly where it had begun.

**The causes.** Only the copying was watched for progress. Each circle ended a page or two below the last, which counted as progress and bought another minute.
And the link's rate was measured over 300 ms, which on such a link is a few pages, so a burst passed for a faster link and the slowed guests were let go.

**The fix.** The watchdog runs in every phase, and starts afresh in each. After a setback a new low counts only if it gains a quarter of what was lost, or of what was left if that is less.
The rate is measured over at least 200 pages. Guests are still not slowed while there is no link, on purpose, but what they write then counts as a setback.

**The tests.** `Waiting.AnOfferThatIsNeverAnsweredEndsTheMigrationThoughHeartbeatsGoOn` failed before the fix. `SourceCopy.WatchesEveryPhase`, `SourceCopy.GivesUpWithoutProgress` and
`LinkGauge.TakesNoBurstOnASlowLinkForAChange` have the rules. We have not run the circling drain again with real processes.

**The cost.** The answer to an offer has a minute in all, and so has the survey of any one VM. `Heartbeat` has a new field, `guests_booted`.

**Checked.** An independent check read the fix and ran fresh seeds of the simulator over it, and found no way to break it.
