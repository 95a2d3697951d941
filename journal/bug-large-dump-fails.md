# A running VM of 4 GiB could not be dumped

**How it showed.** An independent review of speed found that such a dump always failed. It was known as K25.

**The cause.** The VM stood still for the whole dump, and may do so for only 5 s.

**The fix.** It is [dumped from a fork](dump-from-a-fork.md). It came with [the refused work](refused-work.md).

**The test.** `test_a_vm_runs_and_moves_while_its_dump_waits_which_is_still_of_one_moment`.

**What it cost.** Each page that the VM writes meanwhile takes a second frame.
