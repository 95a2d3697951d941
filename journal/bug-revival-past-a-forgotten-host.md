# `vm revive` ran a VM twice after etcd had lost all of its data

**How it showed.** A source's agent died in mid-commit, the destination ran the VMs, and etcd lost everything. The source's agent was restarted first, and put its copies in quarantine.
`vm revive` without `--force` succeeded, and the VM answered on both hosts. An independent check found that with real processes.

**Cause.** The command asks every host that etcd lists, and etcd lists a host only once its agent has been restarted.

**Fix.** The command tells the agent which hosts it has asked, and which have been deleted. The agent refuses unless the other end of the copy's migration is among them. `--force` still passes over it.

**Test.** `test_a_copy_is_not_revived_past_a_host_that_etcd_has_forgotten`, which failed before the fix.

**Cost.** The request has one more field, which 411e67d neither sends nor reads. A copy that 411e67d left does not know its peer, and is revived as before.

## And past a third host

We knew of this, as what the first fix had left open.

**How it showed.** The VM had moved on to a third host, which had not rejoined. `vm revive` without `--force` ran it a second time.

**Cause.** Only etcd knew where a VM had gone.

**Fix.** Both ends of a migration note the other in the VM's *trail*, in the state folder (`agent/host/trails.h`). Every host that the command asks gives its trail, and each host that any of them names must have answered or been deleted.
A host that has been deleted, has lost its state folder or runs an earlier release cannot say where it sent the VM. The command then refuses too, unless etcd still has the copy's migration, and so has forgotten no host since.

**Tests.** `test_a_copy_is_not_revived_past_a_third_host_that_etcd_has_forgotten`, in which the host between is restarted, rebooted, wiped or deleted. All four failed before the fix. `TrailsTest.*` covers the file.
`test_a_copy_is_not_revived_past_a_host_that_etcd_has_forgotten` used to expect a revival past a host that was deleted after the loss. That is the fourth case, so it now expects a refusal.

**Cost.** More revivals take `--force`: those above, and any of a VM that was once on a host which etcd has forgotten for good. So does a copy that was stopped as a second copy, if one of the VM's hosts cannot say where it sent it.
The state folder has one more file, `HOST.trails`, which keeps the latest 50,000 entries. Older ones are kept only as hosts that may have had any VM. `VmList` and `ReviveVmRequest` have new fields, and a command line of an earlier release does not check.
A migration does not wait for the disk, because a host with a bad disk must be drained. So a host that cannot write the file, loses power before the kernel has, or gets an older folder back from a backup can forget a VM's last move and still remember an earlier one. It logs a failure to write, and tries again every 10 s.

## And past a trail that was out of date

**How it showed.** An independent tester of the trails had the host between forget its last move, once through a folder that took no write and once through a backup. After etcd had lost its data, `vm revive` without `--force` ran the VM a second time.

**Cause.** The command took any entry about the VM as proof that the host remembered all of them. No file can show that it is the latest.

**Fix.** A trail is now only ever a reason to refuse. If etcd may have forgotten hosts, the command also needs proof from the copies, which are in memory and cannot be out of date (`check_went_no_further`).
The VM has never moved, or the other end of its migration has the twin of the copy in quarantine, or the source's agent ended before it had given leave. The next agent notes that last fact with the copy.
A copy that was stopped at rest needs no proof while etcd has one of the VM's earlier migrations to or from that host.

**Test.** The case `backup` of `test_a_copy_is_not_revived_past_a_third_host_that_etcd_has_forgotten`.
`test_a_revival_keeps_vms_apart` ended with a revival that nothing shows to be safe, so that now has `--force`. The test also checks that neither `--force` nor `--ignore-rules` does the other's work.
`test_it_takes_no_force_to_ignore_the_rules` has a revival that is safe, and that only a rule forbids.

**Cost.** After a restore it takes `--force` to revive a copy whose destination had leave and has no copy now, or whose twin has been discarded. So it does for a copy that was stopped at rest, once its migrations have left the history.
`VmList.Copy` has one more field, and so has what an agent keeps with a guest. An earlier agent leaves that as zeros, so a lent copy that it has put in quarantine takes `--force` too.

## And with a copy that 411e67d had lent

**How it showed.** An independent tester of the operator's tools ended a source's agent of 411e67d at the commit, as an upgrade does, and then had etcd lose its data. Under the new agent, `vm revive` without `--force` ran the stale copy beside the true one.

**Cause.** The agent said that a copy had never moved if it had no route, and that switches off every check above. An agent of 411e67d notes no route.

**Fix.** A copy has never moved only if it is also in its first epoch, and names no migration.

**Test.** `test_a_copy_that_an_earlier_agent_lent_is_not_revived_past_a_forgotten_host`. The tester's two scripts, which use the real 411e67d, are now refused too.

**Cost.** After etcd has lost data, such a copy takes `--force`, as the guide already said.
