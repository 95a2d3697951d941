# An agent could not start where its predecessor had run

An independent check of 0.1.0 found it. The slow predecessor was found by reading.

**How it showed.** With `--store-file`, an agent that was started just after a drain exited with "cannot lock". If the process of a drained VM was stopped, every later agent did. One that was started while the last was still dying found its port taken.

**The cause.** The process of a VM that has left lets go of the arena slowly, and a killed agent keeps its ports until the kernel has unmapped the arena. The new agent tried each once.

**The fix.** It waits for the file for 5 s, and then kills those of the host's processes whose VMs have left and which still hold an arena. That costs the rest of their redirections. It waits for up to 30 s for a port or a claim while an agent or a sweeper is dying.

Adoption under the same limit of open files had been mended already: `spawn` copies only the descriptors whose numbers it needs.

**Test.** `test_a_drained_vms_process_keeps_no_agent_from_the_store_file`, `test_an_agent_waits_for_a_predecessor_that_is_slow_to_die` and `test_the_next_agent_adopts_under_the_same_limit_of_open_files`.
