# A drain hung, and started after it had been interrupted

An independent check of 411e67d reported it.

**How it showed.** `fleet:drain_hangs_and_starts_after_an_interrupt`. A command that was cut off from a live source also waited past the guide's 30 s.

**Cause.** An agent that had yet to start held every call without limit. The command caught interrupts, but did not look at them, or at its timeout, before it started the migration. A source's lease in etcd counted as an answer.

**Fix.** Such an agent refuses a call after 10 s. The command first asks a question that has a time limit, and looks at interrupts and at its timeout as it waits and just before the start. Only the source's own answer ends its silence.

**Test.** `test_a_drain_of_a_host_whose_agent_cannot_start_ends` and `test_a_drain_that_is_interrupted_as_it_waits_starts_nothing`. No test sits out the 30 s.

**Cost.** One more call for each migration. A command fails if its agent takes over 10 s to start.
