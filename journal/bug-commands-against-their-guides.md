# Three commands did not do what their guides said

An independent tester of the operator's tools found all three.

**Nobody could be admitted to etcd once the first operator was revoked.** `etcd secure` took one folder both as the operator's identity and as the list of whom to admit.
It now takes the authority's folder as an argument, as `certs revoke` does. The test is `test_another_operator_admits_a_host_once_the_first_has_been_revoked`. It cost nothing.

**`fleet retry` lifted the cordon of a host whose hook had failed**, if the new turn ended before the hook, because an attempt that failed took the host for untouched.
A retry now notes that the host is half serviced, and such a host stays cordoned until it is done. The test is `RollTest.AHostWhoseHookHasFailedStaysCordonedThoughItsRetryNeverGetsToTheHook`.
The roll's record has a new field, which a runner of an earlier release ignores.

**A `template copy` to several hosts that failed on one kept the other copies.** We had it take back those on hosts that had none at its start.
An independent tester then showed that it deleted a copy which another command had confirmed while it waited for a slow host. That is worse than a spare copy, so the fix was undone.
[A second fix](bug-failed-copy-kept-copies.md) leaves that decision to the agent.
