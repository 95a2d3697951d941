# A label for several VMs failed halfway

**Who found it.** The recorded check with churn.

**How it showed.** One of the VMs was deleted while `vm label` ran. The command exited with 1, and the others had the label.

**The cause.** Each VM has a write of its own, and any failure ended the command.

**The fix.** A VM that is deleted meanwhile is passed over with a warning, since that ends just as if the deletion had come second. One write for all would have needed two conditions for each VM, and etcd allows 128.
If the registry fails halfway, the error still names the VMs that were changed.

**What it cost.** Nothing.

**The test.** `test_a_label_for_several_vms_outlives_the_deletion_of_one`.
