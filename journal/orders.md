# An order acts at most once, and never after a later one

**The problem.** The way to the registry repeats a request whose reply is late, since it cannot tell a slow member from a frozen one. Each write had a condition, so its second run was void. But the caller saw only `applied = false`, took that for a lost race, read again and wrote again. By then another operator could have reversed the order. Four callers had each grown a check of their own for this, and three of those looked only at whether the key still had their value, which is false in just that case.

| option | why not, or why |
| --- | --- |
| Never repeat a write. | Every failover of a member would fail a command with an unknown outcome. |
| Members remember the requests that they have answered. | The repeat goes to another member. |
| Put an order's id into each record. | The later order replaces the record, and the id with it. Every format would change. |
| A fixed ring of keys for receipts. | It needs no lease, but two writers can meet in one slot, and then neither knows its outcome. |
| A receipt of its own for each write, under a lease. | We chose this. |

We reasoned about the first four, and built only the last.

**The design.** `registry/store/receipts.h` adds three steps to each write of an operator's program: the condition that a fresh key is absent, a write of that key, and a read of it. So a second run is void whatever its own conditions say, and the reply shows whether any run was applied. The key has a lease of two minutes. That clears it away, and etcd refuses a write under a lease that has ended, so no copy of a request outlives its receipt.

The same layer refuses a write that has no condition, and adds the doubt to every error. The first of those found a write that we had overlooked in reading: the record of a drain that the command itself refuses. The command line adds the doubt too if any later step meets silence.

A deletion of VMs has no receipt. It names their uids, so a second run is harmless, and an independent check showed that a full etcd would otherwise refuse it (`test_vms_can_be_deleted_though_etcd_has_no_room_for_a_receipt`).

Nothing repeats a call to an agent, but one can arrive after its caller has given up, and just ahead of its cancellation. A deadline does not help, since it counts from the arrival, and no two clocks need agree. So an agent numbers its orders (`security/order_numbers.h`), and refuses one that was sent before the last for the same name. A caller who still waits repeats it with the new number, which costs most such orders a second round trip. The start of a migration has no number, since the orders that could contradict it go to the registry. A start that has no answer is [forestalled](bug-late-start-of-a-migration.md) there.

Hosts' calls need no receipts. They say what is so, and each that can be overtaken has a fence (`registry/calls/grounds.h`).

**Cost.** Each write takes one more round trip, for its lease, and one more after a lost race. Each write keeps a key of 34 bytes for two minutes. Neither was timed. At first a process shared one lease for 5 s. A restore then lost it under a runner, whose next write failed, and `test_but_it_begins_one_once_that_has_ended` showed that.
