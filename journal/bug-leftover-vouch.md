# A vouch that was left over let an old disk vote

**Who found it.** An independent check of the guard.

**How it showed.** An operator made the file `DATA.vouched` just after the member had started by itself. Later that member came back with an old disk, started at once, and a confirmed write was lost.

**The cause.** The file counted at any later start, for any disk.

**The fix.** It counts only if it is made while the member waits. One that is there at the start is removed, with a warning. Comparing its age with the log's was rejected, since a file system that is rolled back brings both back together.

**What it cost.** Whoever vouches before starting the member must do so again.

**The test.** `test_a_vouch_that_was_left_over_lets_no_old_disk_vote`.
