# Each new agent reported the same lost VM again

**How it showed.** We knew it from the code: until the VM was deleted, every restart of its host's agent added an event `vm-lost`.

**The cause.** Only the agent's memory had what it had told.

**The fix.** The host's memo has it.

**The test.** `test_a_death_is_reported_unasked_until_the_vm_is_deleted`.

**What it cost.** A field of the memo. If an agent dies before that event reaches the registry, its successor no longer makes up for it. The metric, the alert and the listings still show the loss.

**What was left alone.** The tombstone of such a VM stays for good, at some 60 bytes. A host that lacks a VM may be a new machine with the old one's name and state folder, and the old machine needs the tombstone if it returns.
