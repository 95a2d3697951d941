# A revoked operator stayed an administrator of etcd

An independent check of 411e67d reported it.

Case: `security:revoked_operator_stays_administrator_of_etcd`.

**How it showed.** An operator's folder had been moved to her, and not copied. After `certs revoke` she could still write to etcd and add users. A revoked operator's runner also kept its roll from the others.

**Cause.** The command deleted the users whose certificate files it found in the folder. etcd lets anybody renew a lease.

**Fix.** `holders_in` goes by the names in the ledger, so it also works where an earlier release left the ledger's files empty. The ledger now keeps each certificate, so that such a holder is listed and can be renewed.
A revoked person's program no longer renews leases.

**Tests.** `test_a_person_known_only_from_an_earlier_releases_ledger_is_shut_out_of_etcd` in `tests/cluster/test_revocation.py`, and `test_a_person_who_took_their_folder_away_is_not_forgotten` and
`test_a_revoked_operators_runner_lets_go_of_its_roll` in `tests/cluster/test_certificates.py`.

**Cost.** None was seen. Earlier releases read only the names in the ledger.

An independent check only read the code that lists, merges and hands out revocations, and found no way round the fix.
