# An upgrade that was refused had turned etcd's access control off

**Who found it.** An independent check of certificates.

**How it showed.** A revoked operator's `etcd upgrade` failed, but etcd then took writes with no user. After a return to 0.1.0, any certificate could have written any key.

**The cause.** The member turned access control off in order to read the revocations. We had believed that its administrator's token fails every read.

**The fix.** It fails only a plain read. The member now reads the list through etcd's log, and checks the caller before it turns anything off. That costs nothing.

**The test.** `test_a_secured_cluster_of_the_first_release_opens_whole`.
