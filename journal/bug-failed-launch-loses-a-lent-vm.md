# A lent VM was lost if one attempt to give it a new process failed

**How it showed.** An independent tester of the core found it. A lent VM's process was killed on the source while the agent was out of descriptors for a second. The VM went on serving on loan.
A cancel then ended the copy on the destination, the source freed its own, and the VM was `lost` with its acknowledged writes, in 5 of 5 trials.

**The cause.** The source gave up on a copy after one failed attempt to start a process for it, or after five processes that died before they had booted. The copy's memory was whole all along.

**The fix.** A copy that was not executing when its process died is never given up. The agent tries again at each tick, and after five attempts once a second, and logs why it fails.
A process that dies before it has booted leaves the copy as whole as it was, even if that has come home meanwhile. Until it has a process, such a VM is `unknown` with a note, and a drain does not take its host for empty.

The tester of this fix found that an orderly stop of the agent still lost such a VM. The agent now goes on until the VM has a process or has left.
Another found that it still did so if the process died just as the agent stopped. A process that is dying or has not booted now counts as none, and the agent looks again as it exits.

**The tests.** `test_an_agent_does_not_stop_while_a_lent_vm_waits_for_a_process`, `Loan.AndATimeInWhichNoProcessCanBeStarted` and `Loan.AndAnyNumberOfProcessesThatDieBeforeTheyHaveBooted` fail without it.

**What it cost.** Such a VM keeps its frames, and is silent at home, for as long as no process can be started. Only the agent holds its table meanwhile, so it is lost if the agent is killed too, as in any crash of the source. A service manager may do that to an agent that does not stop.
