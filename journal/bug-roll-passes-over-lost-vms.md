# A roll exited with 0 although a source had lost the VMs that it was moving

**Who found it.** An independent check of rolls.

**How it showed.** A source rebooted during its drain, or during a refill. The next attempt found nothing to move, and the roll ended as `done` without a word of the VMs.

**The cause.** The roll took an abort to mean that the VMs were at home. An abort says only that the destination does not have them.

**The fix.** After an abort the roll looks the migration's VMs up. If the source has lost any, the host fails, and its reason names them. While the source is silent the roll keeps the migration's id, so that the next attempt looks again, even under another runner.
A second check found that a refill forgot the matter once its retries were used up, which any real reboot outlasts. Its host now fails then, and says which VMs are in doubt.
A host that is done and has lost VMs at any other time says how many.

Failing every host that has a lost VM would have been simpler, but a VM that died last week would then stop each roll. Telling old losses from new by their time would have trusted two machines' clocks.

**What it cost.** One lookup of each VM after an abort. If a host has used up its attempts while it was down, its first retry fails too, and names the VMs.

**The tests.** `test_a_roll_names_the_vms_that_a_source_loses_in_its_drain`, `test_a_refill_whose_source_reboots_names_the_vms_that_it_loses` and the one that follows it.
