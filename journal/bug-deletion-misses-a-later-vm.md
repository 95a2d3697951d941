# After a restore, `vm delete` missed a later VM of that name

**How it showed.** An independent check of restores deleted a VM with exit code 0 while its namesake ran on, on a host that had joined since the snapshot. It was known as K12.

**The cause.** The command went by a record that the host had yet to correct.

**The fix.** A deletion needs `--force` while a host is awaited, and then [leaves a mark](judging-inventories.md) that reaches that host. It came with [the refused work](refused-work.md).

**The test.** `test_a_name_may_be_a_later_vms_on_a_host_that_joined_since`.

**What it cost.** After a restore, some commands wait for every host, or need `--force`.
