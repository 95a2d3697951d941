# Removing the package left an agent whose end killed every VM

**How it showed.** An independent check of the package removed it, and then stopped the agent, which had run on. systemd killed every VM (`found:stopping-a-removed-packages-agent-kills-every-vm`).
After a purge and a new installation, the old agent still ran with its old settings (`found:purged-agent-outlives-a-fresh-installation`).

**The cause.** `--no-start` left the package without a prerm, so the unit lost its file while it was active.

**The fix.** The prerm stops the agent, and [the VMs are outside its unit](bug-unit-kills-vms.md).

**The test.** The last step of `test_vms_outlive_all_that_is_done_to_the_unit_and_the_package`.

**What it cost.** After a removal the host has no agent, so a VM that needs a new frame waits until the package is back.
