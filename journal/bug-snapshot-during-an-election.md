# A snapshot failed while a leader was elected

**How it showed.** An independent check of members killed the leader and took a snapshot at once. The command said that no member worked.

**The cause.** It asked the members once, and a member without a leader does not count as working.

**The fix.** It asks again for up to 15 s, while any member runs that could take part in an election.

**What it cost.** Without a majority, the command fails 15 s later than it did.

**The test.** `test_a_snapshot_waits_for_an_election`.
