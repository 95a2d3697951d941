# A write from the backlog landed on a later one

**How it showed.** An independent check of VMs' clients found it. A VM had 4,096 connections. A write timed out on one more, and was executed seconds later, over an acknowledged one.

**The cause.** Only accepted connections had a place in the order.

**The fix.** Each page remembers when its last write had been sent, and refuses one whose connection may have closed before that. See [order-of-writes.md](order-of-writes.md).

**What it cost.** A client in the backlog that has only stopped sending gets an error, if another has written its page meanwhile.

**The tests.** `Process.NorOneThatWaitsToBeAccepted` fails without the fix.
