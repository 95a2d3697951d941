# A VM that was being made was called lost

An independent check of 411e67d reported it.

**How it showed.** `fleet:new_vm_is_called_lost`. etcd's answer to the record of a new VM was late, and a listing meanwhile said `lost`.

**The cause.** The record is in etcd a moment before the agent counts the guest as a VM, and until then the agent denied having it.

**The fix.** An agent that is asked for such a guest by name says `unknown`, with the note `it is being created`, and gives no address.

**Test.** `test_a_host_does_not_deny_a_vm_that_it_is_creating`.

**What it cost.** A lost VM is `unknown` for as long as somebody tries to create another of its name on its host.

**An independent check** only read the fix, and found no hole.
