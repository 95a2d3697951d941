# The page map of a VM that went away was filled up with zeros

An independent check of 411e67d reported it.

**How it showed.** `memory:pagemap_of_a_vm_that_goes`. The VM moved while a slow reader took its page map, and the command ended with code 0.

**The cause.** The agent looked at the VM's state only before the first chunk, and went on to read a table that was being dismantled.

**The fix.** It looks before every chunk, and fails if the VM has gone or is moving.

**Test.** `test_the_page_map_of_a_vm_that_goes_meanwhile_is_an_error`.

**What it cost.** Nothing.

**An independent check** only read the fix, and found no hole.
