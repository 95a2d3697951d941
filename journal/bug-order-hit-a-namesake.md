# An order for one VM acted on a later VM of the same name

An independent tester of the clients found it.

**How it showed.** A `vm delete` over two hosts wrote its tombstones, and somebody then made a new VM under one of the names and wrote to it. The command went on to tell the hosts, and destroyed the new VM. It took no fault.
The undos of `scenario apply` and `vm create --label` did the same. A `vm label` that was held up could replace the labels of a later VM.

**The cause.** A command decided for a VM, and then sent only its name.

**The fix.** An order that was decided for a VM acts on that uid only. `CreateVms` gives the uids of what it has made, `DeleteVms` and `ResumeVms` carry them, and the agent compares them under its lock.
A `DeleteVms` that follows the tombstones, or undoes a scenario, passes over the VMs that are gone, so `may_still_run` no longer names VMs that have ended. A change of labels is written only if the VM's record has the uid, and nobody has written that name's labels since.

**The tests** are `Deletion.LikeAnyOrderForAnEarlierVmSparesItsNamesake`, `ClientTest.ADeletionIsForTheVmsThatItHasFound`, `RuleStore.LabelsAreChangedOneByOneAndDoNotPassToALaterVm`,
`test_it_spares_a_later_vm_of_the_same_name` and `test_a_creation_that_stands_still_leaves_a_later_vm_of_its_name_alone`.

**The cost.** The API has three new fields. An agent of an earlier release ignores them, and the command line of one sends none, so the fix holds only once both are upgraded.
If a restored etcd has an earlier VM's record for a name, `vm delete` fails until the host has corrected the record.
An independent tester of this fix found that a deletion over two hosts exited with 0 instead, and left that VM running. The host now refuses before anything is written (`test_a_deletion_is_not_reported_that_has_hit_an_earlier_vms_record`).
A `vm pause` over several hosts is refused for those seconds too.

## The later VM is on another host

**How it showed.** A third tester deleted a VM, made another of its name on another host, and restored etcd. `vm delete` removed the earlier VM's record and exited with 0, and the later VM was listed as running once its host had rejoined.

**The cause.** Only the recorded host was asked, and its denial looked like that of a VM which has died.

**The fix.** A host notes in `NAME.trails` the VMs that were deleted on it, whether it was told so or found their tombstones. If it denies a VM with such a note, or with one of a move that etcd has forgotten, the record is out of date.
`vm delete` then asks every host, and refuses if one has a VM of that name or does not answer. It never deletes the later VM, since nothing says that the operator meant that one. `--force` removes the old record alone.

**The tests** are `test_a_deletion_after_a_restore_is_refused_if_the_name_may_be_a_later_vms` and `TrailsTest.TheLatestDeletionsAreKeptAndCrowdOutNoTrail`.
The first replaces the test that was expected to fail. That accepted any error, and this one demands the refusal, and that the later VM runs on.

**The cost.** `VmList` has a new field and the file a new kind of line, both of which earlier releases pass over. A deletion waits up to 0.1 s for its note to be written. After a restore, such a record takes `--force` while any host is silent.

### What is left

If the later VM's host joined after the snapshot and has not rejoined, neither etcd nor any host that answers need ever have heard of it. The command sees just what it would see if there were no later VM, and then it must remove the record. `test_and_though_that_vms_host_has_joined_since_the_snapshot` shows that.
The note is also missing if the earlier host has lost its state folder, was of an earlier release, had not yet read the tombstone, or has had 50,000 deletions since. `test_or_the_earlier_host_has_no_note_of_the_deletion` shows that.
To ask every host about every lost VM would mend that. But then no lost VM could be deleted without `--force` while any host of the fleet is down, with no restore at all, so we have not done it.

## A late change of labels reached a restored etcd

An independent tester suspected, by reading, that a delayed `vm label` could still overwrite a later VM's labels. It could, but only if etcd was restored between the command's read and its write.
The write was void if the labels had been written since the read's revision, and a restore turns revisions back. It now also demands that the VM's record is as it was read.
The test is `RuleStore.NorDoesOneThatReachesARestoredEtcd`. It costs another try if the VM moves just then.
