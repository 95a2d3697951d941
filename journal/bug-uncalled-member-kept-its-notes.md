# A member that nobody called kept its noted hosts to itself

**Who found it.** An independent check of restores.

**How it showed.** A silent host had joined after the snapshot, through a member that no live agent used. After the restore nobody awaited it, and a second VM took the name of one of its VMs.

**The cause.** A member gave its notes back only at its first call.

**The fix.** It does so as soon as it works, which costs nothing.

**The test.** `test_a_member_that_nobody_calls_has_its_noted_hosts_awaited`.
