# An agent aborted at the limit on processes

An independent check of 411e67d reported it.

**How it showed.** `restarts:agent_aborts_at_the_limit_on_processes`. A drain killed the agent at either end.

**The cause.** A thread that could not be started threw an exception that nobody caught.

**The fix.** `base/threads.h`. An agent keeps enough spare threads for one migration, and work that can get no thread of its own goes to those, or waits for one of them. So a source at its limit can be drained, and
a destination gets as far as saying `cannot start`. gRPC still turns a call away when it has no thread for it, and an agent still cannot start at the limit.

**Tests.** `tests/cluster/test_process_limit.py`.

**What it cost.** An agent has 36 more threads, which sleep, and which count towards its limit.

**An independent check** only read the fix, and found no hole.

## Work stayed queued after the limit had gone

**How it showed.** An independent tester of the core began eight migrations at the limit, and then lifted it. Four were aborted up to a minute later, with reasons that blamed the destination.

**The cause.** Work that had been queued for a spare thread never tried for a thread of its own again. The spares were held by migrations that waited for that very work.

**The fix.** One more thread tries every 50 ms to start whatever is queued.

**The test.** `Threads.WorkBehindABusySpareGetsAThreadOnceThereAreAnyAgain`.

**What it cost.** That thread. While the limit lasts, the spares are still enough for one migration only, and several at once can time each other out. Their VMs stay on the source.
