# An aborted migration became a refused one

**How it showed.** An independent check of reports restarted a destination's agent as a move began, while the source lacked the registry. The list said `aborted`, and later `refused`.

**The cause.** The source asks the registry whether anybody has ended the migration, and took silence for a no.

**The fix.** Without an answer it says `aborted`, which is what any other host would record.

**The test.** `ReportedAbort.DoesNotBecomeARefusalBecauseItsSourceLacksEtcd`.

**What it cost.** A refusal that meets an outage of the registry exits with code 4, and not 3.
