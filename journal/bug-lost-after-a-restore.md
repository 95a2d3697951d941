# After a restore, a VM with copies in quarantine was `lost`

**How it showed.** An independent tester of the operator's tools restored a snapshot that had a VM on a host which it had since left. The VM was in the middle of another migration, so its copies went into quarantine.
It was listed as `lost`, the guide said to delete it, and `vm revive` could still run it.

**Cause.** A listing looked for other copies only in the open migrations of the recorded owner, and a restore erases those.

**Fix.** Before it calls a VM `lost`, a listing looks at the copies in quarantine that each host has published, and asks the hosts that have one of that name. The VM is `unknown` unless they deny it.

**Test.** `test_a_vm_is_not_lost_while_a_host_has_it_in_quarantine`.

**Cost.** A listing that has a lost VM reads every host's figures. Those give only names, so a lost VM is also `unknown` while an earlier VM of its name is in quarantine.

## Still open

Until the host that has the VM has rejoined the restored etcd and published its figures, the VM is `lost`. A deletion in that time removes only the old record, and the host records the VM again.
Its old host keeps no note of a VM that has left, and etcd may not even know of the new one, so nobody can be asked. The guide now admits hosts before it restarts them, and says to wait for all.
The test is `test_a_vm_is_not_lost_before_its_host_has_rejoined`.
