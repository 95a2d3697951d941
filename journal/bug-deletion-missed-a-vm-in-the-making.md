# `vm delete` exited with 0, and a VM that was being created served on

**How it showed.** An independent tester of the clients cut a host from etcd for 1.6 s, just after it had written a new VM's record. `vm delete` then exited with 0, and so did `vm create`.
The VM served unlisted and was later ended with its writes, in 33 of 36 trials. If the connection to etcd broke as well, the VM was listed again and ran for good.

**Cause.** The agent took a record with no running VM for that of a lost one, as it did for [one that had just left](bug-deletion-missed-a-vm-that-had-left.md). And a creation that repeats its write did not look for a tombstone.

**Fix.** The agent refuses to delete a VM that it is still creating. A forced deletion can pass a silent agent by, so a creation also fails if it finds a tombstone for one of its VMs, and takes the others' records back.

**Tests.** `Deletion.NorOneWhoseCreationWaitsForEtcdsReply` and `OwnershipTest.AnAdditionThatIsRepeatedDoesNotUndoADeletion`.

**Cost.** A creation reads its host's tombstones with its other keys. A `scenario apply` that has lost the answer to a creation cannot undo it while that is still under way, and says what it has left.
