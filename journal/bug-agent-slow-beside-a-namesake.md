# An agent took over a minute to start beside another cluster's host of the same name

**How it showed.** An independent check of the suite on a busy machine saw six tests fail, because their agents logged nothing for a minute. The test of a thousand VMs was running beside them. Beside that test we saw one start take 80 s.

**Cause.** A starting agent asks, for each VM of a namesake, whether that VM's host holds its locks. Each question makes the kernel go through every guest's lock, so the time grew with the square of the number of VMs.

**Fix.** The agent asks once for each such host.

**Test.** `test_nor_does_it_ask_the_kernel_about_each_of_those_vms` counts the questions.

**Cost.** The tests now need `strace`.
