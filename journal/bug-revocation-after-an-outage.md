# A revocation that was run again after an outage left a roll untrusted

**How it showed.** `certs revoke --operator ada` could not reach etcd, and was run again as it advises. A roll that ada had last written could then only be cancelled. An independent tester of the operator's tools suspected it, and the test confirms it.

**The cause.** The command signs the rolls that were sound before the revocation. The first run had already changed the folder's list, so to the second they were not.

**The fix.** A run that fails leaves the folder's earlier list in `published.crl`, and the next judges the rolls by that and by etcd's list. The file goes as soon as etcd has the new list.
etcd's list alone would not do, since a revoked operator who erased it could then have a roll signed by any later revocation.

**The test.** `test_a_revocation_that_is_repeated_after_an_outage_upholds_a_roll`.

**What it cost.** The authority's folder has one more file for that time. If etcd gets the list but the command fails before it has signed, the roll can still only be cancelled, since the revoked operator may have written it since.

## With `etcd secure` in between

An independent tester of the operator's tools ran `etcd secure` between the two runs, and the roll was again left untrusted, with no warning. That command publishes the folder's list too, so it removed `published.crl`, but it signed no roll.
Our fix had it sign them as the second run would have. But another tester showed that it then signed, unasked, a roll that the operator wrote after a copy of the folder had revoked them, if etcd's list had been erased.
That was worse, so we undid it. `etcd secure` signs no roll, and warns if it finds that file. `test_etcd_secure_signs_no_roll_that_was_written_after_the_revocation` holds it to that, and the first defect is open again.
