# A VM that ran on two hosts did so for good

Cases: `commit:revived_vm_runs_on_two_hosts_for_good`, `commit:revival_ignores_the_other_hosts_word`, `security:third_host_makes_vms_run_twice`.

**How it showed.** After `vm revive --force` past a destination that was only frozen, both copies served clients, and a VM that was then deleted came back.
A revival also went ahead when the destination had just given its word. And a writer to etcd could show each end of a migration another outcome.

**Cause.** The reconciler only logged that etcd gave its VM to another host, and it recorded any VM again whose key was missing. A revival looked at the VM's record alone.

**Fix.** A host whose running VM is recorded on another host, at the same epoch or a later one, stops its copy and puts it in quarantine. It never frees it,
since the record may be forged. It looks at every sign of life during a migration and for 30 s after one, and otherwise every 30 s.
A revival leaves a mark for the host that it passes over, which outlasts the VM's deletion. It fails if that host is alive and has given its word.
A forger can hide all that from a host. So a destination also calls the source after each migration, until it answers, and the two compare the epochs of the VMs that they run (`agent/daemon/rivals.h`).

**Tests.** `tests/cluster/test_second_copies.py`, and `OwnershipTest.ARevivalHeedsTheWordOfALivingOwnerAndOtherwiseSupersedesIt`.

**Cost.** One more read of etcd every 1.5 s around a migration, and one small key for each revival, which is never erased.
Both copies run until the loser's agent next reaches etcd, and what clients wrote to the loser stays in its quarantined copy.
Whoever can write to etcd can now stop a VM with a forged record, though `vm revive` runs it again with nothing lost.
Each migration costs one more short connection, which an older source turns away. The destination finds the source's address in etcd, and forgets to call if its agent restarts,
so a forger who also spoils that address, or is lucky with a restart, can still keep both copies running. Any host can stop a VM by claiming a later epoch.
