# Five things that a revival, or a refusal, overlooked

Independent testers found these by reading the code. We reproduced each, and each test failed before its fix.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A VM was ended just after `vm revive` had run it. | The agent read the VM's tombstone before the revival, and acted on it afterwards without looking at the epoch again. | If a copy's epoch has changed during a look, the look is repeated. | `Revival.IsNotEndedByATombstoneThatWasReadBeforeIt` |
| A VM that was revived and then deleted came back with the host that had been passed over. | The reviving host's certificate had been revoked, so its mark no longer counted. The same held for one that had expired. | A mark counts on the [same terms](bug-deletion-outlives-its-signer.md#three-more-ways-back) as a bequest. If its signature was good when the host last looked, the host signs it itself. | `test_a_revival_holds_though_its_host_has_been_revoked_since` |
| `vm revive` advised discarding a copy that had run beside the VM, and so had writes of its own. | It took a later epoch to mean that the VM had all that the copy had. | It advises that only for a copy that a migration left, of a VM that has not been revived since. | `test_nobody_is_told_to_discard_a_copy_that_has_writes_of_its_own`, `Copies.OnlyOneThatTheRunningVmHasSupersededIsToBeDiscarded` |
| `vm revive` brought together two VMs of an `--apart` rule. | It did not read the rules. | It takes the host's turn and asks as `vm create` does, unless the VM is recorded on that host already or it is given `--ignore-rules`. | `test_a_revival_keeps_vms_apart` |
| A template's file was refused for good, if its agent died or lost etcd just after renaming it. | The [dispute](bug-template-refused-after-a-restore.md) was noted after the refusal. | It is noted first. | `TemplatesOnDisk.AFileIsNotRefusedBeforeItsDisputeIsNoted` |

**Cost.** Each look at the tombstones reads the marks of revivals too. A revoked host that can still write to etcd can have a VM put in quarantine on a host that has not looked since the revocation, as it could have before it.
A revival that a rule forbids needs one more flag. The last fix [let a stale file take a name](bug-stale-file-took-a-name.md), which has been mended. No format has changed.

An independent tester of the operator's tools met the second of these too, with a certificate that had been renewed and had then expired. `test_and_though_the_certificate_that_signed_it_has_expired` shows that form.

## A replayed tombstone

Whoever can write to etcd could erase the record of a VM that was revived after its deletion, and replay the true tombstone. The VM went into quarantine, and nothing was lost.
A tombstone for an earlier epoch counts because `vm delete --force` signs the snapshot's epoch after a restore of etcd. But that is an operator's signature. A host that signs a tombstone ends its guest before the command succeeds.
So a host's own tombstone for an earlier epoch no longer counts. The test is `test_a_replayed_tombstone_does_not_stop_a_revived_vm`.
The cost is that a VM may run on if its agent dies in the middle of deleting it, just after a restore that has set its record back. That command has failed, and has said that the VM may have been deleted.

## The rule then kept VMs stopped that were together already

**How it showed.** An independent tester labelled two VMs of one host as `--apart`, drained it, and killed the destination at the commit. Each copy's revival was refused on account of the other, with advice to move a VM that was in quarantine.

**Cause.** A revival asked as if for a new VM, but a rule only forbids VMs to come together.

**Fix.** Nothing bars a copy from a host at which the rules count its VM already, since its place has been kept there. That holds for as long as the migration is open, which it is while its source has copies in quarantine.

**Tests.** `test_but_not_those_that_were_moving_together` and `test_nor_one_whose_place_has_been_kept_for_it`.

**Cost.** A revival that meets a rule makes a few more reads. If etcd has forgotten the migration, nothing shows that two VMs were together, and the second needs `--ignore-rules`.

## Still open

The replay still works with a tombstone that an operator signed, as `--force` and a deletion on several hosts leave.
A `vm delete --force` after a restore of an etcd from before the revival leaves just the same keys, and must stop the VM. A tombstone would have to say when it was signed, and clocks would then decide.
The test is `test_nor_does_one_that_an_operator_signed`.
