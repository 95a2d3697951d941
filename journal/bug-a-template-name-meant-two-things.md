# A template's name meant other bytes on two hosts

An independent check of 411e67d reported it.

Cases: `fleet:returning_host_gives_a_template_name_other_bytes` and `fleet:failed_delete_gives_a_template_name_other_bytes`.

**How it showed.** New VMs of one template had different memory on two hosts.

**Cause.** A host went on using a template in its memory after etcd had lost its record and given the name to other bytes. The record went when the host was deleted, or by a deletion whose answer was lost.

**Fix.** Before it makes a VM from a template, an agent checks that etcd still lists it as a holder, and records itself again if not. If the name is taken, there or when it starts, it sets the copy aside as `NAME~refused`, as it does a file's,
and fetches the fleet's. After a write to etcd that failed, it repeats its record until etcd answers, which also keeps the failed write from landing late.

**Tests.** `test_a_template_in_memory_is_set_aside_once_its_name_means_other_bytes` in `tests/cluster/test_last_copy.py`, and `LastCopy.ADeletionWhoseAnswerIsLostKeepsTheName` in the simulator.

**Cost.** `vm create` reads etcd once more.

**Check.** An independent check read the fix for a way to lose a last copy or to misuse a name, and found none. It also ran these cases.
