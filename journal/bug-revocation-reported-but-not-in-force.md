# A revocation was reported as in force when it was not

An independent check of 411e67d reported it.

Case: `security:revocation_is_reported_but_not_in_force`.

**How it showed.** The operator who was being revoked erased the list from etcd and raised the count of revocations in each host's figures. `certs revoke` exited with 0, and she went on reading VMs.

**Cause.** The command believed figures in etcd. A renewal did the same, and also said that one was in force when the agent had kept a certificate that lasts longer.

**Fix.** The command hands the list to each agent with a new call, `TakeRevocations`, and only that call's success is a confirmation. A count would not do, since two lists can differ and be as long.
A renewal asks each agent for its certificate's end. A host that the folder knows and etcd does not list is named as unreachable, so erasing a host's record does not hide it.

**Tests.** `test_only_an_agents_own_answer_confirms_a_revocation` and `test_a_host_whose_record_is_erased_is_named_as_not_told` in `tests/cluster/test_revocation.py`,
and `test_a_renewal_that_an_agent_passes_over_is_not_said_to_be_in_force` in `tests/cluster/test_certificates.py`.

**Cost.** The API has one more call, and the command connects to every agent. An agent of an earlier release lacks the call, and is asked for its count instead.
A host that was retired without being revoked is named as unreachable. Somebody who can write to etcd can still make a host look unreachable; the command then names it and exits with 0, as for a host that is down.

An independent check only read the fix, and found no way to a false confirmation. The command knows a host's address and its sign of life from etcd alone, so once a forger has spoilt both, it sees exactly what it sees of a host that is switched off.
It cannot tell the two apart. It could only fail for both, and then it would always fail in a large fleet.
