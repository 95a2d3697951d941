# A VM that was deleted with `--force` came back

**How it showed.** The deleting operator was revoked, or their certificate expired, before the VM's host returned. The host ran the VM, and recorded it again.

**Cause.** A signature counts only under a certificate that is valid when it is read. It must, since nothing says when it was made.

**Fix.** `certs revoke` first signs anew the tombstones that the operator had validly signed, and names their VMs. What is written after that gets no signature.
For expiry, each copy notes when it was last seen to have no tombstone. If the certificate was still valid then, the copy is stopped and put in quarantine, and is not recorded again.
It is not ended, since whoever has the key may have signed after the expiry.

**Tests.** `tests/cluster/test_forced_deletions.py`. Two of them fail without the fix. Two more show that neither a revoked nor a long-expired certificate has gained anything.

**Cost.** A revocation does not undo a thief's deletions on a host that is away, as it happened to before. A copy in quarantine keeps its frames until `vm discard`.
The time lies in a part of the guest's region that was unused, and zero means that any expired certificate counts, until the new agent's first look.

**What is left.** If etcd is down when the operator is revoked, or their certificate has expired by then, nobody can tell their earlier tombstones from later ones, and the VM comes back (`test_it_stays_deleted_if_the_revocation_could_not_reach_etcd`).
To heed them would let a revoked operator stop any VM whose host restarts.
