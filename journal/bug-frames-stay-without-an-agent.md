# A migration's frames stayed for as long as the destination had no agent

**How it showed.** `memory:frames_stay_while_no_agent`. The copies ended 3 s after their agent, but one resident kept the whole arena alive.

**The cause.** Only an agent counted the references to frames, so nobody else could free one.

**The fix.** `hypervisor/simulated/sweeper.h`. The first copy that ends for want of its agent starts a sweeper. That takes the host's claim, counts the references with the code of adoption, gives back
what nobody maps, and exits. A new agent that finds the claim taken kills any sweeper, and gets the claim only once that has gone.

If no VM is left, it empties a `--store-file` as a new agent would, which fails while anybody uses the file (`test_a_store_file_is_emptied_with_the_last_copy`).

**Still open.** Nothing is swept if the agent dies before any copy has a process, or if all copies are killed with it. `test_the_frames_go_if_the_copies_are_killed_too` shows that, and is expected to fail.
The next agent frees the frames (`test_the_next_agent_frees_the_frames_of_copies_that_were_killed_too`). 822a03a made this an exception to P5, and an independent check objected that a weaker promise is no fix.
A resident could start a sweeper whenever its agent dies. We have not tried that, since every upgrade would then count and wipe frames beside running VMs.

**Test.** `test_the_frames_go_and_a_resident_keeps_its_own`.

**What it cost.** One more kind of process, which lives for moments. A defect in its count would wipe a resident's pages, as one in adoption would.

**An independent check** killed a destination's agent 18 times beside guests of 411e67d and new ones, some of them frozen, and started the next agent at about the moment of the sweep. No resident's page changed. It added the emptying of a store file.
