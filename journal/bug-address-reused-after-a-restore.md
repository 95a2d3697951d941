# After a restore and a restart, a VM got another's address

**Who found it.** An independent check of the guides against the promises.

**How it showed.** A VM was deleted, the registry was restored, and the agent restarted. The next VM could get the address that had closed seconds before, so a client of the one would read and write the other.

**The cause.** The blocks of ports that are cooling down were only in etcd and in the running agent's memory.

**The fix.** The agent also notes them in `HOST.ports` in its state folder, and leaves alone what either record has. One function times both cooldowns. The file only ever adds blocks to avoid, so a stale one does [not do the harm that it once did](addresses.md#why-the-state-folder-failed).

**What it cost.** One small write for each reservation, which is not synced. If the disk hangs, a launch waits 100 ms for it, once.

**Our first fix fell short.** It kept the file's blocks from that agent alone, and a second check had another host on the same IP address give one out. The agent now writes them back to the registry. Until it has started and done so, such a neighbour still cannot know them.

**The test.** `test_addresses_are_kept_across_a_restore_and_a_restart`.
