# A deleted VM served on while it migrated

**How it showed.** An independent check deleted a VM with `--force` while its migration was paused, and its source's API was out of reach. The VM took writes for 45 s more (`deleted-vm-serves-on-while-it-migrates`).

**The cause.** The agent left the verdict on a busy VM for later, and nothing ended the migration.

**The fix.** That verdict calls the migration off, as the one to stop a copy does. The next ends the VM.

**The test.** `ForcedDeletion.EndsAVmWhoseMigrationWouldGoOn`.

**What it cost.** The rest of its group has to be moved again.
