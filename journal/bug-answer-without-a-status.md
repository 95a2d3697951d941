# An answer without a status aborted its caller

**The symptom.** `test_the_upgrade_waits_while_a_member_is_or_may_be_a_bare_etcd` once waited in vain for a member, on a starved machine. The log of another member, which had been waiting to start, ended in a failed assertion on an empty `optional<grpc_status_code>`.

**The cause.** gRPC 1.51's filter for retries takes the status from a call's trailers without looking whether there is one. That is gRPC's issue 34683. The member was asking a bare etcd five times a second whether it worked, and the test stopped that etcd.
That its last answer lacked a status is inferred from the logs. A mock that ends a call with HTTP's 200 alone gives the same assertion every time: `MemberClientTest.AnAnswerWithoutAStatusIsAFailureAndEndsNoProcess`. Any peer could thus abort any command, agent or member.

**The mend.** Every channel takes its arguments from one function, and that now leaves the filter out. Such a call fails with `UNKNOWN`.
No channel had a policy for retries. The filter only repeated a call that was handed to a connection just as that closed, and such a call now fails as those that were under way do.

To leave it out only for members was rejected, since agents and commands call peers too.

The same log had seven warnings that a port could not accept a connection. They came from threads that shared a listener, which the first of them to be stopped had shut down. They now end in silence.
