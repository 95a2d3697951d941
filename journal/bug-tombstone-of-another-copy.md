# A VM was ended by the tombstone of another copy

**How it showed.** An independent tester of the operator's tools found it. A VM was revived and then given up with its host. An older copy [came back and ran](bug-what-a-revival-overlooked.md), took writes, and was drained to the machine that had replaced that host.
The drain exited with 0, and within 30 s the VM was ended there, with no copy left.

**Cause.** A tombstone held for every epoch up to its own. Each way for a copy to run below a tombstone had been closed by itself, and this was the third.

**Fix.** However such a copy comes to run, the tombstone no longer ends it (`judge` in `agent/vms/reconciler.cc`).

- A deletion takes the VM's record away in the write that leaves the tombstone. So no copy is ended that etcd records on this host in this epoch. That is so of every VM that has just arrived.
- A tombstone for a later epoch ends only a copy that a migration has left unsettled, of a VM that has no record. Any other copy without a record goes into quarantine. That covers a restore or a replay after the arrival.
- A copy that was busy when a look began is looked at again, since it may have arrived after etcd was read.

To refuse the VM at the destination would have missed a tombstone that appears later, and an inherited one would have kept the VM from that host for good.

**Tests.** `test_a_vm_is_not_ended_by_a_tombstone_that_awaited_it` and `test_nor_by_a_later_copys_tombstone_once_its_record_has_gone`.

**Cost.** A look that finds a tombstone for one of the host's copies reads the host's list too. Whoever can write to etcd can keep a deleted VM running by writing its record back, as they could by erasing the tombstone.
A destination of an earlier release still ends such a VM. No format has changed.
