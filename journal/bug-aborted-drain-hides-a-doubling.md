# After an aborted drain, a roll left two hosts' VMs on one

**Who found it.** An independent check of the operator's tools.

**How it showed.** An operator cancelled a drain, and then migrated some of its VMs. A later roll put them together with the rest, made no refill, and ended as `done`.

**The cause.** The VMs that a half-done drain has moved count as one group with those that it has left. But any VM of an earlier migration that had moved once since was taken for such a VM, whatever had moved it.

**The fix.** Only the VMs that that migration committed count.

**What it cost.** Nothing. A roll still keeps the halves of an operator's own half-done drain together if it joins them, since they were one group.

**The test.** `test_vms_that_an_operator_has_parted_after_an_aborted_drain_are_two_groups`.
