# A host whose disk hung could not be drained

**How it showed.** An independent tester of the trails froze the file system of a source's state folder. The drain moved no page and never ended, and `vm show` called a running VM `unknown`. The last release drained that host at once.

**Cause.** A migration wrote the VM's trail in its own thread, under a lock that a listing takes too. The report of its end and the agent's stop wrote a second file, of departures.
The last release wrote the addresses of its peers in the same way, at the first migration between two hosts, and a note of the agent's stop.

**Fix.** The trails and the addresses are each written by a thread of their own (`base/background_writer.h`), and no lock is held meanwhile. A migration gives that thread 100 ms, and no time at all if it has been busy for that long already.
A stop gives its note a second. Departures are now entries of the trails, so `NAME.departures`, which no release has written, is gone.

**Tests.** `test_a_state_folder_that_hangs_holds_up_no_drain_listing_or_stop` and `TrailsTest.TheLastDepartureIsThatOfTheLatestCommit`.

**Cost.** An agent has one more thread. One that is killed while its disk is slow can lose its last notes. The kernel keeps a stopped agent's process until a write that hangs has returned, though the agent has ended its migrations and signed off by then.
