# `host delete --force` now and then called a VM lost that it had not given up

**How it showed.** An independent check of CI's steadiness saw `test_a_deleted_host_leaves_no_revived_vm_to_the_copy_that_was_passed_over` fail once.
A source died with a copy in quarantine, of a VM that etcd had already given to a silent destination. The deletion of the source named that VM in `lost_vms`, although it kept the record, and the VM later ran on the destination.

**Cause.** The command named every copy in quarantine that the host had published. It took out those that it handed to the other host, but not those that were recorded there already.
A host publishes such a change only within 10 s, and the test usually killed it just before that.

**Fix.** A VM that an open migration has left to the other host is called lost only if the deletion removes its record. A deletion without `--force` is refused as before, and names the copy.

**Test.** `test_nor_does_it_call_the_other_lost_for_its_copy_in_quarantine` waits until the host has published the copy, and fails every time without the fix. The test that first showed it is unchanged.

**Cost.** None. Only the command's report has changed.
