# A stopping agent lent a VM and exited

**Found by.** An independent check of the known leads.

**How it showed.** A migration was ordered while the agent waited for another to abort. The agent lent that VM and exited, and the VM served nowhere.

**The cause.** The stop cancelled a list of migrations, and nothing kept new ones out.

**The fix.** Under the host's lock, the stop first closes the host to migrations in both directions, and to new VMs.

**The cost.** None.

**The test.** `Stopping.*`.
