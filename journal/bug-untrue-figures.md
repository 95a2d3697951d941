# Two figures were untrue

**Found by** an independent check of the metrics and the errors.

**How they showed.** A refused `vm create` said that all of a host's 256 MiB were in use, where 150 were. And `vms_lent` counted VMs that ran nowhere, after their destination had died.

**Causes.** The first was taken while the refused VMs still had their frames. The second ignored the lease.

**Fix.** The error leaves out the refused VMs' private pages, and `vms_lent` is 0 once the lease has ended.

**Cost.** None that we know of.

**Tests.** `test_a_refused_vm_is_not_counted_in_what_its_host_uses` and `test_copies_count_as_kept_until_an_operator_has_dealt_with_them`.
