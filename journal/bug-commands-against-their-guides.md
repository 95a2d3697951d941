# Three commands did not do what their guides said

An independent tester of the operator's tools found all three.

**Nobody could be admitted to etcd once the first operator was revoked.** `etcd secure` took one folder both as the operator's identity and as the list of whom to admit.
It now takes the authority's folder as an argument, as `certs revoke` does. The test is `test_another_operator_admits_a_host_once_the_first_has_been_revoked`. It cost nothing.

**`fleet retry` lifted the cordon of a host whose hook had failed**, if the new turn ended before the hook, because an attempt that failed took the host for untouched.
A retry now notes that the host is half serviced, and such a host stays cordoned until it is done. The test is `RollTest.AHostWhoseHookHasFailedStaysCordonedThoughItsRetryNeverGetsToTheHook`.
The roll's record has a new field, which a runner of an earlier release ignores.

**A `template copy` to several hosts that failed on one kept the other copies.** It now takes back those on hosts that had none, unless one has come into use or has become the last, and then it says so.
The test of failed commands in `test_template_copies.py` had demanded that the copy stay, against the guide, and now demands both that a new copy goes and that an older one stays.
A second attempt has to send every copy again, and the command reads one more range of keys for each host.
