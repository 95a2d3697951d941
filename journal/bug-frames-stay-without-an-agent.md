# A migration's frames stayed for as long as the destination had no agent

**How it showed.** `memory:frames_stay_while_no_agent`. The copies ended 3 s after their agent, but one resident kept the whole arena alive.

**The cause.** Only an agent counted the references to frames, so nobody else could free one.

**The fix.** `hypervisor/simulated/sweeper.h`. The first copy that ends for want of its agent starts a sweeper. That takes the host's claim, counts the references with the code of adoption, gives back
what nobody maps, and exits. A new agent that finds the claim taken kills any sweeper, and gets the claim only once that has gone.

Nothing is swept if the agent dies before any copy has a process, or if no VM is left, which matters only with a `--store-file`.

**Test.** `test_the_frames_go_and_a_resident_keeps_its_own`.

**What it cost.** One more kind of process, which lives for moments. A defect in its count would wipe a resident's pages, as one in adoption would.
