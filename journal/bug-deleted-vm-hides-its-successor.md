# After a restore, a deleted VM hid its successor

**Who found it.** An independent check that recorded commands under faults.

**How it showed.** A VM was deleted by force while its agent was down, and made anew on another host. After a restore both ran, and only one was listed. Repeating the deletion could end the wrong one.

**The cause.** A name has one record. The registry knew of the other VM, but only that host's log said so.

**The fix.** `src/control/client/namesakes.h`. `vm list` shows both, and `vm show` and `etcd recovery` warn. `vm delete` refuses the name without `--host`, which also reaches the one that has no record. Nothing says which VM is the later, since uids are random, so Caravan does not choose.

**What it cost.** One flag, and one more read for those commands. The web page still shows only the VM that is on record.

**The test.** `test_if_both_run_then_both_are_listed_and_either_can_be_deleted`.

An independent check of this fix found that a silent host was taken to lack its namesake, so `vm delete` ended the other VM unasked. Such a VM is now listed as `unknown`, and the same test shows it.
That mend at first spoke of two VMs even when the recorded one was gone, which `test_a_vm_that_was_reported_behind_a_restored_namesake_is_not_overlooked` caught.
