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
A `vm pause` over several hosts is refused for those seconds too. If the earlier record names another host, the deletion still exits with 0, as a third tester found. That is open, and we have tried no fix.
