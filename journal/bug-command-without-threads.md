# A command that could not start its threads hung

**How it showed.** An independent tester of the operator's tools ran `host check` at its user's limit on processes. It printed nothing, and never ended.

**Cause.** gRPC 1.51 starts up to 36 threads with its first channel, and does not notice if it cannot. When its last channel ended, it waited for threads that had never begun.

**Fix.** A command first makes a channel that it never uses or ends, so gRPC never waits for its threads. It then tries to start a thread of its own. If it cannot, gRPC may lack the one that keeps deadlines, so the command exits with 1 and says why, before it has done anything.

**Test.** `test_a_command_at_the_limit_says_so`.

**Cost.** Each command starts one more thread. A shortage that ends in the moment between gRPC's start and that trial goes unnoticed, and we have not seen what a command then does if a host is silent.

## Just above that limit

Another independent tester gave a command room for that trial and little more. `vm list` then died of SIGABRT, since it could not start a thread for each host. `migrate` moved its VM and hung, since it waited for a thread in which to record the end.
Both now do that work in the caller's thread. `Parallel.TheCallerDoesTheWorkIfThereAreNoThreads` tests the first. The second was checked only with the tester's script, since the limit that shows it depends on how many threads gRPC starts.
At that limit hosts are asked in turn, and the report of an end waits for etcd. A roll's runner still needs threads of its own.
