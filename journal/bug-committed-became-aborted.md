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

## If the refusal comes after the cancel

**How it showed.** In the same tester's case, the VM that the destination then refused stayed in quarantine until an operator revived it, although it had never run anywhere else.

**The cause.** A source with copies in quarantine read the destination's word only to see which of them it could free.

**The fix.** It also takes back those that the word refuses, with the same write to etcd as before a cancel, and runs them (`take_back_refused` in `settlement.cc`).
It first makes sure that etcd has the end which it reported, so that its next agent reports the same. The VM passes to `resolved_vms`, as after a revival.
No state machine has changed, and no copy is ended. The simulator's operator no longer revives such a VM, so every seed that has one depends on the fix.

**The tests.** `LateWithdrawal.AGuestThatIsRefusedAfterTheCancelRunsAtHome` and the three that follow it.

**The cost.** Such a VM resumes without an order, about a second after the refusal. A source of an earlier release keeps it in quarantine as before.

## The VM stayed in `committed_vms`

We had called this impossible to mend: a source that is cancelled cannot tell a destination that runs the VM from one that will refuse it, so any final report may be false. The wrong guess was that a cancel must end the migration. It need only end the *wait*, and let the operator at the copies.

**The options.** To leave such VMs out of a final `committed_vms` would omit VMs that have moved. To add them later would change a final report. So the report is not final: it stays `unconfirmed`, waits for `OPERATOR`, and names the copies in `quarantined_vms`. A command that follows it stops there with code 1, as it did.

**What ends it.** From the cancel on the source reports from etcd's account, as a new agent always has, but keeps its figures. The destination's word makes it `committed` or `aborted`. If every VM is revived or deleted first, it is `aborted`. A discarded copy settles nothing, since it does not say where the VM is.

**What went.** The rule that counted a copy in quarantine as moved, and the need to have a reported end in etcd before a refused VM runs. That VM is now taken back by the `word` machine, where the exploration checks it.

**The tests.** `LateWithdrawal.*`, of which `AGuestThatIsRefusedAfterTheCancelRunsAtHomeAndIsNotCalledMoved` had been expected to fail.

## If the source is deleted

An independent tester of the commit found this hole in the fix.

**How it showed.** The source died after that refusal, and `host delete --force` turned the final `committed` into `aborted`.

**The cause.** The deletion closed the record from etcd's account alone, which does not say what the source had put in quarantine.

**The fix.** It takes those VMs from the end that the source has recorded, and lists them under `resolved_vms`, since their copies go with the host.

**The test** is `ClientTest.DeletingADeadSourceDoesNotChangeTheEndThatItReported`.

**The cost.** We know of none. The command line of an earlier release still closes the record as before.

Another independent tester found [three more cases](bug-deleted-source.md), and their fix has replaced this one.
