# Pruning after a restore deleted a last copy that a VM mapped

**Who found it.** An independent check of the operator's tools.

**How it showed.** In 0.1.0, after a restore and while a VM's new host was silent, `template prune --force` deleted the only file of that VM's template.

**The cause.** A silent host counted as empty if etcd gave it no VM.

**The fix.** [Generations](generations.md) mended it: no last copy is pruned while a host is awaited. That is also what it cost.

**The test.** `test_no_last_copy_is_pruned_that_a_vm_on_a_silent_host_may_map`.
