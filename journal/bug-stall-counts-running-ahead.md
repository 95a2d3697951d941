# `stall_ms` counted the time for which a VM ran ahead on the source

**How it showed.** A VM's process died on the destination after leave, while etcd was away for 10 s. The VM [ran ahead](bug-dead-copy-waits-for-etcd.md) at once, and no client waited for over 0.35 s, but `stall_ms.max` was 10.6 s. Two independent testers found it.

**Cause.** The destination timed a wait from the death until it ended its copy, which is when the round is settled, as though that copy had held clients all the while.

**Fix.** A dead process holds no client, so the destination leaves its wait open (`Borrower::note_sent_home`). The source ends an open wait at the moment when it ran the VM itself.

**Test.** `Stall.LeavesOutTheTimeForWhichAGuestRanAhead`.

**Cost.** None.
