# One VM's core dump held every VM's memory

**How it showed.** An independent check of Caravan as operators run it crashed a VM. The host allocated its whole cap, and wrote all of it to a file (`field:core-dump-fills-the-cap`). It was known as K22.

**The cause.** The arena was mapped without `MADV_DONTDUMP`.

**The fix.** Every shared mapping is left out of dumps. It came with [the refused work](refused-work.md).

**The test.** `test_no_core_dump_would_hold_the_hosts_frames`.

**What it cost.** A core dump no longer shows a VM's pages.
