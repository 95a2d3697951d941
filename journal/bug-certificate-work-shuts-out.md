# Work on certificates shut their owners out

**How it showed.** An independent check of certificates lost a working key to `certs issue` on a full disk, and to a renewal that ran beside it. A renewal from a fast clock made a host unreachable for good. A revocation by a caller whom the fleet refused shut the first operator out.

**The cause.** The key was replaced first. A renewal chose its certificates before it took the lock. An agent kept whichever certificate ended last. The list was written whoever called.

**The fix.** A new key waits in `NAME.key.next`, where readers look too, so the certificate's rename switches both. A failed `init` removes its files, and new folders are synced.
A renewal reads the certificate again under the lock, for which a command waits 30 s at most. A certificate that is valid now beats one that is not, at an agent and in etcd, and no revoked key replaces a working one.
Our first fix let an earlier key's renewal from a fast clock keep the new key's out of etcd, which an independent check found.
`certs revoke` checks its caller before it writes.

**The tests.** `test_certificate_work.py`, which ends `certs issue` at each of its steps, `test_a_revocation_that_its_caller_could_not_finish_writes_nothing` and `CredentialsTest`.

**What it cost.** An operator whose certificate has expired must renew it before revoking anybody.
