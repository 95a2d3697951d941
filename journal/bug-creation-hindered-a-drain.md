# A `vm create` under way made a drain fail for a false reason

An independent tester of the clients found it.

**How it showed.** A drain of a host that was making a VM called the input bad, and said that no such VM was alive. And a `vm create` under a name that was taken kept the real VM of that name off its host until it failed.

**The causes.** The drain put the unfinished VM in its group, and then looked it up as if it were finished. The creation asked etcd about the name only at its end.

**The fix.** The drain says that the VM is being created, and to try again. An agent asks etcd about the names before it begins, as well as at the end.

**The tests** are `test_a_drain_says_that_a_vm_is_being_created` and `test_a_vm_whose_name_is_taken_is_not_even_begun`.

**The cost.** Each `CreateVms` reads etcd once more. If two hosts begin VMs of one name at once, the slower still holds that name until it fails.
