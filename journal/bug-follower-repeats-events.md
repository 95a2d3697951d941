# After a restore, `events --follow` showed a busy minute twice

**How it showed.** An independent check of events restored a snapshot after 1,100 events, and a follower printed all of them again.

**The cause.** It reads the last minute again, and remembered only 1,000 ids. Each forgotten one pushed out the next.

**The fix.** It remembers 100,000, and forgets only after a whole reading. So even a busier minute repeats only what is beyond that.

**The tests.** `Events.AFollowerRepeatsNothingOfABusyMinuteAfterARestore`.

**What it cost.** A follower keeps those ids in memory.
