# A revoked certificate got its rights in etcd back when its name was issued again

**How it showed.** A thief had a connection open to etcd with ada's certificate. She was revoked, and given a new certificate, and `etcd secure` admitted it. The thief's old connection could then write as an administrator.
An independent tester of the operator's tools found it.

**The cause.** etcd reads the list of revocations only at a handshake, and then goes by the certificate's common name. Both certificates had the same one. etcd has no call that closes a connection.

**The fix.** Each generation of a name has its own common name, and so its own user in etcd: `ada`, `ada#1`, `ada#2`. Caravan drops the suffix when it reads a certificate.
`etcd secure` admits the names that unrevoked certificates really have, so those that an earlier release issued go on working. It and `certs revoke` delete the users that have only revoked ones.

**The tests.** `test_a_name_that_is_issued_again_gives_nothing_to_the_revoked_certificate` and `EtcdUser.TheLongestNameCanBearAGeneration`.

**What it cost.** The format of a certificate changes for a name that has been revoked, and for no other.
An agent of an earlier release takes the suffix for a part of the name. It accepts such a person, but it refuses such a host, and cannot use such a certificate as its own. So that host takes part in migrations only with upgraded agents, and `certs issue` says so. An upgrade needs no drain.
A second common name would not have helped, since an earlier release refuses a certificate that has two.

**What it leaves.** A name that an earlier release has issued again shares its user with the revoked certificates until it is next revoked.
etcd 3.4.23 checks nobody's rights inside a nested transaction, which is a known issue of its own. Only a restart of the members ends that for a connection that is open.

**What the fix broke at first.** An independent tester of this fix found that an agent of `3bd9e5b` obeyed a revoked `ada#1` whose certificate another copy of the authority's folder had renewed. That release takes the whole of `ada#1` for the name, and so looked for another lineage.
A revocation now lists that one too, which costs one more entry for each later generation. `RevocationsTest.ALaterGenerationIsAlsoListedAsAnEarlierReleaseKnowsIt` fails without it.
