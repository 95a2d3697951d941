# A figure or an error was kept for minutes

**Found by** an independent check of the page and the metrics.

**How it showed.** An agent that was frozen for 5 s during a scrape gave old figures for shared memory a minute later. After etcd had stood still for 5 s, the page's events blamed it for 35 s more.

**Cause.** `Cached` kept whatever it had computed, errors too, for a multiple of the time that it took, with no limit.

**Fix.** Every use states a greatest age, counted from the start of the computation, and an error is given only to the callers that waited for it. The page no longer shows "no rolls" when it could not read them.

**Cost.** Where a census takes over half a second, it can take more than 2% of a processor.

**Tests.** `Cached.ButNotPastItsGreatestAgeHoweverLongItTook` and `Cached.KeepsNoError`.
