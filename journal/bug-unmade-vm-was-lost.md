# A `vm create` that had failed left a `lost` VM

We knew of this, as what [an earlier fix](bug-lost-answers.md) had left open.

**How it showed.** etcd took a new VM's record, and the reply was lost. The command failed, and the agent ended before etcd was back. The VM was then `lost` for good, and kept its name.

**The cause.** Only that agent's memory said that the record should go.

**The fix.** Before the command hears of the failure, the agent notes the VMs' uids under `HOST.unmade/` in its state folder. The next agent removes those records before it takes commands.
No VM with such a uid has ever run, so an old copy of the folder does no harm. If the note cannot be written, the error says that a `lost` VM may be left.

**The test** is `test_nor_if_its_agent_ends_before_etcd_is_back`, with and without a reboot.

**The cost.** The state folder has a new kind of file, which an agent of an earlier release ignores. A creation that succeeds writes none.
A host that loses its state folder too cannot tell such a record from that of a VM which it has lost, and `vm delete` removes either.
