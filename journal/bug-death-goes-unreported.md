# Nothing reported a VM's death

**How it showed.** An independent check of Caravan as operators run it killed a host's VMs. There was no event or metric, and the host was shown as plainly `ready` (`field:a-death-goes-unreported`). It was known as K11.

**The cause.** Only `vm list` worked it out, and only when asked.

**The fix.** The agent records the event `vm-lost`, and the count is in a metric, an alert, `host list` and the page. It came with [the refused work](refused-work.md).

**The test.** `test_a_death_is_reported_unasked_until_the_vm_is_deleted`.

**What it cost.** Each new agent repeats the event until the VM is deleted.
