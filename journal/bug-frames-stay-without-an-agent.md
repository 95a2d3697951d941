# A migration's frames stayed for as long as the destination had no agent

**How it showed.** `memory:frames_stay_while_no_agent`. The copies ended 3 s after their agent, but one resident kept the whole arena alive.

**The cause.** Only an agent counted the references to frames, so nobody else could free one.

**The fix.** `hypervisor/simulated/sweeper.h`. The first copy that ends for want of its agent starts a sweeper. That takes the host's claim, counts the references with the code of adoption, gives back
what nobody maps, and exits. A new agent that finds the claim taken kills any sweeper, and gets the claim only once that has gone.

If no VM is left, it empties a `--store-file` as a new agent would, which fails while anybody uses the file (`test_a_store_file_is_emptied_with_the_last_copy`).

Nothing is swept if the agent dies before any copy has a process, or if all copies are killed with it. That is no defect. P5 said at 411e67d that
while a host with a VM has no agent, "the next agent frees the frames as it starts", and an independent check of the promises let that exception stand, since nobody is there to do it. The sweeper only does better where a copy is left to start one.
`test_the_next_agent_frees_the_frames_of_copies_that_were_killed_too` holds that case to the promise. It replaces a test that demanded the memory with no agent, and was expected to fail.

**Test.** `test_the_frames_go_and_a_resident_keeps_its_own`.

**What it cost.** One more kind of process, which lives for moments. A defect in its count would wipe a resident's pages, as one in adoption would.

**An independent check** killed a destination's agent 18 times beside guests of 411e67d and new ones, some of them frozen, and started the next agent at about the moment of the sweep. No resident's page changed. It added the emptying of a store file.
