# An upgrade from f70948f in mid-commit ended or stopped the VMs

An independent check of 411e67d reported it.

Cases: `guests:upgraded_source_ends_the_only_copies`, `guests:upgrade_after_leave_leaves_the_vms_stopped`.

**How it showed.** A source of f70948f gave leave, and its next agent was a newer one. If the source had lost its VMs, it proposed `abort`, which ended the only copies.
If it still had them, it kept them in quarantine.

**Cause.** f70948f noted the leave beside each guest, in the byte that later meant `quarantined`. Later agents took a record with no key `leave` to have had none.

**Fix.** A record now says that its source writes that key. For any other, a source with no lent copy left takes it that leave may have been given.
It believes that byte to be a quarantine only where a commit and a list of arrivals bear that out. The layout stays that of 411e67d.

**Tests.** `tests/sim/upgrade_test.cc`.

**Cost.** One new field in a migration's record, which older agents ignore. A source that reboots with an open record of 411e67d waits for its destination to end it.
A copy from f70948f that had seen its commit still goes into quarantine if the list gives it away, or if it was in a round of `--commit each`.

An independent check read the fix against the records and marks that 411e67d leaves before leave, after it and in quarantine, and found no fault.
It then upgraded the source, the destination or both from 411e67d with real processes, at three points of the commit and in both kinds of round. In all 18 runs each VM ran once, with no write lost.
