# A host with a new name and a new state folder was called empty

**Who found it.** It was what the fix for renamed hosts had left open.

**How it showed.** The agent counted as a second host, so its drain exited with 0 while the older VMs ran on the machine.

**The cause.** All that tied a VM to its agent was made of the name or the folder.

**The fix.** A guest also locks a mark that is made of the authority and the agent's address and port (`src/hypervisor/process/claim.h`). `CheckEmpty` refuses while that shows a VM of a host with no agent. The mark adopts nothing, and keeps no agent from starting.

**What is left.** An agent that changes its address too, or lets the kernel choose its port, is a second host. VMs that an earlier build started bear no such mark until they move.

**The test.** `test_a_host_with_a_new_name_and_a_new_folder_is_not_empty_until_its_vms_have_left`.
