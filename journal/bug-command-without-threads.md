# A command that could not start its threads hung

**How it showed.** An independent tester of the operator's tools ran `host check` at its user's limit on processes. It printed nothing, and never ended.

**Cause.** gRPC 1.51 starts up to 36 threads with its first channel, and does not notice if it cannot. When its last channel ended, it waited for threads that had never begun.

**Fix.** A command first makes a channel that it never uses or ends, so gRPC never waits for its threads. It then tries to start a thread of its own. If it cannot, gRPC may lack the one that keeps deadlines, so the command exits with 1 and says why, before it has done anything.

**Test.** `test_a_command_at_the_limit_says_so`.

**Cost.** Each command starts one more thread. A shortage that ends in the moment between gRPC's start and that trial goes unnoticed, and we have not seen what a command then does if a host is silent.
