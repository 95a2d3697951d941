# A renewal undid a revocation

An independent check of 411e67d reported it.

Cases: `security:renewal_undoes_a_revocation` and `security:second_folder_undoes_a_revocation`.

**How it showed.** A renewal that overlapped a revocation, or that ran in a copy of the authority's folder, gave a stolen key a certificate that was on no list.

**Cause.** The list named only the serial numbers that one folder knew at one moment, and a renewal trusted what it had read before. There were two siblings. An agent replaced its list with any longer one,
although a longer list from another copy of the folder need not include it. And `merge_revocations` wrote the file without the folder's lock.

**Fix.** A name's certificates belong to one generation until it is revoked, and a renewal keeps the generation. A revocation lists the name's *lineage*, a hash of the role, the name and the generation, so it covers
every such certificate, whoever signs it and whenever. `certs issue` takes the first generation that is not revoked. Issuing, renewing, revoking and merging read the list under the folder's lock, and `certs renew` and `certs revoke`
first take in etcd's list. A process keeps the sum of all lists that it has seen.

**Tests.** `RevocationsTest.*` in `src/security/revocations_test.cc`, and the two tests about a copy of the folder in `tests/cluster/test_revocation.py`.

**Cost.** The format grows, and earlier releases still read it. The generation is the part of the serial number above 64 bits, so all earlier certificates are of generation 0. A lineage is one more entry in `ca.crl`.
etcd and agents of earlier releases go only by serial numbers, and the latter count lineages as certificates. Once a name has been revoked, agents refuse a new certificate for it that an earlier release makes,
or that comes from a copy of the folder which does not know of the revocation. While etcd is down, `certs renew` waits for one more request to time out.

An independent check only read the code that lists, merges and hands out revocations, and found no way round the fix.
