# After a restore, a VM that had moved was called lost

**How it showed.** An independent check of restores saw a running VM listed as `lost` until its host rejoined. It was known as K13.

**The cause.** The command followed the hosts' notes of moves, and one host on the way had none.

**The fix.** Nothing is `lost` while a host is [awaited](generations.md). It came with [the refused work](refused-work.md).

**The test.** `test_a_vm_is_not_lost_before_its_host_has_spoken`.

**What it cost.** A VM that has died is `unknown` until the recovery ends.
