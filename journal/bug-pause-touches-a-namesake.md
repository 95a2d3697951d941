# `vm pause` could pause a later VM of the same name

**Who found it.** A reading of the promises against the code.

**How it showed.** A VM was deleted and made anew after the command had looked it up. The command paused the new one.

**The cause.** `vm pause` and `vm resume` sent the agent names without uids.

**The fix.** They send the uids that they have looked up, as `vm delete` does.

**What it cost.** Nothing.

**The test.** `test_a_pause_touches_no_later_vm_of_the_same_name`.
