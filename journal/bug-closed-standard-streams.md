# An agent that was started with its standard error closed logged into one of its own descriptors

An independent tester of the clients noticed it, and saw no harm.

**How it showed.** With descriptors 0 to 2 closed, the agent's first sockets and event files took those numbers, and its log was written to whichever had 2.

**The cause.** The kernel gives out the lowest free number, and the program took the first three to be open.

**The fix.** Before its libraries start, one of which opens a file, the program opens `/dev/null` in the place of any that is closed. A write to a standard output that was closed still fails.

**The test** is `test_closed_standard_streams_become_none_of_the_agents_own_files`.

**The cost.** We know of none.
