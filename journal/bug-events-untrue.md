# `caravan events` left events out, and told of a change that was not made

An independent check of 411e67d reported it.

## `--since`

**How it showed.** An agent that had been cut off recorded an old event late, and `--since` then left out newer ones (`fleet:events_since_leaves_out_recent_events`).

**The cause.** The reader goes backwards through the record, and stopped at the first stretch whose events had all happened too long ago.

**The fix.** It goes by when they were recorded, and stops only if the clocks of two agents agree that this was too long ago.

**Tests.** `Events.ALateOneHidesNoRecentOnes` and `Events.AClockThatIsBehindHidesNoRecentOnes`.

**The cost.** `--since` may read further back.

## `migration set`

**How it showed.** `migration set --max-stall` was recorded as setting the bandwidth to 0 (`fleet:event_reports_a_change_that_was_not_made`).

**The cause and the fix.** The event always named the bandwidth and nothing else. It now names what the request sets, at no cost.

**Test.** `test_a_change_of_settings_names_only_what_was_changed` in `test_events.py`.

An independent check read both fixes and their tests, and found no fault. It ran nothing against them.
