# A forger could still end a VM, by choosing what the hosts read

An independent check of [the signed orders](bug-forged-endings.md) found six ways round them, and all are mended. The first three need a writer to etcd, and an agent to restart in mid-commit.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| A third host erased a migration's record and planted another, with itself as the peer. The source's next agent ended its copy on that host's signature. | A settlement left alone only the copies whose metadata says that they are in quarantine. That of a forgotten migration does not. | It leaves alone whatever another migration has left in quarantine. | `test_a_planted_migration_does_not_end_the_copy_that_another_has_left` |
| A third host rewrote the record to go from itself to a made-up host, and the destination's next agent ended its copy. | A copy knows its two hosts by a hash of 31 bits, and a name that collides took a minute to find. | The record must also have this host at the end where the copy is. | `test_a_record_whose_hosts_have_the_same_hash_does_not_make_the_forger_a_peer` |
| A source lost power after it had given leave, and a forger erased the record of the leave. The source's next agent signed an abort, and the destination ended the only copy. | Either end or an operator signed any abort that it wrote, even in closing a record. | Only a source that has its copy of every VM signs one, and no other signature counts. | `test_a_source_that_has_lost_its_copy_signs_no_abort`, `SignaturesTest.*` |
| By reading, a tombstone that was replayed, or not yet cleared, would end a VM that had been revived on another host and had moved back. | It held for every epoch of the uid. | It holds up to the epoch that it names. | `SignaturesTest.ATombstoneDoesNotEndACopyOfALaterEpoch` |

The first three tests are in `test_misled_hosts.py`, and were seen to fail without their fixes.

**What it cost.** A tombstone also has an epoch, and a word's signature covers the VMs' epochs. An abort that is not signed costs one more read of etcd.
If etcd has been restored to before a VM's latest moves, `vm delete --force` of that stale record does not end the VM, which is recorded again.
A destination with leave and without a link now keeps its copies in quarantine after any abort but that of a source which has them all.

## The last two

A forger changed a uid in a migration's record before the destination had read it, and the destination took the VM under that uid. In that trial both copies ended in quarantine. By reading, a forger who also rewrote the index got
the VM through, and could then end it with the saved tombstone of an earlier VM of that name on that host. The source now sends a digest of the record in its greeting, and the destination refuses a record that differs.
The test is `test_a_vm_does_not_arrive_under_a_forged_uid`.

A forger could get a signed abort from a source that had lost some of its VMs while it had no agent, by leaving those out of the record. The destination then ended the only copies.
The signature now covers the VMs. The test is `test_nor_does_one_whose_record_leaves_the_lost_vm_out`.

Both tests failed before these fixes. The greeting has one more field, which 411e67d neither sends nor reads. An independent check read these two fixes, tried a line end in the signed text, and found no way to end a VM.
It did find that a record which is trimmed later leaves a copy in doubt, which [has been mended](bug-forged-migrations.md).
