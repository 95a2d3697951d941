# A roll passed over a spare that fitted

An independent check of 411e67d reported it.

**How it showed.** `fleet:roll_passes_over_a_spare_that_fits`. VMs moved twice.

**Cause.** The plan counted every frame of a host's templates, whether or not a VM mapped it.

**Fix.** A host that seems too large for some spare is surveyed, and the plan leaves out the frames that no VM maps (`control/fleet/footprints.h`).

**Test.** `test_a_template_that_no_vm_maps_keeps_nobody_from_a_spare`.

**Cost.** One survey of each such host.
