# After a restore, a deleted VM's record hid its namesake

**How it showed.** An independent check under stress moved a VM, deleted it, made it anew and restored etcd. It stayed `unknown` (`stress:a_deleted_vm_stays_unknown_behind_its_namesake`). It was known as K14.

**The cause.** Nothing ever settled the old record.

**The fix.** [The registry judges](judging-inventories.md) each host's inventory, and gives a vacant name to the VM that runs. It came with [the refused work](refused-work.md).

**The test.** `test_a_vm_that_was_deleted_elsewhere_gives_way_to_its_namesake`.

**What it cost.** The registry's cost is in [cost-of-the-fixes.md](cost-of-the-fixes.md).
