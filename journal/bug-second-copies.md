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
Each migration costs one more short connection, which an older source turns away. The destination finds the source's address in etcd, and forgets to call if its agent restarts,
so a forger who also spoils that address, or is lucky with a restart, can still keep both copies running.

## The rule let anybody stop any VM

An independent check ran the fix with real processes, and found that one forged record, or one unasked claim on the data port, put any VM in quarantine. By reading, so did a forged mark.
Now a VM that has never been in a migration is never stopped, the mark of a revival is signed, and an unasked claim counts only from the other end of the VM's last migration.
A record only makes the host ask the host that it names. The copy stops if that one runs the VM too, or is silent and either shows signs of life or was the VM's last destination.
`tests/cluster/test_forged_owners.py` shows it. `test_a_source_that_finds_its_vm_given_away_stops_it_and_can_revive_it` now kills the other agent, which would otherwise deny the forged record.

That costs a short connection, and up to a few seconds more in which two copies run. If etcd has no signed mark, and the winner has no agent and was not the last destination, both run until it has one.
A host that lies in its own name can still stop a VM that has moved, which `test_a_host_that_names_itself_and_will_not_be_asked_stops_no_vm` shows as an expected failure.
Telling it from a true owner would take a chain of signed handovers that travels with each VM.
