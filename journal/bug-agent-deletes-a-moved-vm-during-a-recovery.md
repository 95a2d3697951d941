# An agent deleted a VM that had moved, during a recovery

**Found by.** An independent check of restores.

**How it showed.** A VM moved after the snapshot, and its new host was awaited. `DeleteVms` on its old host succeeded, and the VM went on answering. So did a plain `vm delete` that a restore fell into.

**The cause.** Only the command checked that nobody was awaited, and only as it began.

**The fix.** The registry refuses a host's deletion of a VM that it lacks while another host is awaited. The command's own write is void if a generation has begun since its last check. A forced deletion of such a VM is written by the command.

**The cost.** The API alone cannot delete such a VM during a recovery.

**The test.** `Stamps.AHostDeletesNoVmThatItLacksWhileAnotherIsAwaited` and `Stamps.AConsentToADeletionDoesNotOutlastARestore`.
