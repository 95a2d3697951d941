# `drain --split` failed if a VM was deleted meanwhile

**Who found it.** An independent check of placement.

**How it showed.** A VM was deleted after the drain's survey and before the offer of its group. The command exited with 2.

**The cause.** The groups of a split name their VMs, and an agent refuses a name that it lacks.

**The fix.** After that refusal the source is surveyed again, and the group is offered without the VMs that have gone. It can only have shrunk, so the plan still fits.

**What it cost.** Nothing, unless that happens.

**The test.** `test_a_split_goes_on_without_vms_that_are_deleted_after_its_survey`.
