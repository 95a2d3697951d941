# A write that waited on one host landed on a later one from another

**How it showed.** An independent check of VMs' clients found it. The source's process was stopped during a loan, and a write timed out there. After a cancel, it replaced one that had been acknowledged on loan.
A second check found the same at the destination, between two loans.

**The cause.** Writes were ordered only within one process.

**The fix.** The agent notes in the control block when each client page last came from another host, by a checkpoint or a handover. A write that had arrived by then is answered `MOVED` with the VM's own address. See [order-of-writes.md](order-of-writes.md).

**What it cost.** A patient client that waits through a recall is sent on once more, if another has written its page meanwhile. A VM that release 0.1.0 started keeps its old program until it moves.

**The tests.** `test_a_write_that_was_given_up_at_home_does_not_land_on_one_made_on_loan` fails without the fix. `OutputTest.AWriteFromBeforeAHandoverIsSentBack` has the destination's side.
