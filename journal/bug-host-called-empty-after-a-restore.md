# After a restore, `host delete` took a host with VMs for empty

**How it showed.** An independent check of restores deleted a silent host whose VMs had been made since the snapshot. It needed no `--force`. It was known as K5.

**The cause.** The command concluded from the absence of records.

**The fix.** A host is [awaited](generations.md) until it has reported, and nothing is concluded about it before. It came with [the refused work](refused-work.md).

**The tests.** `test_a_silent_host_is_not_taken_for_empty` and `test_no_vm_is_given_up_with_a_host_while_another_may_have_it`.

**What it cost.** After a restore, some commands wait for every host, or need `--force`.
