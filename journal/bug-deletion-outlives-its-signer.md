# A VM that was deleted with `--force` came back

We knew of the first way, as a cost of [signing tombstones](bug-forged-endings.md#what-it-cost).

**How it showed.** The deleting operator was revoked, or their certificate expired, before the VM's host returned. The host ran the VM, and recorded it again.

**Cause.** A signature counts only under a certificate that is valid when it is read. It must, since nothing says when it was made.

**Fix.** `certs revoke` first signs anew the tombstones that the operator had validly signed, and names their VMs. What is written after that gets no signature.
For expiry, each copy notes when it was last seen to have no tombstone. If the certificate was still valid then, the copy is stopped and put in quarantine, and is not recorded again.
It is not ended, since whoever has the key may have signed after the expiry.

**Tests.** `tests/cluster/test_forced_deletions.py`. Two of them fail without the fix. Two more show that neither a revoked nor a long-expired certificate has gained anything.

**Cost.** A revocation does not undo a thief's deletions on a host that is away, as it happened to before. A copy in quarantine keeps its frames until `vm discard`.
The time lies in a part of the guest's region that was unused, and zero means that any expired certificate counts, until the new agent's first look.

## Three more ways back

**How they showed.** The VM still came back if etcd was down when the operator was revoked, or if their certificate had expired by then. Independent testers found two more ways.
When the operator who had run `host delete` was revoked or expired, the bequests that they had signed ceased to count. A deleted VM then came back with its host, and a VM that served there was `lost` for good.
And after a restore of etcd, `vm delete --force` signed the snapshot's epoch, which a VM that had been away and back had passed.

**Cause.** The rule above knew only expiry, only tombstones, and only the present epoch.

**Fix.** There is now one rule. A signature's *term* ends when its certificate expires or is revoked, and a host heeds an order whose term had not ended when it last looked, but never ends a copy on it.
Such a tombstone, for any epoch, puts the copy in quarantine if the VM's record has gone. Such a bequest gets the host's own signature, and so goes on counting.
The list of revocations used to date every entry anew each time it was signed, and now keeps the dates. A host's revoked key gets no such grace.

**Tests.** `test_it_stays_deleted_if_the_revocation_could_not_reach_etcd`, `test_it_does_not_run_again_if_its_operator_expires_and_is_then_revoked`, `test_both_hold_although_whoever_deleted_the_host_has_been_revoked`
and `test_a_forced_deletion_holds_although_the_vm_has_moved_since_the_snapshot`. `test_a_certificate_that_was_revoked_before_stops_no_vm` shows where the rule ends.

**Cost.** A revoked operator who can still write to etcd can have a VM put in quarantine on a host that has not looked since the revocation, which for a host in touch is a few seconds. Their bequests count there too.
The host cannot tell that from an order given before the revocation. An earlier release's command line dates all entries anew when it revokes somebody, and so opens that window once more.
Whoever can write to etcd can replay an operator's true tombstone to stop a VM that was revived after its deletion and has returned to that host. No copy is ended in any of these cases. Each look reads one more range of keys.
`test_nor_does_one_that_was_revoked_while_the_host_was_away` shows the first, and is expected to fail.
