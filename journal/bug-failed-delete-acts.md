# `vm delete` failed, and VMs were ended

An independent check of 411e67d reported it.

## A lost reply

**How it showed.** A host lost etcd just after its write had arrived. The command said only that etcd had not answered, and the VM was ended later (`restarts:failed_delete_ends_the_vm_later`).

**The cause.** A write with an unknown outcome was reported as a plain failure.

**The fix.** It cannot be settled while etcd is away, so the error says that the VMs may have been deleted, and will then be ended. It says the same if the agent falls silent during the call, or if the write of `--force` has no reply.

**Test.** `Deletion.WhoseReplyIsLostSaysThatItMayHaveBeenMade` in `tests/sim`.

## Several hosts

**How it showed.** Of two VMs on two hosts, one was being dumped. The command failed, and had deleted the other (`fleet:failed_delete_deletes_some`).

**The cause.** Each host checked only its own VMs, as it deleted them.

**The fix.** The command first asks every host whether it would delete its VMs, which includes a read of etcd.

**Tests.** `ClientTest.DeletesNothingIfOneHostWouldRefuse`, and `test_a_deletion_that_one_host_would_refuse_deletes_nothing` in `test_vm_commands.py`.

**The cost.** The API has a new call, `CheckDeletion`, and a deletion on several hosts takes one more round trip. An older agent is taken to agree.

## What an independent check found

It read both fixes, and staged two more faults with real processes.

- `CheckDeletion` did not wait for a dry run, so a dry run on one host made a deletion on two fail. It waits now. The test is `test_a_dry_run_does_not_keep_one_of_several_hosts_from_agreeing`.
- `vm pause` and `vm resume` had the same bug as `vm delete`: they failed for a VM that was being dumped, and changed those on other hosts. They now ask every host first, by the same call.
  That costs one more round trip, and a read of etcd on each host. The test is `test_an_order_that_one_host_would_refuse_changes_no_vm`.

## A host that fails after it has agreed

We knew of this, as what the fix for several hosts had left open.

**The cause.** Each host decided its own part of a deletion, and a pause or a resumption was never undone.

**The fix.** Once the hosts have agreed, the command writes all the tombstones in one transaction, as `--force` does, and then tells each host to end its VMs. If one fails then, the deletion stands and the command succeeds.
It names the VMs that may run until their host reads the tombstones. `vm pause` and `vm resume` put back what the other hosts have changed, and name the VMs of a host that did not answer.

**Tests.** `test_a_deletion_that_fails_deletes_nothing`, `ClientTest.ADeletionStandsIfAHostFailsAfterAll`, `ClientTest.ADeletionIsOfAllOrNoneWheneverEtcdFails` and `ClientTest.APauseThatOneHostFailsIsUndoneOnTheOthers`.

**The cost.** A deletion on several hosts takes one more write, and one more read for each VM, and its tombstones have the operator's signature. A VM whose resumption is undone has run for a moment.

**What is left, and is said in the error.** A call or a write that gets no reply may or may not have been served, and no protocol can tell while the other end is silent.

## A deletion that took two writes

We knew of this too. Over 1,000 VMs took several writes, and a VM that had just moved from a silent host was deleted after the others, in a second step. If the later step failed, so did the command, which had deleted some.

**The fix.** A deletion is one write. That is void if any of the VMs has moved, and the command then starts again with all of them. etcd limits the size of a write, so the command refuses over 1,000 VMs,
as a creation and a migration do. The contracts promise that an error changes nothing, and do not promise a deletion of any size.

**Tests.** `ClientTest.AndDeletesNothingIfItsNewHostRefuses`, and `test_a_deletion_of_over_a_thousand_vms_is_of_all_or_none`. The second used to expect an error about etcd, and now requires that no VM has gone.

**The cost.** Over 1,000 VMs take several commands. The command no longer reads each VM's record after its write. An agent's `DeleteVms` still takes any number, and says so if its outcome is not known.
An independent tester asked whether that could mislead. If etcd fails between two of its writes, only some of the VMs are deleted, and the error says that they may have been. The same order with `if_present` deletes the rest.
To refuse so many would keep the last release's `scenario apply` from undoing itself.
