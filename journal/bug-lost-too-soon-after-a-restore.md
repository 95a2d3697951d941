# After a restore, a VM was called lost although another host had it or its name

**Who found it.** An independent check of restores.

**How it showed.** `host delete --force` named a VM in `lost_vms` that `vm revive` then brought back from another host's quarantine. And for a second after the recovery, `vm show` called a name `lost` that then passed to a running VM, which an operator who deleted the lost one would have hit.

**The cause.** The deletion erased the record, and took a VM without one for lost. A listing allowed for a namesake only if its host was silent.

**The fix.** The deletion reads the other hosts' findings, and puts such a VM in `discarded_copies`. A listing asks a live host whether its namesake runs, and calls the record `unknown` unless it does not.

**What it cost.** One read for a deletion, and for a listing one call to each host that has such a namesake.

**What our first fix broke.** A second check found both. It counted any copy, so one that a revival had passed over hid a true loss. Now a copy counts only if it is at most one epoch behind. And it asked once for each name, so 16 names on a host that did not answer took 26 s.

**The tests.** `test_deleting_a_host_loses_no_vm_of_which_another_has_a_stopped_copy` and `test_that_record_is_not_lost_while_its_name_is_about_to_pass_to_its_successor`.
For those two, `test_a_copy_that_was_passed_over_does_not_hide_the_loss_of_its_vm` and `Sightings.PromiseNoNameToANamesakeWhoseHostDoesNotAnswer`.
