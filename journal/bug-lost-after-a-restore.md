# After a restore, a VM with copies in quarantine was `lost`

**How it showed.** An independent tester of the operator's tools restored a snapshot that had a VM on a host which it had since left. The VM was in the middle of another migration, so its copies went into quarantine.
It was listed as `lost`, the guide said to delete it, and `vm revive` could still run it.

**Cause.** A listing looked for other copies only in the open migrations of the recorded owner, and a restore erases those.

**Fix.** Before it calls a VM `lost`, a listing looks at the copies in quarantine that each host has published, and asks the hosts that have one of that name. The VM is `unknown` unless they deny it.

**Test.** `test_a_vm_is_not_lost_while_a_host_has_it_in_quarantine`.

**Cost.** A listing that has a lost VM reads every host's figures. Those give only names, so a lost VM is also `unknown` while an earlier VM of its name is in quarantine.

## A drain did not name such a VM

**How it showed.** An independent tester drained the host on which etcd had the VM. The command exited with 0, and named the VM nowhere.

**Cause.** The drain took it out of `lost_vms`, and had no other list for it.

**Fix.** The drain names it in `unknown_vms`, and in its text. The exit code stays 0, as for a lost VM, since the source has no copy and may be switched off.

**Test.** `test_a_drain_names_a_vm_that_its_source_lacks_and_another_host_keeps`.

**Cost.** The JSON has a new field, which is there only if it names a VM.

## A VM that had moved was `lost`

**How it showed.** Until its new host had rejoined the restored etcd, a VM that had moved since the snapshot was `lost`. A deletion in that time removed only the old record, and the host recorded the VM again.

**Cause.** Its old host kept no note of a VM that had left, and etcd may not even know of the new one, so nobody could be asked.

**Fix.** A source notes each VM that has left, with its epoch and its destination, and says so when it denies the VM. If the record is no later than that, a listing asks the destination, which may name a further host.
The VM is `lost` only if the last of them denies it. Until then it is `unknown`, and `vm delete` refuses it. With `--force`, it leaves a tombstone for that host too.

**Tests.** `test_a_vm_is_not_lost_before_its_host_has_rejoined` and the three that follow it.

**Cost.** `VmList` has a new field. The notes are in `NAME.trails`, and on a sound disk they are written before a migration's end is reported.
A source that has lost that file, or was of an earlier release at the move, denies the VM as before, so the guide still says to wait for all agents. A forced deletion reaches only the last host that is known.

## And then `lost` was not final

**How it showed.** An independent tester of that fix let a VM move and die, and restored etcd. The VM was `lost`, and `unknown` again once either host's agent had stopped.

**Cause.** A host noted its denial in etcd only if the VM was recorded on it and had not moved.

**Fix.** The old host notes its denial together with the next host. That one reads the notes of the hosts on its trails, and notes its own denial in turn. A listing takes a silent host's note for its answer.
A note names only a move that has committed, so a denial that follows it cannot come before the VM's arrival.

**Test.** `test_one_that_has_died_there_stays_lost_while_its_hosts_are_away`.

**Cost.** `hosts/HOST/lacks/` has a new kind of key, which earlier releases do not read. A host that denies a VM reads one more range for each host on its trails. One that has lost its state folder notes no such denial.

## A host that lies about a move

An independent tester of that last fix found that any host could have a running VM listed `lost`, by saying in a key of its own that it had passed the VM on. The first fix believed that only of a host on the VM's trail.
Another tester showed that a host which was only offered the VM, in a move that was cancelled, was then still believed. `3bd9e5b` had neither defect.

**Cause.** A host's denial rested on another host's word, and did not say so. Once the VM had truly come in that epoch, the denial was taken for that of the recorded owner.

**Fix.** Such a denial names the sender, and counts only for a listing that this same sender has led there. So a host need not tell an arrival from an offer. A liar can mislead only those who have followed the VM to it, to whom it could as well deny the VM.

**Tests.** `test_a_third_host_cannot_have_a_vm_called_lost_by_saying_that_it_passed_it_on` and `test_nor_can_one_that_was_once_offered_the_vm`.

**Cost.** The key of such a denial ends with the sender's name.

## A host on the way has forgotten the VM

**How it showed.** An independent tester saw, by reading, that a VM could be `unknown` after a restore if a host that it had moved to had lost its state folder. When we tried it, the VM was `unknown` while that host was away, and `lost` while it answered, even if the VM had moved on and was running.
A trail that has overflowed forgets a VM in the same way.

**Cause.** The denial of a host that could not remember sending the VM on was taken for proof that it had not.

**Fix.** A host says which of the VMs it remembers. Its denial ends the search only if it remembers the VM, or has noted the denial in etcd while it did. It keeps such a note for as long as the sender's stands.
Otherwise the VM is `unknown` until its host records it again, and `vm delete` takes `--force`. Nothing can tell then whether it has died or moved on.

**Tests.** `test_a_host_that_has_forgotten_where_it_sent_a_vm_does_not_make_it_lost` and `test_nor_does_it_take_back_its_denial`.

**Cost.** `VmList` has a new field. An agent of an earlier release does not give it, so after a restore a VM that has moved to such a host and died there is `unknown`.

## What is left

An independent tester showed that a host which has forgotten a VM remembers it again once it is offered that VM, even if the move is cancelled. Its denial then ends the search, and the VM is `lost` until its host rejoins.
A host would have to say in which epoch it had the VM, which neither its trail nor its answer does now. We have not tried that. `test_nor_if_a_host_on_its_way_has_forgotten_it_and_was_offered_it_again` is expected to fail.
