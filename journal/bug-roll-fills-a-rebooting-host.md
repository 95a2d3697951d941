# A roll filled a host that was about to reboot

**How it showed.** An independent check of Caravan as operators run it ran a roll whose hook ordered a reboot and returned. The roll exited with 0, and every VM was lost (`field:roll-fills-a-host-that-is-about-to-reboot`). It was known as K1.

**The cause.** Without `--expect-restart`, a host counted as serviced as soon as its hook returned.

**The fix.** `--exec` needs `--expect-restart` or `--no-restart` ([hook-defaults.md](hook-defaults.md)). It came with [the refused work](refused-work.md).

**The test.** `test_a_hook_needs_a_word_on_whether_it_reboots`.

**What it cost.** Scripts that give neither flag now exit with code 2.
