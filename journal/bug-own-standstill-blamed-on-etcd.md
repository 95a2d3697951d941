# A process that had stood still said that etcd had not answered

A test of our own found it.

**How it showed.** `test_a_command_that_has_lost_its_turn_brings_no_vms_together` failed once on a busy machine. The command was stopped for 5 s with a request on its way.
When it ran again it said that etcd had not answered, although etcd had, and so it left a half-made VM behind.

**Cause.** `EtcdMembers::call` looked at its deadline before it looked for the answer, and the deadline had passed while the process was stopped.

**Fix.** A call that finds its deadline over half a second in the past waits once more.

**Test.** `test_a_command_that_has_stood_still_does_not_blame_etcd`.

**Cost.** If etcd really is away, a process that has stood still says so up to 3.5 s later.

**Checked.** An independent check read the fix, without running it, and found that a call can still blame etcd with the answer unread if its process wakes less than half a second after the deadline, or stands still past the second deadline too.

**The second fix.** A call now waits in slices of 100 ms, and a slice that took over 300 ms is not counted against its patience, up to eight times. After one, it listens for half a second at least.
That replaces the second wait, so a call no longer takes 3.5 s more after a standstill than it had left. The test is `EtcdMembersTest.ACallerThatWakesJustAfterItsDeadlineDoesNotBlameEtcd`.
