# A final `committed` became `aborted`

An independent tester of the commit found it.

**How it showed.** A VM failed on the destination as the list of arrivals came back, while that host had no etcd. The link was cut and the operator cancelled, so the source put its copies in quarantine and reported `committed`.
Then the destination reached etcd, and withdrew its list or refused the VM. After a restart of the source's agent the same migration was `aborted`, with fewer `committed_vms`.
If the destination rebooted after the withdrawal, etcd gave every VM to the source, where they stayed in quarantine.

**The causes.** The source acted for good on a list that could still be withdrawn. The exploration had found that state, and its check of P9 had been loosened to allow it.
Besides, a report that was made from etcd counted a copy in quarantine as moved only while the destination had said nothing.

**The fix.** On a cancel the source first *seals* the list: it writes the key `withdrawn` without erasing anything, which uses up the destination's one try. If the withdrawal has come first, the source takes the whole group back.
And a VM whose copy the source has put in quarantine counts as moved, whatever the destination says later.

**The tests.** `LateWithdrawal.*`. The exploration's check of P9 is strict again: a VM that the source calls moved must be on the list that etcd has.

**The cost.** Such a cancel needs a write to etcd, where it needed a read. A destination that finds its list sealed takes over a VM that is only stopped, as it does when it has lost the link.
A VM that the destination refuses only after the cancel stays in quarantine until it is revived, as before.
`LateWithdrawal.AGuestThatIsRefusedAfterTheCancelRunsAtHomeAndIsNotCalledMoved` shows that, and is expected to fail.

## If the source is deleted

An independent tester of the commit found this hole in the fix.

**How it showed.** The source died after that refusal, and `host delete --force` turned the final `committed` into `aborted`.

**The cause.** The deletion closed the record from etcd's account alone, which does not say what the source had put in quarantine.

**The fix.** It takes those VMs from the end that the source has recorded, and lists them under `resolved_vms`, since their copies go with the host.

**The test** is `ClientTest.DeletingADeadSourceDoesNotChangeTheEndThatItReported`.

**The cost.** We know of none. The command line of an earlier release still closes the record as before.

## What a deleted source still leaves

Another independent tester found three more cases, for which no fix has been tried yet. None harms a VM. Their tests are in [open.md](open.md#a-report-is-untrue).

- A VM that was deleted in quarantine is in neither list that `given_up` reads, so a `committed` becomes `aborted` when both hosts are deleted.
- If the destination runs the VMs but its word has not reached etcd, the deletion closes the migration as `aborted`. It should refuse for as long as that lasts.
- If the destination comes back without a VM after the source has been deleted, the account waits for that source for good.
