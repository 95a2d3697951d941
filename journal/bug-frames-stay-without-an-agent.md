# A migration's frames stayed for as long as the destination had no agent

An independent check of 411e67d reported it.

**How it showed.** `memory:frames_stay_while_no_agent`. The copies ended 3 s after their agent, but one resident kept the whole arena alive.

**The cause.** Only an agent counted the references to frames, so nobody else could free one.

**The fix.** `hypervisor/simulated/sweeper.h`. The first copy that ends for want of its agent starts a sweeper. That takes the host's claim, counts the references with the code of adoption, gives back
what nobody maps, and exits. A new agent that finds the claim taken kills any sweeper, and gets the claim only once that has gone.

If no VM is left, it empties a `--store-file` as a new agent would, which fails while anybody uses the file (`test_a_store_file_is_emptied_with_the_last_copy`).

**Test.** `test_the_frames_go_and_a_resident_keeps_its_own`.

**What it cost.** One more kind of process, which lives for moments. A defect in its count would wipe a resident's pages, as one in adoption would.

**An independent check** killed a destination's agent 18 times beside guests of 411e67d and new ones, some of them frozen, and started the next agent at about the moment of the sweep. No resident's page changed. It added the emptying of a store file.

## If no copy ends by itself

**How it showed.** Nothing was swept if the agent died before any copy had a process, or if all copies were killed with it. 822a03a made this an exception to P5, and an independent check objected that a weaker promise is no fix.

**The fix.** The frames stay only because other VMs keep the arena alive, so those start the sweeper too (`guest/sweeper_watch.h`). An agent locks one byte of the ledger's file. Once the agent that started it has ended,
a guest looks at that lock every 2 s, and starts a sweeper if it is free three times in a row. So an upgrade that takes under 4 s is not swept.
Until it has loaded its program, that sweeper looks like a second process of its VM, so a new agent passes over the children of guests.

**Tests.** `test_the_frames_go_if_the_copies_are_killed_too` and `test_and_if_that_agent_had_adopted_the_resident`.

**What it cost.** Every absence of an agent for over 4 to 6 s now has one sweep, whether or not VMs were arriving. A VM that has outlived an agent wakes every 2 s. VMs that an earlier release has started do not look.
An agent of an earlier release does not take the lock, so after a downgrade one sweeper starts in vain, and if that agent starts just as a sweeper does, it may refuse to and must be started again.
